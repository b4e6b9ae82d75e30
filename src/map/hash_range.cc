#include "map/hash_range.h"

namespace kaskade {

HashRange GetGroupRange(const ClusterMap& map, GroupId group) { return MakeEqualRange(group, map.groups.size()); }

std::vector<GroupId> ListGroupsInRange(const ClusterMap& map, HashRange range) {
  std::vector<GroupId> groups;
  if (map.groups.empty()) return groups;
  const auto find_group = [&](uint64_t hash) { return static_cast<GroupId>((hash * map.groups.size()) >> 32); };
  for (GroupId group = find_group(range.first); group <= find_group(range.last); ++group) {
    if (IsGroupInRange(map, group, range)) groups.push_back(group);
  }
  return groups;
}

}  // namespace kaskade
