#include "map/hash_range.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace kaskade {

std::vector<GroupId> ListGroupsOverlappingRange(const ClusterMap& map, HashRange range) {
  std::vector<GroupId> groups;
  if (map.groups.empty()) return groups;
  for (uint64_t hash = range.first; hash <= range.last; hash = uint64_t{GetGroupRange(map, groups.back()).last} + 1) {
    groups.push_back(map.GetGroupOfHash(hash << 32));
  }
  return groups;
}

std::vector<GroupId> ListGroupsInRange(const ClusterMap& map, HashRange range) {
  std::vector<GroupId> groups = ListGroupsOverlappingRange(map, range);
  if (!groups.empty() && !IsGroupInRange(map, groups.front(), range)) groups.erase(groups.begin());
  return groups;
}

bool ReplaceRetiredGroups(const ClusterMap& map, std::vector<GroupId>& groups) {
  if (std::ranges::all_of(groups, [&](GroupId group) { return map.groups.Contains(group); })) return false;
  for (const GroupId group : std::exchange(groups, {})) {
    std::ranges::copy(map.groups.ListLeaves(group), std::back_inserter(groups));
  }
  return true;
}

}  // namespace kaskade
