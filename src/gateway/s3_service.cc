#include "gateway/s3_service.h"

#include "base/clock.h"
#include "base/log.h"
#include "gateway/operations.h"

namespace kaskade::gateway {

void RequestMetrics::RecordRequest(std::string_view operation, int status, double seconds) {
  const std::scoped_lock lock(mutex_);
  ++counts_[{operation, status}];
  durations_[operation].AddObservation(seconds);
}

void RequestMetrics::Write(MetricsWriter& writer) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, count] : counts_) {
    writer.AddCounter("kaskade_s3_requests_total", "S3 requests answered", static_cast<double>(count),
                      {{"operation", std::string(key.first)}, {"status", std::to_string(key.second)}});
  }
  for (const auto& [operation, histogram] : durations_) {
    writer.AddHistogram("kaskade_s3_response_seconds", "Time from a request's header to the start of its response",
                        histogram, {{"operation", std::string(operation)}});
  }
}

S3Service::S3Service(Client& client, Executor& executor, Credentials credentials, std::vector<std::string> domains,
                     RequestMetrics& metrics)
    : storage_(client, executor),
      buckets_(storage_),
      uploads_(storage_, buckets_),
      authenticator_(std::move(credentials)),
      domains_(std::move(domains)),
      metrics_(metrics),
      request_id_prefix_(EncodeHex(GenerateRandomBytes(4))) {}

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
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start.now;
  metrics_.RecordRequest(operation_name, response.status, duration.count());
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
