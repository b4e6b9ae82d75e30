#include "node/primary_prober.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"

namespace kaskade {
namespace {

// A nonce is the time of its probe. Those of the failure detector lack this bit.
constexpr uint64_t kNonceBit = uint64_t{1} << 63;
constexpr int kMaxDoublingCount = 8;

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
  if (!peer.successors.empty() && clock_.now < peer.probe_time + options_.probe_lifetime) return false;
  peer.nonce = kNonceBit | static_cast<uint64_t>(clock_.now.time_since_epoch().count());
  peer.probe_time = clock_.now;
  peer.is_replaced = false;
  peer.successors.clear();
  for (const NodeId successor : successors) peer.successors.push_back({successor});
  if (clock_.now < peer.reset_time + options_.probe_interval) {
    HandleDisconnect(node);
    return true;
  }
  const Probe probe{.nonce = peer.nonce, .map_epoch = map_.epoch};
  network_.Send(MakeNodePeer(node), probe);
  for (const NodeId successor : successors) network_.Send(MakeNodePeer(successor), probe);
  return true;
}

bool PrimaryProber::HandleProbeReply(NodeId sender, const ProbeReply& reply) {
  if ((reply.nonce & kNonceBit) == 0) return false;
  if (sender >= map_.nodes.size()) return true;
  const Duration round_trip_time = clock_.now - TimePoint(Duration(reply.nonce & ~kNonceBit));
  const auto rack = static_cast<NodeId>(ComputeCrc32c(map_.GetNode(sender).rack));
  rack_round_trips_.Record(rack, std::min(round_trip_time, options_.probe_lifetime), clock_.now);
  for (auto& [node, peer] : peers_) {
    if (peer.nonce != reply.nonce) continue;
    if (sender == node) peer.successors.clear();
    const auto successor = std::ranges::find(peer.successors, sender, &Successor::node);
    if (successor == peer.successors.end()) continue;
    const Duration timeout = ComputeTimeout(round_trip_time, CountRecentTakeovers(node) + CountRecentTakeovers(sender));
    successor->deadline = std::min(successor->deadline, peer.probe_time + timeout);
    deadline_ = std::min(deadline_, successor->deadline);
  }
  return true;
}

void PrimaryProber::HandleDisconnect(NodeId node) {
  if (node >= map_.nodes.size()) return;
  Peer& peer = peers_[node];
  peer.reset_time = clock_.now;
  for (Successor& successor : peer.successors) deadline_ = successor.deadline = clock_.now;
}

Duration PrimaryProber::ComputeTimeout(Duration round_trip_time, int takeover_count) const {
  const auto scale = [this](Duration time) {
    return std::max(options_.min_timeout, std::chrono::duration_cast<Duration>(options_.round_trip_factor * time));
  };
  const Duration timeout = scale(round_trip_time);
  const Duration damped_timeout = std::max(timeout, scale(rack_round_trips_.GetValue(kNoNode, clock_.now))) *
                                  (1 << std::min(takeover_count, kMaxDoublingCount));
  return std::min(damped_timeout, timeout + options_.max_damping_delay);
}

int PrimaryProber::CountRecentTakeovers(NodeId node) const {
  const auto found = peers_.find(node);
  const bool is_recent = found != peers_.end() && clock_.now < found->second.takeover_time + options_.damping_time;
  return is_recent ? found->second.takeover_count : 0;
}

TimePoint PrimaryProber::CheckDeadlines() {
  deadline_ = kNever;
  for (auto& [node, peer] : peers_) {
    for (const Successor& successor : std::exchange(peer.successors, {})) {
      if (clock_.now >= successor.deadline) {
        ReplacePrimary(node, peer, successor.node);
      } else {
        peer.successors.push_back(successor);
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
    peer.takeover_count = CountRecentTakeovers(node) + 1;
    peer.takeover_time = clock_.now;
    peer.is_replaced = true;
  }
  starter_.ReplacePrimary(node, successor);
}

}  // namespace kaskade
