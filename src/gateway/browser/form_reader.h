#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "gateway/http/http.h"

namespace kaskade::gateway {

// Reads a multipart/form-data body (RFC 7578) as S3 does: some short fields, and then the field "file" as a stream.
// Later fields are ignored. Throws S3Error.
class FormReader final : public ByteSource {
 public:
  // The limit for all that precedes the file, and for all that follows it.
  static constexpr size_t kMaxFieldsSize = size_t{20} * 1024;

  FormReader(const HttpRequest& request, ByteSource& body);

  // Yields the fields before the file, with lowercase and unique names.
  Task<std::vector<Field>> ReadFields();
  // These two require that ReadFields has returned. Read reports the end only if the whole form has arrived.
  const std::string& GetFileName() const { return file_name_; }
  Task<std::string_view> Read() override;
  TimePoint GetArrivalTime() const override { return body_.GetArrivalTime(); }

 private:
  // Yields the text before the next `marker`, and consumes both.
  Task<std::string> ReadUntil(std::string_view marker);
  Task<> SkipLaterFields();
  // Moves a bounded part of `input_` to `buffer_`. Returns false if `input_` is empty.
  bool AppendInput();

  ByteSource& body_;
  std::string delimiter_;
  std::string_view input_;       // What `body_` has yielded and `buffer_` has not received.
  std::string buffer_ = "\r\n";  // The first delimiter needs no line break.
  size_t consumed_size_ = 0;     // Of `buffer_`.
  std::string file_name_;
  bool has_ended_ = false;
};

}  // namespace kaskade::gateway
