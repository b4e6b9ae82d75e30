#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "liveness/evidence.h"
#include "liveness/lag_meter.h"
#include "liveness/loss_estimator.h"
#include "liveness/round_trip_times.h"

namespace kaskade::liveness {

// What one monitor has observed of all nodes. EvidenceCollector records it, and VerdictRules judges it.
struct ArbiterState {
  ArbiterState(const LivenessOptions& liveness_options, const Clock& clock)
      : options(liveness_options),
        lag_meter(options, clock),
        round_trip_times(options.lag_half_life),
        loss_estimator(options.lag_half_life) {}

  TimePoint GetTime() const { return lag_meter.GetRunningTime(); }

  bool IsUnresponsive(NodeId node) const {
    return nodes[node].evidence.probe.GetSilence(GetTime()) >= options.report_delay;
  }

  bool LacksHeartbeats(const Evidence& evidence) const {
    return GetTime() - evidence.heartbeat_time >= options.monitor_heartbeat_timeout;
  }

  // Connections that timed out on one side of a partition are reset when it heals, although both ends live. So are
  // those to a process whose machine lost power, when the machine is back.
  bool MayHaveStaleConnections(NodeId node) const { return GetTime() < nodes[node].resets_trusted_time; }

  Duration GetSharedLag() const { return std::max(cluster_round_trip_time, cluster_lag); }

  void AddSuspect(NodeId node) {
    const bool added = suspects.insert(node).second;
    if (added || nodes[node].evidence.disconnect_count > 0) next_verdict_time = {};
  }

  const LivenessOptions options;
  LagMeter lag_meter;
  RoundTripTimes round_trip_times;
  LossEstimator loss_estimator;
  std::vector<NodeState> nodes;
  size_t used_count = 0;
  size_t up_count = 0;
  size_t domain_count = 0;
  std::set<NodeId> suspects;
  TimePoint next_verdict_time;  // When `suspects` are judged again.
  bool defers_to_other_monitors = false;
  uint32_t heartbeat_domain = 0;  // Of the newest heartbeat or probe reply.
  TimePoint heartbeat_time;
  TimePoint other_domain_heartbeat_time;  // Of the newest one from any other domain.
  Duration cluster_round_trip_time{};
  Duration cluster_lag{};
};

}  // namespace kaskade::liveness
