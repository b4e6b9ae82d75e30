#include "monitor/status_relay.h"

#include <algorithm>

namespace kaskade {

void StatusRelay::HandleRequest(uint64_t monitor_index, const StatusRelayRequest& request) {
  if (monitor_index >= options_.monitor_count) return;
  for (const NodeId node : request.nodes) {
    if (!arbiter_.IsHeard(node) || network_.IsCongested(MakeNodePeer(node))) continue;
    pending_relays_[node].monitor_indexes.insert(static_cast<uint32_t>(monitor_index));
    network_.Send(MakeNodePeer(node), StatusRequest{map_.epoch});
  }
}

void StatusRelay::HandleNodeMessage(NodeId node, const Message& message) {
  const auto* status = std::get_if<NodeStatus>(&message);
  if (status != nullptr) direct_status_times_[node] = clock_.now;
  const auto pending = pending_relays_.find(node);
  if (pending == pending_relays_.end()) return;
  if (const auto* waits = std::get_if<WaitReport>(&message)) pending->second.waits = *waits;
  if (const auto* lag = std::get_if<CopyLagReport>(&message)) pending->second.copy_lag = *lag;
  if (status == nullptr) return;
  for (const uint32_t index : pending->second.monitor_indexes) {
    const PeerId peer = MakeMonitorPeer(index);
    if (network_.IsConnected(peer))
      network_.Send(peer, RelayedStatus{node, pending->second.waits, pending->second.copy_lag, *status});
  }
  pending_relays_.erase(pending);
}

void StatusRelay::Poll() {
  if (clock_.now < next_request_time_) return;
  next_request_time_ = clock_.now + options_.policy_interval;
  lacks_direct_reports_ = false;
  StatusRelayRequest request;
  for (NodeId node = 0; node < map_.nodes.size(); ++node) {
    if (!map_.nodes[node].up) continue;
    reports_.UpdateSilence(node, arbiter_.IsHeard(node));
    const Duration silence = std::min(clock_.now - direct_status_times_[node], reports_.GetTimeSinceChange(node));
    const bool is_overdue = silence > options_.status_expiry / 2;
    lacks_direct_reports_ |= is_overdue;
    if (is_overdue || !arbiter_.IsHeard(node)) request.nodes.push_back(node);
  }
  if (request.nodes.empty()) return;
  for (const PeerId peer : MakeMonitorPeers(options_.monitor_count)) {
    if (peer.id != options_.index && network_.IsConnected(peer) && !network_.IsCongested(peer)) {
      network_.Send(peer, request);
    }
  }
}

}  // namespace kaskade
