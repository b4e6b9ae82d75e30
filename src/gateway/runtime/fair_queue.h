#pragma once

#include <array>
#include <coroutine>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/runtime/task.h"

namespace kaskade::gateway {

// Each access key has one flow of each kind.
enum class FlowKind : uint8_t { kRequest, kPayload, kCachedPayload, kListedKey, kCount };

// Shares one gateway thread among access keys, by deficit round robin (journal/s3-fair-queue.md). A round is one batch
// of the thread's event loop, and admits a bounded amount of work. So batches stay short, and a flow that uses less
// than its share never waits here. Not thread-safe. It must outlive the tasks of its executor.
class FairQueue {
  struct Waiter {
    int64_t cost = 0;
    std::coroutine_handle<> coroutine;
  };

  struct Flow {
    std::deque<Waiter> waiters;
    int64_t debt = 0;  // The admitted work that no round has paid for.
    bool is_active = false;
  };

 public:
  // Work is counted in bytes of payload. A request without them takes about as long as this many.
  static constexpr int64_t kRequestCost = int64_t{64} * 1024;
  static constexpr int64_t kListedKeyCost = kRequestCost / 8;  // For each key of a request that has many.
  static constexpr int64_t kRoundCost = 16 * kRequestCost;
  // For this time after a request, those of other access keys are queued.
  static constexpr Duration kContentionTime = 5s;

  class Tenant {
   public:
    Tenant(FairQueue& queue, uint64_t id) : queue_(queue), id_(id) {}

    // The same on all threads.
    uint64_t GetId() const { return id_; }
    // Returns whether work of `cost` may run now. Otherwise it resumes `coroutine` in its turn.
    bool AdmitOrQueue(FlowKind kind, int64_t cost, std::coroutine_handle<> coroutine);

   private:
    FairQueue& queue_;
    const uint64_t id_;
    std::array<Flow, static_cast<size_t>(FlowKind::kCount)> flows_;
  };

  explicit FairQueue(Executor& executor) : executor_(executor) {}

  // Call once for each request. `access_key` must be authenticated, or empty.
  Tenant& RecordRequest(std::string_view access_key, TimePoint now);
  static uint64_t ComputeTenantId(std::string_view access_key);

 private:
  void ChargeFlow(Flow& flow, int64_t cost);
  Task<> RunRounds();

  Executor& executor_;
  std::map<std::string, Tenant, std::less<>> tenants_;
  std::vector<Flow*> active_flows_;  // Those with debt or waiters.
  int64_t quantum_ = kRoundCost;     // What each of them gets in a round.
  bool is_running_ = false;

  const Tenant* latest_tenant_ = nullptr;
  TimePoint latest_time_ = TimePoint::min();
  TimePoint other_tenant_time_ = TimePoint::min();  // Of the latest request that was not of `latest_tenant_`.
};

// Awaiting it waits until the tenant of the task's RequestScope, if there is one, may do work of `cost`. Every queue
// moves in each round, so the wait needs no cancellation.
class FairTurn : public std::suspend_always {
 public:
  FairTurn(FlowKind kind, size_t cost) : kind_(kind), cost_(static_cast<int64_t>(cost)) {}

  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    auto* scope = coroutine.promise().scope;
    FairQueue::Tenant* tenant = scope != nullptr ? scope->GetTenant() : nullptr;
    return tenant != nullptr && !tenant->AdmitOrQueue(kind_, cost_, coroutine);
  }

 private:
  FlowKind kind_;
  int64_t cost_;
};

// For the next `size` bytes of a body. A small piece is part of its request, and does not wait behind large ones.
inline FairTurn WaitForPayloadTurn(size_t size, FlowKind kind = FlowKind::kPayload) {
  return size > FairQueue::kRequestCost ? FairTurn(kind, size) : FairTurn(FlowKind::kRequest, size);
}

}  // namespace kaskade::gateway
