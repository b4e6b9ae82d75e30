#include "liveness/failure_arbiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/instrumentation.h"
#include "liveness/verdict_rules.h"

namespace kaskade {
namespace {

using liveness::Evidence;
using liveness::kSilenceWitnessCount;
using liveness::kVerdictNames;
using liveness::NodeState;
using liveness::Verdict;
using liveness::Witness;

constexpr size_t kMaxWitnesses = 6;          // Kept for one suspect, each in another failure domain.
constexpr size_t kMaxControlProbes = 3;      // Witnesses of one suspect that the monitor probes.
constexpr size_t kRecruitedWitnesses = 2;    // Nodes asked at a time to probe a suspect that nobody has reported.
constexpr size_t kMaxRecruitAttempts = 256;  // Node IDs may be consecutive in each rack.
constexpr Duration kStaleConnectionLifetime = 16s;
constexpr int kLagHalfLivesAfterPause = 8;

class FailureArbiterImpl final : public FailureArbiter {
 public:
  FailureArbiterImpl(const LivenessOptions& options, const Clock& clock, const ClusterMap& map, Network& network)
      : map_(map), network_(network), state_(options, clock) {
    HandleMapChange();
  }

  bool HandleMessage(PeerId sender, const Message& message) override {
    const bool known = sender.role == Role::kNode && sender.id < state_.nodes.size();
    const auto node = static_cast<NodeId>(sender.id);
    if (const auto* report = std::get_if<FailureReport>(&message)) {
      if (known) HandleReport(node, *report);
    } else if (const auto* reply = std::get_if<ProbeReply>(&message)) {
      if (known) HandleProbeReply(node, *reply);
    } else if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      if (known) HandleHeartbeat(node, *heartbeat);
    } else {
      return std::holds_alternative<Probe>(message);
    }
    return true;
  }

  void HandleDisconnect(PeerId peer) override {
    if (peer.role != Role::kNode || peer.id >= state_.nodes.size()) return;
    const auto node = static_cast<NodeId>(peer.id);
    Evidence& evidence = state_.nodes[node].evidence;
    evidence.rejoin_request_time.reset();
    if (!evidence.up) return;
    if (++evidence.disconnect_count == 1) SendProbe(node);
    AddSuspect(node);
  }

  void HandleMapChange() override {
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
    std::erase_if(failed_nodes_, [this](NodeId node) {
      if (!state_.suspects.contains(node)) return true;
      const Evidence& evidence = state_.nodes[node].evidence;
      return evidence.verdict == Verdict::kSilent && evidence.witnesses.empty();
    });
    next_verdict_time_ = {};
  }

  TimePoint Poll() override {
    state_.lag_meter.BeginPoll();
    const TimePoint now = state_.GetTime();
    if (now >= next_read_time_) {
      for (const Datagram& datagram : network_.ReceiveDatagrams()) HandleMessage(datagram.sender, datagram.message);
      next_read_time_ = now + state_.options.arbiter_idle_interval;
    }
    if (now >= next_sweep_time_) {
      SweepNodes();
      next_sweep_time_ = now + state_.options.probe_interval;
    }
    if (now >= next_verdict_time_) {
      JudgeSuspects();
      next_verdict_time_ = state_.suspects.empty() ? kNever : now + state_.options.arbiter_busy_interval;
    }
    return state_.lag_meter.EndPoll(std::min(next_read_time_, next_verdict_time_));
  }

  const std::vector<NodeId>& GetFailedNodes() const override { return failed_nodes_; }

  bool MayMarkUp(NodeId node) const override {
    if (node >= state_.nodes.size()) return false;
    const NodeState& state = state_.nodes[node];
    const std::optional<TimePoint>& request_time = state.evidence.rejoin_request_time;
    return request_time && state_.GetTime() - *request_time <= state_.options.evidence_lifetime &&
           state_.GetTime() >= state.rejoin_time;
  }

  bool MayBeCutOff() const override { return has_deferred_verdict_; }
  void SetDeferring(bool is_deferring) override { state_.defers_to_other_monitors = is_deferring; }

  void SetEchoing(bool is_echoing) override { is_echoing_ = is_echoing; }

  Sequence GetDurableSequence(NodeId node) const override {
    return node < state_.nodes.size() ? state_.nodes[node].durable_sequence : 0;
  }

 private:
  void UpdateNode(NodeId node, const NodeRecord& record) {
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

  // Returns false if `heartbeat` is not from the incarnation in the map.
  bool RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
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

  void HandleHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    if (!RecordHeartbeat(node, heartbeat)) return;
    NodeState& state = state_.nodes[node];
    if (!state.evidence.up) SendProbe(node);
    if (!is_echoing_ || state_.GetTime() < state.next_echo_time) return;
    state.next_echo_time = state_.GetTime() + state_.options.echo_interval;
    network_.SendDatagram(MakeNodePeer(node), heartbeat);
  }

  void HandleProbeReply(NodeId node, const ProbeReply& reply) {
    const Duration timeout = state_.options.probe_timeout + rules_.ComputeSilenceStretch(node, state_.GetSharedLag());
    if (!RecordHeartbeat(node, reply.heartbeat)) return;
    Evidence& evidence = state_.nodes[node].evidence;
    const std::optional<Duration> round_trip_time = evidence.probe.HandleReply(reply, state_.GetTime());
    if (!round_trip_time) return;
    if (!evidence.up) {
      evidence.rejoin_request_time = reply.may_rejoin ? std::optional(state_.GetTime()) : std::nullopt;
      return;
    }
    if (2 * *round_trip_time > timeout && !evidence.witnesses.empty()) {
      spdlog::info("node {} answered a probe after {} ms, with a timeout of {} ms", node, *round_trip_time / 1ms,
                   timeout / 1ms);
    }
    evidence.disconnect_count = 0;
    state_.round_trip_times.Record(node, state_.nodes[node].domain, std::min(*round_trip_time, state_.options.max_lag),
                                   state_.GetTime());
    if (Contains(failed_nodes_, node)) next_verdict_time_ = {};
  }

  void HandleReport(NodeId reporter, const FailureReport& report) {
    WithdrawReports(reporter, report);
    for (const Suspicion& suspicion : report.suspicions) {
      if (suspicion.node >= state_.nodes.size() || suspicion.node == reporter) continue;
      NodeState& state = state_.nodes[suspicion.node];
      if (suspicion.incarnation != state.evidence.incarnation) continue;
      state.durable_sequence = std::max(state.durable_sequence, suspicion.durable_sequence);
      if (!state.evidence.up || !AddWitness(state.evidence, reporter, suspicion.disconnected)) continue;
      state_.nodes[reporter].suspects.push_back(suspicion.node);
      AddSuspect(suspicion.node);
      if (suspicion.disconnected) next_verdict_time_ = {};
    }
  }

  // Removes `reporter` as a witness of the nodes that are not in `report`.
  void WithdrawReports(NodeId reporter, const FailureReport& report) {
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

  bool HasStayedUp(NodeId node) const {
    return map_.GetNode(node).up && state_.nodes[node].evidence.up && !state_.MayHaveStaleConnections(node);
  }

  bool AddWitness(Evidence& evidence, NodeId reporter, bool disconnected) {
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

  void AddSuspect(NodeId node) {
    const bool added = state_.suspects.insert(node).second;
    if (added || state_.nodes[node].evidence.disconnect_count > 0) next_verdict_time_ = {};
  }

  void SendProbe(NodeId node) {
    network_.Send(MakeNodePeer(node), state_.nodes[node].evidence.probe.MakeProbe(state_.GetTime(), map_.epoch));
  }

  void SendProbeIfDue(NodeId node, Duration interval) {
    const ProbeState& probe = state_.nodes[node].evidence.probe;
    // TCP repeats a lone lost segment only after 200 ms, but at once when a later one is acknowledged.
    const bool is_early = probe.GetSilence(state_.GetTime()) < state_.options.probe_timeout;
    const Duration retry_interval = is_early ? state_.options.probe_timeout / 4 : state_.options.report_interval;
    if (state_.GetTime() >= probe.GetNextSendTime(interval, retry_interval)) SendProbe(node);
  }

  // Finds the nodes that only this monitor misses, and estimates the lag of the cluster.
  void SweepNodes() {
    std::vector<Duration> lags;
    for (NodeId node = 0; node < state_.nodes.size(); ++node) {
      const Evidence& evidence = state_.nodes[node].evidence;
      if (!evidence.up) continue;
      if (state_.LacksHeartbeats(evidence) || state_.IsUnresponsive(node)) AddSuspect(node);
      if (state_.GetTime() >= state_.nodes[node].lag_trusted_time) lags.push_back(state_.nodes[node].lag);
    }
    state_.cluster_lag = {};
    if (lags.empty()) return;
    // The 90th percentile, and never the maximum of several: one lagging node stretches only its own timeout.
    const auto percentile = lags.begin() + static_cast<ptrdiff_t>((lags.size() - 1) * 9 / 10);
    std::ranges::nth_element(lags, percentile);
    state_.cluster_lag = *percentile;
  }

  void JudgeSuspects() {
    const TimePoint now = state_.GetTime();
    state_.cluster_round_trip_time = state_.round_trip_times.ComputeClusterValue(now);
    const Duration lag = state_.GetSharedLag();
    failed_nodes_.clear();
    has_deferred_verdict_ = false;
    std::erase_if(state_.suspects, [&](NodeId node) {
      Evidence& evidence = state_.nodes[node].evidence;
      std::erase_if(evidence.witnesses, [&](const Witness& witness) {
        return witness.node >= state_.nodes.size() || now - witness.last_time > state_.options.evidence_lifetime + lag;
      });
      if (!evidence.witnesses.empty() || evidence.probe.IsOutstanding() || state_.LacksHeartbeats(evidence))
        return false;
      evidence.verdict = Verdict::kNone;
      return true;
    });
    std::set<uint32_t> domains;
    for (const NodeId node : state_.suspects) {
      const Verdict verdict = rules_.JudgeNode(node, lag);
      SendProbeIfDue(node, state_.options.probe_interval);
      const bool is_overdue =
          state_.nodes[node].evidence.probe.GetSilence(now) >= state_.options.probe_timeout / 2 + lag;
      if (verdict != Verdict::kCrashed) ProbeWitnesses(node, is_overdue ? kSilenceWitnessCount : 1);
      if (std::exchange(state_.nodes[node].evidence.verdict, verdict) != verdict) LogVerdict(node);
      has_deferred_verdict_ |= verdict == Verdict::kDeferred;
      if (verdict != Verdict::kNone && verdict != Verdict::kDeferred) failed_nodes_.push_back(node);
      if (is_overdue) domains.insert(state_.nodes[node].domain);
    }
    for (const uint32_t domain : domains) SuspectDomain(domain);
  }

  // Racks fail as a whole, so one silent node is a reason to probe its neighbours before any request misses them.
  void SuspectDomain(uint32_t domain) {
    TimePoint& next_time = next_domain_probe_times_[domain];
    if (state_.GetTime() < next_time) return;
    next_time = state_.GetTime() + state_.options.evidence_lifetime;
    for (NodeId node = 0; node < state_.nodes.size(); ++node) {
      if (state_.nodes[node].domain != domain || !state_.nodes[node].evidence.up) continue;
      SendProbeIfDue(node, state_.options.probe_interval);
      state_.suspects.insert(node);
    }
  }

  void LogVerdict(NodeId node) const {
    const TimePoint now = state_.GetTime();
    const Evidence& evidence = state_.nodes[node].evidence;
    spdlog::info(
        "node {} is {}: {} witnesses, probe unanswered for {} ms; lag in ms: node {}, cluster {}, monitor {}, "
        "round trip {} in its rack and {} in the cluster",
        node, kVerdictNames.at(static_cast<size_t>(evidence.verdict)), evidence.witnesses.size(),
        evidence.probe.GetSilence(now) / 1ms, state_.nodes[node].lag / 1ms, state_.cluster_lag / 1ms,
        state_.lag_meter.GetRecentLag() / 1ms,
        state_.round_trip_times.GetLocalValue(node, state_.nodes[node].domain, now) / 1ms,
        state_.cluster_round_trip_time / 1ms);
  }

  // The answers to these control probes show that neither the witnesses of `node` nor this monitor are cut off.
  // Recruits more witnesses while fewer than `min_count` respond.
  void ProbeWitnesses(NodeId node, size_t min_count) {
    Evidence& evidence = state_.nodes[node].evidence;
    size_t control_count = 0;
    for (const Witness& witness : evidence.witnesses) {
      SendProbeIfDue(witness.node, state_.options.probe_timeout / 4);
      if (!state_.IsUnresponsive(witness.node) && rules_.IsCredible(witness, false) &&
          ++control_count == kMaxControlProbes)
        break;
    }
    const bool missed = state_.IsUnresponsive(node) || evidence.disconnect_count > 1;
    if (control_count < min_count && missed && state_.GetTime() >= evidence.next_recruit_time) {
      evidence.next_recruit_time = state_.GetTime() + state_.options.report_interval;
      RecruitWitnesses(node);
    }
  }

  // Asks responsive nodes in domains that have no responsive witness.
  void RecruitWitnesses(NodeId suspect) {
    std::vector<uint32_t> domains = {state_.nodes[suspect].domain};
    for (const Witness& witness : state_.nodes[suspect].evidence.witnesses) {
      if (!state_.IsUnresponsive(witness.node)) domains.push_back(state_.nodes[witness.node].domain);
    }
    size_t recruited_count = 0;
    for (size_t attempt = 0; attempt < std::min(kMaxRecruitAttempts, state_.nodes.size()); ++attempt) {
      recruit_cursor_ = (recruit_cursor_ + 1) % state_.nodes.size();
      const NodeState& recruit = state_.nodes[recruit_cursor_];
      if (!recruit.evidence.up || Contains(domains, recruit.domain) || state_.IsUnresponsive(recruit_cursor_)) continue;
      KASKADE_COVER("liveness.witness_recruited");
      network_.Send(MakeNodePeer(recruit_cursor_), SuspicionHint{suspect});
      domains.push_back(recruit.domain);
      if (++recruited_count == kRecruitedWitnesses) return;
    }
  }

  const ClusterMap& map_;
  Network& network_;
  liveness::ArbiterState state_;
  const liveness::VerdictRules rules_{state_};

  bool is_echoing_ = false;
  bool has_deferred_verdict_ = false;
  std::vector<NodeId> failed_nodes_;
  NodeId recruit_cursor_ = 0;
  std::map<uint32_t, TimePoint> next_domain_probe_times_;

  TimePoint next_read_time_;
  TimePoint next_sweep_time_;
  TimePoint next_verdict_time_;
};

}  // namespace

std::unique_ptr<FailureArbiter> FailureArbiter::Create(const LivenessOptions& options, const Clock& clock,
                                                       const ClusterMap& map, Network& network) {
  return std::make_unique<FailureArbiterImpl>(options, clock, map, network);
}

}  // namespace kaskade
