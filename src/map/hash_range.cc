#include "map/hash_range.h"

namespace kaskade {

std::vector<GroupId> ListGroupsInRange(const ClusterMap& map, HashRange range) {
  std::vector<GroupId> groups;
  if (map.groups.empty()) return groups;
  for (uint64_t hash = range.first; hash <= range.last;) {
    const GroupId group = map.GetGroupOfHash(hash << 32);
    const HashRange group_range = GetGroupRange(map, group);
    if (group_range.first == hash) groups.push_back(group);
    hash = uint64_t{group_range.last} + 1;
  }
  return groups;
}

}  // namespace kaskade
