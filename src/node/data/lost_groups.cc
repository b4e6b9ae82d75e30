#include "node/data/lost_groups.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"
#include "store/reserved_groups.h"

namespace kaskade {

void MarkLostGroups(const ClusterMap& map, NodeId node, Store& store, std::vector<StoredGroup>& groups) {
  if (std::erase_if(groups, [](const StoredGroup& stored) { return stored.group == kLossMarkGroup; }) == 0) return;
  std::set<GroupId> stored_ids;
  for (const StoredGroup& stored : groups) stored_ids.insert(stored.group);
  std::vector<GroupId> required = map.groups.ListGroupsOfNode(node);
  const GroupTree tree = map.groups.GetTree();
  for (size_t index = 0; index < required.size(); ++index) {
    const GroupId group = required[index];
    if (stored_ids.contains(group)) continue;
    // Rule Y10: the store has forked it in an abandoned epoch.
    const auto is_descendant = [&](GroupId id) { return tree.IsValid(id) && tree.IsAncestorOrSelf(group, id); };
    if (std::any_of(stored_ids.upper_bound(group), stored_ids.end(), is_descendant)) {
      for (const GroupId child : tree.GetChildren(group)) required.push_back(child);
      continue;
    }
    if (KASKADE_PLANTED_BUG("take_lost_group_for_empty")) continue;
    KASKADE_COVER("data service: mark a lost group as damaged");
    groups.push_back({group, {.lineage = kDamagedLineage}});
    store.InstallSnapshot(group, groups.back().snapshot);
  }
  store.DeleteGroup(kLossMarkGroup);
}

}  // namespace kaskade
