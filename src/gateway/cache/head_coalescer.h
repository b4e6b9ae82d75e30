#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "gateway/runtime/shared_condition.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Lets concurrent reads of one key, on any of a gateway's threads, share their version checks. At most one check of a
// key is in flight, and a call takes only the result of one that started after the call. So each is linearizable.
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
    bool is_running = false;
    std::shared_ptr<const CheckResult> result;
    SharedCondition check_end;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<std::string, KeyState> keys;  // Those with callers.
  };

  // Both require that `lock` holds the mutex of the shard of `key`, and may release it.
  static Task<std::optional<ObjectInfo>> RunCheck(Storage& storage, const std::string& key, KeyState& state,
                                                  std::unique_lock<std::mutex>& lock);
  Task<std::optional<ObjectInfo>> JoinChecks(Storage& storage, const std::string& key, KeyState& state,
                                             std::unique_lock<std::mutex>& lock);

  std::array<Shard, kShardCount> shards_;
  std::atomic<uint64_t> shared_count_ = 0;
};

}  // namespace kaskade::gateway
