#include "gateway/s3_service.h"

#include <fmt/compile.h>

#include "base/clock.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/http/date.h"
#include "gateway/operations.h"
#include "gateway/request_memory.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/unsupported_operations.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

// Only for the metrics and the access log, as in nginx: the request was cancelled because its client had closed the
// connection.
constexpr int kClientClosedStatus = 499;
// A message may quote a body of 4 MiB, and its response has no reservation.
constexpr size_t kMaxErrorMessageSize = 2048;

// Only a handler that has neither read the request's body nor written anything throws ObjectReplacedError.
Task<HttpResponse> RunHandler(const Operation& operation, Context& context) {
  const RequestMemory memory = EstimateRequestMemory(operation, context.body.GetSize());
  if (memory.size != 0) co_await ReserveMemory(context.storage.GetExecutor(), memory.memory_class, memory.size);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    try {
      co_return co_await operation.handler(context);
    } catch (const ObjectReplacedError&) {
      if (KASKADE_PLANTED_BUG("s3_replaced_source_is_unavailable")) throw;
    }
  }
  ThrowTooManyConflicts();
}

// Any other request without a signature is refused before the rest of it is examined.
bool IsAnonymous(const Operation& operation, const S3Request& request) {
  return operation.access == Access::kAnyone ||
         (operation.access == Access::kReadableObject && !HasSignature(request) && !FindUnsupportedOperation(request));
}

S3Error MakeConnectionLimitError() { return {kSlowDown, "The gateway has reached its limit of connections."}; }

// A message may quote the request, and neither XML nor the log can hold arbitrary bytes.
std::string FormatErrorMessage(const S3Error& error) {
  const std::string_view message = error.what();
  return EscapeText(message.substr(0, kMaxErrorMessageSize)) + (message.size() > kMaxErrorMessageSize ? "..." : "");
}

HttpResponse MakeErrorResponse(const S3Error& error, std::string_view request_id) {
  XmlWriter xml("Error");
  xml.Add("Code", error.code().name).Add("Message", FormatErrorMessage(error)).Add("RequestId", request_id);
  const auto* range_error = dynamic_cast<const InvalidRangeError*>(&error);
  if (range_error != nullptr) xml.AddNumber("ActualObjectSize", range_error->GetObjectSize());
  HttpResponse response = xml.Finish();
  if (range_error != nullptr)
    response.AddHeader("Content-Range", fmt::format("bytes */{}", range_error->GetObjectSize()));
  response.status = error.code().http_status;
  if (const auto* marker_error = dynamic_cast<const DeleteMarkerError*>(&error)) {
    response.AddHeader("x-amz-delete-marker", "true");
    response.AddHeader("x-amz-version-id", marker_error->GetVersionId());
  } else if (error.code() == kNoSuchKey) {
    response.AddHeader("x-amz-delete-marker", "false");
  }
  return response;
}

}  // namespace

S3Service::S3Service(Client& client, Executor& executor, S3Credentials credentials, SharedState& shared,
                     uint64_t min_part_size)
    : shared_(shared),
      storage_(client, executor),
      buckets_(storage_),
      configurations_(storage_, buckets_, shared.configuration_change_count),
      uploads_(storage_, buckets_, min_part_size),
      readiness_(storage_),
      fair_queue_(executor),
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
  std::unique_ptr<FormUpload> form;
  HttpResponse response;
  try {
    record.request = &request.emplace(ParseS3Request(http, shared_.domains));
    response = co_await RunRequest(record, http_body, form);
    record.status = response.status;
  } catch (const S3Error& thrown_error) {
    const ConnectionSlot* slot = scope != nullptr ? scope->GetConnectionSlot() : nullptr;
    const bool lacks_slot = slot != nullptr && !slot->IsHeld();
    const std::optional<S3Error> limit_error = lacks_slot ? std::optional(MakeConnectionLimitError()) : std::nullopt;
    const S3Error& error = limit_error ? *limit_error : thrown_error;
    response = MakeErrorResponse(error, request_id);
    if (request && error.code() == kMethodNotAllowed) response.AddHeader("Allow", ListAllowedMethods(*request));
    const bool is_abandoned = scope != nullptr && scope->IsDisconnected();
    record.operation = request ? GetOperationName(*request) : kUnknownOperation;
    record.status = is_abandoned ? kClientClosedStatus : response.status;
    record.error_code = error.code().name;
    if (error.code() == kInsufficientStorage) ++shared_.space_refusal_count;
    const bool is_failure = record.status >= 500 && error.code() != kNotImplemented;
    // The query is left out: that of a presigned URL is a credential.
    std::string_view target = http.target;
    spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::debug, "{} {}: {}: {}", record.operation,
                EscapeText(TakeToken(target, '?')), error.code().name, FormatErrorMessage(error));
  }
  // A refusal costs about as much as a request, and may have preceded its turn. One with a body takes that as it reads.
  if (scope != nullptr && !record.error_code.empty() &&
      (scope->GetTenant() == nullptr || http.method == "PUT" || http.method == "POST")) {
    if (scope->GetTenant() == nullptr) scope->SetTenant(fair_queue_.RecordRequest(record.access_key, record.start.now));
    co_await FairTurn(FlowKind::kRequest, FairQueue::kRequestCost);
  }
  // An unsigned request without Origin still needs Vary, since its response can be cached for others.
  if (request && http.method != "OPTIONS" && record.status != kClientClosedStatus &&
      (record.access_key.empty() || FindField(http.headers, "origin"))) {
    co_await AddCorsHeaders(*request, response);
  }
  FinishRequest(record, response);
  co_return response;
}

Task<HttpResponse> S3Service::RunRequest(RequestRecord& record, ByteSource& http_body,
                                         std::unique_ptr<FormUpload>& form) {
  const auto now_unix_s = static_cast<int64_t>(record.start.unix_us / kMicrosecondsPerSecond);
  const Operation* operation = MatchOperation(*record.request);
  Authentication authentication;
  if (operation != nullptr && operation->body == Body::kForm) {
    ValidateRequest(*operation, *record.request);
    form = std::make_unique<FormUpload>(*record.request, http_body);
    authentication = co_await form->Authenticate(authenticator_, now_unix_s);
    record.request = &form->GetRequest();
  } else if (operation != nullptr && IsAnonymous(*operation, *record.request)) {
    authentication.payload_hash = kUnsignedPayload;
  } else {
    authentication = authenticator_.Authenticate(*record.request, now_unix_s);
  }
  const S3Request& request = *record.request;
  const std::shared_ptr<const S3Credential> credential = std::move(authentication.credential);
  record.access_key = authentication.access_key;
  if (operation == nullptr) RefuseUnmatchedRequest(request);
  ValidateRequest(*operation, request);
  record.operation = operation->name;

  RequestScope* scope = co_await CurrentScope();
  if (scope != nullptr) {
    scope->SetTenant(fair_queue_.RecordRequest(record.access_key, record.start.now));
    scope->GetMemory().SetQueue({&storage_.GetExecutor(), operation->name});
    ConnectionSlot* slot = scope->GetConnectionSlot();
    if (slot != nullptr && !slot->TryAssign(scope->GetTenant()->GetId(), record.start.now))
      throw MakeConnectionLimitError();
  }
  // A put must reach the PutSequencer without a wait, so a request with a body takes its turn when it reads that.
  if (operation->body == Body::kNone) co_await FairTurn(FlowKind::kRequest, FairQueue::kRequestCost);

  co_await WaitForFinishedUpgrade(storage_);

  const std::optional<ObjectName> public_object = AuthorizeRequest(credential.get(), *operation, request);
  if (public_object) co_await AuthorizePublicRead(configurations_, *public_object);

  RequestBody body(request, std::move(authentication), form ? *form : http_body);
  if (operation->IsWrite() && operation->body == Body::kNone) co_await body.VerifyEmpty();
  Context context{request,
                  {request.bucket, request.key},
                  body,
                  storage_,
                  buckets_,
                  uploads_,
                  &shared_.put_sequencer,
                  &configurations_,
                  credential.get(),
                  operation->IsWrite() ? nullptr : shared_.cache.get()};
  HttpResponse response = co_await RunHandler(*operation, context);
  // A client may take long to read the response, which is all that remains.
  if (scope != nullptr && operation->method == "GET" && !response.stream)
    scope->GetMemory().Shrink(response.body.capacity());
  record.deleted_keys = std::move(context.deleted_keys);
  co_return response;
}

// Errors get these headers too, or a page could not read them.
Task<> S3Service::AddCorsHeaders(const S3Request& request, HttpResponse& response) {
  std::shared_ptr<const BucketConfiguration> configuration = configurations_.FindCached(request.bucket);
  if (!configuration && FindField(request.http.headers, "origin")) {
    // The request's own scope is cancelled after its timeout. The read has a limit of its own.
    const auto scope = std::make_shared<RequestScope>();
    Task<std::shared_ptr<const BucketConfiguration>> read = configurations_.Get(request.bucket);
    read.SetScope(scope.get());
    try {
      configuration = co_await read;
    } catch (const S3Error& error) {
      // The request has run, so its outcome stands. Without the headers, a page cannot read it.
      spdlog::debug("added no CORS headers: {}", EscapeText(error.what()));
    }
  }
  if (configuration) configuration->cors_rules.AddHeaders(request.http, response);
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

std::string S3Service::GenerateRequestId() {
  return fmt::format(FMT_COMPILE("{}{:010X}"), request_id_prefix_, ++request_count_);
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
