#include "monitor/era_policy.h"

#include <algorithm>
#include <span>

#include "base/status.h"
#include "map/ballot.h"
#include "map/quorum.h"
#include "monitor/epochs/map_history.h"
#include "monitor/held_groups.h"

namespace kaskade {
namespace {

constexpr size_t kRequiredEraCount = 2;
// The epochs from here to kFirstBallotEpoch are left to the skips of new leaders.
constexpr Epoch kLastEraStart = kFirstBallotEpoch - 2 * kEraLength;
// At a status, one sync may have ended unnoticed, one may run, and one may be queued without the mark.
constexpr size_t kRequiredSyncCount = 4;

}  // namespace

void EraPolicy::HandleStatus(NodeId node) {
  const NodeStatus* status = reports_.FindStatus(node);
  if (status == nullptr || AllowsBallots(state_.map.epoch)) return;
  MarkProgress& progress = progress_by_node_[node];
  if (progress.incarnation != status->incarnation) progress = {.incarnation = status->incarnation};
  const bool has_synced = status->durable_sequence > progress.durable_sequence;
  if (has_synced && ++progress.sync_count >= kRequiredSyncCount)
    progress.durable_era_start = progress.pending_era_start;
  const Epoch era_start = GetEraStart(status->newest_row_version);
  if (progress.pending_era_start == progress.durable_era_start && era_start > progress.pending_era_start) {
    progress.pending_era_start = era_start;
    progress.sync_count = 0;
  } else if (!has_synced) {
    return;
  }
  progress.durable_sequence = std::max(progress.durable_sequence, status->durable_sequence);
  progress.map_epoch = state_.map.epoch;
}

const EraPolicy::MarkProgress* EraPolicy::FindProgress(NodeId node) const {
  const auto progress = progress_by_node_.find(node);
  return reports_.FindStatus(node) == nullptr || progress == progress_by_node_.end() ||
                 progress->second.incarnation != state_.map.GetNode(node).incarnation
             ? nullptr
             : &progress->second;
}

bool EraPolicy::KeepsHolds(NodeId node, Epoch epoch) const {
  return IsHeldOldNode(node) && (AwaitsEra(node, epoch) || !HasRecordedPrecedingEra(node));
}

bool EraPolicy::SkipsIntoNextEra(Epoch epoch) const {
  const Epoch era_start = GetEraStart(epoch);
  return !AllowsBallots(epoch) && era_start > std::max(GetEraStart(state_.map.epoch), kEraLength);
}

Status EraPolicy::KeepUnrecordedHolds(EpochBuilder& builder) {
  if (AllowsBallots(state_.map.epoch)) return {};
  const std::set<GroupId> held_groups = ListHeldGroups(builder.GetLedgers());
  for (const GroupId group : state_.held_groups) {
    const GroupRow& row = builder.GetRow(group);
    const auto has_record = [&](Member voter) { return HasRecordedPrecedingEra(voter.node); };
    if (held_groups.contains(group) || IsQuorum(std::ranges::count_if(row.voters, has_record))) continue;
    const auto reports = [&](Member voter) { return builder.IsCurrent(voter) && reports_.FindStatus(voter.node); };
    if (builder.IsRowEdited(group) || IsQuorum(std::ranges::count_if(row.voters, reports))) {
      command_expiry_ = clock_.now + 2 * options_.admin_request_expiry;
      return MakeError(StatusCode::kUnavailable, "waiting for 2 voters of group {} to sync epoch {}", group,
                       state_.map.epoch);
    }
    for (const Member voter : row.voters) {
      if (builder.IsCurrent(voter) && !reports(voter)) builder.EditLedger(voter.node).held_groups.push_back(group);
    }
  }
  return {};
}

bool EraPolicy::KeepsAnyHold(Epoch epoch) const {
  for (NodeId node = 0; node < state_.ledgers.size() && !state_.held_groups.empty(); ++node) {
    if (KeepsHolds(node, epoch)) return true;
  }
  return false;
}

bool EraPolicy::NeedsEpoch(Epoch epoch) const {
  return (epoch != GetFollowingEpoch(state_.map.epoch) || synced_epoch_ == state_.map.epoch) &&
         (clock_.now < command_expiry_ || KeepsAnyHold(epoch));
}

bool EraPolicy::IsHeldOldNode(NodeId node) const {
  return !AllowsBallots(state_.map.epoch) && !state_.GetLedger(node).held_groups.empty() &&
         reports_.FindStatus(node) != nullptr && !network_.IsConnected(MakeNodePeer(node));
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
    if ((!is_awaited && clock_.now >= command_expiry_ && !IsHeldOldNode(node)) || HasRecordedEra(node)) continue;
    if (map.nodes[node].up && !network_.IsCongested(MakeNodePeer(node)))
      network_.Send(MakeNodePeer(node), StatusRequest{map.epoch});
    const MarkProgress* progress = FindProgress(node);
    if (progress != nullptr && progress->map_epoch == map.epoch) synced_epoch_ = map.epoch;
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
  const MarkProgress* progress = FindProgress(node);
  return progress != nullptr && progress->durable_era_start >= GetEraStart(state_.map.epoch);
}

bool EraPolicy::HasRecordedPrecedingEra(NodeId node) const {
  const MarkProgress* progress = FindProgress(node);
  return (progress == nullptr ? 0 : progress->durable_era_start) + kEraLength >= GetEraStart(state_.map.epoch);
}

}  // namespace kaskade
