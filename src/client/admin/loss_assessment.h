#pragma once

// The operator's side of rule X: finds the groups that cannot recover by themselves, and their best surviving copies.

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "client/admin/admin_client.h"

namespace kaskade {

struct LostGroup {
  GroupId group = 0;
  RowVersion row_version = 0;
  std::vector<GroupInspection> survivors;  // Best first. Empty if no copy is left.
  bool has_surviving_voter = false;        // The best survivor was a voter, and so was current until the failure.
  bool is_partial = false;                 // The best survivor was catching up, and lacks some earlier writes.
  bool is_damaged = false;                 // The best survivor has kDamagedLineage.
  bool has_newer_damaged_copy = false;     // A damaged survivor has later writes than the best one.
  bool lacks_history = false;              // The stores of a blocking set exist, but have lost the group's history.
};

struct LossAssessment {
  Epoch epoch = 0;  // Of the map on which it is based.
  std::vector<Member> lost_members;
  std::vector<LostGroup> groups;
};

// Inspects the survivors of each group that has no blocking set once `lost_nodes` are given up. Fails if one of those
// is up, or if another node that may hold a copy does not answer.
Result<LossAssessment> AssessLoss(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                                  Duration timeout);

// Returns the admin request that carries out `assessment`.
nlohmann::json MakeDeclareLostRequest(const LossAssessment& assessment);

}  // namespace kaskade
