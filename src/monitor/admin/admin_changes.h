#pragma once

// The operator's commands that change the map (docs/operations.md). Each may be repeated without harm. After an error
// the builder must be discarded. All require that the nodes exist.

#include <map>
#include <vector>

#include "kaskade/status.h"
#include "monitor/epochs/epoch_builder.h"

namespace kaskade {

// Makes `added` candidates for placement and `drained` no longer so, in one step.
Status ChangeMembership(EpochBuilder& builder, const std::vector<NodeId>& added, const std::vector<NodeId>& drained);

// Frees the IDs of nodes that are down and that no group uses.
Status RemoveNodes(EpochBuilder& builder, const std::vector<NodeId>& nodes);

// Marks `node` down and out, and makes its next boot that of a new member.
void GiveUpStore(EpochBuilder& builder, NodeId node);

// What the operator saw of a group when confirming its restart.
struct LineagePlan {
  Epoch epoch = 0;  // Of the map from before the members were inspected.
  RowVersion row_version = 0;
  std::vector<NodeId> survivors;  // Best first.
  bool lacks_history = false;     // The inspection found too few voters with a history, which the map does not show.
};

// Rule X: gives up the stores `lost`, and restarts the groups that can then never peer. `plans` must have them all.
Status DeclareLost(EpochBuilder& builder, const std::vector<Member>& lost, const std::map<GroupId, LineagePlan>& plans);

}  // namespace kaskade
