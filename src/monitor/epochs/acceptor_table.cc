#include "monitor/epochs/acceptor_table.h"

#include <algorithm>
#include <ranges>

#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade {

void AcceptorTable::HandleStatus(PeerId peer, const WitnessStatus& status) {
  Entry& entry = entries_[peer];
  entry.status = status;
  entry.status_time = clock_.now;
  if (IsUnknownState(peer) && !Contains(offering_peers_, peer)) offering_peers_.push_back(peer);
}

void AcceptorTable::HandleDisconnect(PeerId peer) {
  DropOffer(peer);
  if (peer.role == Role::kNode) entries_.erase(peer);
}

void AcceptorTable::QueryNode(NodeId node) {
  const uint64_t history_id = state_.map.GetNode(node).address.empty() ? 0 : state_.witnesses.history_id;
  Entry& entry = entries_[MakeNodePeer(node)];
  if ((entry.status && (entry.status->history_id != 0 || history_id == 0)) || clock_.now < entry.next_query_time)
    return;
  entry.next_query_time = clock_.now + options_.witness_retry_interval;
  network_.Send(MakeNodePeer(node), WitnessRequest{.kind = WitnessRequest::Kind::kQuery, .history_id = history_id});
}

const WitnessStatus* AcceptorTable::FindStatus(PeerId peer) const {
  const auto entry = entries_.find(peer);
  return entry == entries_.end() || !entry->second.status ? nullptr : &*entry->second.status;
}

Duration AcceptorTable::GetSilence(PeerId peer) const {
  return clock_.now - (FindStatus(peer) != nullptr ? entries_.at(peer).status_time : start_time_);
}

bool AcceptorTable::HasOtherHistoryId(PeerId peer) const {
  const WitnessStatus* status = FindStatus(peer);
  return status != nullptr && state_.IsOtherHistoryId(status->history_id);
}

bool AcceptorTable::IsUnknownState(PeerId peer) const {
  const WitnessStatus* status = FindStatus(peer);
  return status != nullptr && !HasOtherHistoryId(peer) && !state_.MayDescendFrom(status->epoch) &&
         !forked_states_.contains(status->epoch);
}

void AcceptorTable::DropOffer(PeerId peer) {
  std::erase(offering_peers_, peer);
  if (fetched_peer_ == peer) fetched_peer_.reset();
}

void AcceptorTable::FetchOffer() {
  // A peer that still runs offers its state again.
  if (fetched_peer_ && clock_.now >= fetch_deadline_) HandleDisconnect(*fetched_peer_);
  if (fetched_peer_) return;
  std::erase_if(offering_peers_, [&](PeerId peer) { return !IsUnknownState(peer); });
  if (offering_peers_.empty()) return;
  KASKADE_COVER("monitor: offered state fetched");
  fetched_peer_ = std::ranges::max(offering_peers_, {}, [&](PeerId peer) { return FindStatus(peer)->epoch; });
  fetch_deadline_ = clock_.now + options_.witness_timeout;
  network_.Send(*fetched_peer_, WitnessRequest{.kind = WitnessRequest::Kind::kFetch, .base_epoch = state_.map.epoch});
}

void AcceptorTable::AddForkedState(MonitorState state) {
  if (forked_states_.size() == kMaxWitnessCount) forked_states_.erase(forked_states_.begin());
  const Epoch epoch = state.map.epoch;
  forked_states_[epoch] = std::move(state);
}

size_t AcceptorTable::CountExclusiveHolders(const MonitorState& state, const MonitorState& rival) const {
  return std::ranges::count_if(state.witnesses.nodes, [&](const Witness& witness) {
    const WitnessStatus* status = FindStatus(MakeNodePeer(witness.node));
    return status != nullptr && state.MayDescendFrom(status->epoch) && !rival.MayDescendFrom(status->epoch);
  });
}

const MonitorState* AcceptorTable::FindPreferredFork() const {
  const MonitorState* best = &state_;
  for (const MonitorState& fork : forked_states_ | std::views::values) {
    if (CountExclusiveHolders(fork, *best) * best->witnesses.nodes.size() >
        CountExclusiveHolders(*best, fork) * fork.witnesses.nodes.size()) {
      best = &fork;
    }
  }
  return best == &state_ ? nullptr : best;
}

bool AcceptorTable::IsStateHeldByMajority() const {
  const size_t holder_count = std::ranges::count_if(state_.witnesses.nodes, [&](const Witness& witness) {
    const WitnessStatus* status = FindStatus(MakeNodePeer(witness.node));
    return status != nullptr && status->epoch == state_.map.epoch;
  });
  return holder_count >= GetWitnessMajority(state_.witnesses.nodes.size());
}

bool AcceptorTable::IsOutvoted(Epoch epoch) const {
  const auto has_majority = [this](const MonitorState& state, const MonitorState& rival) {
    return CountExclusiveHolders(state, rival) >= GetWitnessMajority(state.witnesses.nodes.size());
  };
  return std::ranges::any_of(forked_states_ | std::views::values, [&](const MonitorState& fork) {
    // A node gets an epoch before its witness file learns that the epoch is certified.
    const bool is_of_fork = fork.MayDescendFrom(epoch) || epoch == GetFollowingEpoch(fork.map.epoch);
    return is_of_fork && !state_.MayDescendFrom(fork.map.epoch) && has_majority(state_, fork) &&
           !has_majority(fork, state_);
  });
}

}  // namespace kaskade
