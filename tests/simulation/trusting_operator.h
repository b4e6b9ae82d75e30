#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Runs the steps of `kaskade trust-disks` while the faults last, whether or not its assumption holds.
class TrustingOperator {
 public:
  explicit TrustingOperator(Cluster& cluster);

 private:
  void RequestStatusPeriodically();
  std::map<NodeId, InspectReply> InspectVoters(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                               bool is_fenced);
  void ReleaseGroups(const std::vector<GroupId>& groups);

  Cluster& cluster_;
};

}  // namespace kaskade::simulation
