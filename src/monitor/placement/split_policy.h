#pragma once

#include <vector>

#include "monitor/epochs/epoch_builder.h"
#include "monitor/options.h"
#include "monitor/placement/split_space.h"
#include "monitor/report_table.h"

namespace kaskade {

// Splits groups as nodes and objects are added (journal/split-policy.md).
//
// Once a cluster has more nodes than it was created with, it needs `groups_per_node` groups for each, and the widest
// groups split until it has them. A group with too many objects splits in any cluster.
class SplitPolicy {
 public:
  SplitPolicy(const MonitorOptions& options, const Clock& clock, const ReportTable& reports)
      : options_(options), clock_(clock), reports_(reports) {}

  // Call in each `policy_interval`, before the targets are balanced.
  void PlanSplits(EpochBuilder& builder);
  // Whether no split is left that only time or a report delays.
  bool IsSettled(const MonitorState& state) const;

 private:
  bool IsEnabled(const ClusterSettings& settings) const;
  size_t ComputeNeededCount(const std::vector<NodeRecord>& nodes) const;
  bool HasTooManyObjects(GroupId group) const;
  // Splits `group` if it is ready and its voters have time for it. Returns false if waiting would not help.
  bool RequestSplit(EpochBuilder& builder, GroupId group, std::vector<uint32_t>& copy_counts, SplitSpace& space);

  const MonitorOptions& options_;
  const Clock& clock_;
  const ReportTable& reports_;
  std::vector<TimePoint> busy_until_;  // By node: when its earlier splits are paid for.
  TimePoint next_time_ = TimePoint::min();
  size_t planned_count_ = 0;  // The latest result of ComputeNeededCount.
  size_t epoch_split_count_ = 0;
  bool has_pending_split_ = false;
};

}  // namespace kaskade
