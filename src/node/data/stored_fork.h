#pragma once

// Rules Y3 and Y4: the fork of what a node's store holds for a group that the map has retired.

#include <vector>

#include "map/cluster_map.h"
#include "replication/node_context.h"
#include "store/store.h"

namespace kaskade {

// Replaces `group` by its leaves in `store`, and gives them its marks and unproven versions. Returns those leaves.
std::vector<GroupId> ForkStoredGroup(const LeafTable& rows, Store& store, GroupId group);

// Does that for each of `groups` that is retired, and replaces it in `groups` too.
void ForkStoredGroups(NodeContext& context, std::vector<StoredGroup>& groups);

// For the boot. Gives `groups` the marks and unproven versions that a crash or a salvage has left with their ancestors.
void FinishInterruptedForks(const LeafTable& rows, Store& store, const std::vector<StoredGroup>& groups);

}  // namespace kaskade
