#include "client/operations/transfer_operation.h"

#include <algorithm>

namespace kaskade {

bool TransferOperation::IsBeingServed() const {
  if (!context_.map_cache.HasMap()) return false;
  const auto is_serving = [&](Member voter) { return IsVoterAnswering(voter, GetRow()); };
  return std::ranges::count_if(GetRow().voters, is_serving) >= 2;
}

bool TransferOperation::IsPingDue(TimePoint wait_time) {
  const Duration delay = context_.read_hedge_delay.GetDelay();
  if (!IsDue(std::max(wait_time + delay, next_ping_time_))) return false;
  next_ping_time_ = context_.clock.now + std::clamp((context_.clock.now - wait_time) / 2, delay, delay + 1s);
  IsDue(next_ping_time_);
  return true;
}

// A node that has just sent a message is not silent. It may still be slow, which a rare ping shows.
void TransferOperation::PingNode(NodeId node) {
  NodeHealth& health = context_.health;
  if (context_.clock.now - context_.read_hedge_delay.GetDelay() < health.GetLastMessageTime(node)) {
    return health.StartPingCheck(node);
  }
  health.ProbeNode(node, GetRow());
}

bool TransferOperation::HasNodeFailed(NodeId node) {
  return IsDue(context_.health.GetFailureTime(node)) && context_.health.ProbeNode(node, GetRow());
}

bool TransferOperation::IsResponsive(NodeId node) const {
  const TimePoint now = context_.clock.now;
  const TimePoint failure_time = context_.health.GetFailureTime(node);
  if (failure_time == kNever) return true;
  return now < failure_time &&
         context_.health.GetLastMessageTime(node) > now - 2 * context_.read_hedge_delay.GetDelay();
}

void TransferOperation::KeepLease(RequestId id, RequestId blob, std::span<const NodeId> nodes) {
  const bool is_due = IsLeaseDue();
  if (!is_due && std::ranges::is_permutation(nodes, lease_nodes_)) return;
  lease_ = {.id = id, .blob = blob, .key_hash = key_hash_};
  const auto send_request = [&](NodeId node, bool is_end) {
    // A node that is marked down may only be paused, and would keep a lease without its end.
    const NodeRecord& record = context_.map.GetNode(node);
    if (record.up || (is_end && !record.address.empty()))
      context_.network.Send(MakeNodePeer(node), LeaseRequest{lease_, is_end});
  };
  for (const NodeId node : lease_nodes_) {
    if (!Contains(nodes, node)) send_request(node, /*is_end=*/true);
  }
  for (const NodeId node : nodes) {
    if (is_due || !Contains(lease_nodes_, node)) send_request(node, /*is_end=*/false);
  }
  lease_nodes_.assign(nodes.begin(), nodes.end());
  if (is_due) lease_renewal_time_ = context_.clock.now + context_.options.blob_keep_alive_interval;
  IsLeaseDue();
}

void TransferOperation::EndLease() {
  if (HasLease()) KeepLease(lease_.id, lease_.blob, {});
  lease_renewal_time_ = TimePoint::min();
}

void TransferOperation::RecordChunkTime(TimePoint wait_time) {
  const Duration time = std::min(context_.clock.now - wait_time, context_.options.resend_interval);
  chunk_time_ = std::max(time, chunk_time_ * 7 / 8);
}

}  // namespace kaskade
