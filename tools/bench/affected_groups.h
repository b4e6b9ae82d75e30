#pragma once

#include <vector>

#include "bench/run_record.h"
#include "map/cluster_map.h"

namespace kaskade {

// Returns the voters and targets of `row`.
std::vector<NodeId> ListMembers(const GroupRow& row);

// Returns the groups that have a member among `nodes`.
std::vector<AffectedGroup> FindAffectedGroups(const ClusterMap& map, const std::vector<NodeId>& nodes);

}  // namespace kaskade
