#pragma once

// The ranges of key hashes that groups own. Feed cursors and index rows name ranges, so that they outlive a split.

#include <cstdint>
#include <vector>

#include "map/cluster_map.h"
#include "map/group_tree.h"

namespace kaskade {

// Requires: `map` has groups. `group` may be retired.
inline HashRange GetGroupRange(const ClusterMap& map, GroupId group) { return map.groups.GetTree().GetRange(group); }

// Returns the groups whose first hash is in `range`, in hash order. Ranges that partition the hashes thus partition the
// groups, whatever their bounds.
std::vector<GroupId> ListGroupsInRange(const ClusterMap& map, HashRange range);
// Returns the leaves of the roots whose first hash is in `range`, in hash order. A split moves none to another range.
std::vector<GroupId> ListLeavesOfRootsInRange(const ClusterMap& map, HashRange range);
// Returns the groups that have any hash of `range`, in hash order.
std::vector<GroupId> ListGroupsOverlappingRange(const ClusterMap& map, HashRange range);
// Replaces each of `groups` that `map` lacks by the leaves that have its hashes. Returns whether there was one.
bool ReplaceFormerGroups(const ClusterMap& map, std::vector<GroupId>& groups);
inline bool IsGroupInRange(const ClusterMap& map, GroupId group, HashRange range) {
  const uint32_t first = GetGroupRange(map, group).first;
  return range.Contains({first, first});
}

}  // namespace kaskade
