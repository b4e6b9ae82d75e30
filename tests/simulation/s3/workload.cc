#include "simulation/s3/workload.h"

#include "gateway/objects/object_writer.h"

namespace kaskade::simulation::s3 {
namespace {

// These bound the search for a linearization, and the cells of its model.
constexpr size_t kMaxRunningCount = 7;
constexpr size_t kMaxUnknownOutcomeCount = 8;
constexpr size_t kMaxCopyCount = 40;

constexpr int kMaxAttemptCount = 3;
constexpr Duration kRunTimeout = 24h;

bool NeedsUpload(Action action) { return action >= Action::kUploadPart && action <= Action::kAbortUpload; }

bool IsObjectWrite(Action action) {
  using enum Action;
  return action == kPutObject || action == kCopyObject || action == kDeleteObject || action == kDeleteObjects ||
         action == kCompleteUpload;
}

}  // namespace

Task<> Workload::Run(size_t request_count) {
  operation_count_limit_ = client_.history.operations.size() + request_count;
  first_upload_ = client_.history.uploads.size();
  const TimePoint deadline = environment_.GetTime() + kRunTimeout;
  for (running_count_ = 0; running_count_ < environment_.scenario.client_count; ++running_count_) {
    environment_.Spawn(RunClient());
  }
  while (running_count_ > 0 && environment_.failure.empty()) {
    if (environment_.GetTime() > deadline) throw Failure("stuck request: a request never ends");
    co_await environment_.Sleep(1s);
  }
}

bool Workload::IsDone() const {
  return client_.history.operations.size() >= operation_count_limit_ || !environment_.failure.empty();
}

Task<> Workload::RunClient() {
  while (true) {
    const Duration gap = environment_.scenario.request_gap;
    co_await environment_.Sleep(environment_.random.DrawDuration(gap / 4, gap * 4));
    if (IsDone()) break;
    co_await RunAction(environment_.random.DrawElement(environment_.scenario.actions));
  }
  --running_count_;
}

Task<> Workload::RunAction(Action action) {
  Random& random = environment_.random;
  const std::vector<const Operation*>& uploads = client_.history.uploads;
  if (NeedsUpload(action) && uploads.size() > first_upload_) {
    const uint32_t last_upload = uploads.size() - 1;
    const uint32_t upload = random.DrawFlag(0.7) ? last_upload : random.DrawInteger(first_upload_, last_upload);
    if (action == Action::kCompleteUpload && part_etags_[upload].empty()) action = Action::kUploadPart;
    co_await SendRequest(DrawUploadRequest(action, upload));
    co_return;
  }
  if (NeedsUpload(action)) action = Action::kCreateUpload;
  const uint32_t object = random.DrawElement(environment_.scenario.objects);
  if (action == Action::kDeleteBucket && random.DrawFlag(0.7)) {
    for (const uint32_t other : environment_.scenario.objects) {
      if (GetBucketIndex(other) != GetBucketIndex(object)) continue;
      const Request deletion{Action::kDeleteObject, other};
      co_await SendRequest(deletion);
    }
  }
  const Response response = co_await SendRequest(DrawRequest(action, object));
  if (response.error == "NoSuchBucket" && random.DrawFlag(0.7)) {
    co_await SendRequest(DrawRequest(Action::kCreateBucket, object));
  }
  for (uint32_t upload = 0; upload < uploads.size(); ++upload) {
    if (uploads[upload]->response.upload_id != response.upload_id) continue;
    for (uint32_t count = random.DrawInteger(1, kMaxPartCount); count > 0; --count) {
      co_await SendRequest(DrawUploadRequest(Action::kUploadPart, upload));
    }
    if (part_etags_[upload].empty() || random.DrawFlag(0.5)) break;
    co_await SendRequest(DrawUploadRequest(Action::kCompleteUpload, upload));
  }
}

Task<Response> Workload::SendRequest(Request request) {
  if (running_count_ < kMaxRunningCount && environment_.random.DrawFlag(environment_.scenario.duplicate_probability)) {
    ++running_count_;
    environment_.Spawn(SendDuplicate(request));
  }
  for (int attempt = 1;; ++attempt) {
    Response response = co_await SendOnce(request);
    if (!response.IsRetriable() || attempt == kMaxAttemptCount || environment_.random.DrawFlag(0.4)) co_return response;
    co_await environment_.Sleep(environment_.DrawMessageDelay());
  }
}

Task<> Workload::SendDuplicate(Request request) {
  const Scenario& scenario = environment_.scenario;
  co_await environment_.Sleep(environment_.random.DrawDuration(scenario.network_delay, scenario.max_delay));
  co_await SendOnce(std::move(request));
  --running_count_;
}

Task<Response> Workload::SendOnce(Request request) {
  const Action action = request.action;
  if ((action == Action::kCreateUpload && ++upload_attempt_count_ > kMaxUploadCount) ||
      (action == Action::kCopyObject && ++copy_attempt_count_ > kMaxCopyCount)) {
    request = Request{Action::kGetObject, request.object};
  }
  Response response = co_await client_.Send(request);
  if (response.IsOutcomeUnknown() && (IsObjectWrite(action) || action <= Action::kDeleteBucket)) {
    unknown_outcome_count_ += action == Action::kCopyObject ? 2 : 1;  // The value that a copy read is unknown too.
    if (unknown_outcome_count_ >= kMaxUnknownOutcomeCount) environment_.are_faults_active = false;
  }
  RecordVersions(request, response);
  if (request.part_number == 0) {
    if (!response.etag.empty()) last_etags_[request.object] = response.etag;
  } else if (response.IsOk()) {
    part_etags_[request.upload][request.part_number] = response.etag;
  } else if (!request.etag.empty() && environment_.random.DrawFlag(0.2)) {
    part_etags_[request.upload][request.part_number] = request.etag;
  }
  co_return response;
}

void Workload::RecordVersions(const Request& request, const Response& response) {
  std::vector<std::string>& version_ids = version_ids_[request.object];
  if (request.action == Action::kDeleteVersion) {
    if (response.IsOk()) std::erase(version_ids, request.version_id);
  } else if (IsObjectWrite(request.action) && !response.version_id.empty()) {
    version_ids.push_back(response.version_id);
  }
}

Request Workload::DrawRequest(Action action, uint32_t object) {
  Random& random = environment_.random;
  Request request{action, object};
  if (action == Action::kPutObject) DrawData(request);
  if (action == Action::kCopyObject) request.source = random.DrawElement(environment_.scenario.objects);
  if (action == Action::kPutObject || action == Action::kCreateUpload ||
      (action == Action::kCopyObject && (request.source == object || random.DrawFlag(0.5)))) {
    request.tag = ++last_tag_;
  }
  if (action == Action::kSetLifecycle) {
    request.day_count = random.DrawInteger(0, 3);
    request.covers_bucket = random.DrawFlag(0.5);
    request.aborts_uploads = request.day_count != 0 && random.DrawFlag(0.2);
    request.expires_versions = environment_.scenario.has_versioning && random.DrawFlag(0.7);
  }
  if (action == Action::kGetVersion || action == Action::kDeleteVersion) {
    // Mostly one of the newest, whose deletes race with each other and with new versions.
    const std::vector<std::string>& version_ids = version_ids_[object];
    const size_t age = random.DrawIndex(random.DrawFlag(0.7) ? 2 : version_ids.size() + 1);
    request.version_id = age < version_ids.size() ? version_ids[version_ids.size() - 1 - age] : "null";
  }
  if (action == Action::kGetObject && random.DrawFlag(0.3)) {
    request.range = ByteRange{random.DrawIndex(20), random.DrawInteger(1, 30)};
  }
  DrawCondition(request);
  return request;
}

Request Workload::MakeUploadRequest(Action action, uint32_t upload) {
  const Operation& creation = *client_.history.uploads.at(upload);
  Request request{action, creation.request.object, 0, upload, creation.response.upload_id};
  if (action != Action::kCompleteUpload) return request;
  request.part_etags = part_etags_[upload];
  if (request.part_etags.size() > 1 && environment_.random.DrawFlag(0.1)) {
    request.part_etags.erase(request.part_etags.begin());
  }
  std::map<std::string, std::string>& contents = client_.history.contents;
  std::string data;
  for (const auto& [number, etag] : request.part_etags) data += contents.at(etag);
  request.etag = ComputeEtag(request.part_etags);
  contents[request.etag] = contents[ComputeEtag(data)] = data;
  return request;
}

Request Workload::DrawUploadRequest(Action action, uint32_t upload) {
  Request request = MakeUploadRequest(action, upload);
  if (action == Action::kUploadPart || action == Action::kUploadPartCopy) {
    request.part_number = environment_.random.DrawInteger(1, kMaxPartCount);
    request.source = environment_.random.DrawElement(environment_.scenario.objects);
  }
  if (action == Action::kUploadPart) DrawData(request);
  DrawCondition(request);
  return request;
}

void Workload::DrawData(Request& request) {
  request.data = fmt::format("{}{}>", kDataMarker, ++last_data_number_);
  size_t padding_size = environment_.random.DrawIndex(8);
  if (environment_.random.DrawFlag(environment_.scenario.large_body_probability)) {
    padding_size += gateway::ContentWriter::kBufferSize;
  }
  for (size_t index = 0; index < padding_size; ++index) request.data += static_cast<char>('a' + index % 23);
  request.etag = ComputeEtag(request.data);
  client_.history.contents[request.etag] = request.data;
}

void Workload::DrawCondition(Request& request) {
  const Action action = request.action;
  if (!IsObjectWrite(action) && action != Action::kGetObject) return;
  if (!environment_.random.DrawFlag(environment_.scenario.conditional_probability)) return;
  const bool stores_object =
      action != Action::kGetObject && action != Action::kDeleteObject && action != Action::kDeleteObjects;
  request.if_none_match = stores_object && environment_.random.DrawFlag(0.5);
  if (!request.if_none_match) request.if_match = last_etags_[request.object];
}

}  // namespace kaskade::simulation::s3
