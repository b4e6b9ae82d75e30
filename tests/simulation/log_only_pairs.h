#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Leaves one group with its primary and its stand-in as the only voters, and then restarts the stand-in repeatedly.
// Random faults seldom get there, since the witnesses must stay a quorum.
class LogOnlyPairs {
 public:
  explicit LogOnlyPairs(Cluster& cluster);

 private:
  void InjectFaultPeriodically();

  Cluster& cluster_;
  const GroupId group_;
};

}  // namespace kaskade::simulation
