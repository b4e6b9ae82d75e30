#pragma once

#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// Returns at most `count` up nodes to which `node` sends heartbeats: as far as possible in distinct racks other than
// its own. The choice is a rendezvous hash, so a change of one node changes few choices.
std::vector<NodeId> ChooseObservers(const ClusterMap& map, NodeId node, size_t count);

}  // namespace kaskade
