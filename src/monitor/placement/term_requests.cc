#include "monitor/placement/term_requests.h"

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "monitor/placement/primary_policy.h"

namespace kaskade {

bool TermRequestQueue::IsCurrent(const TermRequest& request) const {
  const GroupRow* row = map_.groups.Find(request.group);
  return row != nullptr && RemoveBallot(request.term) == row->term;
}

void TermRequestQueue::AddRequest(NodeId sender, const TermRequest& request) {
  const std::optional<GroupId> leaf = map_.groups.FindCoveringLeaf(request.group);
  if (!leaf || !map_.GetNode(sender).up) return;
  if (*leaf != request.group && map_.HasVersion(ClusterVersion::kUpgradedClients)) forked_groups_.insert(*leaf);
  if (!IsCurrent(request) || !NamesNode(map_.groups[*leaf], sender)) return;
  TermRequest& queued = requests_[request.group];
  if (request.term >= queued.term) queued = request;
}

void TermRequestQueue::HandleMapChange() {
  std::erase_if(requests_, [&](const auto& entry) { return !IsCurrent(entry.second); });
  std::erase_if(forked_groups_, [&](GroupId group) { return !map_.groups.Contains(group); });
}

void TermRequestQueue::ApplyRequests(EpochBuilder& builder, const ReportTable& reports) const {
  for (const GroupId group : forked_groups_) builder.SplitGroup(group);
  for (const auto& [group, request] : requests_) {
    const GroupRow& row = builder.GetRow(group);
    if (row.term == Term(builder.GetEpoch())) continue;
    KASKADE_COVER("monitor: term on request");
    // The sender may not know of a ballot that the monitor does.
    const GroupHealth* health = reports.FindHealth(group);
    const bool is_current = health == nullptr || GetBallot(health->row_version) <= GetBallot(request.term);
    const Member primary = builder.GetMember(request.primary);
    // A full voter that is behind may be unable to catch up, and so to finish its peering.
    const bool has_peered = reports.GetGroupState(group) != GroupState::kPeering || reports.IsStalled(group);
    const bool may_be_stuck = has_peered && Contains(row.voters, primary) && builder.GetNode(primary.node).full &&
                              !reports.IsListed(group, &GroupHealth::current_voters, primary.node);
    const bool may_stay = is_current && !may_be_stuck && Contains(row.voters, primary) && builder.IsLive(primary);
    builder.StartTerm(group, may_stay ? primary : FindBestVoter(builder, reports, group));
  }
}

}  // namespace kaskade
