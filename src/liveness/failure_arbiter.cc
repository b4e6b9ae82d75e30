#include "liveness/failure_arbiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/instrumentation.h"
#include "liveness/evidence.h"
#include "liveness/lag_meter.h"
#include "liveness/loss_estimator.h"
#include "liveness/probe_state.h"
#include "liveness/round_trip_times.h"

namespace kaskade {
namespace {

using liveness::Evidence;
using liveness::kVerdictNames;
using liveness::NodeState;
using liveness::Verdict;
using liveness::Witness;

constexpr size_t kMaxWitnesses = 6;          // Kept for one suspect, each in another failure domain.
constexpr size_t kMaxControlProbes = 3;      // Witnesses of one suspect that the monitor probes.
constexpr size_t kRecruitedWitnesses = 2;    // Nodes asked at a time to probe a suspect that nobody has reported.
constexpr size_t kMaxRecruitAttempts = 256;  // Node IDs may be consecutive in each rack.
// One witness may be in the monitor's own rack, and cut off together with it.
constexpr size_t kSilenceWitnessCount = 2;
constexpr Duration kStaleConnectionLifetime = 16s;
// The lag of other nodes counts up to this multiple of the current round trip, or up to the minimum.
constexpr int kSharedLagLimitFactor = 4;
constexpr Duration kMinSharedLagLimit = 25ms;
// Long round trips mean full queues, which drop packets before any stall has ended and been measured.
constexpr int kCongestionFactor = 16;
constexpr int kLagHalfLivesAfterPause = 8;

class FailureArbiterImpl final : public FailureArbiter {
 public:
  FailureArbiterImpl(const LivenessOptions& options, const Clock& clock, const ClusterMap& map, Network& network)
      : options_(options),
        map_(map),
        network_(network),
        lag_meter_(options, clock),
        round_trip_times_(options.lag_half_life),
        loss_estimator_(options.lag_half_life) {
    HandleMapChange();
  }

  bool HandleMessage(PeerId sender, const Message& message) override {
    const bool known = sender.role == Role::kNode && sender.id < nodes_.size();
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
    if (peer.role != Role::kNode || peer.id >= nodes_.size()) return;
    const auto node = static_cast<NodeId>(peer.id);
    Evidence& evidence = nodes_[node].evidence;
    evidence.rejoin_request_time.reset();
    if (!evidence.up) return;
    if (++evidence.disconnect_count == 1) SendProbe(node);
    AddSuspect(node);
  }

  void HandleMapChange() override {
    nodes_.resize(map_.nodes.size());
    std::map<std::string_view, uint32_t> rack_indexes;
    used_count_ = 0;
    up_count_ = 0;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      const NodeRecord& record = map_.nodes[node];
      UpdateNode(node, record);
      nodes_[node].domain = 0;
      if (record.address.empty()) continue;
      nodes_[node].domain = rack_indexes.try_emplace(record.rack, rack_indexes.size()).first->second;
      ++used_count_;
      up_count_ += record.up ? 1 : 0;
    }
    domain_count_ = rack_indexes.size();
    if (rack_indexes.size() < 3) {
      domain_count_ = used_count_;
      for (NodeId node = 0; node < nodes_.size(); ++node) nodes_[node].domain = node;
    }
    round_trip_times_.SetDomainCount(rack_indexes.size() < 3 ? nodes_.size() : rack_indexes.size());
    std::erase_if(suspects_, [this](NodeId node) { return node >= nodes_.size() || !nodes_[node].evidence.up; });
    std::erase_if(failed_nodes_, [this](NodeId node) {
      if (!suspects_.contains(node)) return true;
      const Evidence& evidence = nodes_[node].evidence;
      return evidence.verdict == Verdict::kSilent && evidence.witnesses.empty();
    });
    next_verdict_time_ = {};
  }

  TimePoint Poll() override {
    lag_meter_.BeginPoll();
    const TimePoint now = GetTime();
    if (now >= next_read_time_) {
      for (const Datagram& datagram : network_.ReceiveDatagrams()) HandleMessage(datagram.sender, datagram.message);
      next_read_time_ = now + options_.arbiter_idle_interval;
    }
    if (now >= next_sweep_time_) {
      SweepNodes();
      next_sweep_time_ = now + options_.probe_interval;
    }
    if (now >= next_verdict_time_) {
      JudgeSuspects();
      next_verdict_time_ = suspects_.empty() ? kNever : now + options_.arbiter_busy_interval;
    }
    return lag_meter_.EndPoll(std::min(next_read_time_, next_verdict_time_));
  }

  const std::vector<NodeId>& GetFailedNodes() const override { return failed_nodes_; }

  bool MayMarkUp(NodeId node) const override {
    if (node >= nodes_.size()) return false;
    const NodeState& state = nodes_[node];
    const std::optional<TimePoint>& request_time = state.evidence.rejoin_request_time;
    return request_time && GetTime() - *request_time <= options_.evidence_lifetime && GetTime() >= state.rejoin_time;
  }

  bool MayBeCutOff() const override { return has_deferred_verdict_; }
  void SetDeferring(bool is_deferring) override { defers_to_other_monitors_ = is_deferring; }

  void SetEchoing(bool is_echoing) override { is_echoing_ = is_echoing; }

  Sequence GetDurableSequence(NodeId node) const override {
    return node < nodes_.size() ? nodes_[node].durable_sequence : 0;
  }

 private:
  TimePoint GetTime() const { return lag_meter_.GetRunningTime(); }

  void UpdateNode(NodeId node, const NodeRecord& record) {
    NodeState& state = nodes_[node];
    if (std::exchange(state.generation, record.generation) != record.generation) state.durable_sequence = 0;
    if (state.evidence.incarnation == record.incarnation && state.evidence.up == record.up) return;
    const TimePoint now = GetTime();
    if (state.evidence.verdict == Verdict::kPartitioned && !record.up) {
      if (now > state.rejoin_time + options_.max_rejoin_delay) state.rejoin_delay = {};
      state.rejoin_delay = std::clamp(2 * state.rejoin_delay, options_.min_rejoin_delay, options_.max_rejoin_delay);
      state.rejoin_time = now + state.rejoin_delay;
    }
    if (record.up && state.evidence.incarnation == record.incarnation) {
      state.lag_trusted_time = now + kLagHalfLivesAfterPause * options_.lag_half_life;
    }
    if (state.evidence.up) state.has_crashed = state.evidence.verdict == Verdict::kCrashed;
    const bool is_reboot = state.evidence.incarnation != record.incarnation;
    if (record.up && state.evidence.incarnation != 0 && !(is_reboot && state.has_crashed)) {
      state.resets_trusted_time = now + kStaleConnectionLifetime;
    }
    state.evidence = {.incarnation = record.incarnation, .up = record.up, .heartbeat_time = now};
    WithdrawReports(node, {});
    suspects_.erase(node);
  }

  // Returns false if `heartbeat` is not from the incarnation in the map.
  bool RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    NodeState& state = nodes_[node];
    if (heartbeat.incarnation != state.evidence.incarnation) return false;
    // A node that lacks the map of its boot still has the most work to do, and keeps `boot_timeout`.
    if (heartbeat.map_epoch >= heartbeat.incarnation) state.heard_incarnation = heartbeat.incarnation;
    state.durable_sequence = std::max(state.durable_sequence, heartbeat.durable_sequence);
    state.lag = std::chrono::microseconds(heartbeat.lag_us);
    state.evidence.heartbeat_time = GetTime();
    if (std::exchange(heartbeat_domain_, state.domain) != state.domain) other_domain_heartbeat_time_ = heartbeat_time_;
    heartbeat_time_ = GetTime();
    return true;
  }

  void HandleHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    if (!RecordHeartbeat(node, heartbeat)) return;
    NodeState& state = nodes_[node];
    if (!state.evidence.up) SendProbe(node);
    if (!is_echoing_ || GetTime() < state.next_echo_time) return;
    state.next_echo_time = GetTime() + options_.echo_interval;
    network_.SendDatagram(MakeNodePeer(node), heartbeat);
  }

  void HandleProbeReply(NodeId node, const ProbeReply& reply) {
    const Duration timeout = options_.probe_timeout + ComputeSilenceStretch(node, GetSharedLag());
    if (!RecordHeartbeat(node, reply.heartbeat)) return;
    Evidence& evidence = nodes_[node].evidence;
    const std::optional<Duration> round_trip_time = evidence.probe.HandleReply(reply, GetTime());
    if (!round_trip_time) return;
    if (!evidence.up) {
      evidence.rejoin_request_time = reply.may_rejoin ? std::optional(GetTime()) : std::nullopt;
      return;
    }
    if (2 * *round_trip_time > timeout && !evidence.witnesses.empty()) {
      spdlog::info("node {} answered a probe after {} ms, with a timeout of {} ms", node, *round_trip_time / 1ms,
                   timeout / 1ms);
    }
    evidence.disconnect_count = 0;
    round_trip_times_.Record(node, nodes_[node].domain, std::min(*round_trip_time, options_.max_lag), GetTime());
    if (Contains(failed_nodes_, node)) next_verdict_time_ = {};
  }

  void HandleReport(NodeId reporter, const FailureReport& report) {
    WithdrawReports(reporter, report);
    for (const Suspicion& suspicion : report.suspicions) {
      if (suspicion.node >= nodes_.size() || suspicion.node == reporter) continue;
      NodeState& state = nodes_[suspicion.node];
      if (suspicion.incarnation != state.evidence.incarnation) continue;
      state.durable_sequence = std::max(state.durable_sequence, suspicion.durable_sequence);
      if (!state.evidence.up || !AddWitness(state.evidence, reporter, suspicion.disconnected)) continue;
      nodes_[reporter].suspects.push_back(suspicion.node);
      AddSuspect(suspicion.node);
      if (suspicion.disconnected) next_verdict_time_ = {};
    }
  }

  // Removes `reporter` as a witness of the nodes that are not in `report`.
  void WithdrawReports(NodeId reporter, const FailureReport& report) {
    for (const NodeId suspect : std::exchange(nodes_[reporter].suspects, {})) {
      if (suspect >= nodes_.size()) continue;
      if (std::ranges::find(report.suspicions, suspect, &Suspicion::node) != report.suspicions.end()) continue;
      std::vector<Witness>& witnesses = nodes_[suspect].evidence.witnesses;
      const auto witness = std::ranges::find(witnesses, reporter, &Witness::node);
      if (witness == witnesses.end()) continue;
      if (HasStayedUp(reporter) && HasStayedUp(suspect)) {
        loss_estimator_.RecordRetraction(reporter, suspect, std::min(GetTime() - witness->first_time, options_.max_lag),
                                         GetTime());
      }
      witnesses.erase(witness);
    }
  }

  bool HasStayedUp(NodeId node) const {
    return map_.GetNode(node).up && nodes_[node].evidence.up && !MayHaveStaleConnections(node);
  }

  bool AddWitness(Evidence& evidence, NodeId reporter, bool disconnected) {
    const TimePoint now = GetTime();
    const Witness added = {reporter, now, now, disconnected};
    for (Witness& witness : evidence.witnesses) {
      if (witness.node == reporter) {
        witness.last_time = now;
        witness.disconnected = disconnected;
        return true;
      }
      if (nodes_[witness.node].domain != nodes_[reporter].domain) continue;
      if (!IsUnresponsive(witness.node) && (witness.disconnected || !disconnected)) return false;
      witness = added;
      return true;
    }
    if (evidence.witnesses.size() == kMaxWitnesses) return false;
    evidence.witnesses.push_back(added);
    return true;
  }

  void AddSuspect(NodeId node) {
    const bool added = suspects_.insert(node).second;
    if (added || nodes_[node].evidence.disconnect_count > 0) next_verdict_time_ = {};
  }

  bool IsUnresponsive(NodeId node) const {
    return nodes_[node].evidence.probe.GetSilence(GetTime()) >= options_.report_delay;
  }

  void SendProbe(NodeId node) {
    network_.Send(MakeNodePeer(node), nodes_[node].evidence.probe.MakeProbe(GetTime(), map_.epoch));
  }

  void SendProbeIfDue(NodeId node, Duration interval) {
    const ProbeState& probe = nodes_[node].evidence.probe;
    // TCP repeats a lone lost segment only after 200 ms, but at once when a later one is acknowledged.
    const bool is_early = probe.GetSilence(GetTime()) < options_.probe_timeout;
    const Duration retry_interval = is_early ? options_.probe_timeout / 4 : options_.report_interval;
    if (GetTime() >= probe.GetNextSendTime(interval, retry_interval)) SendProbe(node);
  }

  bool LacksHeartbeats(const Evidence& evidence) const {
    return GetTime() - evidence.heartbeat_time >= options_.monitor_heartbeat_timeout;
  }

  // Finds the nodes that only this monitor misses, and estimates the lag of the cluster.
  void SweepNodes() {
    std::vector<Duration> lags;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      const Evidence& evidence = nodes_[node].evidence;
      if (!evidence.up) continue;
      if (LacksHeartbeats(evidence) || IsUnresponsive(node)) AddSuspect(node);
      if (GetTime() >= nodes_[node].lag_trusted_time) lags.push_back(nodes_[node].lag);
    }
    cluster_lag_ = {};
    if (lags.empty()) return;
    // The 90th percentile, and never the maximum of several: one lagging node stretches only its own timeout.
    const auto percentile = lags.begin() + static_cast<ptrdiff_t>((lags.size() - 1) * 9 / 10);
    std::ranges::nth_element(lags, percentile);
    cluster_lag_ = *percentile;
  }

  Duration GetSharedLag() const { return std::max(cluster_round_trip_time_, cluster_lag_); }

  // Witnesses are probed throughout a suspicion. If all answer quickly, an earlier overload of other nodes is over.
  Duration ComputeSilenceStretch(NodeId node, Duration shared_lag) const {
    const Duration limit = kSharedLagLimitFactor * round_trip_times_.GetCurrentValue(GetTime());
    return ComputeStretch(node, shared_lag, std::max(limit, kMinSharedLagLimit));
  }

  // Returns what is added to a timeout for `node`. The lag of other nodes counts up to `limit`.
  Duration ComputeStretch(NodeId node, Duration shared_lag, Duration limit) const {
    const NodeState& state = nodes_[node];
    const TimePoint now = GetTime();
    const Duration lag_of_others =
        std::min(limit, std::max(shared_lag, round_trip_times_.GetLocalValue(node, state.domain, now)));
    const Duration lag = std::max(
        {lag_of_others, lag_meter_.GetRecentLag(), state.lag, round_trip_times_.GetOwnValue(node, state.domain, now)});
    const bool is_booting = state.heard_incarnation != state.evidence.incarnation;
    return options_.lag_factor * lag + (is_booting ? options_.boot_timeout : Duration{});
  }

  void JudgeSuspects() {
    const TimePoint now = GetTime();
    cluster_round_trip_time_ = round_trip_times_.ComputeClusterValue(now);
    const Duration lag = GetSharedLag();
    failed_nodes_.clear();
    has_deferred_verdict_ = false;
    std::erase_if(suspects_, [&](NodeId node) {
      Evidence& evidence = nodes_[node].evidence;
      std::erase_if(evidence.witnesses, [&](const Witness& witness) {
        return witness.node >= nodes_.size() || now - witness.last_time > options_.evidence_lifetime + lag;
      });
      if (!evidence.witnesses.empty() || evidence.probe.IsOutstanding() || LacksHeartbeats(evidence)) return false;
      evidence.verdict = Verdict::kNone;
      return true;
    });
    std::set<uint32_t> domains;
    for (const NodeId node : suspects_) {
      const Verdict verdict = JudgeNode(node, lag);
      SendProbeIfDue(node, options_.probe_interval);
      const bool is_overdue = nodes_[node].evidence.probe.GetSilence(now) >= options_.probe_timeout / 2 + lag;
      if (verdict != Verdict::kCrashed) ProbeWitnesses(node, is_overdue ? kSilenceWitnessCount : 1);
      if (std::exchange(nodes_[node].evidence.verdict, verdict) != verdict) LogVerdict(node);
      has_deferred_verdict_ |= verdict == Verdict::kDeferred;
      if (verdict != Verdict::kNone && verdict != Verdict::kDeferred) failed_nodes_.push_back(node);
      if (is_overdue) domains.insert(nodes_[node].domain);
    }
    for (const uint32_t domain : domains) SuspectDomain(domain);
  }

  // Racks fail as a whole, so one silent node is a reason to probe its neighbours before any request misses them.
  void SuspectDomain(uint32_t domain) {
    TimePoint& next_time = next_domain_probe_times_[domain];
    if (GetTime() < next_time) return;
    next_time = GetTime() + options_.evidence_lifetime;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].domain != domain || !nodes_[node].evidence.up) continue;
      SendProbeIfDue(node, options_.probe_interval);
      suspects_.insert(node);
    }
  }

  void LogVerdict(NodeId node) const {
    const TimePoint now = GetTime();
    const Evidence& evidence = nodes_[node].evidence;
    spdlog::info(
        "node {} is {}: {} witnesses, probe unanswered for {} ms; lag in ms: node {}, cluster {}, monitor {}, "
        "round trip {} in its rack and {} in the cluster",
        node, kVerdictNames.at(static_cast<size_t>(evidence.verdict)), evidence.witnesses.size(),
        evidence.probe.GetSilence(now) / 1ms, nodes_[node].lag / 1ms, cluster_lag_ / 1ms,
        lag_meter_.GetRecentLag() / 1ms, round_trip_times_.GetLocalValue(node, nodes_[node].domain, now) / 1ms,
        cluster_round_trip_time_ / 1ms);
  }

  // The answers to these control probes show that neither the witnesses of `node` nor this monitor are cut off.
  // Recruits more witnesses while fewer than `min_count` respond.
  void ProbeWitnesses(NodeId node, size_t min_count) {
    Evidence& evidence = nodes_[node].evidence;
    size_t control_count = 0;
    for (const Witness& witness : evidence.witnesses) {
      SendProbeIfDue(witness.node, options_.probe_timeout / 4);
      if (!IsUnresponsive(witness.node) && IsCredible(witness, false) && ++control_count == kMaxControlProbes) break;
    }
    const bool missed = IsUnresponsive(node) || evidence.disconnect_count > 1;
    if (control_count < min_count && missed && GetTime() >= evidence.next_recruit_time) {
      evidence.next_recruit_time = GetTime() + options_.report_interval;
      RecruitWitnesses(node);
    }
  }

  // Asks responsive nodes in domains that have no responsive witness.
  void RecruitWitnesses(NodeId suspect) {
    std::vector<uint32_t> domains = {nodes_[suspect].domain};
    for (const Witness& witness : nodes_[suspect].evidence.witnesses) {
      if (!IsUnresponsive(witness.node)) domains.push_back(nodes_[witness.node].domain);
    }
    size_t recruited_count = 0;
    for (size_t attempt = 0; attempt < std::min(kMaxRecruitAttempts, nodes_.size()); ++attempt) {
      recruit_cursor_ = (recruit_cursor_ + 1) % nodes_.size();
      const NodeState& recruit = nodes_[recruit_cursor_];
      if (!recruit.evidence.up || Contains(domains, recruit.domain) || IsUnresponsive(recruit_cursor_)) continue;
      KASKADE_COVER("liveness.witness_recruited");
      network_.Send(MakeNodePeer(recruit_cursor_), SuspicionHint{suspect});
      domains.push_back(recruit.domain);
      if (++recruited_count == kRecruitedWitnesses) return;
    }
  }

  Verdict JudgeNode(NodeId node, Duration shared_lag) const {
    const Evidence& evidence = nodes_[node].evidence;
    const Duration stretch = ComputeSilenceStretch(node, shared_lag);
    if (HasCrashed(node)) {
      KASKADE_COVER("liveness.verdict_crashed");
      return Verdict::kCrashed;
    }
    // A timeout that stretches later does not undo the verdict; only an answer does.
    const bool stays_silent =
        evidence.verdict == Verdict::kSilent && evidence.probe.GetSilence(GetTime()) >= options_.probe_timeout &&
        std::ranges::any_of(evidence.witnesses, [&](const Witness& witness) { return IsCredible(witness, false); });
    if (stays_silent || IsSilent(evidence, options_.probe_timeout + stretch, kSilenceWitnessCount)) {
      KASKADE_COVER("liveness.verdict_silent");
      return Verdict::kSilent;
    }
    if (const Duration timeout = options_.partition_timeout + stretch; IsSilent(evidence, timeout, 1)) {
      // Either all other domains have failed, or this monitor is cut off with the witness. In the second case, another
      // monitor marks the witness down within `cut_off_timeout`.
      const bool hears_one_domain = GetTime() - other_domain_heartbeat_time_ > timeout / 2;
      const bool is_deferred = hears_one_domain && defers_to_other_monitors_ &&
                               evidence.probe.GetSilence(GetTime()) < options_.cut_off_timeout + stretch;
      return is_deferred ? Verdict::kDeferred : Verdict::kSilent;
    }
    return JudgePartition(node, shared_lag);
  }

  Verdict JudgePartition(NodeId node, Duration shared_lag) const {
    // Each further loss on a connection doubles its stall.
    const Duration stretch = ComputeStretch(node, shared_lag, Duration::max()) +
                             options_.lag_factor * loss_estimator_.GetStallTime(GetTime());
    // With a large stretch, single connections stall for as long without any fault of the node.
    if (stretch < options_.lone_partition_timeout && IsCutOffAlone(node, options_.lone_partition_timeout + stretch)) {
      KASKADE_COVER("liveness.verdict_cut_off_alone");
      return Verdict::kPartitioned;
    }
    const Duration timeout = options_.partition_timeout + stretch + kCongestionFactor * cluster_round_trip_time_;
    return IsPartitioned(nodes_[node].evidence, timeout) ? Verdict::kPartitioned : Verdict::kNone;
  }

  // Connections that timed out on one side of a partition are reset when it heals, although both ends live. So are
  // those to a process whose machine lost power, when the machine is back.
  bool MayHaveStaleConnections(NodeId node) const { return GetTime() < nodes_[node].resets_trusted_time; }

  bool HasCrashed(NodeId node) const {
    const Evidence& evidence = nodes_[node].evidence;
    if (MayHaveStaleConnections(node) && evidence.disconnect_count < 2) return false;
    // A dying process closes its oldest connections, those to the monitors, last; so two fresh resets suffice.
    if (evidence.disconnect_count == 0) {
      return std::ranges::count_if(evidence.witnesses, [&](const Witness& witness) {
               return witness.disconnected && nodes_[witness.node].evidence.up && !IsUnresponsive(witness.node) &&
                      !MayHaveStaleConnections(witness.node) &&
                      !evidence.probe.HasAnsweredProbeSentAfter(witness.first_time);
             }) >= 2;
    }
    const auto witness_count = std::ranges::count_if(evidence.witnesses, &Witness::disconnected);
    if (evidence.disconnect_count == 1) return witness_count >= 2;
    return witness_count >= 1 || (up_count_ == suspects_.size() && LacksHeartbeats(evidence));
  }

  // Nodes that were cut off together with this monitor accuse all others, also for a while after the partition heals.
  bool IsCredible(const Witness& witness, bool is_alone) const {
    if (2 * up_count_ <= used_count_) return true;
    return nodes_[witness.node].evidence.up && !(is_alone && MayHaveStaleConnections(witness.node));
  }

  bool IsSilent(const Evidence& evidence, Duration timeout, size_t witness_count) const {
    const TimePoint now = GetTime();
    const Duration silence = evidence.probe.GetSilence(now);
    // The control probe must be recent, or it could have passed just before this monitor was cut off.
    const auto has_answered = [&](const Witness& witness) {
      const TimePoint since = std::max(witness.first_time, now - timeout / 2);
      return IsCredible(witness, witness_count == 1) &&
             nodes_[witness.node].evidence.probe.HasAnsweredProbeSentAfter(since);
    };
    return silence >= timeout &&
           std::cmp_greater_equal(std::ranges::count_if(evidence.witnesses, has_answered), witness_count);
  }

  bool MayMarkPartitioned() const { return 3 * up_count_ > 2 * used_count_; }

  // Whether peers in three domains, or in both others, cannot reach `node`, and no other node accuses them. An overload
  // or a lossy network spreads accusations over many nodes, so this case needs less time than IsPartitioned.
  bool IsCutOffAlone(NodeId node, Duration timeout) const {
    const auto is_conclusive = [&](const Witness& witness) {
      const Evidence& about_witness = nodes_[witness.node].evidence;
      // A retraction would have come before that answer, on the same connection.
      return !witness.disconnected && about_witness.up &&
             about_witness.probe.HasAnsweredProbeSentAfter(witness.first_time + timeout) &&
             std::ranges::all_of(about_witness.witnesses, [&](const Witness& other) { return other.node == node; });
    };
    const std::vector<Witness>& witnesses = nodes_[node].evidence.witnesses;
    return MayMarkPartitioned() && std::ranges::count_if(witnesses, is_conclusive) >= (domain_count_ > 3 ? 3 : 2);
  }

  // Whether peers in two domains cannot reach a node that this monitor may still reach. If the accusations are mutual,
  // the side with more accusers loses.
  bool IsPartitioned(const Evidence& evidence, Duration timeout) const {
    if (!MayMarkPartitioned()) return false;
    const TimePoint now = GetTime();
    return std::ranges::count_if(evidence.witnesses, [&](const Witness& witness) {
             const Evidence& about_witness = nodes_[witness.node].evidence;
             return witness.last_time - witness.first_time >= timeout && about_witness.up &&
                    about_witness.probe.HasAnsweredProbeSentAfter(now - timeout / 2) &&
                    about_witness.witnesses.size() < evidence.witnesses.size();
           }) >= 2;
  }

  const LivenessOptions options_;
  const ClusterMap& map_;
  Network& network_;
  LagMeter lag_meter_;

  std::vector<NodeState> nodes_;
  size_t used_count_ = 0;
  size_t up_count_ = 0;
  size_t domain_count_ = 0;
  std::set<NodeId> suspects_;
  bool is_echoing_ = false;
  bool defers_to_other_monitors_ = false;
  bool has_deferred_verdict_ = false;
  uint32_t heartbeat_domain_ = 0;  // Of the newest heartbeat or probe reply.
  TimePoint heartbeat_time_;
  TimePoint other_domain_heartbeat_time_;  // Of the newest one from any other domain.
  std::vector<NodeId> failed_nodes_;
  RoundTripTimes round_trip_times_;
  LossEstimator loss_estimator_;
  Duration cluster_round_trip_time_{};
  Duration cluster_lag_{};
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
