#pragma once

#include <atomic>
#include <coroutine>
#include <functional>
#include <utility>

#include "base/cancellation.h"
#include "gateway/runtime/connection_slots.h"
#include "gateway/runtime/fair_queue.h"
#include "gateway/runtime/memory_budget.h"
#include "gateway/runtime/task.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {

// The work of one S3 request. After its cancellation every step fails as it would for an unavailable group, so
// cancellation creates no state that such a failure could not (journal/s3-cancellation.md).
class RequestScope final : public CancellationScope {
 public:
  explicit RequestScope(MemoryBudget* budget = nullptr, ConnectionSlot* slot = nullptr)
      : memory_(budget), prefix_memory_(budget), slot_(slot) {}

  MemoryReservation& GetMemory() { return memory_; }
  // For MemoryClass::kBodyPrefix.
  MemoryReservation& GetPrefixMemory() { return prefix_memory_; }
  // Null without a connection. Valid only while the request runs.
  ConnectionSlot* GetConnectionSlot() const { return slot_; }

  // Call once the request is authenticated.
  void SetTenant(FairQueue::Tenant& tenant) {
    tenant_ = &tenant;
    memory_.SetTenantId(tenant.GetId());
    prefix_memory_.SetTenantId(tenant.GetId());
  }
  FairQueue::Tenant* GetTenant() const { return tenant_; }

  void CancelForDisconnect() {
    is_disconnected_ = !IsCancelled() || is_disconnected_;
    Cancel("the client closed the connection");
  }
  bool IsDisconnected() const { return is_disconnected_; }

  // Records that a chunk of a payload was read from the cluster or written to it, or a key of a batch was deleted.
  // Any thread may call it.
  void RecordProgress() { has_progress_.store(true, std::memory_order_relaxed); }
  // Returns whether RecordProgress was called since the last call.
  bool TakeProgress() { return has_progress_.exchange(false, std::memory_order_relaxed); }

  // Whether the gateway should shed other requests before this one. Any thread may set it.
  void SetPriority(bool has_priority) { has_priority_ = has_priority; }
  bool HasPriority() const { return has_priority_; }

  void SetConnectionsScarce() { are_connections_scarce_ = true; }
  // Whether other requests need the connection or the memory of this one.
  bool AreResourcesScarce() const { return are_connections_scarce_ || memory_.IsClassExhausted(); }

  // Calls IsBeingServed, and keeps its result for WasBeingServed, which any thread may call.
  bool SampleService() { return was_being_served_ = IsBeingServed(); }
  bool WasBeingServed() const { return was_being_served_; }

 private:
  MemoryReservation memory_;
  MemoryReservation prefix_memory_;
  ConnectionSlot* const slot_;
  FairQueue::Tenant* tenant_ = nullptr;
  std::atomic<bool> was_being_served_ = false;
  std::atomic<bool> has_progress_ = false;
  std::atomic<bool> has_priority_ = false;
  bool is_disconnected_ = false;
  bool are_connections_scarce_ = false;
};

// Throws ServiceUnavailable unless `cause`, the result of a wait, is OK.
inline void ThrowIfCancelled(const Status& cause) {
  if (!cause.ok()) throw S3Error(kServiceUnavailable, "{}: {}", DescribeStatusCode(cause.code()), cause.message());
}

// Awaiting it stores the coroutine in `waiter`, for other code to take out and resume. If the coroutine's scope is
// cancelled first, it clears `waiter` and throws ServiceUnavailable.
class CancellableWait final : public std::suspend_always, private Cancellable {
 public:
  // `is_being_served`, if set, implements Cancellable::IsBeingServed.
  CancellableWait(Executor& executor, std::coroutine_handle<>& waiter, std::function<bool()> is_being_served = {})
      : executor_(executor), waiter_(waiter), is_being_served_(std::move(is_being_served)) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    waiter_ = coroutine;
    RequestScope* scope = coroutine.promise().scope;
    if (scope == nullptr) return;
    scope->IsCancelled() ? Cancel(scope->GetCause()) : scope->Add(*this);
  }

  void await_resume() {
    LeaveScope();
    ThrowIfCancelled(cause_);
  }

 private:
  bool IsBeingServed() const override { return is_being_served_ && is_being_served_(); }
  void Cancel(const Status& cause) override {
    if (!waiter_) return;
    cause_ = cause;
    executor_.Post(std::exchange(waiter_, nullptr));
  }

  Executor& executor_;
  std::coroutine_handle<>& waiter_;
  const std::function<bool()> is_being_served_;
  Status cause_;
};

}  // namespace kaskade::gateway
