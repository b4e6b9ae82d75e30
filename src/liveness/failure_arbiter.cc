#include "liveness/failure_arbiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "liveness/evidence_collector.h"
#include "liveness/suspect_prober.h"
#include "liveness/verdict_rules.h"

namespace kaskade {
namespace {

using liveness::Evidence;
using liveness::kSilenceWitnessCount;
using liveness::kVerdictNames;
using liveness::NodeState;
using liveness::Verdict;
using liveness::Witness;

class FailureArbiterImpl final : public FailureArbiter {
 public:
  FailureArbiterImpl(const LivenessOptions& options, const Clock& clock, const ClusterMap& map, Network& network)
      : network_(network),
        state_(options, clock),
        collector_(state_, rules_, map),
        prober_(state_, rules_, map, network) {
    HandleMapChange();
  }

  bool HandleMessage(PeerId sender, const Message& message) override {
    const bool known = sender.role == Role::kNode && sender.id < state_.nodes.size();
    const auto node = static_cast<NodeId>(sender.id);
    if (const auto* report = std::get_if<FailureReport>(&message)) {
      if (known) collector_.RecordReport(node, *report);
    } else if (const auto* reply = std::get_if<ProbeReply>(&message)) {
      if (known && collector_.RecordProbeReply(node, *reply) && Contains(failed_nodes_, node)) {
        state_.next_verdict_time = {};
      }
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
    if (++evidence.disconnect_count == 1) prober_.SendProbe(node);
    state_.AddSuspect(node);
  }

  void HandleMapChange() override {
    collector_.UpdateNodes();
    std::erase_if(failed_nodes_, [this](NodeId node) {
      if (!state_.suspects.contains(node)) return true;
      const Evidence& evidence = state_.nodes[node].evidence;
      return evidence.verdict == Verdict::kSilent && evidence.witnesses.empty();
    });
    state_.next_verdict_time = {};
  }

  TimePoint Poll() override {
    state_.lag_meter.BeginPoll();
    const TimePoint now = state_.GetTime();
    if (now >= next_read_time_) {
      for (const Datagram& datagram : network_.ReceiveDatagrams()) HandleMessage(datagram.sender, datagram.message);
      next_read_time_ = now + state_.options.arbiter_idle_interval;
    }
    if (now >= next_sweep_time_) {
      collector_.SweepNodes();
      next_sweep_time_ = now + state_.options.probe_interval;
    }
    if (now >= state_.next_verdict_time) {
      JudgeSuspects();
      state_.next_verdict_time = state_.suspects.empty() ? kNever : now + state_.options.arbiter_busy_interval;
    }
    return state_.lag_meter.EndPoll(std::min(next_read_time_, state_.next_verdict_time));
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
  void HandleHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    if (!collector_.RecordHeartbeat(node, heartbeat)) return;
    NodeState& state = state_.nodes[node];
    if (!state.evidence.up) prober_.SendProbe(node);
    if (!is_echoing_ || state_.GetTime() < state.next_echo_time) return;
    state.next_echo_time = state_.GetTime() + state_.options.echo_interval;
    network_.SendDatagram(MakeNodePeer(node), heartbeat);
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
      prober_.SendProbeIfDue(node, state_.options.probe_interval);
      const bool is_overdue =
          state_.nodes[node].evidence.probe.GetSilence(now) >= state_.options.probe_timeout / 2 + lag;
      if (verdict != Verdict::kCrashed) prober_.ProbeWitnesses(node, is_overdue ? kSilenceWitnessCount : 1);
      if (std::exchange(state_.nodes[node].evidence.verdict, verdict) != verdict) LogVerdict(node);
      has_deferred_verdict_ |= verdict == Verdict::kDeferred;
      if (verdict != Verdict::kNone && verdict != Verdict::kDeferred) failed_nodes_.push_back(node);
      if (is_overdue) domains.insert(state_.nodes[node].domain);
    }
    for (const uint32_t domain : domains) prober_.SuspectDomain(domain);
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

  Network& network_;
  liveness::ArbiterState state_;
  const liveness::VerdictRules rules_{state_};
  liveness::EvidenceCollector collector_;
  liveness::SuspectProber prober_;

  bool is_echoing_ = false;
  bool has_deferred_verdict_ = false;
  std::vector<NodeId> failed_nodes_;

  TimePoint next_read_time_;
  TimePoint next_sweep_time_;
};

}  // namespace

std::unique_ptr<FailureArbiter> FailureArbiter::Create(const LivenessOptions& options, const Clock& clock,
                                                       const ClusterMap& map, Network& network) {
  return std::make_unique<FailureArbiterImpl>(options, clock, map, network);
}

}  // namespace kaskade
