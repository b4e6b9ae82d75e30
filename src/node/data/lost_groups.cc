#include "node/data/lost_groups.h"

#include <set>

#include "base/instrumentation.h"
#include "store/reserved_groups.h"

namespace kaskade {

void MarkLostGroups(const ClusterMap& map, NodeId node, Store& store, std::vector<StoredGroup>& groups) {
  if (std::erase_if(groups, [](const StoredGroup& stored) { return stored.group == kLossMarkGroup; }) == 0) return;
  std::set<GroupId> stored_ids;
  for (const StoredGroup& stored : groups) stored_ids.insert(stored.group);
  for (const GroupId group : map.groups.GetIds()) {
    if (stored_ids.contains(group) || !NamesNode(map.groups[group], node)) continue;
    if (KASKADE_PLANTED_BUG("take_lost_group_for_empty")) continue;
    KASKADE_COVER("data service: mark a lost group as damaged");
    groups.push_back({group, {.lineage = kDamagedLineage}});
    store.InstallSnapshot(group, groups.back().snapshot);
  }
  store.DeleteGroup(kLossMarkGroup);
}

}  // namespace kaskade
