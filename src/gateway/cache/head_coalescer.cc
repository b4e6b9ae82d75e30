#include "gateway/cache/head_coalescer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"

namespace kaskade::gateway {

Task<std::optional<ObjectInfo>> HeadCoalescer::Head(Storage& storage, std::string key) {
  Shard& shard = shards_.at(HashKey(key) % kShardCount);
  std::unique_lock lock(shard.mutex);
  KeyState& state = shard.keys[key];
  ++state.caller_count;
  const auto remove_caller = [&shard, &key, &lock](KeyState* joined) {
    if (!lock.owns_lock()) lock.lock();
    if (--joined->caller_count == 0) shard.keys.erase(key);
    lock.unlock();
  };
  const std::unique_ptr<KeyState, decltype(remove_caller)> registration(&state, remove_caller);
  co_return co_await JoinChecks(storage, key, shard, state, lock);
}

Task<std::optional<ObjectInfo>> HeadCoalescer::JoinChecks(Storage& storage, const std::string& key, Shard& shard,
                                                          KeyState& state, std::unique_lock<std::mutex>& lock) {
  const bool accepts_running_check =
      !state.checking_executors.empty() && KASKADE_PLANTED_BUG("s3_read_shares_earlier_check");
  const uint64_t first_valid_number = state.started_number + (accepts_running_check ? 0 : 1);
  while (state.result_number < first_valid_number) {
    Executor& executor = storage.GetExecutor();
    if (state.checking_executors.empty() || (std::ranges::count(state.checking_executors, &executor) == 0 &&
                                             executor.ReadClock().now >= state.overdue_time)) {
      co_return co_await RunCheck(storage, key, shard, state, lock);
    }
    SharedCondition::Wait wait(state.check_end, lock, executor);
    ThrowIfCancelled(co_await wait);
  }
  KASKADE_COVER("s3_read_shares_check");
  const std::shared_ptr<const CheckResult> result = state.result;
  lock.unlock();
  // Callers rely on Storage::Locate being as new as their reads, but this thread's client may have an older map.
  if (result->lineage != 0) {
    const KeyLocation location = co_await storage.Locate(key);
    if (location.lineage < result->lineage) co_return co_await storage.Head(key);
  }
  ++shared_count_;
  co_return result->info;
}

Task<std::optional<ObjectInfo>> HeadCoalescer::RunCheck(Storage& storage, const std::string& key, Shard& shard,
                                                        KeyState& state, std::unique_lock<std::mutex>& lock) {
  const uint64_t number = ++state.started_number;
  const bool is_shared = state.caller_count > 1 || KASKADE_PLANTED_BUG("s3_read_shares_earlier_check");
  Executor& executor = storage.GetExecutor();
  const TimePoint start_time = executor.ReadClock().now;
  state.overdue_time = start_time + shard.check_timeout.GetDelay();
  state.checking_executors.push_back(&executor);
  lock.unlock();
  std::optional<ObjectInfo> info;
  std::shared_ptr<const CheckResult> result;
  std::exception_ptr failure;
  try {
    info = co_await storage.Head(key);
    if (is_shared) {
      const KeyLocation location = co_await storage.Locate(key);
      result = std::make_shared<const CheckResult>(CheckResult{info, location.lineage});
    }
  } catch (...) {
    failure = std::current_exception();
  }
  const Duration latency = executor.ReadClock().now - start_time;
  lock.lock();
  if (!failure) shard.check_timeout.AddSample(latency);
  state.checking_executors.erase(std::ranges::find(state.checking_executors, &executor));
  if (number == state.started_number) state.overdue_time = TimePoint::min();
  if (result && number > state.result_number) {
    std::tie(state.result, state.result_number) = std::pair(std::move(result), number);
  }
  state.check_end.NotifyAll();
  if (failure) std::rethrow_exception(failure);
  co_return info;
}

}  // namespace kaskade::gateway
