#pragma once

// Bounds the memory of a gateway's connections and requests (journal/s3-memory.md).

#include <array>
#include <coroutine>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "gateway/runtime/task.h"

namespace kaskade::gateway {

// Each has its own share of the budget and its own queue, so that none waits behind another.
enum class MemoryClass : uint8_t {
  kConnection,
  kSmall,
  kListing,  // Requests that need every group.
  kBulk,
  kBucketMetadata,  // The index of buckets, and the larger documents of a bucket.
  kPartListing,
  kBodyPrefix,  // The only class that is held during a wait for another; see RequestBody::Prefetch.
  kCount,
};

inline constexpr size_t kMaxSmallReservation = size_t{256} * 1024;

inline MemoryClass ClassifyReservation(size_t size) {
  return size <= kMaxSmallReservation ? MemoryClass::kSmall : MemoryClass::kBulk;
}

// A gateway thread and the name of an operation. The thread's client serves these requests in order, but not those of
// two queues: uploads and downloads have separate windows.
using RequestQueue = std::pair<const Executor*, std::string_view>;

// Thread-safe. A class that uses nothing admits one reservation of any size. Freed memory goes to the waiting tenant
// that holds the least of its class, and to that tenant's requests in order. Once there are two, a tenant leaves an
// eighth of what it holds free for others, and yields memory to one that holds less and has waited for kMaxUnfairWait.
class MemoryBudget {
 public:
  // The budget cannot know when a client will end its transfer, and so whether memory will be freed in time.
  static constexpr Duration kMaxUnfairWait = 2s;

  struct Usage {
    size_t budget_size = 0;
    size_t reserved_size = 0;
    size_t waiter_count = 0;
  };

  explicit MemoryBudget(size_t size) : size_(size) {}

  void SetSize(size_t size);
  Usage GetUsage() const;
  size_t GetFreeSize(MemoryClass memory_class);

 private:
  friend class MemoryReservation;

  struct Waiter {
    size_t size = 0;
    Executor* executor = nullptr;
    TimePoint start_time;
    std::coroutine_handle<> coroutine;  // Null once the memory is granted.
  };

  struct QueueTimes {
    TimePoint success_start;  // The latest time at which a request that has succeeded got its memory.
    TimePoint progress;       // The latest time at which a request moved a chunk.
  };

  struct TenantShare {
    size_t reserved_size = 0;
    size_t yielded_size = 0;  // The part of `reserved_size` whose requests are being ended.
    std::list<Waiter*> waiters;
  };

  struct Pool {
    size_t reserved_size = 0;
    size_t yielded_size = 0;
    size_t waiter_count = 0;
    std::map<uint64_t, TenantShare> tenants;  // One for each access key that was used.
    std::vector<TenantShare*> waiting_tenants;
    std::map<RequestQueue, QueueTimes> queues;
  };

  // These require that `mutex_` is locked.
  Pool& GetPool(MemoryClass memory_class) { return pools_.at(static_cast<size_t>(memory_class)); }
  size_t GetShare(MemoryClass memory_class) const;
  // Returns the free size that the class needs to grant `size` to `tenant`.
  size_t GetRequiredFreeSize(MemoryClass memory_class, const TenantShare& tenant, size_t size) const;
  void RecordTenant(uint64_t tenant_id);
  static bool IsNextInTurn(const Pool& pool, const TenantShare& tenant);
  bool TryTake(MemoryClass memory_class, TenantShare& tenant, size_t size);
  void GrantWaiters(MemoryClass memory_class);

  mutable std::mutex mutex_;
  size_t size_;
  std::optional<uint64_t> first_tenant_id_;
  bool has_several_tenants_ = false;
  std::array<Pool, static_cast<size_t>(MemoryClass::kCount)> pools_;
};

// What one connection or request may use. It holds nothing while it waits, so waits cannot deadlock. Its owner must
// therefore reserve before it reads, and drop what it has read before it waits for more. Not thread-safe.
class MemoryReservation {
 public:
  // Without `budget`, every call succeeds.
  explicit MemoryReservation(MemoryBudget* budget = nullptr) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { Release(); }

  // Raises the reservation to `size`, unless that needs a wait. After a failure the caller holds nothing.
  bool TryReserve(MemoryClass memory_class, size_t size, TimePoint now);
  // Like TryReserve, but waits in turn. Throws SlowDown if the task's scope is cancelled first.
  Task<> Reserve(MemoryClass memory_class, size_t size, Executor& executor);
  // Lowers the reservation to at most `size`. Requires: `size` is not 0.
  void Shrink(size_t size);
  void Release();
  // Returns true if the request must end, because another tenant needs its memory. Call while it waits for its client.
  bool TryYield(TimePoint now);
  size_t GetSize() const { return size_; }

  // Requires: nothing is reserved.
  void SetTenantId(uint64_t id) { tenant_id_ = id; }
  void SetQueue(RequestQueue queue) { queue_ = queue; }
  void RecordProgress(TimePoint now);
  // Call when the request has succeeded.
  void RecordSuccess() { has_succeeded_ = true; }
  // Whether its class is nearly exhausted, and a request of its queue that got its memory after `time` has succeeded. A
  // request of another queue counts too if others wait for memory and this queue has not moved since `idle_time`.
  bool IsScarceAndOvertaken(TimePoint time, TimePoint idle_time) const;
  // Whether requests wait for memory of `memory_class` that would get it before this one.
  bool HasWaiters(MemoryClass memory_class) const;
  bool IsClassExhausted() const { return size_ != 0 && HasWaiters(class_); }

 private:
  class Wait;

  MemoryBudget* const budget_;
  MemoryClass class_ = MemoryClass::kSmall;
  size_t size_ = 0;
  TimePoint start_time_;
  RequestQueue queue_;
  uint64_t tenant_id_ = 0;
  size_t yielded_size_ = 0;
  bool has_succeeded_ = false;
};

// Raises the reservation of the task's RequestScope, if it has one, to `size`.
Task<> ReserveMemory(Executor& executor, MemoryClass memory_class, size_t size);
inline Task<> ReserveMemory(Executor& executor, size_t size) {
  return ReserveMemory(executor, ClassifyReservation(size), size);
}

}  // namespace kaskade::gateway
