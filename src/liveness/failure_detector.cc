#include "liveness/failure_detector.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "liveness/observers.h"

namespace kaskade {

FailureDetector::FailureDetector(const LivenessOptions& options, Identity identity, const Clock& clock,
                                 const ClusterMap& map, Network& network,
                                 std::function<Sequence()> get_durable_sequence)
    : options_(options),
      identity_(std::move(identity)),
      lag_meter_(options, clock),
      map_(map),
      network_(network),
      get_durable_sequence_(std::move(get_durable_sequence)),
      next_tick_time_(clock.now),
      next_reception_check_time_(clock.now + options.GetIdleHeartbeatInterval()) {}

void FailureDetector::SuspectNode(NodeId node) {
  Peer* peer = FindOrAddPeer(node);
  if (peer == nullptr || peer->probe.IsOutstanding() || !IsProbeDue(*peer)) return;
  if (probe_limiter_.TryAdmit(lag_meter_.GetRunningTime(), options_.report_delay)) SendProbe(node, *peer);
}

void FailureDetector::HandleProbe(PeerId sender, const Probe& probe) {
  newest_epoch_ = std::max(newest_epoch_, probe.map_epoch);
  network_.Send(sender, ProbeReply{.nonce = probe.nonce, .heartbeat = MakeHeartbeat(), .may_rejoin = MayRejoin()});
}

void FailureDetector::HandleProbeReply(NodeId sender, const ProbeReply& reply) {
  newest_epoch_ = std::max(newest_epoch_, reply.heartbeat.map_epoch);
  Peer* peer = FindOrAddPeer(sender);
  if (peer == nullptr || reply.heartbeat.incarnation < peer->incarnation) return;
  const TimePoint now = lag_meter_.GetRunningTime();
  if (!peer->probe.HandleReply(reply, now)) return;
  peer->answer_time = now;
  // A live peer whose heartbeats stopped has chosen other observers.
  if (IsHeartbeatOverdue(*peer)) peer->heartbeat_time.reset();
  if (std::exchange(peer->reported, false)) {
    KASKADE_COVER("liveness.report_retracted");
    report_changed_ = true;
    next_check_time_ = now;
  }
}

void FailureDetector::HandleDisconnect(NodeId node) {
  // Only observers react, so that a crash causes a constant number of reports.
  Peer* peer = FindOrAddPeer(node);
  if (peer == nullptr || !peer->heartbeat_time || peer->reported) return;
  ReadHeartbeats();  // The report carries the last sequence that the peer sent.
  peer->reported = true;
  SendProbe(node, *peer);
  report_changed_ = true;
  report_time_ = {};
  next_check_time_ = lag_meter_.GetRunningTime();
}

void FailureDetector::HandleNodeChange(NodeId node) {
  observers_stale_ = true;
  const NodeRecord& record = map_.GetNode(node);
  const auto peer = peers_.find(node);
  if (peer != peers_.end() && (!record.up || record.incarnation != peer->second.incarnation)) peers_.erase(peer);
}

TimePoint FailureDetector::Poll() {
  lag_meter_.BeginPoll();
  const TimePoint now = lag_meter_.GetRunningTime();
  if (now >= next_tick_time_) {
    RunTick();
    next_tick_time_ = now + options_.heartbeat_interval;
  }
  if (now >= next_check_time_) next_check_time_ = CheckProbes();
  return lag_meter_.EndPoll(std::min(next_tick_time_, next_check_time_));
}

FailureDetector::Peer* FailureDetector::FindOrAddPeer(NodeId node) {
  const NodeRecord& record = map_.GetNode(node);
  if (!record.up || node == identity_.node) return nullptr;
  return &peers_.try_emplace(node, Peer{.incarnation = record.incarnation}).first->second;
}

bool FailureDetector::IsMarkedDown() const {
  return map_.epoch >= identity_.incarnation.value() && !map_.GetNode(identity_.node).up;
}

bool FailureDetector::MayRejoin() const {
  if (!IsMarkedDown() || observers_stale_) return false;
  const TimePoint since = lag_meter_.GetRunningTime() - options_.GetIdleHeartbeatInterval();
  const size_t reached_count = std::ranges::count_if(observers_, [&](NodeId observer) {
    const auto found = peers_.find(observer);
    return found != peers_.end() && found->second.answer_time >= since;
  });
  return 2 * reached_count >= observers_.size();
}

bool FailureDetector::IsHeartbeatOverdue(const Peer& peer) const {
  return peer.heartbeat_time &&
         lag_meter_.GetRunningTime() >= *peer.heartbeat_time + GetRepetitionTimeout(options_.heartbeat_interval);
}

Heartbeat FailureDetector::MakeHeartbeat() const {
  return {.incarnation = identity_.incarnation,
          .map_epoch = map_.epoch,
          .durable_sequence = get_durable_sequence_(),
          .lag_us = static_cast<uint32_t>(ToMicroseconds(lag_meter_.GetRecentLag()))};
}

bool FailureDetector::IsProbeDue(const Peer& peer) const {
  return lag_meter_.GetRunningTime() >= peer.probe.GetNextSendTime(options_.heartbeat_interval);
}

void FailureDetector::SendProbe(NodeId node, Peer& peer) {
  const TimePoint now = lag_meter_.GetRunningTime();
  network_.Send(MakeNodePeer(node), peer.probe.MakeProbe(now, map_.epoch));
  next_check_time_ = std::min(next_check_time_, now + options_.report_delay);
}

void FailureDetector::RunTick() {
  if (std::exchange(observers_stale_, false)) {
    observers_ = ChooseObservers(map_, identity_.node, options_.observer_count);
    // This replaces their connections to an earlier process, which a loss of power leaves open.
    for (const NodeId observer : observers_) network_.Connect(MakeNodePeer(observer));
  }
  SendHeartbeats();
  ReadHeartbeats();
  const TimePoint now = lag_meter_.GetRunningTime();
  bool observes_any = false;
  for (auto& [node, peer] : peers_) {
    observes_any |= peer.heartbeat_time.has_value();
    if (IsHeartbeatOverdue(peer) && !peer.probe.IsOutstanding()) SendProbe(node, peer);
  }
  // Without heartbeats to miss, only a probe shows an idle node that it cannot receive.
  if (!observes_any && !observers_.empty() && now >= next_reception_check_time_) {
    next_reception_check_time_ = now + options_.GetIdleHeartbeatInterval();
    SuspectNode(observers_.front());
  }
  if (!IsMarkedDown()) return;
  for (const NodeId observer : observers_) {
    if (Peer* peer = FindOrAddPeer(observer)) SendProbe(observer, *peer);
  }
}

void FailureDetector::SendHeartbeats() {
  const TimePoint now = lag_meter_.GetRunningTime();
  const Heartbeat heartbeat = MakeHeartbeat();
  for (const NodeId observer : observers_) network_.SendDatagram(MakeNodePeer(observer), heartbeat);
  if (heartbeat.durable_sequence == announced_sequence_ && now < next_monitor_heartbeat_time_ && !IsMarkedDown()) {
    return;
  }
  for (const PeerId monitor : identity_.monitors) network_.SendDatagram(monitor, heartbeat);
  announced_sequence_ = heartbeat.durable_sequence;
  // Only a heartbeat is echoed, so a longer interval would let `echo_timeout` expire beside running monitors.
  next_monitor_heartbeat_time_ = now + std::min(options_.GetIdleHeartbeatInterval(), options_.echo_timeout * 2 / 5);
}

void FailureDetector::ReadHeartbeats() {
  for (const Datagram& datagram : network_.ReceiveDatagrams()) {
    const auto* heartbeat = std::get_if<Heartbeat>(&datagram.message);
    if (heartbeat == nullptr) continue;
    if (datagram.sender.role != Role::kNode) {
      if (heartbeat->incarnation == identity_.incarnation) echo_time_ = lag_meter_.GetRunningTime();
      continue;
    }
    newest_epoch_ = std::max(newest_epoch_, heartbeat->map_epoch);
    Peer* peer = FindOrAddPeer(static_cast<NodeId>(datagram.sender.id));
    if (peer == nullptr || heartbeat->incarnation != peer->incarnation) continue;
    // The connection is what tells an observer about a crash.
    if (!peer->heartbeat_time) network_.Connect(datagram.sender);
    peer->heartbeat_time = lag_meter_.GetRunningTime();
    peer->durable_sequence = std::max(peer->durable_sequence, heartbeat->durable_sequence);
  }
}

TimePoint FailureDetector::CheckProbes() {
  const TimePoint now = lag_meter_.GetRunningTime();
  const Duration report_delay = options_.report_delay + lag_meter_.GetRecentLag();
  TimePoint next_time = kNever;
  bool any_reported = false;
  for (auto& [node, peer] : peers_) {
    if (!peer.probe.IsOutstanding()) continue;
    if (IsProbeDue(peer)) SendProbe(node, peer);
    const Duration silence = peer.probe.GetSilence(now);
    if (!peer.reported && silence >= report_delay) {
      peer.reported = true;
      report_changed_ = true;
    }
    any_reported |= peer.reported;
    if (!peer.reported) next_time = std::min(next_time, now + report_delay - silence);
  }
  if (!any_reported && !report_changed_) return next_time;
  // Changes are batched, so that a rack failure or an overload causes few messages.
  if (now >= report_time_ + (report_changed_ ? report_delay : options_.heartbeat_interval)) SendReport();
  return std::min(next_time, report_time_ + (report_changed_ ? report_delay : options_.heartbeat_interval));
}

void FailureDetector::SendReport() {
  FailureReport report;
  for (const auto& [node, peer] : peers_) {
    if (peer.reported) report.suspicions.push_back({node, peer.incarnation, peer.durable_sequence});
  }
  network_.Multicast(identity_.monitors, report);
  report_time_ = lag_meter_.GetRunningTime();
  report_changed_ = false;
}

}  // namespace kaskade
