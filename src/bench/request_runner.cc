#include "bench/request_runner.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/status.h"
#include "bench/payload.h"

namespace kaskade {
namespace {

// Larger objects are streamed, so that making or verifying one does not delay the thread's other requests.
constexpr uint64_t kMaxChunkSize = uint64_t{1} << 20;
constexpr size_t kMaxErrorCount = 5;

// The metadata holds the ValueId, so that a head, and a get of an object of any size, identify the put.
PutOptions MakePutOptions(ValueId value) {
  PutOptions options;
  options.metadata.emplace("id", std::string(reinterpret_cast<const char*>(&value), sizeof(value)));
  return options;
}

Bytes MakePayload(ValueId value, uint64_t offset, size_t size) {
  char* memory = nullptr;
  Bytes bytes = Bytes::Allocate(size, &memory);
  FillPayload(value, offset, {memory, size});
  return bytes;
}

Operation::Outcome GetOutcome(const Operation& operation, StatusCode code) {
  if (code == StatusCode::kOk) return Operation::Outcome::kOk;
  if (code == StatusCode::kNotFound && operation.type != Operation::Type::kPut) return Operation::Outcome::kNotFound;
  return code == StatusCode::kOutcomeUnknown ? Operation::Outcome::kUnknown : Operation::Outcome::kFailed;
}

}  // namespace

RequestRunner::RequestRunner(Client& client, const KeySpace& keys, const std::vector<uint64_t>& sizes, uint32_t writer,
                             Duration timeout, std::function<void(const Sample&)> on_complete)
    : client_(client),
      keys_(keys),
      sizes_(sizes),
      stream_gets_(std::ranges::max(sizes) > kMaxChunkSize),
      writer_(writer),
      timeout_(timeout),
      on_complete_(std::move(on_complete)) {}

void RequestRunner::Submit(Sample::Purpose purpose, Operation::Type type, uint32_t key, size_t size_class,
                           uint64_t scheduled_ns) {
  const uint64_t now_ns = ReadClockNs();
  Sample& sample = samples_.emplace_back(Sample{
      .operation = {.start_ns = now_ns, .key = key, .type = type},
      .lag_us = static_cast<uint32_t>((now_ns - std::min(scheduled_ns, now_ns)) / 1000),
      .purpose = purpose,
  });
  ++pending_count_;
  switch (type) {
    case Operation::Type::kPut:
      sample.operation.value = MakeValueId(writer_, ++put_count_, size_class);
      StartPut(sample);
      break;
    case Operation::Type::kGet:
      stream_gets_&& purpose != Sample::Purpose::kProbe ? StartDownload(sample) : StartGet(sample);
      break;
    case Operation::Type::kHead:
      client_.Head(keys_.GetName(key), [this, &sample](const Result<ObjectInfo>& info) {
        if (info.ok()) sample.operation.value = IdentifyValue(*info);
        Complete(sample, info.status());
      });
      break;
    case Operation::Type::kDelete:
      client_.Delete(keys_.GetName(key), {},
                     [this, &sample](const Result<Version>& result) { CompleteWrite(sample, result); });
      break;
  }
}

void RequestRunner::StartPut(Sample& sample) {
  const ValueId value = sample.operation.value;
  const uint64_t size = sizes_[GetSizeClass(value)];
  if (size > kMaxChunkSize) {
    ContinueUpload(sample, client_.StartUpload(keys_.GetName(sample.operation.key)), 0);
    return;
  }
  client_.Put(keys_.GetName(sample.operation.key), MakePayload(value, 0, size), MakePutOptions(value),
              [this, &sample](const Result<Version>& result) { CompleteWrite(sample, result); });
}

void RequestRunner::ContinueUpload(Sample& sample, const std::shared_ptr<Upload>& upload, uint64_t offset) {
  const ValueId value = sample.operation.value;
  const uint64_t size = std::min(sizes_[GetSizeClass(value)] - offset, kMaxChunkSize);
  if (size == 0) {
    upload->Finish(MakePutOptions(value), [this, &sample, upload](const Result<Version>& result) {
      result.ok() ? CompleteWrite(sample, result) : HandleUploadError(sample, result.status());
    });
    return;
  }
  upload->Write(MakePayload(value, offset, size), [this, &sample, upload, end = offset + size](const Status& status) {
    status.ok() ? ContinueUpload(sample, upload, end) : HandleUploadError(sample, status);
  });
}

// An upload whose staged copies are all lost starts again, as Client::Put does. It was not applied.
void RequestRunner::HandleUploadError(Sample& sample, const Status& error) {
  error.code() == StatusCode::kUnavailable&& BeginRestart(sample) ? StartPut(sample) : Complete(sample, error);
}

bool RequestRunner::BeginRestart(const Sample& sample) {
  if (std::chrono::steady_clock::now() >= ToTimePoint(sample.operation.start_ns) + timeout_) return false;
  ++restart_count_;
  return true;
}

void RequestRunner::StartGet(Sample& sample) {
  client_.Get(keys_.GetName(sample.operation.key), {}, [this, &sample](const Result<Object>& object) {
    if (object.ok()) {
      const ValueId value = IdentifyValue(object->info);
      const bool intact = object->data.size() == object->info.size && VerifyPayload(value, 0, object->data.view());
      sample.operation.value = intact ? value : kDamagedValue;
    }
    Complete(sample, object.status());
  });
}

void RequestRunner::StartDownload(Sample& sample) {
  client_.StartDownload(keys_.GetName(sample.operation.key), {},
                        [this, &sample](const Result<std::shared_ptr<Download>>& download) {
                          if (!download.ok()) {
                            HandleDownloadError(sample, download.status());
                            return;
                          }
                          sample.operation.value = IdentifyValue((*download)->GetInfo());
                          ContinueDownload(sample, *download, 0);
                        });
}

void RequestRunner::ContinueDownload(Sample& sample, const std::shared_ptr<Download>& download, uint64_t offset) {
  download->Read([this, &sample, download, offset](const Result<Bytes>& data) {
    if (!data.ok()) {
      HandleDownloadError(sample, data.status());
      return;
    }
    const bool intact = data->empty() ? offset == download->GetInfo().size
                                      : VerifyPayload(sample.operation.value, offset, data->view());
    if (!intact) sample.operation.value = kDamagedValue;
    intact && !data->empty() ? ContinueDownload(sample, download, offset + data->size()) : Complete(sample, {});
  });
}

// A download whose version is gone starts again with the new version, as Client::Get does.
void RequestRunner::HandleDownloadError(Sample& sample, const Status& error) {
  sample.operation.value = kNoValue;
  error.code() == StatusCode::kObjectChanged&& BeginRestart(sample) ? StartDownload(sample) : Complete(sample, error);
}

ValueId RequestRunner::IdentifyValue(const ObjectInfo& info) const {
  ValueId value = kDamagedValue;
  if (info.metadata.size() != 1 || info.metadata.begin()->second.size() != sizeof(value)) return kDamagedValue;
  std::memcpy(&value, info.metadata.begin()->second.data(), sizeof(value));
  const size_t size_class = GetSizeClass(value);
  return value != kNoValue && size_class < sizes_.size() && sizes_[size_class] == info.size ? value : kDamagedValue;
}

void RequestRunner::CompleteWrite(Sample& sample, const Result<Version>& result) {
  if (result.ok()) sample.term = result->term;
  Complete(sample, result.status());
}

void RequestRunner::Complete(Sample& sample, const Status& status) {
  sample.operation.end_ns = ReadClockNs();
  sample.code = status.code();
  sample.operation.outcome = GetOutcome(sample.operation, status.code());
  if (sample.HasFailed() && errors_.size() < kMaxErrorCount) {
    errors_.push_back(fmt::format("{} of {} failed: {}", sample.operation.IsWrite() ? "write" : "read",
                                  keys_.GetName(sample.operation.key), status.message()));
  }
  --pending_count_;
  on_complete_(sample);
}

void RequestRunner::MoveResults(RunRecord& record) {
  record.samples.insert(record.samples.end(), samples_.begin(), samples_.end());
  record.errors.insert(record.errors.end(), errors_.begin(), errors_.end());
  record.restarted_transfer_count += std::exchange(restart_count_, 0);
  samples_.clear();
  errors_.clear();
}

}  // namespace kaskade
