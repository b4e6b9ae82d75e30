#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "map/cluster_map.h"
#include "node/options.h"
#include "wire/network.h"

namespace kaskade {

// Keeps a node's map and the addresses of its Network current, and the recent deltas for clients.
//
// It subscribes to every monitor, so that the loss of one delays no epoch, but asks only one at a time for epochs that
// it is known to lack, since the answer may be a snapshot.
//
// Of a delta it applies at once only the rows that name this node or whose group it holds, so that a rack's failure
// costs each node a few rows and not thousands. The map's other rows may be older than its epoch for a while.
class MapFollower {
 public:
  // Calls `handle_delta` after each delta that it applies, with the rows that concern this node.
  // `holds_group` says whether the node still has the data of a group. A delta that `skips_known_row` is not applied.
  MapFollower(const NodeOptions& options, const Clock& clock, Network& network,
              std::function<void(const MapDelta&)> handle_delta, std::function<bool(GroupId)> holds_group,
              std::function<bool(const MapDelta&)> skips_known_row);

  // Asks the monitor `monitor_index` for a map of at least `epoch`. Before this call the follower sends nothing.
  void Start(uint32_t monitor_index, Epoch epoch);

  // Forgets the map, which may be of an abandoned history. Start must follow before the next Poll.
  void Reset();

  // Records that `epoch` exists. The follower asks for it unless it arrives soon.
  void ExpectEpoch(Epoch epoch);

  // From a node it takes only the epochs that directly follow its own, since that node's map may be of an abandoned
  // history (rule E6).
  void HandleUpdate(PeerId sender, MapUpdate&& update);
  // Applies `relayed` if it is for `incarnation` of this node, and passes it on if `sender` is a monitor.
  void HandleRelayedUpdate(PeerId sender, const RelayedMapUpdate& relayed, Incarnation incarnation);
  void HandleMonitorDisconnect(uint32_t monitor_index);
  TimePoint Poll();

  const ClusterMap& GetMap() const { return map_; }
  // Returns the answer to a MapRequest.
  MapUpdate MakeUpdate(Epoch known_epoch);
  bool RetainsDeltasAfter(Epoch known_epoch) const {
    return std::ranges::count(recent_deltas_, known_epoch, &RetainedDelta::base_epoch) != 0;
  }
  void HandleHistoryNotice(const HistoryNotice& notice);
  // Rule E6: whether `epoch` is known to be in the history of the map. Otherwise it may be an abandoned one.
  bool IsInHistory(Epoch epoch) const;

 private:
  struct RetainedDelta {
    Epoch base_epoch = 0;
    size_t size = 0;  // In rows and nodes.
    Bytes encoding;
    bool has_unapplied_rows = false;
  };

  TimePoint PollSubscriptions();
  void Subscribe(uint32_t monitor_index);
  void UpdateOwnGroups(const MapDelta& delta);
  void RetainDelta(DecodedDelta&& decoded);
  void DiscardDeltas();
  void AddRun(EpochRun run);
  void QueueForeignRows(RetainedDelta& retained);
  void QueueAllForeignRows();
  void ApplyForeignRowStep();
  void CompactLargeMap();
  void RestartFetchTimer();

  const NodeOptions& options_;
  const Clock& clock_;
  Network& network_;
  const std::function<void(const MapDelta&)> handle_delta_;
  const std::function<bool(GroupId)> holds_group_;
  const std::function<bool(const MapDelta&)> skips_known_row_;

  ClusterMap map_;
  std::optional<MapUpdate> snapshot_;        // Of `map_`, once a client has asked for it.
  std::deque<RetainedDelta> recent_deltas_;  // Consecutive, and ending at `map_.epoch`.
  size_t retained_size_ = 0;
  std::map<Epoch, Epoch> runs_;  // The last epoch by the first, of the newest known runs of the history.
  boost::unordered_flat_set<GroupId> own_groups_;  // Those whose row names this node, or that the node holds.
  TimePoint foreign_rows_time_ = kNever;
  // The latest rows of several deltas, in the order of the map's pages, so that each page is encoded once for all.
  std::map<GroupId, GroupRow> foreign_rows_;

  bool started_ = false;
  std::vector<TimePoint> next_subscription_times_;  // By monitor.
  Epoch expected_epoch_ = 0;
  uint32_t fetch_monitor_ = 0;
  Duration fetch_timeout_{};
  TimePoint fetch_deadline_ = kNever;  // Set while the map is older than `expected_epoch_`.
};

}  // namespace kaskade
