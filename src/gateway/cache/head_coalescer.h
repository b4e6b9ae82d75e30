#pragma once

#include <array>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "client/routing/adaptive_delay.h"
#include "gateway/runtime/shared_condition.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Lets concurrent reads of one key, on any of a gateway's threads, share their version checks. A call takes only the
// result of a check that started after the call, so each is linearizable. One check of a key is in flight, unless it is
// overdue: its thread may be paused, so each other thread may then start one, which also serves the earlier calls.
// Thread-safe.
class HeadCoalescer {
 public:
  // As Storage::Head. One of the callers runs each check in its own scope; if that fails, another one runs the next.
  Task<std::optional<ObjectInfo>> Head(Storage& storage, std::string key);

  // Returns the number of calls that sent no request of their own.
  uint64_t GetSharedCount() const { return shared_count_; }

 private:
  static constexpr size_t kShardCount = 16;

  struct CheckResult {
    std::optional<ObjectInfo> info;
    uint64_t lineage = 0;  // Of the key's group, after the read.
  };

  // Checks are numbered from 1.
  struct KeyState {
    size_t caller_count = 0;
    uint64_t started_number = 0;
    uint64_t result_number = 0;
    TimePoint overdue_time = TimePoint::min();  // Of the latest check, until it ends.
    boost::container::small_vector<const Executor*, 2> checking_executors;
    std::shared_ptr<const CheckResult> result;
    SharedCondition check_end;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<std::string, KeyState> keys;  // Those with callers.
    AdaptiveDelay check_timeout{ClientCoreOptions().read_hedge_delay};
  };

  // Both require that `lock` holds the mutex of the shard of `key`, and may release it.
  static Task<std::optional<ObjectInfo>> RunCheck(Storage& storage, const std::string& key, Shard& shard,
                                                  KeyState& state, std::unique_lock<std::mutex>& lock);
  Task<std::optional<ObjectInfo>> JoinChecks(Storage& storage, const std::string& key, Shard& shard, KeyState& state,
                                             std::unique_lock<std::mutex>& lock);

  std::array<Shard, kShardCount> shards_;
  std::atomic<uint64_t> shared_count_ = 0;
};

}  // namespace kaskade::gateway
