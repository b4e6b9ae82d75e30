#pragma once

#include <vector>

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"
#include "monitor/sequence_table.h"

namespace kaskade {

// Changes the records of nodes: up and down, slow, full, evicted, and out after a long failure.
class NodePolicy {
 public:
  NodePolicy(const MonitorOptions& options, const Clock& clock, const ReportTable& reports,
             const FailureArbiter& arbiter, const SequenceTable& sequences);

  // Marks failed and stopping nodes down, and sets `slow` and `full`.
  void ApplyFailures(EpochBuilder& builder) const;
  // Requires: BootRegistry has admitted `requests` under the builder's base state.
  void ApplyBoots(EpochBuilder& builder, const std::vector<BootRequest>& requests, bool is_cold_start) const;
  // Marks nodes up that were down without having restarted.
  void ApplyReturns(EpochBuilder& builder) const;
  // Makes the changes that depend on how long a condition has lasted.
  void ApplyTimers(EpochBuilder& builder) const;

  // Call after each change of `map`.
  void HandleMapChange(const ClusterMap& map);
  // Whether half of the nodes were down within the eviction delay. The missing ones are then presumably starting.
  bool IsStarting() const { return is_mostly_down_ || clock_.now < majority_time_ + options_.eviction_delay; }

 private:
  // Whether the state of `node` has lasted for so long that its flaps are forgotten.
  bool IsStable(NodeId node) const;
  void CountFlap(EpochBuilder& builder, NodeId node) const;
  void AdmitJoiningNodes(EpochBuilder& builder) const;
  void ApplyDownTimers(EpochBuilder& builder) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const ReportTable& reports_;
  const FailureArbiter& arbiter_;
  const SequenceTable& sequences_;
  bool is_mostly_down_ = true;
  TimePoint majority_time_;  // When `is_mostly_down_` last became false.
};

}  // namespace kaskade
