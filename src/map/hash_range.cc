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

std::vector<GroupId> ListLeavesOfRootsInRange(const ClusterMap& map, HashRange range) {
  if (map.groups.empty()) return {};
  const GroupTree tree = map.groups.GetTree();
  const auto get_root_range = [&](uint64_t hash) { return tree.GetRange(tree.GetGroupAtDepth(hash << 32, 0)); };
  const HashRange first = get_root_range(range.first);
  if (first.first == range.first) return ListGroupsInRange(map, {range.first, get_root_range(range.last).last});
  if (first.last >= range.last) return {};
  return ListGroupsInRange(map, {first.last + 1, get_root_range(range.last).last});
}

bool ReplaceFormerGroups(const ClusterMap& map, std::vector<GroupId>& groups) {
  if (std::ranges::all_of(groups, [&](GroupId group) { return map.groups.Contains(group); })) return false;
  for (const GroupId group : std::exchange(groups, {})) {
    std::ranges::copy(ListGroupsOverlappingRange(map, GetGroupRange(map, group)), std::back_inserter(groups));
  }
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return true;
}

}  // namespace kaskade
