#pragma once

#include <optional>

#include "gateway/auth/signature.h"
#include "gateway/browser/form_policy.h"
#include "gateway/browser/form_reader.h"

namespace kaskade::gateway {

// Converts a PostObject into the request and the body of a put, which then pass the same checks as any other
// (journal/s3-browsers.md). Throws S3Error.
class FormUpload final : public ByteSource {
 public:
  FormUpload(const S3Request& post, ByteSource& http_body) : post_(post), reader_(post.http, http_body) {}

  // Reads the fields, and verifies their signature and their policy.
  Task<Authentication> Authenticate(Authenticator& authenticator, int64_t now_unix_s);

  // These require that Authenticate has returned. The request has the form's key, and its fields as headers.
  const S3Request& GetRequest() const { return *request_; }
  // Yields the file. Throws once its size is outside the policy's range.
  Task<std::string_view> Read() override;
  TimePoint GetArrivalTime() const override { return reader_.GetArrivalTime(); }

 private:
  void CompleteFields();
  void BuildRequest();

  const S3Request& post_;
  FormReader reader_;
  std::vector<Field> fields_;
  SizeRange allowed_sizes_;
  uint64_t file_size_ = 0;
  HttpRequest http_;
  std::optional<S3Request> request_;
};

// Returns the response that the success_action_* fields in the headers of `request` ask for.
HttpResponse MakeFormResponse(const S3Request& request, std::string_view etag);

}  // namespace kaskade::gateway
