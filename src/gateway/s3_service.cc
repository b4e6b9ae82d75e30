#include "gateway/s3_service.h"

#include "base/clock.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/http/date.h"
#include "gateway/operations.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kUnknownOperation = "Unknown";
// Only for the metrics, as in nginx: the request was cancelled because its client had closed the connection.
constexpr int kClientClosedStatus = 499;
// A page of 1,000 long keys with metadata, as native objects and as XML.
constexpr size_t kListingMemorySize = size_t{4} << 20;

// Only a handler that has neither read the request's body nor written anything throws ObjectReplacedError.
Task<HttpResponse> RunHandler(const Operation& operation, Context& context) {
  if (operation.IsListing())
    co_await ReserveMemory(context.storage.GetExecutor(), MemoryClass::kListing, kListingMemorySize);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    try {
      co_return co_await operation.handler(context);
    } catch (const ObjectReplacedError&) {
      if (KASKADE_PLANTED_BUG("s3_replaced_source_is_unavailable")) throw;
    }
  }
  ThrowTooManyConflicts();
}

}  // namespace

S3Service::S3Service(Client& client, Executor& executor, S3Credentials credentials, std::vector<std::string> domains,
                     RequestMetrics& metrics, std::shared_ptr<RetainedVersions> retained_versions,
                     uint64_t min_part_size)
    : storage_(client, executor),
      buckets_(storage_, std::move(retained_versions)),
      uploads_(storage_, buckets_, min_part_size),
      authenticator_(std::move(credentials)),
      domains_(std::move(domains)),
      metrics_(metrics),
      request_id_prefix_(executor.GenerateRandomHex(4)) {}

Task<HttpResponse> S3Service::HandleRequest(const HttpRequest& http, ByteSource& http_body) {
  const Clock start = storage_.GetExecutor().ReadClock();
  std::string_view operation_name = kUnknownOperation;
  RequestScope* scope = co_await CurrentScope();
  bool is_abandoned = false;
  HttpResponse response;
  try {
    const S3Request request = ParseS3Request(http, domains_);
    Authentication authentication =
        authenticator_.Authenticate(request, static_cast<int64_t>(start.unix_us / kMicrosecondsPerSecond));
    const Operation& operation = FindOperation(request);
    operation_name = operation.name;
    if (scope != nullptr) scope->GetMemory().SetQueue({&storage_.GetExecutor(), operation.name});
    const std::shared_ptr<const S3Credential> credential = std::move(authentication.credential);
    AuthorizeRequest(*credential, operation, request);
    RequestBody body(request, std::move(authentication), http_body);
    if (operation.IsWrite() && operation.body == Body::kNone) co_await body.VerifyEmpty();
    Context context{request,         {request.bucket, request.key}, body, storage_, buckets_, uploads_, &recent_puts_,
                    credential.get()};
    response = co_await RunHandler(operation, context);
    response.AddHeader("x-amz-request-id", GenerateRequestId());
  } catch (const S3Error& error) {
    response = MakeErrorResponse(error);
    is_abandoned = scope != nullptr && scope->IsDisconnected();
    const bool is_failure = !is_abandoned && response.status >= 500 && error.code() != kNotImplemented;
    // The query is left out: that of a presigned URL is a credential.
    std::string_view target = http.target;
    spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::debug, "{} {}: {}: {}", operation_name,
                EscapeText(TakeToken(target, '?')), error.code().name, EscapeText(error.what()));
  }
  const Duration response_time = storage_.GetExecutor().ReadClock().now - start.now;
  metrics_.RecordRequest(operation_name, is_abandoned ? kClientClosedStatus : response.status,
                         ToSeconds(response_time));
  co_return response;
}

HttpResponse S3Service::RefuseRequest(const S3Error& error) {
  metrics_.RecordRequest(kUnknownOperation, error.code().http_status, 0);
  return MakeErrorResponse(error);
}

HttpResponse S3Service::MakeErrorResponse(const S3Error& error) {
  const std::string request_id = GenerateRequestId();
  XmlWriter xml("Error");
  // A message may quote the request, and XML cannot hold arbitrary bytes.
  xml.Add("Code", error.code().name).Add("Message", EscapeText(error.what())).Add("RequestId", request_id);
  const auto* range_error = dynamic_cast<const InvalidRangeError*>(&error);
  if (range_error != nullptr) xml.AddNumber("ActualObjectSize", range_error->GetObjectSize());
  HttpResponse response = xml.Finish();
  if (range_error != nullptr)
    response.AddHeader("Content-Range", fmt::format("bytes */{}", range_error->GetObjectSize()));
  response.status = error.code().http_status;
  if (error.code() == kNoSuchKey) response.AddHeader("x-amz-delete-marker", "false");
  response.AddHeader("x-amz-request-id", request_id);
  return response;
}

}  // namespace kaskade::gateway
