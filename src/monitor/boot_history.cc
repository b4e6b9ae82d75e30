#include "monitor/boot_history.h"

#include <algorithm>
#include <iterator>
#include <random>

namespace kaskade {

void BootHistory::HandleStatus(NodeId node) {
  // After a later connection, the status may have been delayed since before the restore.
  if (heartbeat_start_time_ != TimePoint()) return;
  unconfirmed_nodes_.erase(node);
  forgotten_nodes_.erase(node);
}

void BootHistory::HandleRequest(uint64_t monitor_index, const BootHistoryRequest& request) {
  if (!had_groups_ || monitor_index >= options_.monitor_count) return;
  ConfirmRunningNodes();
  network_.Send(
      MakeMonitorPeer(monitor_index),
      BootHistoryReply{request.tag, log_.GetNewestEpoch(), {forgotten_nodes_.begin(), forgotten_nodes_.end()}});
}

void BootHistory::HandleReply(uint64_t monitor_index, const BootHistoryReply& reply) {
  const MonitorState& state = log_.GetState();
  if (reply.tag != tag_ || reply.newest_epoch > state.map.epoch || state.IsSkipped(reply.newest_epoch)) return;
  if (silent_monitors_.erase(monitor_index) == 0) return;
  std::ranges::copy_if(reply.forgotten_nodes, std::inserter(forgotten_nodes_, forgotten_nodes_.end()),
                       [&](NodeId node) { return MayLackBoot(node); });
  ApplyReplies();
}

void BootHistory::Poll() {
  if (connection_id_ != log_.GetConnectionId()) HandleConnection();
  had_groups_ = !log_.GetState().map.groups.empty();
  if (clock_.now < next_request_time_) return;
  next_request_time_ = clock_.now + options_.witness_timeout / 4;
  ConfirmRunningNodes();
  if (unconfirmed_nodes_.empty()) silent_monitors_.clear();
  for (const uint64_t index : silent_monitors_) {
    const PeerId peer = MakeMonitorPeer(index);
    if (network_.IsConnected(peer) && !network_.IsCongested(peer)) network_.Send(peer, BootHistoryRequest{tag_});
  }
}

bool BootHistory::AwaitsReplies(TimePoint request_time) const {
  return !silent_monitors_.empty() && clock_.now < std::max(request_time, first_request_time_) + GetTimeout();
}

// Longer than a heartbeat counts for FailureArbiter::IsHeard.
Duration BootHistory::GetTimeout() const {
  return GetRepetitionTimeout(options_.liveness.GetIdleHeartbeatInterval()) + options_.liveness.heartbeat_interval;
}

void BootHistory::HandleConnection() {
  const ClusterMap& map = log_.GetState().map;
  if (had_groups_) heartbeat_start_time_ = clock_.now + GetTimeout();
  // A series of new connections does not extend the wait for one absent monitor.
  if (silent_monitors_.empty()) first_request_time_ = clock_.now;
  tag_ = connection_id_ ? tag_ + 1 : std::mt19937_64(options_.seed)();
  connection_id_ = log_.GetConnectionId();
  connection_epoch_ = map.epoch;
  next_request_time_ = clock_.now;
  for (NodeId node = 0; node < map.nodes.size() && !map.groups.empty(); ++node) {
    if (!map.nodes[node].address.empty()) unconfirmed_nodes_.insert(node);
  }
  if (!had_groups_ && !has_backup_) forgotten_nodes_ = unconfirmed_nodes_;
  for (uint64_t index = 0; index < options_.monitor_count; ++index) {
    if (index != options_.index) silent_monitors_.insert(index);
  }
  ApplyReplies();
}

void BootHistory::ConfirmRunningNodes() {
  std::erase_if(unconfirmed_nodes_, [&](NodeId node) {
    const NodeRecord& record = log_.GetState().map.GetNode(node);
    const bool is_removed = record.incarnation != 0 && record.address.empty();
    return is_removed || record.incarnation.value() > connection_epoch_ ||
           (clock_.now >= heartbeat_start_time_ && arbiter_.IsHeard(node));
  });
  std::erase_if(forgotten_nodes_, [&](NodeId node) { return !MayLackBoot(node); });
}

void BootHistory::ApplyReplies() {
  has_all_replies_ = silent_monitors_.empty();
  if (has_all_replies_) unconfirmed_nodes_ = forgotten_nodes_;
}

}  // namespace kaskade
