#include "monitor/era_policy.h"

#include <algorithm>
#include <span>

#include "map/ballot.h"
#include "map/quorum.h"
#include "monitor/map_history.h"

namespace kaskade {
namespace {

constexpr size_t kRequiredEraCount = 2;
// The epochs from here to kFirstBallotEpoch are left to the skips of new leaders.
constexpr Epoch kLastEraStart = kFirstBallotEpoch - 2 * kEraLength;

}  // namespace

bool EraPolicy::KeepsHolds(NodeId node, Epoch epoch) const {
  const std::vector<GroupId>& groups = state_.GetLedger(node).held_groups;
  if (groups.empty() || ExceedsLostTerms(epoch) || reports_.FindStatus(node) == nullptr ||
      network_.AcceptsExtensions(MakeNodePeer(node))) {
    return false;
  }
  // HoldTermsWithoutBallots stops the primary at the boot of any voter.
  return std::ranges::any_of(groups, [&](GroupId group) {
    const GroupRow& row = state_.map.groups[group];
    return !IsTermSinceBoot(row.term, state_.map.GetNode(row.primary.node).incarnation);
  });
}

std::vector<NodeId> EraPolicy::ListWaitingNodes(Epoch epoch) const {
  std::vector<NodeId> nodes;
  if (state_.held_groups.empty() || ExceedsLostTerms(epoch)) return nodes;
  for (NodeId node = 0; node < state_.ledgers.size(); ++node) {
    if (KeepsHolds(node, epoch)) nodes.push_back(node);
  }
  return nodes;
}

bool EraPolicy::CheckNextEraIsDue(Epoch epoch) {
  const ClusterMap& map = state_.map;
  // A new leader first commits its own skip, which separates the eras after a restore from those before it.
  if (epoch != GetFollowingEpoch(map.epoch) || map.epoch >= kLastEraStart || clock_.now < next_check_time_ ||
      ListWaitingNodes(epoch).empty()) {
    return false;
  }
  next_check_time_ = clock_.now + options_.boot_epoch_interval;
  const auto has_recorded_era = [&](Member voter) { return HasRecordedEra(voter.node); };
  const auto has_witnesses = [&](const GroupRow& row) {
    return IsQuorum(std::ranges::count_if(row.voters, has_recorded_era));
  };
  if (std::ranges::all_of(map.groups, has_witnesses)) return true;
  next_check_time_ = clock_.now + options_.witness_timeout / 4;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].up && !HasRecordedEra(node) && !network_.IsCongested(MakeNodePeer(node))) {
      network_.Send(MakeNodePeer(node), StatusRequest{map.epoch});
    }
  }
  return false;
}

// A restore of the store may precede any skip that stays within its era.
bool EraPolicy::ExceedsLostTerms(Epoch epoch) const {
  if (AllowsBallots(state_.map.epoch)) return true;
  return epoch == GetFollowingEpoch(state_.map.epoch) && state_.gaps.size() >= kRequiredEraCount &&
         std::ranges::all_of(std::span(state_.gaps).last(kRequiredEraCount),
                             [](const EpochGap& gap) { return gap.before < GetEraStart(gap.after); });
}

bool EraPolicy::HasRecordedEra(NodeId node) const {
  const NodeStatus* status = reports_.FindStatus(node);
  return status != nullptr && status->newest_row_version >= GetEraStart(state_.map.epoch);
}

}  // namespace kaskade
