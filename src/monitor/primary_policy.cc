#include "monitor/primary_policy.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Higher is worse for a primary. A full disk still serves reads and deletes on time.
int GetImpairment(const NodeRecord& record) {
  if (record.slow) return 2;
  return record.full ? 1 : 0;
}

// Lower is better. Voters of equal rank are taken in succession order, as clients do for overdue writes.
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

// Returns the least impaired voter that is better than the primary and follows the log closely.
std::optional<Member> FindHealthierVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  const GroupRow& row = builder.GetRow(group);
  const NodeRecord& primary = builder.GetNode(row.primary.node);
  Member best = row.primary;
  for (const Member voter : row.voters) {
    const NodeRecord& record = builder.GetNode(voter.node);
    if (!builder.IsLive(voter) || record.incarnation == builder.GetEpoch()) continue;
    // A voter that is to leave the group cannot do so as its primary.
    if (!primary.slow && !Contains(row.targets, voter.node)) continue;
    if (reports.FindHealth(group) != nullptr && !reports.IsListed(group, &GroupHealth::current_voters, voter.node))
      continue;
    if (GetImpairment(record) < GetImpairment(builder.GetNode(best.node))) best = voter;
  }
  return best == row.primary ? std::nullopt : std::optional(best);
}

bool HasVoterChanged(const EpochBuilder& builder, const GroupRow& row) {
  return std::ranges::any_of(row.voters, [&](Member voter) {
    const NodeRecord& before = builder.GetBase().map.GetNode(voter.node);
    const NodeRecord& after = builder.GetNode(voter.node);
    return before.up != after.up || before.incarnation != after.incarnation;
  });
}

// Returns the first of the least impaired targets that may take over `group` and that its primary reported in `list`.
std::optional<Member> FindSuccessorTarget(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                          TargetSet GroupHealth::* list) {
  const GroupRow& row = builder.GetRow(group);
  std::optional<Member> best;
  for (const NodeId target : row.targets) {
    const Member member = builder.GetMember(target);
    const NodeRecord& record = builder.GetNode(target);
    if (!record.up || record.slow || record.incarnation == builder.GetEpoch() || !Contains(row.voters, member))
      continue;
    if (!reports.IsListed(group, list, target)) continue;
    if (!best || GetImpairment(record) < GetImpairment(builder.GetNode(best->node))) best = member;
  }
  return best;
}

// Returns the voter that should take over `group` from its live primary now, if any.
std::optional<Member> ChooseHandoff(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  const GroupRow& row = builder.GetRow(group);
  const std::optional<Member> complete = FindSuccessorTarget(builder, reports, group, &GroupHealth::complete_members);
  if (!Contains(row.targets, row.primary.node)) {
    return complete ? complete : FindSuccessorTarget(builder, reports, group, &GroupHealth::current_voters);
  }
  const NodeId preferred = row.targets[0];
  const bool is_ready =
      complete && complete->node == preferred && !builder.GetNode(preferred).full && !reports.IsOnProbation(preferred);
  return is_ready ? complete : std::nullopt;
}

}  // namespace

void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports) {
  const bool peers_on_every_change = (builder.GetSettings().serial_steps & kPeerOnEveryChange) != 0;
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    const NodeRecord& primary = builder.GetNode(row.primary.node);
    const bool has_lost_term = primary.incarnation > row.term && !KASKADE_PLANTED_BUG("resume_term");
    if (has_lost_term || !builder.IsLive(row.primary)) {
      const Member best = FindBestVoter(builder, reports, group);
      if (has_lost_term || builder.IsLive(best)) builder.StartTerm(group, best);
      continue;
    }
    if (GetImpairment(primary) > 0) {
      if (const std::optional<Member> healthy = FindHealthierVoter(builder, reports, group)) {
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
    const std::optional<Member> successor = ChooseHandoff(builder, reports, group);
    if (!successor || ++handoff_counts[successor->node] > options.handoffs_per_node) continue;
    KASKADE_COVER("monitor: primary handed off");
    builder.StartTerm(group, *successor);
  }
}

}  // namespace kaskade
