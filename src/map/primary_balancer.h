#pragma once

// Orders the targets of groups, which moves no data. `shares` are those of a DomainTree.

#include <set>
#include <vector>

#include "map/placement.h"

namespace kaskade {

// Makes each node the preferred primary of a third of its share of the hashes, within about one group. Adds the indexes
// of the groups that it changes to `changed_groups`, until that has `max_changes`.
void BalancePrimaries(const std::vector<double>& shares, std::vector<PlacementGroup>& groups,
                      std::set<size_t>& changed_groups, size_t max_changes);

// Orders the second and third targets so that the groups of a failed primary go evenly to its peers.
void SpreadSuccession(const std::vector<double>& shares, std::vector<PlacementGroup>& groups);

}  // namespace kaskade
