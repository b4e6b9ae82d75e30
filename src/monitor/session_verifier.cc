#include "monitor/session_verifier.h"

#include <algorithm>

#include "base/log.h"
#include "map/ballot.h"
#include "monitor/held_groups.h"

namespace kaskade {

void SessionVerifier::Poll() {
  const ClusterMap& map = log_.GetState().map;
  // A commit in flight belongs to the previous session.
  if (session_id_ != log_.GetSessionId() && !log_.IsCommitting()) {
    if (session_id_) {
      if (IsVerified()) reply_deadline_ = clock_.now + GetReplyTimeout();
      unverified_epoch_ = min_status_epoch_ = map.epoch;
    }
    session_id_ = log_.GetSessionId();
  }
  UpdateOldMonitors();
  // A monitor of release 0244dab never confirms the epoch, and cannot read a record with holds.
  if (history_.AreAllEpochsConfirmed() || map.groups.empty() || !old_monitors_.empty()) MarkVerified();
  RequestStatuses();
}

// A record verifies nothing, since its append may have been delayed since before the restore.
void SessionVerifier::HandleRecord() {
  if (!IsVerified()) min_status_epoch_ = log_.GetState().map.epoch;
}

// Each monitor has a new session after a restore, and offers to lead only once it has verified its own.
void SessionVerifier::HandleBeacon(uint64_t monitor_index, const MonitorBeacon& beacon) {
  if (monitor_index >= options_.monitor_count) return;
  if (beacon.can_lead && beacon.epoch == log_.GetState().map.epoch && beacon.epoch != unverified_epoch_) MarkVerified();
}

std::optional<EpochBuilder> SessionVerifier::PlanHolds() {
  if (clock_.now < reply_deadline_) return std::nullopt;
  std::optional<EpochBuilder> builder(std::in_place, log_.GetState(), log_.SkipLostEpochs(log_.GetState().map.epoch));
  HoldGroups(
      *builder, [&](NodeId node) { return history_.MayLackEpochOf(node); }, [](const GroupRow&) { return true; });
  if (builder->HasChanges()) {
    spdlog::info("etcd may have been restored, and a monitor cannot rule that out; holding groups until nodes report");
    return builder;
  }
  MarkVerified();
  return std::nullopt;
}

const NodeStatus* SessionVerifier::FindWitnessStatus(NodeId node) const {
  const NodeStatus* status = reports_.FindStatus(node);
  return status != nullptr && status->map_epoch >= min_status_epoch_ ? status : nullptr;
}

// A disconnected monitor keeps its entry: after a partition, the store can respond before that monitor reconnects.
void SessionVerifier::UpdateOldMonitors() {
  for (uint32_t index = 0; index < options_.monitor_count; ++index) {
    if (index == options_.index) continue;
    const PeerId peer = MakeMonitorPeer(index);
    if (network_.IsConnected(peer)) old_monitors_.erase(index);
  }
}

void SessionVerifier::RequestStatuses() {
  const MonitorState& state = log_.GetState();
  if (min_status_epoch_ == 0 || state.held_groups.empty() || clock_.now < next_request_time_) return;
  next_request_time_ = clock_.now + options_.witness_timeout / 10;
  for (NodeId node = 0; node < state.ledgers.size(); ++node) {
    const bool is_awaited = !state.ledgers[node].held_groups.empty() && FindWitnessStatus(node) == nullptr;
    if (is_awaited && state.map.nodes[node].up && !network_.IsCongested(MakeNodePeer(node)))
      network_.Send(MakeNodePeer(node), StatusRequest{state.map.epoch});
  }
}

}  // namespace kaskade
