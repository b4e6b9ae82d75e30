#pragma once

#include <map>
#include <optional>
#include <set>

#include "liveness/failure_arbiter.h"
#include "monitor/report_table.h"

namespace kaskade {

// Obtains from the other monitors the reports of nodes that are up but do not reach this one, and does the same for
// them. Without those reports, the groups that such a node leads would count as unavailable.
class StatusRelay {
 public:
  StatusRelay(const MonitorOptions& options, const Clock& clock, const ClusterMap& map, ReportTable& reports,
              const FailureArbiter& arbiter, Network& network)
      : options_(options), clock_(clock), map_(map), reports_(reports), arbiter_(arbiter), network_(network) {}

  void HandleRequest(uint64_t monitor_index, const StatusRelayRequest& request);
  // Call for each message that comes directly from `node`.
  void HandleNodeMessage(NodeId node, const Message& message);

  // Sends a StatusRelayRequest if one is due, and finds the nodes that no monitor hears.
  void Poll();
  // Whether a node that is up has sent this monitor no status for half of `status_expiry`.
  bool LacksDirectReports() const { return lacks_direct_reports_; }

 private:
  struct PendingRelay {
    std::set<uint32_t> monitor_indexes;
    std::optional<WaitReport> waits;
    CopyLagReport copy_lag;
  };

  const MonitorOptions& options_;
  const Clock& clock_;
  const ClusterMap& map_;
  ReportTable& reports_;
  const FailureArbiter& arbiter_;
  Network& network_;
  std::map<NodeId, PendingRelay> pending_relays_;
  std::map<NodeId, TimePoint> direct_status_times_;
  TimePoint next_request_time_;
  bool lacks_direct_reports_ = false;
};

}  // namespace kaskade
