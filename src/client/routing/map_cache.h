#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/core_options.h"
#include "client/random.h"
#include "client/routing/node_health.h"
#include "map/ballot.h"
#include "wire/network.h"

namespace kaskade {

// Keeps the client's copy of the cluster map current. The first map comes from a monitor, later deltas from nodes. A
// row that a reply carried may be newer than the map's epoch. After a restore of etcd, such a row or the whole map may
// be of a lost epoch; a monitor that is asked about that epoch answers with a snapshot, which replaces it.
class MapCache {
 public:
  // Writes to `map`, which must start empty. It shares decoded rows through `page_cache`, unless that is null. Each
  // Poll invalidates the references to rows.
  MapCache(const Clock& clock, Network& network, const ClientCoreOptions& options, ClusterMap& map, NodeHealth& health,
           ClientRandom& random, std::shared_ptr<RowPageCache> page_cache = nullptr);

  bool HasMap() const { return !map_.groups.empty(); }

  // Before the first map: kPermissionDenied once a majority of the monitors has rejected the client, otherwise
  // kUnavailable. The message has each monitor's latest cause.
  Status GetBootstrapStatus(bool is_expired) const;

  // Whether requests to `member` of `row` make sense.
  bool IsReachable(Member member, const GroupRow& row) const {
    return MayBeUp(member, row) || MayHaveResumed(member, row);
  }
  // Node records older than `row` say nothing against `member`.
  bool MayBeUp(Member member, const GroupRow& row) const {
    return map_.IsLive(member) ||
           (RoundDownToEpoch(row.version) > map_.epoch && !map_.GetNode(member.node).address.empty());
  }
  bool LacksQuorum(const GroupRow& row) const {
    return std::ranges::count_if(row.voters, [&](Member voter) { return MayBeUp(voter, row); }) < 2;
  }

  void HandleUpdate(PeerId sender, MapUpdate&& update);
  void HandleDenial(const EpochDenial& denial);
  // Whether a monitor has denied `epoch`. If not, the next request to a monitor asks about it.
  bool CheckEpochIsAbandoned(Epoch epoch);
  void HandleDisconnect(PeerId peer, const Status& cause);
  // Merges `row` into the one held.
  void LearnRow(GroupId group, const GroupRow& row);
  // Records that `node` has the map of `epoch`, and fetches it if it is newer.
  void LearnEpoch(NodeId node, Epoch epoch);
  // Counts the calls of LearnEpoch with an epoch that no recent call had. A restored site uses no epoch again.
  uint32_t GetReplyEpochCount() const { return reply_epoch_count_; }

  // For stuck requests: asks some node, and every few times a monitor, for a newer map. Rate-limited.
  void RequestRefresh();

  // Returns the groups whose rows LearnRow has changed since the last call.
  std::vector<GroupId> TakeLearnedGroups() { return std::exchange(learned_groups_, {}); }
  // Returns whether anything else changed since the last call.
  bool TakeChanged() { return std::exchange(changed_, false); }
  // Returns whether splits, or a correction that undoes some, have changed the set of groups since the last call.
  bool TakeGroupSetChanged() { return std::exchange(has_group_set_changed_, false); }
  // Returns the groups that have got a newer row from a map, or a voter that has come up, since the last call. It omits
  // those with a suspect voter: after a power cut they wait for it, and far outnumber the others.
  std::vector<GroupId> TakeRenewedGroups();

  // Asks the monitors until there is a map. Returns when to call it again.
  TimePoint Poll();

 private:
  // Without monitors a down mark outlives the failure. Returns whether `row` cannot do without such a `member`.
  bool MayHaveResumed(Member member, const GroupRow& row) const;

  struct MonitorState {
    TimePoint next_request_time = TimePoint::min();
    bool accepted = false;
    bool rejected = false;
    std::string cause;  // Why it has sent no map; empty while it is silent.
  };

  // Decodes no row, which a short-lived client needs few of.
  void LoadFirstMap(Bytes encoding);
  void HandleAppliedDelta(const MapDelta& delta);
  // With `is_correction`, `delta` is a snapshot that replaces even a newer map and newer rows.
  void ApplyDelta(MapDelta& delta, bool is_correction);
  // Whether the map is of an abandoned history, and has a split that the valid `snapshot` lacks.
  bool UndoesSplit(const MapDelta& snapshot) const;
  // Requires: `delta` is about to be applied.
  void RecordRenewedGroups(const MapDelta& delta);
  void AskMonitor();

  const Clock& clock_;
  Network& network_;
  const ClientCoreOptions& options_;
  ClusterMap& mutable_map_;
  const ClusterMap& map_ = mutable_map_;
  NodeHealth& health_;
  ClientRandom& random_;
  const std::shared_ptr<RowPageCache> page_cache_;

  std::vector<MonitorState> monitors_;
  std::map<GroupId, Epoch> unconfirmed_epochs_;  // Of the rows that have a version or a term which no map has shown.
  std::vector<GroupId> renewed_groups_;
  std::vector<GroupId> learned_groups_;
  std::optional<PeerId> asked_monitor_;  // The one that RequestRefresh asked last.
  NodeId fetch_node_ = kNoNode;          // The node that was last asked for a delta, until it answers.
  boost::circular_buffer<Epoch> denied_epochs_{16};
  boost::circular_buffer<Epoch> reply_epochs_{16};  // Newest first.
  uint32_t reply_epoch_count_ = 0;
  Epoch doubted_epoch_ = 0;  // The next request to a monitor also asks about it.
  TimePoint fetch_expiry_time_ = TimePoint::min();
  TimePoint next_refresh_time_ = TimePoint::min();
  uint32_t refresh_count_ = 0;
  bool has_lost_monitor_ = false;
  bool changed_ = false;
  bool has_group_set_changed_ = false;
};

}  // namespace kaskade
