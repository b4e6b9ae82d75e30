#pragma once

#include <vector>

#include "map/cluster_map.h"
#include "store/store.h"

namespace kaskade {

// Rule O: if `groups` has kLossMarkGroup, replaces that by a damaged group for each row of `map` that names `node` and
// is absent from `groups`, in `store` too. Such a group would otherwise pass for a voter that has an empty log.
void MarkLostGroups(const ClusterMap& map, NodeId node, Store& store, std::vector<StoredGroup>& groups);

}  // namespace kaskade
