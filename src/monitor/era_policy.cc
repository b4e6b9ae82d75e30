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
  return AwaitsEra(node, epoch) || (IsHeldOldNode(node) && reports_.FindStatus(node)->newest_row_version + kEraLength <
                                                               GetEraStart(state_.map.epoch));
}

bool EraPolicy::IsHeldOldNode(NodeId node) const {
  return !AllowsBallots(state_.map.epoch) && !state_.GetLedger(node).held_groups.empty() &&
         reports_.FindStatus(node) != nullptr && !network_.AcceptsExtensions(MakeNodePeer(node));
}

bool EraPolicy::AwaitsEra(NodeId node, Epoch epoch) const {
  if (!IsHeldOldNode(node) || ExceedsLostTerms(epoch)) return false;
  // HoldTermsWithoutBallots stops the primary at the boot of any voter.
  return std::ranges::any_of(state_.GetLedger(node).held_groups, [&](GroupId group) {
    const GroupRow& row = state_.map.groups[group];
    return !IsTermSinceBoot(row.term, state_.map.GetNode(row.primary.node).incarnation);
  });
}

std::vector<NodeId> EraPolicy::ListWaitingNodes(Epoch epoch) const {
  std::vector<NodeId> nodes;
  if (state_.held_groups.empty() || ExceedsLostTerms(epoch)) return nodes;
  for (NodeId node = 0; node < state_.ledgers.size(); ++node) {
    if (AwaitsEra(node, epoch)) nodes.push_back(node);
  }
  return nodes;
}

bool EraPolicy::CheckNextEraIsDue(Epoch epoch) {
  const ClusterMap& map = state_.map;
  // A new leader first commits its own skip, which separates the eras after a restore from those before it.
  if (state_.held_groups.empty() || epoch != GetFollowingEpoch(map.epoch) || clock_.now < next_check_time_)
    return false;
  next_check_time_ = clock_.now + options_.witness_timeout / 4;
  const bool is_awaited = map.epoch < kLastEraStart && !ListWaitingNodes(epoch).empty();
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if ((is_awaited || IsHeldOldNode(node)) && map.nodes[node].up && !HasRecordedEra(node) &&
        !network_.IsCongested(MakeNodePeer(node))) {
      network_.Send(MakeNodePeer(node), StatusRequest{map.epoch});
    }
  }
  for (GroupId group = 0; is_awaited && group < map.groups.size(); ++group) {
    const auto is_witness = [&](Member voter) {
      return HasRecordedEra(voter.node) || Contains(state_.GetLedger(voter.node).held_groups, group);
    };
    if (!IsQuorum(std::ranges::count_if(map.groups[group].voters, is_witness))) return false;
  }
  return is_awaited;
}

// A restore of the store may precede any skip that stays within its era.
bool EraPolicy::ExceedsLostTerms(Epoch epoch) const {
  return epoch == GetFollowingEpoch(state_.map.epoch) && state_.gaps.size() >= kRequiredEraCount &&
         std::ranges::all_of(std::span(state_.gaps).last(kRequiredEraCount),
                             [](const EpochGap& gap) { return gap.before < GetEraStart(gap.after); });
}

bool EraPolicy::HasRecordedEra(NodeId node) const {
  const NodeStatus* status = reports_.FindStatus(node);
  return status != nullptr && status->newest_row_version >= GetEraStart(state_.map.epoch);
}

}  // namespace kaskade
