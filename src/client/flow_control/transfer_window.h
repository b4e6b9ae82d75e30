#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <map>
#include <memory>

#include "base/types.h"
#include "client/core_options.h"

namespace kaskade {

class ClientOperation;
class TransferWindow;

using AutoUnlinkHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using AutoUnlinkList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// The position of one transfer in a queue. Destruction removes it.
struct TransferTicket : AutoUnlinkHook {
  explicit TransferTicket(ClientOperation* owner) : operation(owner) {}

  bool IsQueued() const { return is_linked(); }

  ClientOperation* operation;
  GroupId group = 0;
  bool has_started = false;
  bool is_probe = false;  // It gets its next lease although its group is stalled.
  TimePoint queue_time;
};

// The part of a TransferWindow that one chunk uses. Destruction returns it.
class ChunkLease : public AutoUnlinkHook {
 public:
  ChunkLease(TransferWindow& window, GroupId group, size_t size, TimePoint now)
      : window_(window), group_(group), size_(size), start_time_(now) {}
  ChunkLease(const ChunkLease&) = delete;
  ChunkLease& operator=(const ChunkLease&) = delete;
  ~ChunkLease() { ReturnBytes(); }

 private:
  friend class TransferWindow;

  void ReturnBytes();

  TransferWindow& window_;  // Alive while this is linked.
  GroupId group_;
  size_t size_;
  TimePoint start_time_;
  bool is_expired_ = false;
};

// Bounds the bytes that all transfers of a client have in flight in one direction, to what takes
// `max_transfer_queueing_delay` (journal/byte-budgets.md). So no chunk is overdue merely for its position in a queue.
// Transfers take turns, one chunk each. A lease expires, and its group is then stalled until one of its chunks arrives
// or its expired leases are destroyed. All stalled groups together get one lease in each lease timeout, as a probe. So
// transfers of unavailable groups block no others, and a stuck transfer does not block its group.
class TransferWindow {
 public:
  TransferWindow(const Clock& clock, const ClientCoreOptions& options, size_t max_size);

  // Returns null if the chunk must wait. TakeNext then yields `ticket` in its turn.
  std::unique_ptr<ChunkLease> TryAdmit(TransferTicket& ticket, size_t size);
  // Returns a queued ticket whose next TryAdmit succeeds, until the next call of this function; or null.
  TransferTicket* TakeNext();
  // Call when the chunk has arrived. `request_delay` is what a request without a payload may take.
  void CompleteLease(std::unique_ptr<ChunkLease> lease, Duration request_delay);

  // Records a payload that was requested at `send_time` and has arrived now, without a lease.
  void RecordDelivery(size_t size, TimePoint send_time);
  // Returns the size of a payload that may pass this window, since it delays other messages only briefly.
  size_t GetMaxUnleasedSize() const;

  bool IsIdle() const { return leased_size_ == 0; }
  // Returns how long chunks take because the window is full, or 0.
  Duration GetQueueingDelay() const {
    return HasQueuedTickets() ? std::min(smoothed_latency_, options_.max_transfer_queueing_delay) : Duration();
  }

  size_t GetLimit() const { return static_cast<size_t>(limit_); }
  // Returns when TakeNext may succeed at the latest, unless a lease is returned.
  TimePoint GetNextTime() const {
    if (!HasQueuedTickets()) return GetProbeTime();
    return leased_size_ < GetLimit() ? clock_.now : GetExpiryTime();
  }

 private:
  friend class ChunkLease;

  struct StalledGroup {
    AutoUnlinkList<ChunkLease> expired_leases;
    AutoUnlinkList<TransferTicket> tickets;
  };

  bool HasQueuedTickets() const { return !queues_[0].empty() || !queues_[1].empty(); }
  Duration GetLeaseTimeout() const;
  TimePoint GetExpiryTime() const { return leases_.front().start_time_ + GetLeaseTimeout(); }
  // Returns kNever if no ticket is suspended.
  TimePoint GetProbeTime() const;
  void QueueProbe();
  bool HasRoom();
  // Returns whether the group of `ticket` is stalled, and if so moves `ticket` to that group's queue.
  bool SuspendIfStalled(TransferTicket& ticket);
  void ResumeGroups();

  const Clock& clock_;
  const ClientCoreOptions& options_;
  const double max_limit_;
  double limit_;
  size_t leased_size_ = 0;
  AutoUnlinkList<ChunkLease> leases_;                     // The unexpired ones, oldest first.
  std::array<AutoUnlinkList<TransferTicket>, 2> queues_;  // By `has_started`.
  std::map<GroupId, StalledGroup> stalled_groups_;
  const TransferTicket* next_ticket_ = nullptr;
  Duration smoothed_latency_{};
  TimePoint delivery_time_ = TimePoint::min();  // The latest.
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint backoff_time_ = TimePoint::min();
  int backoff_count_ = 0;  // Leases in a row that expired without any delivery.

  // Decaying sums over the deliveries.
  double delivered_size_;
  double delivery_seconds_;
};

}  // namespace kaskade
