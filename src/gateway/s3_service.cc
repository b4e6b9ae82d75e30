#include "gateway/s3_service.h"

#include "base/clock.h"
#include "base/log.h"
#include "base/random.h"
#include "gateway/date.h"
#include "gateway/operations.h"
#include "gateway/xml.h"

namespace kaskade::gateway {

S3Service::S3Service(Client& client, Executor& executor, S3Credentials credentials, std::vector<std::string> domains,
                     RequestMetrics& metrics)
    : storage_(client, executor),
      buckets_(storage_),
      uploads_(storage_, buckets_),
      authenticator_(std::move(credentials)),
      domains_(std::move(domains)),
      metrics_(metrics),
      request_id_prefix_(GenerateRandomHex(4)) {}

Task<HttpResponse> S3Service::HandleRequest(const HttpRequest& http, ByteSource& http_body) {
  const Clock start = ReadSystemClock();
  std::string_view operation_name = "Unknown";
  HttpResponse response;
  try {
    const S3Request request = ParseS3Request(http, domains_);
    Authentication authentication =
        authenticator_.Authenticate(request, static_cast<int64_t>(start.unix_us / kMicrosecondsPerSecond));
    const Operation& operation = FindOperation(request);
    operation_name = operation.name;
    if (operation.IsWrite() && authentication.read_only) throw S3Error(kAccessDenied, "The access key is read-only.");
    RequestBody body(request, std::move(authentication), http_body);
    Context context{request, {request.bucket, request.key}, body, storage_, buckets_, uploads_};
    response = co_await operation.handler(context);
    response.AddHeader("x-amz-request-id", GenerateRequestId());
  } catch (const S3Error& error) {
    response = MakeErrorResponse(error);
    const bool is_failure = response.status >= 500 && error.code() != kNotImplemented;
    // The query is left out: that of a presigned URL is a credential.
    std::string_view target = http.target;
    spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::debug, "{} {}: {}: {}", operation_name,
                EscapeText(TakeToken(target, '?')), error.code().name, EscapeText(error.what()));
  }
  metrics_.RecordRequest(operation_name, response.status, ToSeconds(std::chrono::steady_clock::now() - start.now));
  co_return response;
}

HttpResponse S3Service::MakeErrorResponse(const S3Error& error) {
  const std::string request_id = GenerateRequestId();
  XmlWriter xml("Error");
  // A message may quote the request, and XML cannot hold arbitrary bytes.
  xml.Add("Code", error.code().name).Add("Message", EscapeText(error.what())).Add("RequestId", request_id);
  HttpResponse response = xml.Finish();
  response.status = error.code().http_status;
  if (error.code() == kNoSuchKey) response.AddHeader("x-amz-delete-marker", "false");
  response.AddHeader("x-amz-request-id", request_id);
  return response;
}

}  // namespace kaskade::gateway
