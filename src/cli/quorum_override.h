#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/admin_command.h"

namespace kaskade {

// Rule E5: what an operator must confirm while the witnesses form no quorum.
struct QuorumOverride {
  std::vector<NodeId> missing_witnesses;
  std::string warning;
};

// Returns nothing if the map can change without an override.
Result<std::optional<QuorumOverride>> PlanQuorumOverride(const AdminSession& session);
// Returns the monitor's reply, which has the new epoch.
Result<nlohmann::json> CommitQuorumOverride(const AdminSession& session, const QuorumOverride& plan);

}  // namespace kaskade
