#pragma once

// The operator's side of rule X: finds the groups that cannot recover by themselves, and their best surviving copies.

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "admin/admin_client.h"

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

// A group that needs no restart, but whose surviving voters lack payloads that the lost nodes may have held.
struct IncompleteGroup {
  GroupId group = 0;
  GroupInspection best_voter;  // The one that lacks the fewest.
};

struct LossAssessment {
  Epoch epoch = 0;       // Of the map on which it is based.
  TimePoint start_time;  // Of its first inspection.
  std::vector<Member> lost_members;
  std::vector<LostGroup> groups;
  std::vector<IncompleteGroup> incomplete_groups;
  // Rule O: those that have not finished their peering, and will do so without the report of a lost voter.
  std::vector<GroupId> waiting_groups;
};

// Finds the groups that have no blocking set once `lost_nodes` are given up, and asks every node that is up for copies
// of them. Fails if one of `lost_nodes` is up, or if another node that may hold the best copy does not answer.
// Without `lost_nodes`, it gives up the earlier stores of running nodes that incomplete groups still name.
Result<LossAssessment> AssessLoss(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                                  Duration timeout);

// Succeeds if voters other than `node` answer with undamaged copies that lack no payload, and hold every committed
// write that `node` may lose. Each group in `log_ends` needs a blocking set of them, or one whose log reaches that
// position. If `log_ends` is empty, every group needs a blocking set, since a former member may hold the last payloads
// of a group whose row omits it (rule C). It waits up to `timeout` for the map, and again for the nodes.
Status CheckOtherVotersHaveHistory(AdminClient& client, NodeId node, const std::map<GroupId, LogPosition>& log_ends,
                                   Duration timeout);

// Returns the admin request that carries out `assessment`.
nlohmann::json MakeDeclareLostRequest(const LossAssessment& assessment);

}  // namespace kaskade
