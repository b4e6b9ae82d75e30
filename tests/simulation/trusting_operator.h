#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Runs the steps of `kaskade trust-disks`, whether or not its assumption holds. If the scenario `trusts_disks`, it does
// so by itself while the faults last.
class TrustingOperator {
 public:
  explicit TrustingOperator(Cluster& cluster);

  void ReleaseGroups(const std::vector<GroupId>& groups);

 private:
  void RequestStatusPeriodically();
  std::map<NodeId, InspectReply> InspectVoters(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                               bool is_fenced);

  Cluster& cluster_;
};

}  // namespace kaskade::simulation
