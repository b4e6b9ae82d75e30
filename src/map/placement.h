#pragma once

// Chooses the targets of groups (journal/placement.md). The first target of a group is its preferred primary.

#include <cstdint>
#include <string>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

struct PlacementNode {
  std::string rack;          // Empty if the ID is unused.
  double weight = 0;         // With 0, its replicas move to other nodes where the rack rule allows that.
  bool may_receive = false;  // Replicas may move to it.
  bool is_leaving = false;   // It is no part of the cluster's intended shape, but its replicas count for its rack.
};

struct PlacementGroup {
  TargetSet targets;
  bool may_move = true;         // A replica may move only to even out the load.
  std::vector<NodeId> holders;  // Former targets that still hold a copy. A replica may always move back to them.
};

// Returns the targets of `group_count` new groups: in distinct racks if there are at least 3, and in proportion to the
// weights as far as that allows. In a large cluster, up to 3 groups have the same targets. Requires: at least 3 `nodes`
// have a rack and a weight and may receive.
std::vector<TargetSet> PlaceGroups(const std::vector<PlacementNode>& nodes, size_t group_count, uint64_t seed);

// Changes the targets of about `max_changes` of `groups` at most, and returns their IDs in order. It empties the nodes
// without weight, repairs violations of the rack rule, and evens out replicas and preferred primaries with the fewest
// moves. Repeated calls converge: an empty result means that nothing more can be improved now.
std::vector<GroupId> RebalanceGroups(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups,
                                     size_t max_changes, uint64_t seed);

}  // namespace kaskade
