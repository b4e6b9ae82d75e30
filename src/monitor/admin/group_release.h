#pragma once

// `kaskade trust-disks` (journal/releasing-groups.md): restarts the groups that wait by rule O from the best copy that
// is present. No store is given up.

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "kaskade/status.h"
#include "monitor/admin/waiting_groups.h"
#include "monitor/epochs/epoch_builder.h"

namespace kaskade {

struct GroupRelease {
  GroupId group = 0;
  RowVersion row_version = 0;
  NodeId source = kNoNode;  // The live voter with the highest log.
};

struct ReleasePlan {
  Epoch epoch = 0;  // Of the map from before the voters were inspected.
  std::vector<GroupRelease> groups;
  // Left out, since rule X would commit an entry without its payload, and hide the acknowledged value of its key.
  std::vector<GroupId> damaged_groups;
};

// Chooses the source of each of `groups`. Fails with kConditionFailed unless `replies` show that each live voter knows
// the row in `map`, holds its history durably, and has no entry of its term.
Result<ReleasePlan> PlanRelease(const ClusterMap& map, const std::vector<GroupId>& groups,
                                const std::map<NodeId, InspectReply>& replies);

// Returns the replies of the nodes in `groups_by_node` to a FenceRequest if `is_fenced`, or else to an InspectRequest.
using VoterInspector = std::function<std::map<NodeId, InspectReply>(
    const std::map<NodeId, std::vector<GroupId>>& groups_by_node, bool is_fenced)>;

// Runs PlanRelease on the live voters of `groups`, fences those that it would release, and plans again from their logs,
// which can no longer change.
Result<ReleasePlan> PlanFencedRelease(const ClusterMap& map, const std::vector<GroupId>& groups,
                                      const VoterInspector& inspect_voters);

nlohmann::json MakeReleaseRequest(const ReleasePlan& plan);
// Throws nlohmann::json::exception if a field is missing or has the wrong type.
ReleasePlan ParseReleaseRequest(const nlohmann::json& request);

// Carries out and logs `plan`. Fails with kConditionFailed if it is outdated; the builder must then be discarded.
Status ReleaseGroups(EpochBuilder& builder, const WaitingGroupTable& waiting_groups, const ReleasePlan& plan);

// The reply to the command "releases": the leaves whose lineage a release at cluster version 4 has started.
nlohmann::json DescribeReleases(const MonitorState& state);
std::vector<ReleasedLineage> ParseReleases(const nlohmann::json& reply);

}  // namespace kaskade
