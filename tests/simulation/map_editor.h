#pragma once

#include <functional>
#include <map>
#include <vector>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Has the leading monitor commit an operator's commands, and decisions that are legal but unwise. An edit may be lost.
class MapEditor {
 public:
  explicit MapEditor(Cluster& cluster) : cluster_(cluster) {}

  // Starts a term with any voter, even one that is down or far behind.
  void AppointPrimary(GroupId group);
  // Splits it in any state, unless the map has Scenario::max_group_count groups.
  void SplitGroup(GroupId group);
  // Marks a node down whatever its health, and maybe evicts it at once.
  void MarkDown(NodeId node);
  void ReplaceTarget(GroupId group);
  // Drains `node`, and adds it again from `end_time` on.
  void DrainUntil(NodeId node, TimePoint end_time);
  // Rule X. Declares `lost` lost, and restarts each group that can never peer from its best running survivor.
  void DeclareLost(const std::vector<Member>& lost);
  // Whether no blocking set of the voters has the history of `group`.
  bool LacksHistory(GroupId group) const;

 private:
  std::vector<NodeId> RankSurvivors(GroupId group) const;
  // Whether each voter is destroyed, or shows its log-only copy as damaged since its backfill has no source.
  bool HasOnlyLogOnlyVoters(GroupId group) const;
  void AddNodePeriodically(NodeId node);
  void SubmitEdit(const std::function<Status(EpochBuilder&)>& edit);
  // Like SubmitEdit, but `edit` runs only while the faults last.
  void SubmitFault(std::function<void(EpochBuilder&)> edit);
  // Like SubmitFault, but only if the monitor's map has `group`.
  void SubmitGroupFault(GroupId group, std::function<void(EpochBuilder&)> edit);

  Cluster& cluster_;
  std::map<NodeId, TimePoint> drain_end_times_;
};

}  // namespace kaskade::simulation
