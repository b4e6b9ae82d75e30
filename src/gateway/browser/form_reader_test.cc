#include "gateway/browser/form_reader.h"

#include <gtest/gtest.h>

#include "gateway/s3_error.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

class PieceSource final : public ByteSource {
 public:
  PieceSource(std::string_view data, size_t piece_size) : data_(data), piece_size_(piece_size) {}

  Task<std::string_view> Read() override {
    const std::string_view piece = data_.substr(0, piece_size_);
    data_.remove_prefix(piece.size());
    co_return piece;
  }

 private:
  std::string_view data_;
  const size_t piece_size_;
};

std::string FormatPart(std::string_view parameters, std::string_view content) {
  return fmt::format("--a-b\r\nContent-Type: a/b\r\ncontent-disposition: form-data; {}\r\n\r\n{}\r\n", parameters,
                     content);
}

// Returns the fields, the file's name and its content, or the name of the error.
std::string ReadForm(std::string_view body, size_t piece_size) {
  FakeClient client;
  PieceSource source(body, piece_size);
  const HttpRequest request{"POST", "/", {{"content-type", "Multipart/Form-Data; charset=x; boundary=\"a-b\""}}};
  FormReader reader(request, source);
  std::string text;
  try {
    for (const Field& field : client.Run(reader.ReadFields())) text += field.name + "=" + field.value + "|";
    text += reader.GetFileName() + "|";
    for (std::string_view data = "-"; !data.empty(); text += data) {
      data = client.Run(reader.Read());
      EXPECT_LE(data.size(), kPreambleMemorySize / 3);
    }
  } catch (const S3Error& error) {
    return std::string(error.code().name);
  }
  return text;
}

TEST(FormReaderTest, ReadsAFormInPiecesOfAnySize) {
  for (const std::string content : {"", "\r\n", "a\r\n--a-\r\n--a\r--a-b\r\n-"}) {
    const std::string body = FormatPart("name=Key", "k") + FormatPart("name=\"empty\"", "") +
                             FormatPart("filename=\"é; name=x\"; name=\"file\"", content) +
                             FormatPart("name=submit", "later") + "--a-b--\r\n";
    for (size_t size = 1; size <= body.size(); ++size) {
      ASSERT_EQ(ReadForm(body, size), "key=k|empty=|é; name=x|" + content) << size;
    }
  }
}

TEST(FormReaderTest, CopiesALargeReadInBoundedPieces) {
  const std::string content(300'000, 'a');
  const std::string body = FormatPart("name=key", "k") + FormatPart("name=file", content) + "--a-b--";
  for (const size_t size : {size_t{8191}, size_t{8192}, size_t{100'000}, body.size()}) {
    EXPECT_TRUE(ReadForm(body, size) == "key=k||" + content) << size;
  }
}

TEST(FormReaderTest, RefusesEveryTruncatedForm) {
  const std::string body = FormatPart("name=key", "k") + FormatPart("name=file", "data") + "--a-b--";
  EXPECT_EQ(ReadForm(body, 7), "key=k||data");
  for (size_t size = 0; size < body.size(); ++size) {
    const std::string result = ReadForm(body.substr(0, size), 7);
    EXPECT_TRUE(result == "InvalidArgument" || result == "MalformedPOSTRequest") << size;
  }
}

TEST(FormReaderTest, RefusesAmbiguousAndOversizedForms) {
  const std::string file = FormatPart("name=file", "data");
  const std::string large = FormatPart("name=a", std::string(FormReader::kMaxFieldsSize, 'a'));
  EXPECT_EQ(ReadForm(file + file + "--a-b--", 100), "InvalidArgument");
  EXPECT_EQ(ReadForm(FormatPart("name=a", "") + FormatPart("name=A", "") + file + "--a-b--", 100), "InvalidArgument");
  EXPECT_EQ(ReadForm(FormatPart("name=file", "a\r\n--a-bc") + "--a-b--", 100), "MalformedPOSTRequest");
  EXPECT_EQ(ReadForm(large + file + "--a-b--", 100), "MaxPostPreDataLengthExceededError");
  EXPECT_EQ(ReadForm(file + large + "--a-b--", 100), "MaxPostPreDataLengthExceededError");
}

}  // namespace
}  // namespace kaskade::gateway
