#include "liveness/failure_arbiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/instrumentation.h"
#include "liveness/lag_meter.h"
#include "liveness/probe_state.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

constexpr size_t kWitnessCount = 2;
constexpr Duration kMinCheckInterval = 2ms;
constexpr Duration kMaxCheckInterval = 20ms;
constexpr size_t kMaxRecruitAttempts = 256;  // Node IDs may be consecutive in each rack.

enum class Verdict : uint8_t { kNone, kDeferred, kCrashed, kSilent, kPartitioned };
constexpr std::array kVerdictNames = {"reachable again", "unreachable, but only one rack confirms that", "crashed",
                                      "silent", "partitioned"};

// All times in this file, except for `contact_time`, are the LagMeter's running time.
struct Report {
  NodeId reporter = 0;
  TimePoint start_time;
};

// What is known of one incarnation since it was last marked up or down.
struct Evidence {
  // The first disconnect is a reset, and the second one a refusal of the new connection.
  bool IsRefusing() const { return disconnect_count >= 2; }

  Incarnation incarnation;
  bool up = false;
  TimePoint heartbeat_time;
  ProbeState probe;
  uint32_t disconnect_count = 0;  // Since the last answered probe.
  std::vector<Report> reports;    // About this node, the oldest first.
  TimePoint next_recruit_time;
  TimePoint rejoin_request_expiry;
  bool has_sent_status = false;
  Verdict verdict = Verdict::kNone;
};

struct NodeState {
  DecayingMaximum delay;  // Of its lag, and of the round trips of this monitor's probes.
  Evidence evidence;
  uint32_t domain = 0;             // Its rack, or with fewer than 3 racks the node itself.
  bool is_mark_needed = false;     // It votes in a group that rule T cannot restore.
  bool is_in_pair = false;         // It votes in a group with 2 voters, whose writes wait for it.
  Incarnation loaded_incarnation;  // The latest that has reported the map of its boot.
  std::vector<NodeId> suspects;    // From its latest FailureReport, sorted.
  TimePoint report_expiry;
  Duration rejoin_delay{};
  TimePoint rejoin_time;
  uint32_t generation = 0;
  Sequence durable_sequence = 0;
  TimePoint next_echo_time;
  TimePoint heard_time = TimePoint::min();  // Unlike `evidence.heartbeat_time`, no change of the map resets it.
  TimePoint contact_time = TimePoint::min();
};

// Witnesses in distinct domains. One more than a verdict needs is asked, in case one is slow.
using DomainSet = boost::container::static_vector<uint32_t, kWitnessCount + 1>;

class FailureArbiterImpl final : public FailureArbiter {
 public:
  FailureArbiterImpl(const LivenessOptions& options, const Clock& clock, const ClusterMap& map, Network& network,
                     bool uses_takeovers)
      : options_(options),
        clock_(clock),
        lag_meter_(options, clock),
        map_(map),
        network_(network),
        uses_takeovers_(uses_takeovers) {
    HandleMapChange();
  }

  bool HandleMessage(PeerId sender, const Message& message) override {
    const bool is_known = sender.role == Role::kNode && sender.id < nodes_.size();
    const auto node = static_cast<NodeId>(sender.id);
    if (const auto* report = std::get_if<FailureReport>(&message)) {
      if (is_known) HandleReport(node, *report);
    } else if (const auto* reply = std::get_if<ProbeReply>(&message)) {
      if (is_known) HandleProbeReply(node, *reply);
    } else if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      if (is_known) HandleHeartbeat(node, *heartbeat);
    } else {
      return std::holds_alternative<Probe>(message);
    }
    return true;
  }

  void HandleStatus(NodeId node) override {
    if (node >= nodes_.size() || nodes_[node].evidence.up) return;
    nodes_[node].evidence.has_sent_status = true;
    nodes_[node].contact_time = clock_.now;
    SendProbeIfDue(node);
  }

  void HandleDisconnect(PeerId peer) override {
    if (peer.role != Role::kNode || peer.id >= nodes_.size()) return;
    Evidence& evidence = nodes_[peer.id].evidence;
    evidence.rejoin_request_expiry = {};
    if (evidence.up && ++evidence.disconnect_count == 1) SendProbe(static_cast<NodeId>(peer.id));
    check_interval_ = kMinCheckInterval;
  }

  void HandleMapChange() override {
    for (NodeId node = map_.nodes.size(); node < nodes_.size(); ++node) ReplaceSuspects(node, {});
    nodes_.resize(map_.nodes.size(), {DecayingMaximum(options_.lag_half_life)});
    AssignDomains();
    for (NodeId node = 0; node < nodes_.size(); ++node) UpdateNode(node);
    for (const GroupRow& row : map_.groups) {
      if (uses_takeovers_ && AllowsTakeover(row) && map_.settings.serial_steps == 0) continue;
      for (const Member voter : row.voters) {
        if (voter.node >= nodes_.size()) continue;
        nodes_[voter.node].is_mark_needed = true;
        nodes_[voter.node].is_in_pair |= row.voters.size() < kReplicaCount;
      }
    }
    CheckNodes();
  }

  TimePoint Poll() override {
    lag_meter_.BeginPoll();
    if (GetTime() >= check_time_ + check_interval_) {
      for (const Datagram& datagram : network_.ReceiveDatagrams()) HandleMessage(datagram.sender, datagram.message);
      CheckNodes();
    }
    return lag_meter_.EndPoll(check_time_ + check_interval_);
  }

  const std::vector<NodeId>& GetFailedNodes() const override { return failed_nodes_; }

  bool MayMarkUp(NodeId node) const override {
    return node < nodes_.size() && GetTime() < nodes_[node].evidence.rejoin_request_expiry &&
           GetTime() >= nodes_[node].rejoin_time;
  }

  bool HasReturningNode() const override { return has_returning_node_; }

  bool IsHeard(NodeId node) const override {
    return node < nodes_.size() && nodes_[node].heard_time >= GetOverdueTime();
  }
  TimePoint GetContactTime(NodeId node) const override {
    return node < nodes_.size() ? nodes_[node].contact_time : TimePoint::min();
  }
  std::strong_ordering CompareHeardNodes() const override { return 2 * heard_count_ <=> used_count_; }

  void SetDeferring(bool is_deferring) override { is_deferring_ = is_deferring; }
  bool MayBeCutOff() const override { return has_deferred_verdict_; }

  void SetEchoing(bool is_echoing) override { is_echoing_ = is_echoing; }
  Sequence GetDurableSequence(NodeId node) const override {
    return node < nodes_.size() ? nodes_[node].durable_sequence : 0;
  }

  void ForgetDurableSequences() override {
    for (NodeState& state : nodes_) state.durable_sequence = 0;
  }

 private:
  TimePoint GetTime() const { return lag_meter_.GetRunningTime(); }
  // The next heartbeat is overdue if the latest one arrived before this time.
  TimePoint GetOverdueTime() const { return check_time_ - GetRepetitionTimeout(options_.GetIdleHeartbeatInterval()); }

  void AssignDomains() {
    std::map<std::string_view, uint32_t> rack_indexes;
    used_count_ = 0;
    up_nodes_.clear();
    for (const NodeRecord& record : map_.nodes) {
      if (record.address.empty()) continue;
      rack_indexes.try_emplace(record.rack, rack_indexes.size());
      ++used_count_;
    }
    const bool has_few_racks = rack_indexes.size() <= kWitnessCount;
    std::set<uint32_t> up_domains;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      nodes_[node].domain = has_few_racks ? node : rack_indexes[map_.nodes[node].rack];
      if (!map_.nodes[node].up) continue;
      up_nodes_.push_back(node);
      up_domains.insert(nodes_[node].domain);
    }
    required_witness_count_ = up_domains.size() > kWitnessCount ? kWitnessCount : 1;
  }

  void UpdateNode(NodeId node) {
    const NodeRecord& record = map_.nodes[node];
    NodeState& state = nodes_[node];
    state.is_mark_needed = state.is_in_pair = false;
    if (std::exchange(state.generation, record.generation) != record.generation) state.durable_sequence = 0;
    if (state.evidence.incarnation == record.incarnation && state.evidence.up == record.up) return;
    // Its own test for a return covers only its observers, so the partition may still exist then.
    // Another monitor may have reached its verdict first, or may be cut off from the node.
    const bool is_partitioned = state.evidence.verdict == Verdict::kPartitioned ||
                                (state.evidence.reports.size() >= kWitnessCount &&
                                 state.evidence.verdict == Verdict::kNone && !state.evidence.probe.IsOutstanding());
    if (is_partitioned && !record.up) {
      if (GetTime() > state.rejoin_time + options_.max_rejoin_delay) state.rejoin_delay = {};
      state.rejoin_delay =
          std::min(std::max(2 * state.rejoin_delay, options_.failure_timeout), options_.max_rejoin_delay);
      state.rejoin_time = GetTime() + state.rejoin_delay;
    }
    state.evidence = {.incarnation = record.incarnation, .up = record.up, .heartbeat_time = GetTime()};
    ReplaceSuspects(node, {});
  }

  // Returns false if `heartbeat` is of another incarnation than the map's.
  bool RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    NodeState& state = nodes_[node];
    if (heartbeat.incarnation != state.evidence.incarnation) return false;
    if (heartbeat.map_epoch >= heartbeat.incarnation.value()) state.loaded_incarnation = heartbeat.incarnation;
    state.durable_sequence = std::max(state.durable_sequence, heartbeat.durable_sequence);
    state.heard_time = state.evidence.heartbeat_time = GetTime();
    state.contact_time = clock_.now;
    RecordDelay(state, std::chrono::microseconds(heartbeat.lag_us));
    return true;
  }

  void RecordDelay(NodeState& state, Duration delay) const {
    if (delay <= options_.max_lag) state.delay.Record(delay, GetTime());
  }

  void HandleHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    if (!RecordHeartbeat(node, heartbeat)) return;
    if (!nodes_[node].evidence.up) SendProbe(node);
    EchoHeartbeat(node, heartbeat);
  }

  void EchoHeartbeat(NodeId node, const Heartbeat& heartbeat) {
    NodeState& state = nodes_[node];
    if (!is_echoing_ || GetTime() < state.next_echo_time) return;
    state.next_echo_time = GetTime() + options_.echo_timeout / 3;
    network_.SendDatagram(MakeNodePeer(node), heartbeat);
  }

  void HandleProbeReply(NodeId node, const ProbeReply& reply) {
    if (!RecordHeartbeat(node, reply.heartbeat)) return;
    // The node's datagrams may go to a former address of this monitor.
    EchoHeartbeat(node, reply.heartbeat);
    Evidence& evidence = nodes_[node].evidence;
    const std::optional<Duration> round_trip_time = evidence.probe.HandleReply(reply, GetTime());
    if (!round_trip_time) return;
    RecordDelay(nodes_[node], *round_trip_time);
    evidence.disconnect_count = 0;
    evidence.rejoin_request_expiry = reply.may_rejoin ? GetTime() + GetMessageLifetime() : TimePoint();
    check_interval_ = kMinCheckInterval;
  }

  void HandleReport(NodeId reporter, const FailureReport& report) {
    // A node that is marked down is probably on the wrong side of a partition, unless most nodes are down.
    const bool may_report = nodes_[reporter].evidence.up || 2 * up_nodes_.size() <= used_count_;
    std::vector<NodeId> suspects;
    for (const Suspicion& suspicion : report.suspicions) {
      if (suspicion.node >= nodes_.size() || suspicion.node == reporter) continue;
      NodeState& state = nodes_[suspicion.node];
      if (suspicion.incarnation != state.evidence.incarnation) continue;
      state.durable_sequence = std::max(state.durable_sequence, suspicion.durable_sequence);
      if (may_report && state.evidence.up) suspects.push_back(suspicion.node);
    }
    ReplaceSuspects(reporter, std::move(suspects));
    nodes_[reporter].report_expiry = GetTime() + GetMessageLifetime();
    check_interval_ = kMinCheckInterval;
  }

  void ReplaceSuspects(NodeId reporter, std::vector<NodeId> suspects) {
    std::ranges::sort(suspects);
    const auto is_own = [&](const Report& report) { return report.reporter == reporter; };
    for (const NodeId suspect : nodes_[reporter].suspects) {
      if (suspect < nodes_.size() && !std::ranges::binary_search(suspects, suspect))
        std::erase_if(nodes_[suspect].evidence.reports, is_own);
    }
    for (const NodeId suspect : suspects) {
      std::vector<Report>& reports = nodes_[suspect].evidence.reports;
      if (std::ranges::none_of(reports, is_own)) reports.push_back({reporter, GetTime()});
    }
    nodes_[reporter].suspects = std::move(suspects);
  }

  // Returns for how long a report or a request to rejoin counts without a repetition.
  Duration GetMessageLifetime() const {
    return GetRepetitionTimeout(options_.heartbeat_interval) + options_.lag_factor * lag_meter_.GetRecentLag();
  }

  void SendProbe(NodeId node) {
    network_.Send(MakeNodePeer(node), nodes_[node].evidence.probe.MakeProbe(GetTime(), map_.epoch));
  }

  void SendProbeIfDue(NodeId node) {
    const ProbeState& probe = nodes_[node].evidence.probe;
    if (GetTime() >= probe.GetNextSendTime(options_.heartbeat_interval)) SendProbe(node);
  }

  bool IsUnresponsive(NodeId node) const {
    return nodes_[node].evidence.probe.GetSilence(GetTime()) >= options_.heartbeat_interval;
  }

  void CheckNodes() {
    check_time_ = GetTime();
    check_interval_ = kMaxCheckInterval;
    failed_nodes_.clear();
    has_deferred_verdict_ = has_returning_node_ = false;
    size_t refusing_count = 0;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      const NodeState& state = nodes_[node];
      if (!state.suspects.empty() && check_time_ >= state.report_expiry) ReplaceSuspects(node, {});
      refusing_count += state.evidence.up && state.evidence.IsRefusing() ? 1 : 0;
    }
    are_all_refusing_ = refusing_count == up_nodes_.size();
    const TimePoint overdue_time = GetOverdueTime();
    heard_count_ =
        std::ranges::count_if(nodes_, [&](const NodeState& state) { return state.heard_time >= overdue_time; });
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      Evidence& evidence = nodes_[node].evidence;
      const bool is_suspect = evidence.up && (!evidence.reports.empty() || evidence.probe.IsOutstanding() ||
                                              evidence.heartbeat_time < overdue_time);
      const Verdict verdict = is_suspect ? CheckSuspect(node) : Verdict::kNone;
      if (std::exchange(evidence.verdict, verdict) != verdict) {
        spdlog::info("node {} is {}: {} reports, probe unanswered for {} ms, timeout extended by {} ms", node,
                     kVerdictNames.at(static_cast<size_t>(verdict)), evidence.reports.size(),
                     evidence.probe.GetSilence(check_time_) / 1ms, ComputeTimeoutExtension(node) / 1ms);
      }
      has_returning_node_ |= evidence.has_sent_status && MayMarkUp(node);
      has_deferred_verdict_ |= verdict == Verdict::kDeferred;
      if (verdict > Verdict::kDeferred) failed_nodes_.push_back(node);
    }
  }

  Duration ComputeTimeoutExtension(NodeId node) const {
    const NodeState& state = nodes_[node];
    const bool is_booting = state.loaded_incarnation != state.evidence.incarnation;
    return options_.lag_factor * std::max(state.delay.GetValue(GetTime()), lag_meter_.GetRecentLag()) +
           (is_booting ? options_.boot_timeout : Duration());
  }

  Verdict CheckSuspect(NodeId node) {
    SendProbeIfDue(node);
    const Evidence& evidence = nodes_[node].evidence;
    const Duration extension = evidence.IsRefusing() ? Duration() : ComputeTimeoutExtension(node);
    if (evidence.probe.IsOutstanding()) {
      if (const Verdict verdict = CheckUnreachableNode(node, extension); verdict != Verdict::kNone) return verdict;
    }
    // Both sides of a partition report each other, and the larger side has more reporters.
    const auto has_fewer_reporters = [&](NodeId witness) {
      return nodes_[witness].evidence.reports.size() < evidence.reports.size();
    };
    if (CountWitnesses(node, {}, options_.partition_timeout + extension, has_fewer_reporters) < kWitnessCount ||
        3 * up_nodes_.size() <= 2 * used_count_) {
      return Verdict::kNone;
    }
    KASKADE_COVER("liveness.verdict_partitioned");
    return Verdict::kPartitioned;
  }

  // Requires: a probe of `node` is outstanding.
  Verdict CheckUnreachableNode(NodeId node, Duration extension) {
    const NodeState& state = nodes_[node];
    const bool is_refusing = state.evidence.IsRefusing();
    const Duration silence = state.evidence.probe.GetSilence(GetTime());
    const auto has_lasted = [&](Duration timeout, size_t witness_count) {
      return CountWitnesses(node, GetTime() - silence, timeout + extension, [](NodeId) { return true; }) >=
             witness_count;
    };
    Duration timeout = is_refusing || state.is_mark_needed ? options_.short_failure_timeout : options_.failure_timeout;
    // With more racks, stand-ins soon end that state, and their catch-up is load that could cause false marks.
    if (state.is_in_pair && required_witness_count_ < kWitnessCount)
      timeout = std::min(timeout, options_.pair_failure_timeout);
    if (is_refusing && state.is_mark_needed) timeout = {};
    const Verdict verdict = is_refusing ? Verdict::kCrashed : Verdict::kSilent;
    if (has_lasted(timeout, required_witness_count_)) {
      KASKADE_COVER("liveness.verdict_unreachable");
      return verdict;
    }
    if (silence >= options_.report_delay) RecruitWitnesses(node);
    // Either all other domains have failed, or this monitor is cut off with the witness. In the second case another
    // monitor marks the witness down meanwhile.
    if (!has_lasted(options_.lone_witness_timeout, 1) &&
        !(are_all_refusing_ && silence >= options_.lone_witness_timeout))
      return Verdict::kNone;
    const bool has_waited =
        are_all_refusing_ ? silence >= options_.cut_off_timeout : has_lasted(options_.cut_off_timeout, 1);
    return is_deferring_ && !has_waited ? Verdict::kDeferred : verdict;
  }

  // Returns the number of domains in which a node that `is_eligible` has reported `suspect` for `duration` after
  // `start_time`, and has then answered a probe. A retraction would have preceded that answer. Sends those probes.
  template <typename Predicate>
  size_t CountWitnesses(NodeId suspect, TimePoint start_time, Duration duration, const Predicate& is_eligible) {
    DomainSet domains;
    size_t witness_count = 0;
    for (const auto& [reporter, report_time] : nodes_[suspect].evidence.reports) {
      const TimePoint end_time = std::max(start_time, report_time) + duration;
      if (GetTime() < end_time || domains.size() == domains.capacity()) break;
      const NodeState& witness = nodes_[reporter];
      if (Contains(domains, witness.domain)) continue;
      const ProbeState& probe = witness.evidence.probe;
      if (probe.HasAnsweredProbeSentAfter(end_time)) {
        if (!is_eligible(reporter)) continue;
        ++witness_count;
      } else if (IsUnresponsive(reporter)) {
        continue;
      } else if (!probe.IsOutstanding()) {
        SendProbe(reporter);
      }
      domains.push_back(witness.domain);
    }
    return witness_count;
  }

  // Asks other nodes to probe `suspect` if too few report it: its observers may have failed, or it may still send.
  void RecruitWitnesses(NodeId suspect) {
    Evidence& evidence = nodes_[suspect].evidence;
    if (GetTime() < evidence.next_recruit_time) return;
    evidence.next_recruit_time = GetTime() + options_.heartbeat_interval;
    DomainSet domains;
    const auto add_domain = [&](NodeId node) {
      const uint32_t domain = nodes_[node].domain;
      if (domains.size() == kWitnessCount || Contains(domains, domain) || IsUnresponsive(node)) return false;
      domains.push_back(domain);
      return true;
    };
    for (const Report& report : evidence.reports) add_domain(report.reporter);
    const size_t attempt_count = std::min(kMaxRecruitAttempts, up_nodes_.size());
    for (size_t attempt = 0; attempt < attempt_count && domains.size() < kWitnessCount; ++attempt) {
      recruit_cursor_ = (recruit_cursor_ + 1) % up_nodes_.size();
      const NodeId recruit = up_nodes_[recruit_cursor_];
      if (nodes_[recruit].domain == nodes_[suspect].domain || !add_domain(recruit)) continue;
      KASKADE_COVER("liveness.witness_recruited");
      network_.Send(MakeNodePeer(recruit), SuspicionHint{suspect});
    }
  }

  const LivenessOptions options_;
  const Clock& clock_;
  LagMeter lag_meter_;
  const ClusterMap& map_;
  Network& network_;
  const bool uses_takeovers_;

  std::vector<NodeState> nodes_;
  size_t used_count_ = 0;
  std::vector<NodeId> up_nodes_;
  size_t required_witness_count_ = kWitnessCount;  // 1 while only two domains have nodes that are up.
  bool is_deferring_ = false;
  bool is_echoing_ = false;
  size_t recruit_cursor_ = 0;  // An index in `up_nodes_`.

  // Of the latest CheckNodes.
  TimePoint check_time_;
  Duration check_interval_ = kMaxCheckInterval;  // Until the next one; shortened by new evidence.
  std::vector<NodeId> failed_nodes_;
  size_t heard_count_ = 0;
  bool has_deferred_verdict_ = false;
  bool has_returning_node_ = false;
  bool are_all_refusing_ = false;  // No witness is left then.
};

}  // namespace

std::unique_ptr<FailureArbiter> FailureArbiter::Create(const LivenessOptions& options, const Clock& clock,
                                                       const ClusterMap& map, Network& network, bool uses_takeovers) {
  return std::make_unique<FailureArbiterImpl>(options, clock, map, network, uses_takeovers);
}

}  // namespace kaskade
