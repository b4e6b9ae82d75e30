#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "liveness/failure_arbiter.h"
#include "monitor/options.h"
#include "monitor/state.h"
#include "wire/network.h"

namespace kaskade {

// Sends committed epochs to subscribers, a bounded amount in each Poll (journal/map-publication.md). Nodes subscribe at
// every monitor. The leader sends every epoch to all of them; a standby answers a
// subscription that shows its sender to be behind. A node with an epoch of another history gets nothing, since a
// snapshot would make it delete the groups that it received there.
//
// In a large cluster, one node of each rack relays an update of the whole map to the others. Relays of smaller updates
// lengthen stalls (journal/map-relays.md). A node that misses an update subscribes again.
class MapPublisher {
 public:
  MapPublisher(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
               const FailureArbiter& arbiter, Network& network);

  void HandleSubscription(PeerId peer, Epoch known_epoch);
  void HandleRequest(PeerId peer, Epoch known_epoch);
  void HandleDisconnect(PeerId peer) { subscribers_.erase(peer); }
  // Call after `delta` is applied to the map.
  void HandleDelta(const MapDelta& delta);
  void SetLeader(bool is_leader);

  // Returns when to call it again at the latest.
  TimePoint Poll();

 private:
  struct Subscriber {
    Epoch sent_epoch = 0;  // What it has, or will have once the messages in flight arrive.
    TimePoint due_time = kNever;
    Epoch large_update_base = 0;
    TimePoint large_update_expiry;  // Until then a large update from `large_update_base` is presumably in flight.
    bool is_one_shot = false;       // It sent a MapRequest and no subscription.
    bool may_be_relayed = false;    // The update that is due.
  };

  struct RetainedDelta {
    TimePoint time;
    Epoch base_epoch = 0;
    uint64_t commit_unix_us = 0;
    size_t row_count = 0;
    Bytes encoding;
  };

  using DeltaIterator = std::deque<RetainedDelta>::const_iterator;

  // Returns the subscriber that is next in turn, if one is due.
  std::optional<PeerId> TakeDueSubscriber();
  void ScheduleUpdate(PeerId peer, Subscriber& subscriber, TimePoint time, bool may_be_relayed = false);
  // Returns the node of `peer`, and those of its rack that wait for a relayed update which serves it too.
  std::vector<MapReceiver> ListReceivers(PeerId peer) const;
  // Records that `peer` is sent the current epoch, and returns the epoch that it had.
  Epoch MarkSent(PeerId peer);
  // Returns the number of rows that it has sent.
  size_t SendRelayedUpdate(std::vector<MapReceiver> receivers);
  void IndexRacks();
  // Whether the update from `known_epoch` may be relayed.
  bool UsesRelays(Epoch known_epoch) const;
  void RetainDelta(const MapDelta& delta);
  // Returns the epoch that was current `settle_time` ago.
  Epoch GetSettledEpoch() const;
  // Returns the first delta of the update from `known_epoch`, or nothing if that update is a snapshot.
  std::optional<DeltaIterator> FindFirstDelta(Epoch known_epoch) const;
  size_t CountUpdateRows(Epoch known_epoch) const;
  MapUpdate MakeUpdate(Epoch known_epoch);

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const ClusterMap& map_ = state_.map;
  const FailureArbiter& arbiter_;
  Network& network_;
  bool is_leader_ = false;
  std::map<PeerId, Subscriber> subscribers_;
  // Ordered by due time. An entry whose time is not its subscriber's `due_time` is void.
  std::set<std::pair<TimePoint, PeerId>> queue_;
  std::deque<RetainedDelta> deltas_;
  size_t retained_row_count_ = 0;
  std::optional<MapUpdate> snapshot_;  // Of the current epoch.
  std::vector<std::vector<NodeId>> rack_nodes_;
  std::vector<uint32_t> rack_indexes_;  // By node, into `rack_nodes_`.
};

}  // namespace kaskade
