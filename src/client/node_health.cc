#include "client/node_health.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {

bool NodeHealth::CheckSuspect(NodeId node, const GroupRow& row) {
  if (!IsSuspect(node)) return false;
  NodeState& state = nodes_[node];
  if (clock_.now < state.next_probe_time || !map_.GetNode(node).up) return true;
  // A node that is only slow answers the first ping, and then costs the other nodes no probes.
  const bool is_first_ping = !std::exchange(state.was_pinged, true);
  state.next_probe_time = clock_.now + (is_first_ping ? options_.hint_delay : options_.probe_interval);
  network_.Send(MakeNodePeer(node), MapRequest{.known_epoch = map_.epoch});
  if (is_first_ping || !AreSuspectsFew()) return true;
  for (const Member& voter : row.voters) {
    if (!map_.IsLive(voter) || IsSuspect(voter.node)) continue;
    KASKADE_COVER("client_sends_suspicion_hint");
    network_.Send(MakeNodePeer(voter.node), SuspicionHint{.node = node});
  }
  return true;
}

void NodeHealth::RecordMessage(NodeId node, bool is_transfer_reply) {
  NodeState* state = FindState(node);
  if (state == nullptr) return;
  state->last_message_time = clock_.now;
  if (is_transfer_reply) state->last_transfer_time = clock_.now;
  SetSuspect(*state, false);
}

void NodeHealth::RecordDisconnect(NodeId node) {
  NodeState* state = FindState(node);
  if (state == nullptr) return;
  state->pending_read_count = 0;
  SetSuspect(*state, map_.GetNode(node).up);
}

void NodeHealth::RecordReadRequest(NodeId node) {
  if (NodeState* state = FindState(node)) ++state->pending_read_count;
}

void NodeHealth::RecordReadReply(NodeId node) {
  if (GetPendingReadCount(node) > 0) --nodes_[node].pending_read_count;
}

void NodeHealth::RecordMissingPayload(NodeId node) {
  if (NodeState* state = FindState(node)) state->recovering_until = clock_.now + options_.recovering_node_time;
}

void NodeHealth::RecordDownMark(NodeId node) {
  if (NodeState* state = FindState(node)) SetSuspect(*state, false);
}

TimePoint NodeHealth::ComputeTransferDeadline(NodeId node, TimePoint wait_time, Duration timeout) const {
  constexpr int kMaxExtensionFactor = 16;
  const TimePoint reply_time = node < nodes_.size() ? nodes_[node].last_transfer_time : wait_time;
  return std::clamp(reply_time, wait_time, wait_time + kMaxExtensionFactor * timeout) + timeout;
}

void NodeHealth::RecordOverdue(NodeId node, TimePoint send_time, const GroupRow& row) {
  NodeState* state = FindState(node);
  if (state == nullptr || state->last_message_time > send_time) return;
  SetSuspect(*state, true);
  CheckSuspect(node, row);
}

void NodeHealth::RecordOverdueRead(NodeId node, TimePoint send_time) {
  NodeState* state = FindState(node);
  if (state == nullptr || state->last_message_time > send_time || state->suspect) return;
  SetSuspect(*state, true);
  state->was_pinged = true;
  state->next_probe_time = clock_.now + options_.hint_delay;
}

bool NodeHealth::TryHedge(NodeId node) {
  if (IsSuspect(node) && AreSuspectsFew()) return true;
  if (hedge_credit_ < kHedgeCost) return false;
  hedge_credit_ -= kHedgeCost;
  return true;
}

// More suspects than a failed rack explains mean that the cluster is overloaded.
bool NodeHealth::AreSuspectsFew() {
  if (std::exchange(counted_node_count_, map_.nodes.size()) != map_.nodes.size()) {
    std::map<std::string_view, size_t> rack_sizes;
    size_t largest_size = 0;
    for (const NodeRecord& record : map_.nodes) largest_size = std::max(largest_size, ++rack_sizes[record.rack]);
    max_few_count_ = std::min(largest_size + largest_size / 2, (map_.nodes.size() + 2) / 3);
  }
  return suspect_count_ <= max_few_count_;
}

NodeHealth::NodeState* NodeHealth::FindState(NodeId node) {
  if (node >= nodes_.size()) nodes_.resize(std::max(nodes_.size(), map_.nodes.size()));
  return node < nodes_.size() ? &nodes_[node] : nullptr;
}

void NodeHealth::SetSuspect(NodeState& state, bool suspect) {
  if (state.suspect == suspect) return;
  state.suspect = suspect;
  state.was_pinged = false;
  suspect_count_ = suspect ? suspect_count_ + 1 : suspect_count_ - 1;
}

}  // namespace kaskade
