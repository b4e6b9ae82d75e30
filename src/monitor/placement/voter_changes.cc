#include "monitor/placement/voter_changes.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/domain_rule.h"
#include "map/quorum.h"
#include "monitor/placement/mass_failure.h"
#include "monitor/placement/primary_policy.h"

namespace kaskade {
namespace {

bool IsValidVoterSet(const EpochBuilder& builder, const GroupRow& row, const VoterSet& voters) {
  if (IsSettled(builder, row)) return false;
  return voters.size() >= 2 && Contains(voters, row.primary) && std::ranges::all_of(voters, [&](Member voter) {
           const bool may_be_added =
               builder.IsLive(voter) && (Contains(row.targets, voter.node) || voter.node == row.stand_in);
           return std::ranges::count(voters, voter) == 1 && (Contains(row.voters, voter) || may_be_added) &&
                  FitsDomainLimits(builder, row, voters, voter.node);
         });
}

// Keeps a node's oldest store and its newest, so that the list is bounded however often a node is wiped.
void AddPastMember(GroupRow& row, Member member) {
  uint32_t oldest_generation = member.generation != kLostGeneration ? member.generation : UINT32_MAX;
  for (const Member past : row.past_members) {
    if (past.node == member.node && past.generation != kLostGeneration)
      oldest_generation = std::min(oldest_generation, past.generation);
  }
  std::erase_if(row.past_members, [&](Member past) {
    return past == member || (past.node == member.node && past.generation != oldest_generation);
  });
  row.past_members.push_back(member);
}

}  // namespace

void SetVoters(GroupRow& row, const VoterSet& voters) {
  for (const Member voter : row.voters) {
    if (!Contains(voters, voter)) AddPastMember(row, voter);
  }
  row.voters = voters;
  // An earlier store of a voter's node stays, since it may be a disk that is not mounted (rule O).
  std::erase_if(row.past_members, [&](Member past) { return Contains(voters, past); });
}

void KeepFormerLearners(EpochBuilder& builder) {
  if (KASKADE_PLANTED_BUG("drop_former_learner")) return;
  const ClusterMap& base = builder.GetBase().map;
  for (const GroupId group : base.groups.GetIds()) {
    if (!builder.IsRowEdited(group)) continue;
    const auto keep = [&](NodeId node) {
      if (node == kNoNode || NamesNode(builder.GetRow(group), node) || builder.GetLedger(node).store_id == 0) return;
      AddPastMember(builder.EditRow(group), builder.GetMember(node));
    };
    std::ranges::for_each(base.groups[group].targets, keep);
    keep(base.groups[group].stand_in);
  }
}

void RowChangeQueue::AddRequest(NodeId sender, const RowChangeRequest& request) {
  if (KASKADE_PLANTED_BUG("swap_applies_to_child") && map_.groups.IsRetired(request.group)) {
    for (const GroupId leaf : map_.groups.ListLeaves(request.group))
      (requests_[leaf] = request).row_version = map_.groups[leaf].version;
  }
  if (!map_.groups.Contains(request.group)) return;
  const GroupRow& row = map_.groups[request.group];
  if (request.row_version == row.version && row.primary.node == sender) {
    requests_[request.group] = request;
    has_urgent_request_ |= !IsQuorum(map_.CountLiveVoters(row));
  }
  if (KASKADE_PLANTED_BUG("change_voters_in_ballot") && RemoveBallot(request.row_version) == row.version) {
    (requests_[request.group] = request).row_version = row.version;
  }
}

void RowChangeQueue::HandleMapChange() {
  // Rule Y2: this also drops the requests for retired groups.
  std::erase_if(requests_, [&](const auto& entry) {
    const GroupRow* row = map_.groups.Find(entry.first);
    return row == nullptr || row->version != entry.second.row_version;
  });
}

void RowChangeQueue::ApplyRequests(EpochBuilder& builder) const {
  for (const auto& [group, request] : requests_) {
    if (builder.IsRowEdited(group)) continue;
    GroupRow& row = builder.EditRow(group);
    if (!request.voters.empty() && request.voters != row.voters) {
      if (IsValidVoterSet(builder, row, request.voters)) SetVoters(row, request.voters);
    } else if (request.clear_past_members &&
               std::ranges::all_of(row.targets, [&](NodeId target) { return builder.IsVoter(row, target); })) {
      row.past_members.clear();
    }
  }
}

Status RestartLineage(EpochBuilder& builder, GroupId group, const std::vector<NodeId>& survivors) {
  const GroupRow& old_row = builder.GetRow(group);
  if (!survivors.empty() && !builder.GetNode(survivors[0]).up) {
    return MakeError(StatusCode::kConditionFailed, "node {}, the best survivor of group {}, is down", survivors[0],
                     group);
  }
  std::vector<NodeId> candidates = survivors;
  candidates.insert(candidates.end(), old_row.targets.begin(), old_row.targets.end());
  const size_t node_count = builder.GetNodes().size();
  for (size_t step = 0; step < node_count; ++step) {
    const auto node = static_cast<NodeId>((group + step) % node_count);
    if (builder.GetNode(node).in) candidates.push_back(node);
  }
  VoterSet voters;
  for (const NodeId node : candidates) {
    const Member member = builder.GetMember(node);
    if (voters.size() == kQuorumSize || !builder.IsLive(member) || Contains(voters, member)) continue;
    if (FitsDomainLimits(builder, old_row, voters, node) || HasOneRackLeft(builder.GetNodes())) {
      voters.push_back(member);
    }
  }
  if (!IsQuorum(voters.size())) {
    return MakeError(StatusCode::kConditionFailed,
                     "group {} needs 2 nodes that are up, in different racks unless only one rack is left; add or "
                     "start one",
                     group);
  }
  GroupRow& row = builder.EditRow(group);
  std::erase_if(row.past_members, [&](Member past) { return !builder.IsCurrent(past); });
  row.voters.clear();
  for (const NodeId survivor : survivors) AddPastMember(row, builder.GetMember(survivor));
  SetVoters(row, voters);
  row.lineage = builder.GetEpoch();
  row.lineage_source = voters[0];
  builder.StartTerm(group, voters[0]);
  return {};
}

}  // namespace kaskade
