#pragma once

#include <optional>

#include "liveness/failure_detector.h"
#include "node/data/data_service.h"
#include "node/epoch_mark.h"
#include "node/options.h"
#include "node/slow_disk_detector.h"

namespace kaskade {

// Builds the NodeStatus of a node that has booted, and decides when to send it to the monitors.
class StatusReporter {
 public:
  // All references must outlive the reporter.
  StatusReporter(const NodeOptions& options, Incarnation incarnation, const Clock& clock, const ClusterMap& map,
                 const Store& store, const EpochMark& epoch_mark, const FailureDetector& detector,
                 DataService& data_service, Network& network);

  void AnswerStatusRequest(PeerId monitor) const;
  void SendLastStatus() const { SendStatus(monitors_, MakeStatus(), {}); }

  bool IsCheckDue() const { return clock_.now >= next_status_check_time_; }
  // Sends the status if the node's health has changed, or a repetition is due.
  void CheckStatus();
  // During a failover the health of a node's groups changes several times, and nothing urgent depends on that.
  void PostponeStatus();
  // Makes a check due, from which on the status asks the monitors to mark the node down.
  void MarkStopping();

 private:
  NodeStatus MakeStatus() const;
  // Sends `status` after the reports that precede it.
  void SendStatus(const std::vector<PeerId>& monitors, const NodeStatus& status,
                  const std::vector<AwaitedNodes>& waits) const;

  const NodeOptions& options_;
  const Incarnation incarnation_;
  const Clock& clock_;
  const ClusterMap& map_;
  const Store& store_;
  const EpochMark& epoch_mark_;
  const FailureDetector& detector_;
  DataService& data_service_;
  Network& network_;
  const std::vector<PeerId> monitors_ = MakeMonitorPeers(options_.monitor_count);

  SlowDiskDetector slow_disk_detector_{options_};
  bool is_stopping_ = false;
  std::optional<NodeStatus> sent_status_;
  std::vector<AwaitedNodes> sent_waits_;
  TimePoint status_time_;
  TimePoint status_check_time_;
  TimePoint next_status_check_time_;
};

}  // namespace kaskade
