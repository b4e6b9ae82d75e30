#pragma once

#include <vector>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Commits epochs behind the monitors' backs: an operator's commands, and decisions that are legal but unwise.
class MapEditor {
 public:
  explicit MapEditor(Cluster& cluster) : cluster_(cluster) {}

  // Starts a term with any voter, even one that is down or far behind.
  void AppointPrimary(GroupId group);
  // Marks a node down whatever its health, and maybe evicts it at once.
  void MarkDown(NodeId node);
  void ReplaceTarget(GroupId group);
  void Drain(NodeId node);
  void Add(NodeId node);
  // Rule X. Declares `lost` lost, and restarts each group that can never peer from its best running survivor.
  void DeclareLost(const std::vector<Member>& lost);

 private:
  std::vector<NodeId> RankSurvivors(GroupId group) const;
  void Commit(EpochBuilder& builder);

  Cluster& cluster_;
};

}  // namespace kaskade::simulation
