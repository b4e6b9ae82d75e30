#pragma once

#include <optional>
#include <string>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// Returns what keeps the cluster from being clean, or nothing if: every node is up; every group's voters are its 3
// targets, which hold equal, complete copies of the committed history; no other node holds the group; no blob is
// unused; and the leading monitor knows all that.
std::optional<std::string> FindUncleanState(const Cluster& cluster, const Invariants& invariants);

}  // namespace kaskade::simulation
