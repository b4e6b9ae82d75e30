#pragma once

#include <map>
#include <set>
#include <vector>

#include "monitor/state.h"
#include "wire/control_messages.h"

namespace kaskade {

struct SurvivingStores {
  std::map<NodeId, BootRequest> boots;
  bool may_lack_second_copy = false;          // A store is destroyed, or may be an older copy that its node trusts.
  std::map<NodeId, Epoch> lost_epoch_claims;  // As EpochLog::GetLostEpochClaims.
  std::vector<EpochGap> gaps;                 // Those of the stored state, which hold the lost epochs.
  std::set<NodeId> lost_nodes;  // Destroyed, emptied or rolled back. A rolled-back store cannot start a lineage.
};

struct RecoveredVoters {
  // The groups that must restart by rule X, each with the holders of its logs, best first.
  std::map<GroupId, std::vector<NodeId>> restarted_groups;
  std::set<GroupId> at_risk_groups;  // Those of them that may lose acknowledged writes.
};

// Returns the newest epoch that the store of `boot` has seen.
Epoch FindNewestEpoch(const BootRequest& boot);

// Corrects `state`, which may lack epochs, from the logs in `stores`, so that each committed entry that two of those
// stores hold is on a pair of its group's voters (journal/map-rebuild.md). Adds unknown nodes and stores, and marks
// exactly the nodes of `stores` up. Requires: no node is serving.
Result<RecoveredVoters> RecoverVoters(const SurvivingStores& stores, MonitorState& state);

}  // namespace kaskade
