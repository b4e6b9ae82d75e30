#include "monitor/candidate_states.h"

#include "base/status.h"
#include "monitor/epochs/record_validation.h"

namespace kaskade {
namespace {

// Returns an empty state unless `input` is a valid snapshot.
MonitorState DecodeState(const std::string& input) {
  MonitorState state;
  const Result<EpochRecord> snapshot = DecodeEpochRecord(input);
  if (snapshot.ok() && IsValidRecord(state, *snapshot)) state.ApplyRecord(*snapshot);
  return state;
}

}  // namespace

void CandidateStates::HandleRequest(uint64_t monitor_index) {
  const PeerId peer = MakeMonitorPeer(monitor_index);
  if (!network_.IsConnected(peer) || network_.IsCongested(peer)) return;
  network_.Send(
      peer, KnownStates{EncodeEpochRecord(log_.GetState().MakeSnapshot()), EncodeEpochRecord(backup_.MakeSnapshot())});
}

void CandidateStates::HandleStates(uint64_t monitor_index, const KnownStates& states) {
  if (monitor_index >= options_.monitor_count) return;
  peers_[monitor_index] = {DecodeState(states.current), DecodeState(states.backup), clock_.now};
}

Result<std::vector<CandidateState>> CandidateStates::CollectStates(TimePoint request_time) {
  Status status;
  if (log_.IsLoadingForeignState()) status = MakeError(StatusCode::kUnavailable, "reading the map that etcd holds");
  std::erase_if(peers_,
                [&](const auto& peer) { return peer.second.time < std::max(request_time, log_.GetStoreLossTime()); });
  for (const auto& [index, epoch] : leadership_.ListPeerEpochs()) {
    const auto peer = peers_.find(index);
    if (peer != peers_.end() && std::max(peer->second.current.map.epoch, peer->second.backup.map.epoch) >= epoch) {
      continue;
    }
    network_.Send(MakeMonitorPeer(index), MapRequest{GetHighestOwnEpoch()});
    status = MakeError(StatusCode::kUnavailable, "fetching the map and the backup of monitor {}", index);
  }
  KASKADE_RETURN_IF_ERROR(status);
  const MonitorState* foreign_state = log_.FindForeignState();
  std::vector<CandidateState> candidates = {
      {&log_.GetState(), foreign_state == nullptr ? "etcd" : fmt::format("monitor {}", options_.index)},
      {&backup_, fmt::format("the backup of monitor {}", options_.index)}};
  if (foreign_state != nullptr) candidates.push_back({foreign_state, "etcd"});
  for (const auto& [index, states] : peers_) {
    candidates.push_back({&states.current, fmt::format("monitor {}", index)});
    candidates.push_back({&states.backup, fmt::format("the backup of monitor {}", index)});
  }
  return candidates;
}

bool CandidateStates::AreAllPeersAtEpoch(Epoch epoch) const {
  return peers_.size() + 1 == options_.monitor_count &&
         std::ranges::all_of(peers_, [&](const auto& peer) { return peer.second.current.map.epoch == epoch; });
}

}  // namespace kaskade
