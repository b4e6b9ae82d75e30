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

// Only for the metrics and the access log, as in nginx: the request was cancelled because its client had closed the
// connection.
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

HttpResponse MakeErrorResponse(const S3Error& error, std::string_view request_id) {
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
  return response;
}

}  // namespace

S3Service::S3Service(Client& client, Executor& executor, S3Credentials credentials, SharedState& shared,
                     uint64_t min_part_size)
    : shared_(shared),
      storage_(client, executor),
      buckets_(storage_, shared.retained_versions),
      uploads_(storage_, buckets_, min_part_size),
      readiness_(storage_),
      authenticator_(std::move(credentials)),
      request_id_prefix_(executor.GenerateRandomHex(4)) {}

Task<HttpResponse> S3Service::HandleRequest(const HttpRequest& http, ByteSource& http_body) {
  return IsReadinessRequest(http, shared_.domains) ? readiness_.GetResponse() : HandleS3Request(http, http_body);
}

Task<HttpResponse> S3Service::HandleS3Request(const HttpRequest& http, ByteSource& http_body) {
  const std::string request_id = GenerateRequestId();
  RequestRecord record{.start = storage_.GetExecutor().ReadClock(), .http = &http, .request_id = request_id};
  RequestScope* scope = co_await CurrentScope();
  std::optional<S3Request> request;
  HttpResponse response;
  try {
    record.request = &request.emplace(ParseS3Request(http, shared_.domains));
    Authentication authentication =
        authenticator_.Authenticate(*request, static_cast<int64_t>(record.start.unix_us / kMicrosecondsPerSecond));
    record.access_key = authentication.access_key;
    const Operation& operation = FindOperation(*request);
    record.operation = operation.name;
    if (scope != nullptr) scope->GetMemory().SetQueue({&storage_.GetExecutor(), operation.name});
    const std::shared_ptr<const S3Credential> credential = std::move(authentication.credential);
    AuthorizeRequest(*credential, operation, *request);
    RequestBody body(*request, std::move(authentication), http_body);
    if (operation.IsWrite() && operation.body == Body::kNone) co_await body.VerifyEmpty();
    Context context{*request,
                    {request->bucket, request->key},
                    body,
                    storage_,
                    buckets_,
                    uploads_,
                    &recent_puts_,
                    &shared_.put_sequencer,
                    credential.get()};
    response = co_await RunHandler(operation, context);
    record.status = response.status;
    record.deleted_keys = std::move(context.deleted_keys);
  } catch (const S3Error& error) {
    response = MakeErrorResponse(error, request_id);
    if (request && error.code() == kMethodNotAllowed) response.AddHeader("Allow", ListAllowedMethods(*request));
    const bool is_abandoned = scope != nullptr && scope->IsDisconnected();
    record.operation = request ? GetOperationName(*request) : kUnknownOperation;
    record.status = is_abandoned ? kClientClosedStatus : response.status;
    record.error_code = error.code().name;
    const bool is_failure = record.status >= 500 && error.code() != kNotImplemented;
    // The query is left out: that of a presigned URL is a credential.
    std::string_view target = http.target;
    spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::debug, "{} {}: {}: {}", record.operation,
                EscapeText(TakeToken(target, '?')), error.code().name, EscapeText(error.what()));
  }
  FinishRequest(record, response);
  co_return response;
}

HttpResponse S3Service::RefuseRequest(const HttpRequest& http, const S3Error& error) {
  const std::string request_id = GenerateRequestId();
  HttpResponse response = MakeErrorResponse(error, request_id);
  RequestRecord record{.start = storage_.GetExecutor().ReadClock(),
                       .http = &http,
                       .request_id = request_id,
                       .operation = kUnknownOperation,
                       .status = response.status,
                       .error_code = error.code().name};
  FinishRequest(record, response);
  return response;
}

void S3Service::FinishRequest(RequestRecord& record, HttpResponse& response) {
  response.AddHeader("x-amz-request-id", record.request_id);
  record.response_time = storage_.GetExecutor().ReadClock().now - record.start.now;
  shared_.metrics.RecordRequest(record.operation, record.status, ToSeconds(record.response_time));
  if (!shared_.access_log) return;
  if (record.http->method != "HEAD") record.response_size = response.stream_size.value_or(response.body.size());
  shared_.access_log->Append(record);
}

}  // namespace kaskade::gateway
