#pragma once

#include <optional>

#include "data/data_service.h"
#include "liveness/failure_detector.h"
#include "node/epoch_mark.h"
#include "node/options.h"
#include "node/slow_disk_detector.h"

namespace kaskade {

// Builds the NodeStatus of a node that has booted, and decides when to send it to the monitors.
class StatusReporter {
 public:
  // All references must outlive the reporter.
  StatusReporter(const NodeOptions& options, Epoch incarnation, const Clock& clock, const ClusterMap& map,
                 const Store& store, const EpochMark& epoch_mark, const FailureDetector& detector,
                 DataService& data_service, ControlPlane& control_plane);

  NodeStatus MakeStatus() const;

  bool IsCheckDue() const { return clock_.now >= next_status_check_time_; }
  // Sends the status if the node's health has changed, or a repetition is due.
  void CheckStatus();
  // During a failover the health of a node's groups changes several times, and nothing urgent depends on that.
  void PostponeStatus();
  // Makes a check due, from which on the status asks the monitors to mark the node down.
  void MarkStopping();

 private:
  const NodeOptions& options_;
  const Epoch incarnation_;
  const Clock& clock_;
  const ClusterMap& map_;
  const Store& store_;
  const EpochMark& epoch_mark_;
  const FailureDetector& detector_;
  DataService& data_service_;
  ControlPlane& control_plane_;

  SlowDiskDetector slow_disk_detector_{options_};
  bool is_stopping_ = false;
  std::optional<NodeStatus> sent_status_;
  TimePoint status_time_;
  TimePoint status_check_time_;
  TimePoint next_status_check_time_;
};

}  // namespace kaskade
