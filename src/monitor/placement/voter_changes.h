#pragma once

// The two ways in which the voters of a group change: rules V and X.

#include <map>
#include <utility>
#include <vector>

#include "kaskade/status.h"
#include "monitor/epochs/epoch_builder.h"
#include "wire/monitor_messages.h"

namespace kaskade {

// Replaces the voters of `row`. Removed voters become past members.
void SetVoters(GroupRow& row, const VoterSet& voters);

// Makes a past member of each target or stand-in that `builder` drops from its row. Even a partial copy may hold the
// last intact copy of a payload.
void KeepFormerLearners(EpochBuilder& builder);

// Rule V: the requests of primaries that wait for an epoch, at most one for each group.
class RowChangeQueue {
 public:
  explicit RowChangeQueue(const ClusterMap& map) : map_(map) {}

  // Keeps `request` if it names the current row version and `sender` is that row's primary.
  void AddRequest(NodeId sender, const RowChangeRequest& request);
  // Call after `delta` is applied to the map.
  void HandleMapChange();
  bool IsEmpty() const { return requests_.empty(); }
  // Whether a group without a live quorum has sent a request since the last call. Its writes wait for the change.
  bool TakeUrgency() { return std::exchange(has_urgent_request_, false); }

  // Raises the version of each requested row, and makes the change if it is valid. Skips rows that `builder` has
  // edited.
  void ApplyRequests(EpochBuilder& builder) const;

 private:
  const ClusterMap& map_;
  std::map<GroupId, RowChangeRequest> requests_;
  bool has_urgent_request_ = false;
};

// Rule X: restarts the history of `group` from the copy on the first of `survivors`, which must be up. The others are
// the remaining nodes that store the group, best first. With no survivor the group restarts empty.
Status RestartLineage(EpochBuilder& builder, GroupId group, const std::vector<NodeId>& survivors);

}  // namespace kaskade
