#include "gateway/runtime/fair_queue.h"

#include <algorithm>

#include "base/checksum.h"

namespace kaskade::gateway {

uint64_t FairQueue::ComputeTenantId(std::string_view access_key) { return HashKey(access_key); }

FairQueue::Tenant& FairQueue::RecordRequest(std::string_view access_key, TimePoint now) {
  auto entry = tenants_.find(access_key);
  if (entry == tenants_.end())
    entry = tenants_.try_emplace(std::string(access_key), *this, ComputeTenantId(access_key)).first;
  if (std::exchange(latest_tenant_, &entry->second) != &entry->second) other_tenant_time_ = latest_time_;
  latest_time_ = now;
  return entry->second;
}

bool FairQueue::Tenant::AdmitOrQueue(FlowKind kind, int64_t cost, std::coroutine_handle<> coroutine) {
  // Long batches save system calls, and without another access key they delay nobody else.
  if (kind == FlowKind::kRequest && queue_.other_tenant_time_ < queue_.latest_time_ - kContentionTime) return true;
  Flow& flow = flows_.at(static_cast<size_t>(kind));
  const bool is_admitted = flow.waiters.empty() && flow.debt < queue_.quantum_;
  if (!is_admitted) flow.waiters.push_back({cost, coroutine});
  queue_.ChargeFlow(flow, is_admitted ? cost : 0);
  return is_admitted;
}

void FairQueue::ChargeFlow(Flow& flow, int64_t cost) {
  flow.debt += cost;
  if (!std::exchange(flow.is_active, true)) active_flows_.push_back(&flow);
  if (!std::exchange(is_running_, true)) StartDetached(RunRounds());
}

Task<> FairQueue::RunRounds() {
  while (!active_flows_.empty()) {
    co_await SwitchExecutor(executor_);
    const int64_t busy_count = std::ranges::count_if(active_flows_, [](Flow* flow) { return !flow->waiters.empty(); });
    quantum_ = std::max(kRoundCost / std::max<int64_t>(busy_count, 1), kRequestCost);
    // A resumed request may activate further flows, whose first round is the next.
    for (size_t index = 0, count = active_flows_.size(); index < count; ++index) {
      Flow& flow = *active_flows_[index];
      flow.debt = std::max<int64_t>(flow.debt - quantum_, 0);
      while (!flow.waiters.empty() && flow.debt < quantum_) {
        const Waiter waiter = flow.waiters.front();
        flow.waiters.pop_front();
        flow.debt += waiter.cost;
        waiter.coroutine.resume();
      }
    }
    std::erase_if(active_flows_, [](Flow* flow) {
      flow->is_active = flow->debt != 0 || !flow->waiters.empty();
      return !flow->is_active;
    });
  }
  is_running_ = false;
}

}  // namespace kaskade::gateway
