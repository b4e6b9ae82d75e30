#pragma once

// Rule E (docs/protocol.md): the store may have been restored to the epoch of a running monitor between two of its
// sessions. Unless every other monitor replies that it knows no later epoch, the next epoch holds all groups. A status
// that shows this epoch cannot have been delayed since before the restore, so only such a status ends a hold.

#include <optional>
#include <set>

#include "monitor/boot_history.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

class SessionVerifier {
 public:
  SessionVerifier(const MonitorOptions& options, const Clock& clock, const EpochLog& log, const BootHistory& history,
                  const ReportTable& reports, Network& network)
      : options_(options), clock_(clock), log_(log), history_(history), reports_(reports), network_(network) {}

  // Call after BootHistory::Poll.
  void Poll();
  // Call after the state has advanced by an epoch.
  void HandleRecord();
  void HandleBeacon(uint64_t monitor_index, const MonitorBeacon& beacon);
  // Call after the epoch of PlanHolds has been committed.
  void MarkVerified() { unverified_epoch_.reset(); }

  // Whether the next epoch may be another than that of PlanHolds.
  bool IsVerified() const { return !unverified_epoch_; }
  // Returns the epoch with the holds once the other monitors have had time to reply, unless no group needs one.
  // Requires: not IsVerified.
  std::optional<EpochBuilder> PlanHolds();
  // Returns the status of `node` if it may end holds, or null.
  const NodeStatus* FindWitnessStatus(NodeId node) const;

 private:
  Duration GetReplyTimeout() const { return options_.witness_timeout / 2; }
  void UpdateOldMonitors();
  void RequestStatuses();

  const MonitorOptions& options_;
  const Clock& clock_;
  const EpochLog& log_;
  const BootHistory& history_;
  const ReportTable& reports_;
  Network& network_;
  std::optional<uint64_t> session_id_;
  std::optional<Epoch>
      unverified_epoch_;  // Of the map at the start of the session; the store may have lost later ones.
  Epoch min_status_epoch_ = 0;
  std::set<uint32_t> old_monitors_;  // Indexes of the monitors whose latest connection was of release 0244dab.
  TimePoint reply_deadline_;
  TimePoint next_request_time_;
};

}  // namespace kaskade
