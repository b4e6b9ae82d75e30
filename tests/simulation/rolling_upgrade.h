#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Starts the cluster at version 1, without witnesses, and upgrades its nodes by restarts while the faults last. A node
// that is not upgraded runs the current code, but exchanges no message that release 34df209 lacks.
class RollingUpgrade {
 public:
  // Call before any process starts.
  explicit RollingUpgrade(Cluster& cluster);

  // Call when the faults start.
  void ScheduleRestarts();

 private:
  void UpgradeNode(NodeProcess& node);

  Cluster& cluster_;
};

}  // namespace kaskade::simulation
