#pragma once

// The operator's commands that change nothing (docs/operations.md).

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "monitor/admin/waiting_groups.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/epochs/epoch_planner.h"
#include "monitor/epochs/leadership.h"
#include "monitor/report_table.h"
#include "monitor/sequence_table.h"
#include "monitor/store_probe.h"

namespace kaskade {

// What a monitor knows.
struct ClusterView {
  const MonitorOptions& options;
  const Clock& clock;
  EpochLog& log;
  const ReportTable& reports;
  const Leadership& leadership;
  EpochPlanner& planner;
  StoreProbe& probe;
  const SequenceTable& sequences;
  const WaitingGroupTable& waiting_groups;
  const FailureArbiter& arbiter;

  const ClusterMap& GetMap() const { return log.GetState().map; }
};

// Requires: the state of AssessMapStore is kNoQuorum.
std::string DescribeMissingQuorum(const ClusterView& view);
MapStoreHealth AssessMapStore(const ClusterView& view);
// Whether a monitor that this one does not hear may lead with a better view: this one lacks etcd, most nodes, or
// a node that is up.
bool MayBeIsolated(const ClusterView& view);
ClusterHealth SummarizeHealth(const ClusterView& view, const GroupCounts& counts);
inline ClusterHealth SummarizeHealth(const ClusterView& view) {
  return SummarizeHealth(view, view.reports.CountGroups());
}
nlohmann::json DescribeCluster(const ClusterView& view);
// Requires: `group` exists.
nlohmann::json ExplainGroup(const ClusterView& view, GroupId group);

// Fails with kConditionFailed unless each group of `nodes` keeps 2 voters with a complete copy and free space without
// them.
Status CheckOkToStop(const ClusterView& view, const std::vector<NodeId>& nodes);
// Fails with kConditionFailed while any group has one of `nodes` as a voter, a target or a past member.
Status CheckSafeToDestroy(const MonitorState& state, const std::vector<NodeId>& nodes);
// Also fails, with kUnavailable, while any group is unavailable, since `nodes` may keep a former copy of it (rule C).
Status CheckSafeToDestroy(const ClusterView& view, const std::vector<NodeId>& nodes);

}  // namespace kaskade
