#include "monitor/epochs/leadership.h"

#include <algorithm>

#include "base/log.h"

namespace kaskade {

Leadership::Leadership(const MonitorOptions& options, const Clock& clock, const ClusterMap& map,
                       const FailureArbiter& arbiter, Network& network)
    : options_(options),
      clock_(clock),
      map_(map),
      arbiter_(arbiter),
      network_(network),
      peers_(options.monitor_count, Peer{clock.now + options.leader_timeout}),
      relays_(options.monitor_count),
      next_beacon_time_(clock.now) {
  peers_[options.index] = {kNever, false};
}

void Leadership::HandleBeacon(uint64_t index, const MonitorBeacon& beacon) {
  if (index >= peers_.size() || index == options_.index) return;
  // A gap beyond `max_lag` was a partition or a suspension, and says nothing about load.
  if (const TimePoint previous_time = peers_[index].beacon_time;
      previous_time != kNever && clock_.now - previous_time <= options_.liveness.max_lag) {
    beacon_delay_.Record(std::min(clock_.now - previous_time - options_.beacon_interval, options_.max_beacon_delay),
                         clock_.now);
  }
  peers_[index] = {clock_.now + ComputeLeaderTimeout(), beacon.can_lead, beacon.epoch, clock_.now};
}

Duration Leadership::ComputeLeaderTimeout() const {
  const size_t group_count = map_.groups.empty() ? options_.group_count : map_.groups.GetCount();
  return options_.leader_timeout + options_.leader_timeout_per_group * static_cast<int64_t>(group_count) +
         2 * beacon_delay_.GetValue(clock_.now);
}

void Leadership::HandleRelayedBeacon(NodeId relay_node, const RelayedBeacon& beacon) {
  if (beacon.monitor_index >= relays_.size()) return;
  relays_[beacon.monitor_index] = {relay_node, clock_.now + ComputeLeaderTimeout(), beacon.can_lead};
}

void Leadership::HandleDisconnect(uint64_t index) {
  if (index >= peers_.size() || index == options_.index) return;
  peers_[index].expiry = clock_.now;
  peers_[index].beacon_time = kNever;
}

void Leadership::HandleRivalCommit(uint32_t index, std::strong_ordering heard_nodes) {
  if (IsAlive(index) || std::is_gt(heard_nodes) || (std::is_eq(heard_nodes) && index > options_.index)) return;
  const LivenessOptions& liveness = options_.liveness;
  if (clock_.now > yield_deadline_ + liveness.max_rejoin_delay) yield_timeout_ = {};
  yield_timeout_ = std::min(std::max(2 * yield_timeout_, liveness.cut_off_timeout), liveness.max_rejoin_delay);
  yield_deadline_ = clock_.now + yield_timeout_;
  rival_ = index;
  spdlog::warn("monitor {} also leads, beyond a partition; this monitor hears at most half of the nodes, and yields",
               index);
}

void Leadership::UpdateYielding(std::strong_ordering heard_nodes) {
  if (!rival_) return;
  if (IsAlive(*rival_) || std::is_gt(heard_nodes) || (clock_.now >= yield_deadline_ && !CanOtherMonitorLead())) {
    rival_.reset();
  }
}

TimePoint Leadership::SendBeacon(MonitorBeacon own, bool lacks_reports) {
  if (HasOtherCandidate()) other_offer_time_ = clock_.now;
  // The delay grows with the index, so that only one of several such monitors offers to lead.
  const Duration offer_delay = options_.leader_timeout * static_cast<int>(options_.index + 1);
  if (IsYielding() || (lacks_reports && clock_.now < other_offer_time_ + offer_delay)) own.can_lead = false;
  peers_[options_.index] = {kNever, own.can_lead, own.epoch};
  if (clock_.now < next_beacon_time_) return next_beacon_time_;
  next_beacon_time_ = clock_.now + options_.beacon_interval;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const PeerId peer = MakeMonitorPeer(index);
    if (index != options_.index && !network_.IsCongested(peer)) network_.Send(peer, own);
    if (!IsAlive(index) && std::is_gt(arbiter_.CompareHeardNodes())) SendRelayedBeacon(index, own.can_lead);
  }
  return next_beacon_time_;
}

void Leadership::SendRelayedBeacon(uint32_t index, bool can_lead) {
  Relay& relay = relays_[index];
  const auto is_usable = [&] {
    const PeerId peer = MakeNodePeer(relay.node);
    return arbiter_.IsHeard(relay.node) && network_.IsConnected(peer) && !network_.IsCongested(peer);
  };
  for (size_t attempt = 0; attempt < map_.nodes.size() && clock_.now >= relay.expiry; ++attempt) {
    relay.node = (relay.node + 1) % map_.nodes.size();
    if (is_usable()) break;
  }
  if (is_usable()) network_.Send(MakeNodePeer(relay.node), RelayedBeacon{index, can_lead});
}

bool Leadership::IsCandidate(uint32_t index) const {
  if (IsAlive(index)) return CanLead(index);
  return index < relays_.size() && clock_.now < relays_[index].expiry && relays_[index].can_lead;
}

bool Leadership::HasOtherCandidate() const {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (index != options_.index && IsCandidate(index)) return true;
  }
  return false;
}

bool Leadership::ShouldLead(uint32_t last_committer) const {
  if (IsCandidate(last_committer)) return last_committer == options_.index;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (IsCandidate(index)) return index == options_.index;
  }
  // No monitor can commit. The first one with the newest map still publishes, answers operators and seeks a quorum.
  const Epoch own_epoch = peers_[options_.index].epoch;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const Epoch epoch = peers_[index].epoch;
    if (IsAlive(index) && (epoch > own_epoch || (epoch == own_epoch && index < options_.index))) return false;
  }
  return true;
}

bool Leadership::IsAlive(uint32_t index) const { return index < peers_.size() && clock_.now < peers_[index].expiry; }

bool Leadership::CanOtherMonitorLead() const {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (index != options_.index && CanLead(index)) return true;
  }
  return false;
}

bool Leadership::MayOtherMonitorLead() const {
  size_t alive_count = 0;
  for (uint32_t index = 0; index < peers_.size(); ++index) alive_count += IsAlive(index) ? 1 : 0;
  return CanOtherMonitorLead() || 2 * alive_count <= peers_.size();
}

std::map<uint32_t, Epoch> Leadership::ListPeerEpochs() const {
  std::map<uint32_t, Epoch> epochs;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (index != options_.index && IsAlive(index)) epochs[index] = peers_[index].epoch;
  }
  return epochs;
}

}  // namespace kaskade
