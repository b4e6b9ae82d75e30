#include "simulation/s3/s3_client.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/s3_error.h"
#include "simulation/s3/http_codec.h"
#include "support/gateway/fake_client.h"

namespace kaskade::simulation::s3 {

void S3Client::EndUpgrade() {
  if (!std::exchange(has_upgrade_ended_, true)) gateways_.CrashAll(/*is_released=*/true);
}

GatewayProcess& S3Client::DrawGateway(const Request& request) {
  const Scenario& scenario = environment_.scenario;
  if (history.operations.size() > scenario.released_request_count + scenario.overlap_request_count) EndUpgrade();
  return gateways_.DrawGateway(!HasUpgradeEnded() && IsSentToReleasedGateways(request) &&
                               (!HasUpgradeStarted() || environment_.random.DrawFlag(0.5)));
}

Task<Response> S3Client::SendOperation(std::deque<Operation>& operations, Request request) {
  Operation& operation = operations.emplace_back(Operation{operations.size(), std::move(request)});
  operation.interval.start = ++last_position_;
  operation.start_time = environment_.GetTime();
  GatewayProcess& process = DrawGateway(operation.request);
  KASKADE_TRACE(environment_, "#{} to g{}: {}", operation.index, process.id, Describe(operation.request));
  gateway::Suspension arrival([&process](std::coroutine_handle<> coroutine) { process.Post(coroutine); });
  co_await arrival;

  // The client shares the gateway's wrong clock, or else its signature would be refused.
  const EncodedRequest encoded = EncodeRequest(operation.request, process.ReadClock().unix_us);
  gateway::StringSource body(encoded.body);
  const auto scope = std::make_shared<gateway::RequestScope>();
  const double cancel_probability = environment_.scenario.cancel_probability;
  if (cancel_probability > 0 && environment_.DrawFault(cancel_probability)) {
    const Duration step_time = environment_.scenario.network_delay;
    environment_.Schedule(environment_.random.DrawDuration(step_time, 60 * step_time), [this, scope, &operation] {
      KASKADE_TRACE(environment_, "FAULT #{} is cancelled, unless it has ended", operation.index);
      scope->Cancel("injected");
    });
  }
  const uint64_t failed_read_count = process.GetFailedReadCount();
  Response& response = operation.response;
  gateway::HttpResponse http;
  if (process.is_released) {
    Task<Response> handler = process.RunReleasedRequest(operation.request);
    handler.SetScope(scope.get());
    response = co_await handler;
  } else {
    Task<gateway::HttpResponse> handler = process.GetService().HandleRequest(encoded.http, body);
    handler.SetScope(scope.get());
    http = co_await handler;
    response = DecodeResponse(operation.request, http);
  }
  if (process.HasCrashed()) response = Response{"ConnectionLost"};
  operation.interval.end = ++last_position_;
  operation.end_time = environment_.GetTime();
  KASKADE_TRACE(environment_, "{}", Describe(operation));
  const bool is_injected = process.GetFailedReadCount() != failed_read_count || scope->IsCancelled();
  if (response.error == "ServiceUnavailable" && !is_injected &&
      response.message.find("injected") == std::string::npos) {
    throw Failure("unavailable without a fault: {}", Describe(operation));
  }
  if (!response.IsOk()) co_return response;

  if (operation.request.action == Action::kCreateUpload) history.uploads.push_back(&operation);
  if ((!operation.request.etag.empty() && response.etag != operation.request.etag) ||
      (!response.etag.empty() && !history.contents.contains(response.etag))) {
    throw Failure("wrong ETag: {}", Describe(operation));
  }
  if (operation.request.action == Action::kGetObject || operation.request.action == Action::kGetVersion) {
    co_await ReadBody(operation, http, process, &operations == &unrecorded_operations_);
  }
  co_return response;
}

void S3Client::RecordLoss(std::map<std::string, Object> native_objects) {
  history.lost_objects = std::move(native_objects);
  history.loss_position = last_position_;
  for (const uint32_t object : environment_.scenario.objects) {
    if (HasObjectRecord(history.lost_objects, object)) RecordDeletion(object);
  }
}

void S3Client::RecordCurrentValue(uint32_t object, std::string etag, uint32_t tag) {
  last_position_ += 2;
  const Action action = etag.empty() ? Action::kDeleteObject : Action::kPutObject;
  history.operations.push_back({.index = history.operations.size(),
                                .request = {.action = action, .object = object, .etag = std::move(etag), .tag = tag},
                                .interval = {last_position_ - 1, last_position_},
                                .is_synthetic = true});
}

Task<> S3Client::ReadBody(const Operation& operation, gateway::HttpResponse& http, GatewayProcess& process,
                          bool may_end_early) {
  const ByteRange range = operation.request.range.value_or(ByteRange());
  std::string_view expected = history.contents.at(operation.response.etag);
  expected = expected.substr(std::min(range.offset, expected.size()), range.length);
  if (http.stream_size != expected.size()) throw Failure("wrong Content-Length: {}", Describe(operation));
  const uint64_t failed_read_count = process.GetFailedReadCount();
  try {
    while (true) {
      // A slow viewer, which may outlast the grace period of the object's parts.
      const bool is_multipart = operation.response.etag.find('-') != std::string::npos;
      if (is_multipart && environment_.DrawFault(0.05))
        co_await environment_.Sleep(environment_.random.DrawDuration(1s, 60s));
      const std::string_view chunk = co_await http.stream->Read();
      if (chunk.empty() != expected.empty() || !expected.starts_with(chunk)) {
        throw Failure("wrong bytes: {}", Describe(operation));
      }
      if (chunk.empty()) co_return;
      expected.remove_prefix(chunk.size());
    }
  } catch (const gateway::S3Error& error) {
    KASKADE_TRACE(environment_, "#{} ends early: {}", operation.index, error.what());
    if (may_end_early || history.HasLostPart(operation.request.object) || process.HasCrashed() ||
        process.GetFailedReadCount() != failed_read_count)
      co_return;
    // The version was current at some time after the request started.
    if (environment_.early_collection_count == 0 && environment_.early_collection_end < operation.start_time &&
        environment_.GetTime() < operation.start_time + environment_.scenario.sweep.reader_grace_period) {
      throw Failure("download ends within the grace period: {}: {}", Describe(operation), error.what());
    }
    KASKADE_COVER("s3_download_outlasts_grace_period");
  }
}

}  // namespace kaskade::simulation::s3
