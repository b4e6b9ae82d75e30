#pragma once

// Shares a gateway's limit of connections among its access keys (journal/bugs/slow-transfers-stop-other-keys.md).

#include <atomic>
#include <map>
#include <mutex>

#include "base/clock.h"

namespace kaskade::gateway {

// Counts the slots of each tenant. Thread-safe.
class ConnectionSlotTable {
 private:
  friend class ConnectionSlot;

  struct Holder {
    size_t slot_count = 0;
    size_t revoked_count = 0;  // Of its slots, those that other tenants have taken over.
    TimePoint revocation_time;

    size_t GetRetainedCount() const { return slot_count - revoked_count; }
  };

  std::mutex mutex_;
  std::map<uint64_t, Holder> holders_;  // Only the tenants that have a slot.
  std::atomic<size_t> revoked_count_ = 0;
};

// The slot of one connection, which counts for the tenant of its latest request. Not thread-safe.
class ConnectionSlot {
 public:
  // A connection that was accepted past the limit starts without a slot, and any other as an unsigned one.
  ConnectionSlot(ConnectionSlotTable& table, bool is_held);
  ConnectionSlot(const ConnectionSlot&) = delete;
  ConnectionSlot& operator=(const ConnectionSlot&) = delete;
  ~ConnectionSlot();

  bool IsHeld() const { return is_held_; }
  // Assigns the slot to `tenant_id`. Without a slot, it revokes one of the largest holder, and returns false unless
  // that holder keeps at least as many as `tenant_id` then has.
  bool TryAssign(uint64_t tenant_id, TimePoint now);
  // Releases the slot if one of its tenant has been revoked since `time` or earlier. The connection must then close.
  bool TryYield(TimePoint time);

 private:
  // These require that the table's mutex is locked.
  void Acquire(uint64_t tenant_id);
  void Release(bool is_closing);

  ConnectionSlotTable& table_;
  uint64_t tenant_id_ = 0;
  bool is_held_ = false;
};

}  // namespace kaskade::gateway
