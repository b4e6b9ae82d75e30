#include "liveness/evidence_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

namespace kaskade::liveness {
namespace {

constexpr size_t kMaxWitnesses = 6;  // Kept for one suspect, each in another failure domain.
constexpr Duration kStaleConnectionLifetime = 16s;
constexpr int kLagHalfLivesAfterPause = 8;

}  // namespace

void EvidenceCollector::UpdateNodes() {
  state_.nodes.resize(map_.nodes.size());
  std::map<std::string_view, uint32_t> rack_indexes;
  state_.used_count = 0;
  state_.up_count = 0;
  for (NodeId node = 0; node < state_.nodes.size(); ++node) {
    const NodeRecord& record = map_.nodes[node];
    UpdateNode(node, record);
    state_.nodes[node].domain = 0;
    if (record.address.empty()) continue;
    state_.nodes[node].domain = rack_indexes.try_emplace(record.rack, rack_indexes.size()).first->second;
    ++state_.used_count;
    state_.up_count += record.up ? 1 : 0;
  }
  state_.domain_count = rack_indexes.size();
  if (rack_indexes.size() < 3) {
    state_.domain_count = state_.used_count;
    for (NodeId node = 0; node < state_.nodes.size(); ++node) state_.nodes[node].domain = node;
  }
  state_.round_trip_times.SetDomainCount(rack_indexes.size() < 3 ? state_.nodes.size() : rack_indexes.size());
  std::erase_if(state_.suspects,
                [this](NodeId node) { return node >= state_.nodes.size() || !state_.nodes[node].evidence.up; });
}

bool EvidenceCollector::RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
  NodeState& state = state_.nodes[node];
  if (heartbeat.incarnation != state.evidence.incarnation) return false;
  // A node that lacks the map of its boot still has the most work to do, and keeps `boot_timeout`.
  if (heartbeat.map_epoch >= heartbeat.incarnation) state.heard_incarnation = heartbeat.incarnation;
  state.durable_sequence = std::max(state.durable_sequence, heartbeat.durable_sequence);
  state.lag = std::chrono::microseconds(heartbeat.lag_us);
  state.evidence.heartbeat_time = state_.GetTime();
  if (std::exchange(state_.heartbeat_domain, state.domain) != state.domain)
    state_.other_domain_heartbeat_time = state_.heartbeat_time;
  state_.heartbeat_time = state_.GetTime();
  return true;
}

bool EvidenceCollector::RecordProbeReply(NodeId node, const ProbeReply& reply) {
  const Duration timeout = state_.options.probe_timeout + rules_.ComputeSilenceStretch(node, state_.GetSharedLag());
  if (!RecordHeartbeat(node, reply.heartbeat)) return false;
  Evidence& evidence = state_.nodes[node].evidence;
  const std::optional<Duration> round_trip_time = evidence.probe.HandleReply(reply, state_.GetTime());
  if (!round_trip_time) return false;
  if (!evidence.up) {
    evidence.rejoin_request_time = reply.may_rejoin ? std::optional(state_.GetTime()) : std::nullopt;
    return false;
  }
  if (2 * *round_trip_time > timeout && !evidence.witnesses.empty()) {
    spdlog::info("node {} answered a probe after {} ms, with a timeout of {} ms", node, *round_trip_time / 1ms,
                 timeout / 1ms);
  }
  evidence.disconnect_count = 0;
  state_.round_trip_times.Record(node, state_.nodes[node].domain, std::min(*round_trip_time, state_.options.max_lag),
                                 state_.GetTime());
  return true;
}

void EvidenceCollector::RecordReport(NodeId reporter, const FailureReport& report) {
  WithdrawReports(reporter, report);
  for (const Suspicion& suspicion : report.suspicions) {
    if (suspicion.node >= state_.nodes.size() || suspicion.node == reporter) continue;
    NodeState& state = state_.nodes[suspicion.node];
    if (suspicion.incarnation != state.evidence.incarnation) continue;
    state.durable_sequence = std::max(state.durable_sequence, suspicion.durable_sequence);
    if (!state.evidence.up || !AddWitness(state.evidence, reporter, suspicion.disconnected)) continue;
    state_.nodes[reporter].suspects.push_back(suspicion.node);
    state_.AddSuspect(suspicion.node);
    if (suspicion.disconnected) state_.next_verdict_time = {};
  }
}

void EvidenceCollector::SweepNodes() {
  std::vector<Duration> lags;
  for (NodeId node = 0; node < state_.nodes.size(); ++node) {
    const Evidence& evidence = state_.nodes[node].evidence;
    if (!evidence.up) continue;
    if (state_.LacksHeartbeats(evidence) || state_.IsUnresponsive(node)) state_.AddSuspect(node);
    if (state_.GetTime() >= state_.nodes[node].lag_trusted_time) lags.push_back(state_.nodes[node].lag);
  }
  state_.cluster_lag = {};
  if (lags.empty()) return;
  // The 90th percentile, and never the maximum of several: one lagging node stretches only its own timeout.
  const auto percentile = lags.begin() + static_cast<ptrdiff_t>((lags.size() - 1) * 9 / 10);
  std::ranges::nth_element(lags, percentile);
  state_.cluster_lag = *percentile;
}

void EvidenceCollector::UpdateNode(NodeId node, const NodeRecord& record) {
  NodeState& state = state_.nodes[node];
  if (std::exchange(state.generation, record.generation) != record.generation) state.durable_sequence = 0;
  if (state.evidence.incarnation == record.incarnation && state.evidence.up == record.up) return;
  const TimePoint now = state_.GetTime();
  if (state.evidence.verdict == Verdict::kPartitioned && !record.up) {
    if (now > state.rejoin_time + state_.options.max_rejoin_delay) state.rejoin_delay = {};
    state.rejoin_delay =
        std::clamp(2 * state.rejoin_delay, state_.options.min_rejoin_delay, state_.options.max_rejoin_delay);
    state.rejoin_time = now + state.rejoin_delay;
  }
  if (record.up && state.evidence.incarnation == record.incarnation) {
    state.lag_trusted_time = now + kLagHalfLivesAfterPause * state_.options.lag_half_life;
  }
  if (state.evidence.up) state.has_crashed = state.evidence.verdict == Verdict::kCrashed;
  const bool is_reboot = state.evidence.incarnation != record.incarnation;
  if (record.up && state.evidence.incarnation != 0 && !(is_reboot && state.has_crashed)) {
    state.resets_trusted_time = now + kStaleConnectionLifetime;
  }
  state.evidence = {.incarnation = record.incarnation, .up = record.up, .heartbeat_time = now};
  WithdrawReports(node, {});
  state_.suspects.erase(node);
}

void EvidenceCollector::WithdrawReports(NodeId reporter, const FailureReport& report) {
  for (const NodeId suspect : std::exchange(state_.nodes[reporter].suspects, {})) {
    if (suspect >= state_.nodes.size()) continue;
    if (std::ranges::find(report.suspicions, suspect, &Suspicion::node) != report.suspicions.end()) continue;
    std::vector<Witness>& witnesses = state_.nodes[suspect].evidence.witnesses;
    const auto witness = std::ranges::find(witnesses, reporter, &Witness::node);
    if (witness == witnesses.end()) continue;
    if (HasStayedUp(reporter) && HasStayedUp(suspect)) {
      state_.loss_estimator.RecordRetraction(reporter, suspect,
                                             std::min(state_.GetTime() - witness->first_time, state_.options.max_lag),
                                             state_.GetTime());
    }
    witnesses.erase(witness);
  }
}

bool EvidenceCollector::HasStayedUp(NodeId node) const {
  return map_.GetNode(node).up && state_.nodes[node].evidence.up && !state_.MayHaveStaleConnections(node);
}

bool EvidenceCollector::AddWitness(Evidence& evidence, NodeId reporter, bool disconnected) {
  const TimePoint now = state_.GetTime();
  const Witness added = {reporter, now, now, disconnected};
  for (Witness& witness : evidence.witnesses) {
    if (witness.node == reporter) {
      witness.last_time = now;
      witness.disconnected = disconnected;
      return true;
    }
    if (state_.nodes[witness.node].domain != state_.nodes[reporter].domain) continue;
    if (!state_.IsUnresponsive(witness.node) && (witness.disconnected || !disconnected)) return false;
    witness = added;
    return true;
  }
  if (evidence.witnesses.size() == kMaxWitnesses) return false;
  evidence.witnesses.push_back(added);
  return true;
}

}  // namespace kaskade::liveness
