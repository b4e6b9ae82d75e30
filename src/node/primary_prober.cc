#include "node/primary_prober.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"

namespace kaskade {
namespace {

// A nonce is the time of its probe. Those of the failure detector lack this bit.
constexpr uint64_t kNonceBit = uint64_t{1} << 63;

uint64_t MakeNonce(TimePoint time) { return kNonceBit | static_cast<uint64_t>(time.time_since_epoch().count()); }

}  // namespace

PrimaryProber::PrimaryProber(const TakeoverTriggerOptions& options, const Clock& clock, const ClusterMap& map,
                             Network& network, TakeoverStarter& starter, std::function<void(NodeId)> suspect_node)
    : options_(options),
      clock_(clock),
      map_(map),
      network_(network),
      starter_(starter),
      suspect_node_(std::move(suspect_node)) {}

bool PrimaryProber::HandleHint(NodeId node) {
  if (const auto found = peers_.find(node);
      found != peers_.end() && clock_.now < found->second.probe_time + options_.probe_interval) {
    return !found->second.is_replaced;
  }
  const std::vector<NodeId> successors = starter_.ListSuccessors(node);
  if (successors.empty()) return false;
  Peer& peer = peers_[node];
  // The answers to probes that are still in flight count, however slow the network is.
  const bool is_checking = !std::ranges::all_of(peer.successors, &Successor::is_expired);
  if (is_checking && clock_.now < peer.probe_time + options_.probe_lifetime) return false;
  if (peer.successors.empty() || clock_.now >= peer.probe_time + options_.max_pause) peer.check_time = clock_.now;
  peer.is_replaced = false;
  peer.successors.clear();
  for (const NodeId successor : successors) peer.successors.push_back({successor});
  if (clock_.now < peer.reset_time + options_.probe_interval) {
    peer.probe_time = clock_.now;
    HandleDisconnect(node);
  } else {
    StartRound(node, peer);
  }
  return true;
}

void PrimaryProber::StartRound(NodeId node, Peer& peer) {
  peer.probe_time = clock_.now;
  peer.late_time = kNever;
  const Probe probe{.nonce = MakeNonce(clock_.now), .map_epoch = map_.epoch};
  network_.Send(MakeNodePeer(node), probe);
  for (Successor& successor : peer.successors) {
    successor.deadline = kNever;
    network_.Send(MakeNodePeer(successor.node), probe);
  }
}

bool PrimaryProber::HandleProbeReply(NodeId sender, const ProbeReply& reply) {
  if ((reply.nonce & kNonceBit) == 0) return false;
  if (sender >= map_.nodes.size()) return true;
  const Duration round_trip_time = clock_.now - TimePoint(Duration(reply.nonce & ~kNonceBit));
  const auto rack = static_cast<NodeId>(ComputeCrc32c(map_.GetNode(sender).rack));
  rack_round_trips_.Record(rack, std::min(round_trip_time, options_.probe_lifetime), clock_.now);
  for (auto& [node, peer] : peers_) {
    if (peer.successors.empty() || MakeNonce(peer.probe_time) != reply.nonce) continue;
    if (sender == node) HandlePrimaryReply(node, peer);
    const auto successor = std::ranges::find(peer.successors, sender, &Successor::node);
    if (successor == peer.successors.end()) continue;
    const TimePoint late_time = peer.probe_time + ComputeTimeout(round_trip_time);
    const Duration tolerance = ComputeTolerance(peer);
    peer.late_time = std::min(peer.late_time, late_time + tolerance / options_.pause_factor);
    successor->deadline = std::min(successor->deadline, std::max(late_time, peer.check_time + tolerance));
    deadline_ = std::min(deadline_, successor->deadline);
  }
  return true;
}

// A pause ends, but a slow primary is late again.
void PrimaryProber::HandlePrimaryReply(NodeId node, Peer& peer) {
  const bool is_outage = clock_.now >= peer.check_time + options_.max_pause;
  if (clock_.now > peer.late_time && !is_outage) return StartRound(node, peer);
  if (!is_outage) peer.pauses.Record(peer.probe_time - peer.check_time, clock_.now);
  peer.successors.clear();
}

void PrimaryProber::HandlePauseReport(NodeId sender, const PauseReport& report) {
  if (sender < map_.nodes.size()) peers_[sender].reported_pause.Record(report, clock_.now);
}

void PrimaryProber::HandleDisconnect(NodeId node) {
  if (node >= map_.nodes.size()) return;
  Peer& peer = peers_[node];
  peer.reset_time = clock_.now;
  for (Successor& successor : peer.successors) deadline_ = successor.deadline = clock_.now;
}

Duration PrimaryProber::ComputeTimeout(Duration round_trip_time) const {
  const auto scale = [this](Duration time) {
    return std::max(options_.min_timeout, std::chrono::duration_cast<Duration>(options_.round_trip_factor * time));
  };
  const Duration timeout = scale(round_trip_time);
  return std::clamp(scale(rack_round_trips_.GetValue(kNoNode, clock_.now)), timeout,
                    timeout + options_.max_queueing_delay);
}

Duration PrimaryProber::ComputeTolerance(const Peer& peer) const {
  const Duration pause = std::max(peer.pauses.GetRecurringPause(clock_.now), peer.reported_pause.GetValue(clock_.now));
  return std::clamp(options_.pause_factor * pause - options_.hint_latency, Duration(), options_.max_tolerance);
}

TimePoint PrimaryProber::CheckDeadlines() {
  deadline_ = kNever;
  for (auto& [node, peer] : peers_) {
    for (Successor& successor : peer.successors) {
      if (successor.is_expired) continue;
      successor.is_expired = clock_.now >= successor.deadline;
      if (successor.is_expired) {
        ReplacePrimary(node, peer, successor.node);
      } else {
        deadline_ = std::min(deadline_, successor.deadline);
      }
    }
  }
  return deadline_;
}

void PrimaryProber::ReplacePrimary(NodeId node, Peer& peer, NodeId successor) {
  if (!peer.is_replaced) {
    suspect_node_(node);
    if (!takeover_limiter_.TryAdmit(clock_.now, options_.suspect_interval)) return;
    KASKADE_COVER("prober: the primary is slower than its successor");
    peer.is_replaced = true;
  }
  starter_.ReplacePrimary(node, successor);
}

}  // namespace kaskade
