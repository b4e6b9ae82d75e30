#include "monitor/primary_policy.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

bool IsImpaired(const NodeRecord& record) { return record.slow || record.full; }

// Lower is better. Voters of equal rank are taken in succession order, which is where clients park overdue writes.
auto RankVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group, Member voter) {
  const NodeRecord& record = builder.GetNode(voter.node);
  const bool is_returning = record.incarnation == builder.GetEpoch() || !builder.GetBase().map.IsLive(voter);
  const bool is_current = !is_returning && reports.IsListed(group, &GroupHealth::current_voters, voter.node);
  const bool is_flapping = builder.GetLedger(voter.node).flap_count > 1 && reports.IsOnProbation(voter.node);
  // After a cold start every voter is returning, and the preferred primary keeps the load even.
  const bool is_preferred = is_returning && voter.node == builder.GetRow(group).targets[0];
  return std::tuple(!builder.IsCurrent(voter), !record.up, record.slow, is_returning, !is_current, record.full,
                    is_flapping, !is_preferred);
}

Member FindBestVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  return *std::ranges::min_element(builder.GetRow(group).voters, {},
                                   [&](Member voter) { return RankVoter(builder, reports, group, voter); });
}

// Returns the first voter that is live, follows the log closely, and is neither slow nor full.
std::optional<Member> FindHealthyVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  for (const Member voter : builder.GetRow(group).voters) {
    const NodeRecord& record = builder.GetNode(voter.node);
    if (!builder.IsLive(voter) || IsImpaired(record) || record.incarnation == builder.GetEpoch()) continue;
    if (reports.FindHealth(group) == nullptr || reports.IsListed(group, &GroupHealth::current_voters, voter.node)) {
      return voter;
    }
  }
  return std::nullopt;
}

bool HasVoterChanged(const EpochBuilder& builder, const GroupRow& row) {
  return std::ranges::any_of(row.voters, [&](Member voter) {
    const NodeRecord& before = builder.GetBase().map.GetNode(voter.node);
    const NodeRecord& after = builder.GetNode(voter.node);
    return before.up != after.up || before.incarnation != after.incarnation;
  });
}

// Returns the first target that may take over `group` and that its primary reported in `list`.
std::optional<Member> FindSuccessorTarget(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                          TargetSet GroupHealth::* list) {
  const GroupRow& row = builder.GetRow(group);
  for (const NodeId target : row.targets) {
    const Member member = builder.GetMember(target);
    const NodeRecord& record = builder.GetNode(target);
    if (record.up && !record.slow && record.incarnation != builder.GetEpoch() && Contains(row.voters, member) &&
        reports.IsListed(group, list, target)) {
      return member;
    }
  }
  return std::nullopt;
}

}  // namespace

void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports) {
  const bool peers_on_every_change = (builder.GetSettings().serial_steps & kPeerOnEveryChange) != 0;
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    const NodeRecord& primary = builder.GetNode(row.primary.node);
    const bool has_lost_term = primary.incarnation > row.term && !KASKADE_PLANTED_BUG("monitor: resume a term");
    if (has_lost_term || !builder.IsLive(row.primary)) {
      const Member best = FindBestVoter(builder, reports, group);
      if (has_lost_term || builder.IsLive(best)) builder.StartTerm(group, best);
      continue;
    }
    if (IsImpaired(primary)) {
      if (const std::optional<Member> healthy = FindHealthyVoter(builder, reports, group)) {
        KASKADE_COVER("monitor: primary moved off a slow or full disk");
        builder.StartTerm(group, *healthy);
        continue;
      }
    }
    if (peers_on_every_change && HasVoterChanged(builder, row)) builder.StartTerm(group, row.primary);
  }
}

void HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options) {
  std::vector<size_t> handoff_counts(builder.GetNodes().size());
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    if (row.primary.node == row.targets[0] || builder.IsRowEdited(group) || builder.CountLiveVoters(row) < 2) continue;
    std::optional<Member> successor = FindSuccessorTarget(builder, reports, group, &GroupHealth::complete_members);
    if (!Contains(row.targets, row.primary.node)) {
      if (!successor) successor = FindSuccessorTarget(builder, reports, group, &GroupHealth::current_voters);
    } else if (successor && (successor->node != row.targets[0] || reports.IsOnProbation(successor->node))) {
      continue;
    }
    // AppointPrimaries would move it straight back to a voter that has space.
    if (!successor || (builder.GetNode(successor->node).full && FindHealthyVoter(builder, reports, group))) continue;
    if (++handoff_counts[successor->node] > options.handoffs_per_node) continue;
    KASKADE_COVER("monitor: primary handed off");
    builder.StartTerm(group, *successor);
  }
}

}  // namespace kaskade
