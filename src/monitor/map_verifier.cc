#include "monitor/map_verifier.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "map/quorum.h"
#include "monitor/held_groups.h"

namespace kaskade {

void MapVerifier::HandleNodeClaim(NodeId node) {
  if (IsFinished()) return;
  heard_nodes_.insert(node);
  if (network_.IsConnected(MakeNodePeer(node))) upgraded_nodes_.insert(node);
  silent_nodes_.erase(node);
  // The holds are listed again, since a settled group may now have a pair.
  if (uncommitted_holds_.contains(node)) listed_epoch_ = 0;
}

void MapVerifier::HandleBootRequest(const BootRequest& request) {
  if (IsFinished()) return;
  HandleNodeClaim(request.node);
  const uint64_t store_id = GetWitnessStoreId(request);
  const bool is_changed = std::exchange(booted_store_ids_[request.node], store_id) != store_id;
  if ((is_changed || store_id == 0) && store_id != state_.GetLedger(request.node).store_id) listed_epoch_ = 0;
  if (is_changed && has_term_without_ballots_) listed_epoch_ = 0;
}

size_t MapVerifier::CountLostWitnesses(const GroupRow& row) const {
  if (KASKADE_PLANTED_BUG("count_empty_witness")) return 0;
  return std::ranges::count_if(ListRequiredWitnesses(state_.map, row), [&](NodeId node) {
    const auto booted = booted_store_ids_.find(node);
    return booted != booted_store_ids_.end() && booted->second != state_.GetLedger(node).store_id;
  });
}

size_t MapVerifier::CountUpgradedVoters(const GroupRow& row) const {
  if (AllowsBallots(row.term)) return row.voters.size();
  return std::ranges::count_if(row.voters, [&](Member voter) { return upgraded_nodes_.contains(voter.node); });
}

bool MapVerifier::IsPairSufficient(const GroupRow& row) const {
  // See HoldTermsWithoutBallots.
  const auto has_booted = [&](Member voter) { return booted_store_ids_.contains(voter.node); };
  const bool may_hide_lost_term = !AllowsBallots(row.term) && std::ranges::any_of(row.voters, has_booted) &&
                                  !KASKADE_PLANTED_BUG("continue_term_without_ballots");
  return IsSettled(state_.map, row) && CountLostWitnesses(row) == 0 && !may_hide_lost_term &&
         IsQuorum(CountUpgradedVoters(row));
}

void MapVerifier::MarkVerified() {
  is_verified_ = true;
  uncommitted_holds_.clear();
}

void MapVerifier::Reset() {
  is_verified_ = false;
  heard_nodes_.clear();
  upgraded_nodes_.clear();
  booted_store_ids_.clear();
  uncommitted_holds_.clear();
  listed_epoch_ = 0;
  deadline_ = kNever;
}

void MapVerifier::ListSilentNodes() {
  const ClusterMap& map = state_.map;
  silent_nodes_ = ListWitnesses(map);
  witness_count_ = silent_nodes_.size();
  for (const NodeId node : heard_nodes_) silent_nodes_.erase(node);
  uncommitted_holds_.clear();
  has_term_without_ballots_ =
      std::ranges::any_of(map.groups, [](const GroupRow& row) { return !AllowsBallots(row.term); });
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    const GroupRow& row = map.groups[group];
    std::vector<NodeId> nodes = ListRequiredWitnesses(map, row);
    // A booting voter passes its hold on to the others; see HoldTermsWithoutBallots.
    const bool holds_booting_voters = CountUpgradedVoters(row) < row.voters.size();
    std::erase_if(nodes, [&](NodeId node) {
      return !silent_nodes_.contains(node) &&
             !(holds_booting_voters && map.IsVoter(row, node) && booted_store_ids_.contains(node));
    });
    if (IsPairSufficient(row) && (nodes.size() < 2 || KASKADE_PLANTED_BUG("hold_no_settled_group"))) continue;
    // Without enough witnesses, any node may be the one that knows newer voters.
    if (CountLostWitnesses(row) > (IsSettled(map, row) ? 1 : 0))
      nodes.assign(silent_nodes_.begin(), silent_nodes_.end());
    for (const NodeId node : nodes) {
      if (!Contains(state_.GetLedger(node).held_groups, group)) uncommitted_holds_[node].push_back(group);
    }
  }
}

void MapVerifier::CheckWitnesses() {
  if (IsFinished()) return;
  const ClusterMap& map = state_.map;
  if (std::exchange(listed_epoch_, map.epoch) != map.epoch) ListSilentNodes();
  if (is_verified_) return;
  // A backup is the evidence that this machine kept its disk. Without one, any silent node may be the only witness.
  if ((has_backup_ || KASKADE_PLANTED_BUG("trust_majority_without_backup")) &&
      2 * silent_nodes_.size() < witness_count_) {
    deadline_ = std::min(deadline_, clock_.now + options_.witness_timeout);
  }
  if (clock_.now >= deadline_) KASKADE_COVER("monitor: map verified by a backup and a majority");
  is_verified_ = map.groups.empty() || silent_nodes_.empty() || clock_.now >= deadline_;
  if (!is_verified_ && clock_.now >= next_request_time_) {
    next_request_time_ = clock_.now + options_.witness_timeout / 4;
    for (const NodeId node : silent_nodes_) {
      if (!network_.IsCongested(MakeNodePeer(node))) network_.Send(MakeNodePeer(node), StatusRequest{map.epoch});
    }
  }
}

}  // namespace kaskade
