#include "simulation/s3/gateway_process.h"

#include "base/cancellation.h"
#include "base/instrumentation.h"
#include "base/text.h"
#include "wire/common_prefix.h"

namespace kaskade::simulation::s3 {
namespace {

constexpr uint64_t kMinPartSize = 1;

template <typename T>
class CancellableCallback final : public Cancellable {
 public:
  CancellableCallback(Callback<Result<T>> done, StatusCode code) : done_(std::move(done)), code_(code) {}

  void Complete(Result<T> result) {
    LeaveScope();
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }
  void Cancel(const Status& cause) override {
    KASKADE_COVER("s3_native_request_cancelled");
    Complete(Status(code_, cause.message()));
  }

 private:
  Callback<Result<T>> done_;
  const StatusCode code_;
};

class BufferedUpload final : public Upload {
 public:
  BufferedUpload(Client& client, std::string key) : client_(client), key_(std::move(key)) {}

  void Write(Bytes data, Callback<Status> done) override {
    KASKADE_COVER("s3_streamed_write");
    data_ += data.view();
    client_.Schedule(TimePoint(), [done] { done({}); });
  }
  void Finish(PutOptions options, Callback<Result<Version>> done) override {
    client_.Put(key_, Bytes::FromString(std::move(data_)), std::move(options), std::move(done));
  }

 private:
  Client& client_;
  const std::string key_;
  std::string data_;
};

class BufferedDownload final : public Download {
 public:
  BufferedDownload(Client& client, Object object, size_t chunk_count)
      : client_(client), object_(std::move(object)), chunk_size_(object_.data.size() / chunk_count + 1) {}

  const ObjectInfo& GetInfo() const override { return object_.info; }
  void Read(Callback<Result<Bytes>> done) override {
    const Bytes chunk = object_.data.Slice(offset_, std::min(chunk_size_, object_.data.size() - offset_));
    offset_ += chunk.size();
    client_.Schedule(TimePoint(), [done, chunk] { done(chunk); });
  }

 private:
  Client& client_;
  const Object object_;
  const size_t chunk_size_;
  size_t offset_ = 0;
};

}  // namespace

GatewayProcess::GatewayProcess(Environment& environment, ClusterModel& cluster, uint32_t id)
    : id(id),
      environment_(environment),
      cluster_(cluster),
      uptime_at_start_(environment.random.DrawDuration(1s, 1000h)),
      clock_error_(environment.random.DrawFlag(0.5) ? environment.DrawClockError() : 0s),
      service_(*this, *this, {{std::string(kAccessKey), {std::string(kSecretKey), false}}}, shared_state_,
               kMinPartSize),
      storage_(*this, *this),
      sweeper_(storage_, environment.scenario.sweep) {
  KASKADE_TRACE(environment_, "g{} starts with a clock error of {} s", id, ToSeconds(clock_error_));
}

Task<> GatewayProcess::RunSweep() {
  if (std::exchange(is_sweeping_, true)) co_return;
  co_await sweeper_.RunPassIfDue();
  is_sweeping_ = false;
}

void GatewayProcess::Crash() {
  if (!std::exchange(has_crashed_, true)) KASKADE_TRACE(environment_, "FAULT g{} crashes", id);
  pause_end_ = TimePoint();
}

void GatewayProcess::Pause(Duration duration) {
  KASKADE_TRACE(environment_, "FAULT g{} pauses for {} s", id, ToSeconds(duration));
  pause_end_ = environment_.GetTime() + duration;
}

void GatewayProcess::StepClock() {
  clock_error_ = environment_.DrawClockError();
  KASKADE_TRACE(environment_, "FAULT g{} has a clock error of {} s", id, ToSeconds(clock_error_));
}

void GatewayProcess::Post(std::coroutine_handle<> coroutine) {
  environment_.ScheduleAt(pause_end_, [coroutine] { coroutine.resume(); });
}

Clock GatewayProcess::ReadClock() {
  return {environment_.GetTime() + uptime_at_start_, environment_.GetUnixMicroseconds(clock_error_)};
}

std::string GatewayProcess::GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(environment_.random.DrawBits());
  return EncodeHex(bytes);
}

void GatewayProcess::Schedule(TimePoint time, std::function<void()> task) {
  environment_.ScheduleAt(time - uptime_at_start_, std::move(task));
}

template <typename T>
bool GatewayProcess::CheckCancellation(Callback<Result<T>>& done, StatusCode code) {
  const std::shared_ptr<CancellationScope> scope = CancellationScope::GetActive();
  if (has_crashed_ || (scope && scope->IsCancelled())) {
    environment_.Schedule(0s, [done] { done(Status(StatusCode::kCancelled, "crashed or cancelled")); });
    return true;
  }
  if (!scope) return false;
  const auto callback = std::make_shared<CancellableCallback<T>>(std::move(done), code);
  scope->Add(*callback);
  done = [callback](Result<T> result) { callback->Complete(std::move(result)); };
  return false;
}

void GatewayProcess::StartWrite(ClusterModel::Write write, Callback<Result<Version>> done) {
  if (environment_.DrawFault(environment_.scenario.crash_probability)) Crash();
  if (CheckCancellation(done, StatusCode::kOutcomeUnknown)) return;
  cluster_.StartWrite(id, std::move(write), std::move(done));
  if (environment_.DrawFault(environment_.scenario.crash_probability)) Crash();
}

void GatewayProcess::Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) {
  StartWrite({std::move(key), std::move(data), std::move(options)}, std::move(done));
}

void GatewayProcess::Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) {
  StartWrite({std::move(key), std::nullopt, {.condition = condition, .batch = std::move(batch)}}, std::move(done));
}

void GatewayProcess::Get(std::string key, ByteRange range, Callback<Result<Object>> done) {
  if (CheckCancellation(done)) return;
  cluster_.StartRead(id, std::move(key), [this, range, done = std::move(done)](Result<Object> object) {
    if (object.code() == StatusCode::kUnavailable) ++failed_read_count_;
    if (object.ok()) {
      const size_t offset = std::min(range.offset, object->data.size());
      object->data = object->data.Slice(offset, std::min(range.length, object->data.size() - offset));
    }
    done(std::move(object));
  });
}

void GatewayProcess::Head(std::string key, Callback<Result<ObjectInfo>> done) {
  Get(std::move(key), {}, [done = std::move(done)](Result<Object> object) {
    object.ok() ? done(std::move(object->info)) : done(object.status());
  });
}

void GatewayProcess::List(ListOptions options, Callback<Result<ListPage>> done) {
  if (!CheckCancellation(done)) cluster_.StartListing(id, std::move(options), std::move(done));
}

void GatewayProcess::ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) {
  options.start_after = CommonPrefixRule{options.prefix, delimiter}.MakeLastKeyOfEntry(options.start_after);
  List(options, [prefix = options.prefix, delimiter, done = std::move(done)](Result<ListPage> page) {
    const auto get_name = [&](const ObjectInfo& info) {
      return CommonPrefixRule{prefix, delimiter}.GetEntryName(info.key);
    };
    if (page.ok()) page->objects.erase(std::ranges::unique(page->objects, {}, get_name).begin(), page->objects.end());
    done(std::move(page));
  });
}

void GatewayProcess::Locate(std::string key, Callback<Result<KeyLocation>> done) {
  environment_.Schedule(0s, [done = std::move(done), location = cluster_.Locate(key)] { done(location); });
}

std::shared_ptr<Upload> GatewayProcess::StartUpload(std::string key) {
  return std::make_shared<BufferedUpload>(*this, std::move(key));
}

void GatewayProcess::StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) {
  Get(std::move(key), range, [this, done = std::move(done)](Result<Object> object) {
    if (!object.ok()) return done(object.status());
    const size_t chunk_count = environment_.random.DrawInteger(1, 2);
    done(std::shared_ptr<Download>(std::make_shared<BufferedDownload>(*this, *std::move(object), chunk_count)));
  });
}

}  // namespace kaskade::simulation::s3
