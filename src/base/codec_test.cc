#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/heap_optional.h"
#include "base/records.h"

namespace kaskade {
namespace {

LogEntry MakeEntry(size_t payload_size) {
  return {
      .record = {.position = {7, 300}, .kind = EntryKind::kPut, .key = std::string("k\0y", 3), .size = payload_size},
      .request = {~uint64_t{0}, 2},
      .payload = Bytes::FromString(std::string(payload_size, 'x'))};
}

TEST(CodecTest, RoundTripsNestedStructs) {
  const LogEntry entry = MakeEntry(100);
  const LogEntry decoded = Decode<LogEntry>(Encode(entry)).value_or(LogEntry{});
  EXPECT_EQ(decoded.record, entry.record);
  EXPECT_EQ(decoded.request, entry.request);
  EXPECT_EQ(decoded.payload, entry.payload);
}

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const std::string encoded = Encode(MakeEntry(100));
  for (size_t size = 0; size < encoded.size(); ++size) EXPECT_FALSE(Decode<LogEntry>(encoded.substr(0, size))) << size;
  EXPECT_FALSE(Decode<LogEntry>(encoded + "x"));
}

TEST(CodecTest, DecodesEveryVarintLengthWhateverFollows) {
  for (int bit = 0; bit < 64; ++bit) {
    for (const uint64_t value : {uint64_t{1} << bit, ~uint64_t{0} >> bit, uint64_t{0xD6E8FEB86659FD93} >> bit}) {
      for (const std::string& suffix : {std::string(), std::string(9, '\0'), std::string(9, '\xFF')}) {
        const std::string encoded = Encode(value) + suffix;
        Decoder decoder(encoded);
        uint64_t decoded = 0;
        decoder.Read(decoded);
        EXPECT_EQ(decoded, value);
        EXPECT_EQ(decoder.remaining(), suffix);
      }
    }
  }
}

TEST(CodecTest, RejectsOverflowAndOversizedCounts) {
  EXPECT_FALSE(Decode<uint32_t>(Encode(uint64_t{1} << 32)));
  EXPECT_FALSE(Decode<std::vector<uint64_t>>(Encode(uint64_t{1} << 60)));
}

TEST(CodecTest, EncodesHeapOptionalLikeOptional) {
  for (const std::optional<std::string>& value : {std::optional<std::string>(), std::optional<std::string>("row")}) {
    EXPECT_EQ(Encode(HeapOptional<std::string>(value)), Encode(value));
    const auto decoded = Decode<HeapOptional<std::string>>(Encode(value));
    EXPECT_EQ(Encode(decoded.value_or(std::string("malformed"))), Encode(value));
  }
}

TEST(CodecTest, ReferencesLargeBytesInsteadOfCopying) {
  const LogEntry entry = MakeEntry(Encoder::kMinReferenceSize);
  std::string output;
  std::vector<Encoder::Reference> references;
  Encoder(output, &references).Write(entry);
  ASSERT_EQ(references.size(), 1);
  EXPECT_EQ(output.insert(references[0].offset, references[0].bytes.view()), Encode(entry));
}

TEST(ChecksumTest, MatchesCheckValueAndExtends) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xE3069283);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xE3069283);
}

}  // namespace
}  // namespace kaskade
