#include "gateway/runtime/memory_budget.h"

#include <algorithm>

#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {
namespace {

// By MemoryClass, in 32nds of the budget. The last three are in addition to it.
constexpr std::array<size_t, static_cast<size_t>(MemoryClass::kCount)> kShares = {8, 4, 4, 16, 1, 1, 1};

}  // namespace

void MemoryBudget::SetSize(size_t size) {
  const std::lock_guard lock(mutex_);
  size_ = size;
  for (size_t index = 0; index < pools_.size(); ++index) GrantWaiters(static_cast<MemoryClass>(index));
}

MemoryBudget::Usage MemoryBudget::GetUsage() const {
  const std::lock_guard lock(mutex_);
  Usage usage{size_};
  for (const Pool& pool : pools_) {
    usage.reserved_size += pool.reserved_size;
    usage.waiter_count += pool.waiter_count;
  }
  return usage;
}

size_t MemoryBudget::GetFreeSize(MemoryClass memory_class) {
  const std::lock_guard lock(mutex_);
  const size_t share = GetShare(memory_class);
  return share - std::min(share, GetPool(memory_class).reserved_size);
}

size_t MemoryBudget::GetShare(MemoryClass memory_class) const {
  return size_ / 32 * kShares.at(static_cast<size_t>(memory_class));
}

size_t MemoryBudget::GetRequiredFreeSize(MemoryClass memory_class, const TenantShare& tenant, size_t size) const {
  return size + (has_several_tenants_ && memory_class != MemoryClass::kConnection ? tenant.reserved_size / 8 : 0);
}

void MemoryBudget::RecordTenant(uint64_t tenant_id) {
  if (!first_tenant_id_) first_tenant_id_ = tenant_id;
  has_several_tenants_ |= tenant_id != first_tenant_id_;
}

bool MemoryBudget::IsNextInTurn(const Pool& pool, const TenantShare& tenant) {
  return std::ranges::all_of(pool.waiting_tenants,
                             [&](const TenantShare* other) { return tenant.reserved_size < other->reserved_size; });
}

bool MemoryBudget::TryTake(MemoryClass memory_class, TenantShare& tenant, size_t size) {
  Pool& pool = GetPool(memory_class);
  if (pool.reserved_size != 0 &&
      pool.reserved_size + GetRequiredFreeSize(memory_class, tenant, size) > GetShare(memory_class)) {
    return false;
  }
  pool.reserved_size += size;
  tenant.reserved_size += size;
  return true;
}

void MemoryBudget::GrantWaiters(MemoryClass memory_class) {
  Pool& pool = GetPool(memory_class);
  while (true) {
    std::erase_if(pool.waiting_tenants, [](const TenantShare* tenant) { return tenant->waiters.empty(); });
    if (pool.waiting_tenants.empty()) return;
    TenantShare& tenant = **std::ranges::min_element(pool.waiting_tenants, {}, &TenantShare::reserved_size);
    Waiter& waiter = *tenant.waiters.front();
    if (!TryTake(memory_class, tenant, waiter.size)) return;
    tenant.waiters.pop_front();
    --pool.waiter_count;
    waiter.executor->Post(std::exchange(waiter.coroutine, nullptr));
  }
}

// Awaiting it queues the coroutine, and yields whether it got the memory before its scope was cancelled.
class MemoryReservation::Wait final : public std::suspend_always, private Cancellable {
 public:
  Wait(MemoryBudget& budget, MemoryClass memory_class, uint64_t tenant_id, size_t size, Executor& executor)
      : budget_(budget),
        class_(memory_class),
        tenant_id_(tenant_id),
        waiter_{size, &executor, executor.ReadClock().now} {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    {
      const std::lock_guard lock(budget_.mutex_);
      waiter_.coroutine = coroutine;
      MemoryBudget::Pool& pool = budget_.GetPool(class_);
      MemoryBudget::TenantShare& tenant = pool.tenants[tenant_id_];
      if (tenant.waiters.empty()) pool.waiting_tenants.push_back(&tenant);
      position_ = tenant.waiters.insert(tenant.waiters.end(), &waiter_);
      ++pool.waiter_count;
      budget_.GrantWaiters(class_);
    }
    RequestScope* scope = coroutine.promise().scope;
    if (scope != nullptr) scope->IsCancelled() ? Cancel(scope->GetCause()) : scope->Add(*this);
  }

  Status await_resume() {
    LeaveScope();
    return cause_;
  }

 private:
  void Cancel(const Status& cause) override {
    const std::lock_guard lock(budget_.mutex_);
    if (!waiter_.coroutine) return;
    cause_ = cause;
    MemoryBudget::Pool& pool = budget_.GetPool(class_);
    pool.tenants[tenant_id_].waiters.erase(position_);
    --pool.waiter_count;
    budget_.GrantWaiters(class_);
    waiter_.executor->Post(waiter_.coroutine);
  }

  MemoryBudget& budget_;
  const MemoryClass class_;
  const uint64_t tenant_id_;
  MemoryBudget::Waiter waiter_;
  std::list<MemoryBudget::Waiter*>::iterator position_;
  Status cause_;
};

bool MemoryReservation::TryReserve(MemoryClass memory_class, size_t size, TimePoint now) {
  if (budget_ == nullptr || size <= size_) return true;
  Release();
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(memory_class);
  // A connection gets its memory before its tenant is known; ConnectionSlot shares those.
  if (memory_class != MemoryClass::kConnection) budget_->RecordTenant(tenant_id_);
  MemoryBudget::TenantShare& tenant = pool.tenants[tenant_id_];
  if (!MemoryBudget::IsNextInTurn(pool, tenant) || !budget_->TryTake(memory_class, tenant, size)) return false;
  std::tie(class_, size_, start_time_) = std::tuple(memory_class, size, now);
  return true;
}

Task<> MemoryReservation::Reserve(MemoryClass memory_class, size_t size, Executor& executor) {
  if (TryReserve(memory_class, size, executor.ReadClock().now)) co_return;
  Wait wait(*budget_, memory_class, tenant_id_, size, executor);
  const Status status = co_await wait;
  if (!status.ok()) {
    throw S3Error(kSlowDown, "The gateway's memory budget had no room for {} bytes: {}", size, status.message());
  }
  std::tie(class_, size_, start_time_) = std::tuple(memory_class, size, executor.ReadClock().now);
  if (RequestScope* scope = co_await CurrentScope()) scope->RecordProgress();
}

void MemoryReservation::Shrink(size_t size) {
  if (size >= size_ || yielded_size_ != 0) return;
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(class_);
  const size_t freed_size = std::exchange(size_, size) - size;
  pool.tenants[tenant_id_].reserved_size -= freed_size;
  pool.reserved_size -= freed_size;
  budget_->GrantWaiters(class_);
}

void MemoryReservation::Release() {
  if (size_ == 0) return;
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(class_);
  MemoryBudget::TenantShare& tenant = pool.tenants[tenant_id_];
  tenant.yielded_size -= yielded_size_;
  pool.yielded_size -= std::exchange(yielded_size_, 0);
  tenant.reserved_size -= size_;
  pool.reserved_size -= std::exchange(size_, 0);
  if (has_succeeded_) {
    TimePoint& latest_start = pool.queues[queue_].success_start;
    latest_start = std::max(latest_start, start_time_);
  }
  budget_->GrantWaiters(class_);
}

bool MemoryReservation::TryYield(TimePoint now) {
  if (size_ == 0 || yielded_size_ != 0 || now < start_time_ + MemoryBudget::kMaxUnfairWait) return false;
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(class_);
  if (pool.waiting_tenants.empty()) return false;
  MemoryBudget::TenantShare& tenant = pool.tenants[tenant_id_];
  const MemoryBudget::TenantShare& other =
      **std::ranges::min_element(pool.waiting_tenants, {}, &MemoryBudget::TenantShare::reserved_size);
  const MemoryBudget::Waiter& waiter = *other.waiters.front();
  // The other tenant must not get a reason to take the memory back.
  const bool is_fairer = other.reserved_size + waiter.size < tenant.reserved_size - tenant.yielded_size;
  const size_t required_size = budget_->GetRequiredFreeSize(class_, other, waiter.size);
  const bool lacks_memory = pool.reserved_size - pool.yielded_size + required_size > budget_->GetShare(class_);
  if (now < waiter.start_time + MemoryBudget::kMaxUnfairWait || !is_fairer || !lacks_memory) return false;
  yielded_size_ = size_;
  tenant.yielded_size += size_;
  pool.yielded_size += size_;
  return true;
}

void MemoryReservation::RecordProgress(TimePoint now) {
  if (size_ == 0) return;
  const std::lock_guard lock(budget_->mutex_);
  budget_->GetPool(class_).queues[queue_].progress = now;
}

bool MemoryReservation::IsScarceAndOvertaken(TimePoint time, TimePoint idle_time) const {
  if (size_ == 0) return false;
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(class_);
  if (pool.reserved_size <= budget_->GetShare(class_) / 2) return false;
  const MemoryBudget::QueueTimes& own_times = pool.queues[queue_];
  if (own_times.success_start > time) return true;
  return pool.waiter_count != 0 && own_times.progress <= idle_time &&
         std::ranges::any_of(pool.queues, [time](const auto& item) { return item.second.success_start > time; });
}

bool MemoryReservation::HasWaiters(MemoryClass memory_class) const {
  if (budget_ == nullptr) return false;
  const std::lock_guard lock(budget_->mutex_);
  MemoryBudget::Pool& pool = budget_->GetPool(memory_class);
  return !MemoryBudget::IsNextInTurn(pool, pool.tenants[tenant_id_]);
}

Task<> ReserveMemory(Executor& executor, MemoryClass memory_class, size_t size) {
  RequestScope* scope = co_await CurrentScope();
  if (scope != nullptr) co_await scope->GetMemory().Reserve(memory_class, size, executor);
}

}  // namespace kaskade::gateway
