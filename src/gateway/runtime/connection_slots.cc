#include "gateway/runtime/connection_slots.h"

#include <algorithm>

#include "gateway/runtime/fair_queue.h"

namespace kaskade::gateway {

ConnectionSlot::ConnectionSlot(ConnectionSlotTable& table, bool is_held) : table_(table) {
  const std::lock_guard lock(table_.mutex_);
  if (is_held) Acquire(FairQueue::ComputeTenantId(""));
}

ConnectionSlot::~ConnectionSlot() {
  const std::lock_guard lock(table_.mutex_);
  if (is_held_) Release(/*is_closing=*/true);
}

bool ConnectionSlot::TryAssign(uint64_t tenant_id, TimePoint now) {
  if (is_held_ && tenant_id == tenant_id_) return true;
  const std::lock_guard lock(table_.mutex_);
  if (is_held_) {
    Release(/*is_closing=*/false);
  } else {
    const auto own = table_.holders_.find(tenant_id);
    const size_t own_count = own == table_.holders_.end() ? 0 : own->second.GetRetainedCount();
    const auto largest =
        std::ranges::max_element(table_.holders_, {}, [](const auto& item) { return item.second.GetRetainedCount(); });
    if (largest == table_.holders_.end() || largest->second.GetRetainedCount() < own_count + 2) return false;
    if (largest->second.revoked_count++ == 0) largest->second.revocation_time = now;
    ++table_.revoked_count_;
  }
  Acquire(tenant_id);
  return true;
}

bool ConnectionSlot::TryYield(TimePoint time) {
  if (!is_held_ || table_.revoked_count_ == 0) return false;
  const std::lock_guard lock(table_.mutex_);
  const ConnectionSlotTable::Holder& holder = table_.holders_.at(tenant_id_);
  if (holder.revoked_count == 0 || holder.revocation_time > time) return false;
  Release(/*is_closing=*/true);
  return true;
}

void ConnectionSlot::Acquire(uint64_t tenant_id) {
  ++table_.holders_[tenant_id].slot_count;
  tenant_id_ = tenant_id;
  is_held_ = true;
}

void ConnectionSlot::Release(bool is_closing) {
  ConnectionSlotTable::Holder& holder = table_.holders_.at(tenant_id_);
  if (holder.revoked_count != 0 && (is_closing || holder.GetRetainedCount() == 0)) {
    --holder.revoked_count;
    --table_.revoked_count_;
  }
  if (--holder.slot_count == 0) table_.holders_.erase(tenant_id_);
  is_held_ = false;
}

}  // namespace kaskade::gateway
