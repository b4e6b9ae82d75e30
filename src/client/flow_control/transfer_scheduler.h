#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "client/core_options.h"
#include "client/flow_control/byte_window.h"
#include "map/group_row.h"

namespace kaskade {

// The nodes that send or receive one chunk.
using ChunkNodes = boost::container::static_vector<NodeId, kReplicaCount>;

// The part of a TransferScheduler's windows that one chunk uses. Destruction returns it.
class ChunkLease : public AutoUnlinkHook {
 public:
  ChunkLease(GroupId group, size_t size, TimePoint now) : group_(group), size_(size), start_time_(now) {}

 private:
  friend class TransferScheduler;

  struct NodeShare {
    NodeId node = kNoNode;
    TimePoint start_time;
    uint64_t end_position = 0;  // The node's `leased_size` after this chunk.
    ByteCounter::Charge charge;
  };

  GroupId group_;
  size_t size_;
  TimePoint start_time_;
  bool is_expired_ = false;
  ByteCounter::Charge client_charge_;
  std::array<NodeShare, kReplicaCount> shares_;
};

// Decides which chunk of a client's transfers in one direction moves next (journal/transfer-scheduler.md).
//
// A chunk passes the window of a node, and then that of the client. The latter holds what takes
// `max_transfer_queueing_delay`, so no chunk is overdue merely for its position in a queue. A node's window holds what
// takes half as long, so the transfers of a busy node wait there, and leave the client's window to the others.
//
// A lease expires, and its group is then stalled until one of its chunks arrives or its expired leases are destroyed.
// All stalled groups together get one lease in each lease timeout, as a probe. So transfers of unavailable groups block
// no others, and a stuck transfer does not block its group.
class TransferScheduler {
 public:
  TransferScheduler(const Clock& clock, const ClientCoreOptions& options, size_t max_size);

  // Returns null if the chunk must wait. TakeNext then yields `ticket` in its turn. Of three `nodes`, the most loaded
  // one may be overrun, since an upload can go on without it.
  std::unique_ptr<ChunkLease> TryAdmit(TransferTicket& ticket, size_t size, const ChunkNodes& nodes);
  // Returns a queued ticket whose next TryAdmit succeeds, until the next call of this function; or null.
  TransferTicket* TakeNext();
  // Returns when TakeNext may succeed at the latest, unless a lease is returned.
  TimePoint GetNextTime() const;

  // Replaces the nodes for which the chunk of `lease` waits.
  void SetNodes(ChunkLease& lease, const ChunkNodes& nodes);
  // Call when `node`, and when all nodes, have transferred the chunk. `base_delay` is what it may take without a queue.
  void CompleteNode(ChunkLease& lease, NodeId node, Duration base_delay);
  void CompleteLease(std::unique_ptr<ChunkLease> lease, Duration base_delay);

  // Returns how long a new chunk would wait for `node`, where 1 stands for a full window, or for its target latency.
  double EstimateLoad(NodeId node) const;
  bool HasQueue(NodeId node) const;

  // Transfers share a node's connection. These two tell whether the bytes that move on it can be for `lease`. The first
  // returns whether `node` has completed a later lease, and the second the size of its later leases.
  bool IsOvertaken(const ChunkLease& lease, NodeId node) const;
  uint64_t GetLaterSize(const ChunkLease& lease, NodeId node) const;

  // Records a payload that was requested at `send_time` and has arrived now, without a lease.
  void RecordDelivery(size_t size, TimePoint send_time);
  // Returns the size of a payload that may pass the windows, since it delays other messages only briefly.
  size_t GetMaxUnleasedSize() const;

  bool IsIdle() const { return client_window_.running_bytes.GetSize() == 0; }
  // Returns how long chunks take because a window is full, or 0.
  Duration GetQueueingDelay() const;
  size_t GetLimit() const { return client_window_.GetLimit(); }

 private:
  struct NodeState {
    NodeState(size_t min_size, size_t max_size) : window(min_size, max_size) {}

    ByteWindow window;
    ByteCounter waiting_bytes;
    bool is_listed = false;    // In `queued_nodes_`.
    uint64_t leased_size = 0;  // Of all leases so far.
    double latency_ratio = 0;  // The recent latency over its target.
    TimePoint delivery_time = TimePoint::min();
    TimePoint completed_start_time = TimePoint::min();  // The latest start of a completed lease.
  };

  struct StalledGroup {
    AutoUnlinkList<ChunkLease> expired_leases;
    AutoUnlinkList<TransferTicket> tickets;
  };

  NodeState& GetNode(NodeId node);
  const NodeState* FindNode(NodeId node) const;
  NodeId FindLimitingNode(ChunkNodes nodes) const;
  TimePoint GetUrgentTime() const { return clock_.now - Duration(options_.client.timeout) / 4; }
  // Both expire leases as needed.
  bool HasRoom(const ByteWindow& window);
  bool IsOpen(const ByteWindow& window) { return !window.HasTickets() && HasRoom(window); }
  void QueueAtNode(TransferTicket& ticket, bool is_oldest);
  void PassNodeWindows();

  Duration GetLeaseTimeout() const;
  TimePoint GetExpiryTime() const { return leases_.empty() ? kNever : leases_.front().start_time_ + GetLeaseTimeout(); }
  // Returns kNever if no ticket is suspended.
  TimePoint GetProbeTime() const;
  void QueueProbe();
  // Returns whether the group of `ticket` is stalled, and if so moves `ticket` to that group's queue.
  bool SuspendIfStalled(TransferTicket& ticket);
  void ResumeGroups();

  const Clock& clock_;
  const ClientCoreOptions& options_;
  const size_t max_size_;
  ByteWindow client_window_;
  std::unordered_map<NodeId, NodeState> nodes_;
  std::vector<NodeState*> queued_nodes_;  // Those that may have tickets. Each has a full window, so they are few.
  AutoUnlinkList<ChunkLease> leases_;     // The unexpired ones, oldest first.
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
