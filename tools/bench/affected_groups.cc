#include "bench/affected_groups.h"

#include <algorithm>
#include <set>

namespace kaskade {

std::vector<NodeId> ListMembers(const GroupRow& row) {
  std::vector<NodeId> members(row.targets.begin(), row.targets.end());
  for (const Member& voter : row.voters) {
    if (!Contains(members, voter.node)) members.push_back(voter.node);
  }
  return members;
}

std::vector<AffectedGroup> FindAffectedGroups(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  const std::set<NodeId> node_set(nodes.begin(), nodes.end());
  std::vector<AffectedGroup> groups;
  for (const GroupId group : map.groups.GetIds()) {
    std::vector<NodeId> members = ListMembers(map.groups[group]);
    if (std::ranges::any_of(members, [&](NodeId node) { return node_set.contains(node); })) {
      const GroupRow& row = map.groups[group];
      groups.push_back({.group = group, .members = std::move(members), .primary = row.primary.node});
      for (const Member voter : row.voters) groups.back().voters.push_back(voter.node);
    }
  }
  return groups;
}

}  // namespace kaskade
