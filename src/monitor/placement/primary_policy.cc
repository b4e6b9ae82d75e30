#include "monitor/placement/primary_policy.h"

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
  const bool is_returning =
      record.incarnation == Incarnation(builder.GetEpoch()) || !builder.GetBase().map.IsLive(voter);
  const bool is_current = !is_returning && reports.IsListed(group, &GroupHealth::current_voters, voter.node);
  const bool is_acting = reports.GetBallotAge(group) && voter == reports.GetActingPrimary(group);
  const bool is_flapping = builder.GetLedger(voter.node).flap_count > 1 && reports.IsOnProbation(voter.node);
  // After a cold start every voter is returning, and the preferred primary keeps the load even.
  const bool is_preferred = is_returning && voter.node == builder.GetRow(group).targets[0];
  const bool may_be_log_only = voter.node == builder.GetRow(group).stand_in && !is_current && !is_acting;
  return std::tuple(!builder.IsCurrent(voter), !record.up, may_be_log_only, record.slow, is_returning, !is_acting,
                    !is_current, record.full, is_flapping || reports.IsDisplaced(voter.node), !is_preferred);
}

// Rule T. Whether the other voters have replaced the failed primary, or are about to. A term from the monitor would
// then only interrupt their first writes. If they cannot, they ask for one.
bool IsLeftToVoters(const EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                    GroupId group) {
  const GroupRow& row = builder.GetRow(group);
  if (!options.uses_takeovers || builder.GetSettings().serial_steps != 0 || !AllowsTakeover(row)) return false;
  const NodeId failed_node = row.primary.node;
  // The epoch that lets a stopping node exit names it as the primary of no group.
  if (const NodeStatus* status = reports.FindStatus(failed_node); status != nullptr && status->stopping) return false;
  if (reports.GetBallotAge(group)) return builder.IsLive(reports.GetActingPrimary(group));
  const bool is_recent = builder.GetBase().map.IsLive(row.primary) ||
                         reports.GetTimeSinceChange(failed_node) < 2 * options.ratification_delay;
  const auto is_eligible = [&](Member voter) {
    return voter == row.primary ||
           (builder.IsLive(voter) && builder.GetNode(voter.node).incarnation < Incarnation(builder.GetEpoch()) &&
            reports.IsListed(group, &GroupHealth::current_voters, voter.node));
  };
  return is_recent && IsSettled(builder, row) && std::ranges::all_of(row.voters, is_eligible);
}

// Returns the least impaired voter that is better than the primary and follows the log closely.
std::optional<Member> FindHealthierVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  const GroupRow& row = builder.GetRow(group);
  const NodeRecord& primary = builder.GetNode(row.primary.node);
  // A peering primary lists no voter, and may wait for its disk: to catch up, or to retain a value (rule O).
  const GroupHealth* health = reports.FindHealth(group);
  const bool knows_followers = health != nullptr && health->state != GroupState::kPeering;
  Member best = row.primary;
  for (const Member voter : row.voters) {
    const NodeRecord& record = builder.GetNode(voter.node);
    if (!builder.IsLive(voter) || record.incarnation == Incarnation(builder.GetEpoch())) continue;
    // A voter that is to leave the group cannot do so as its primary.
    if (!primary.slow && !Contains(row.targets, voter.node)) continue;
    // A stand-in is listed only once it has all records.
    if ((knows_followers || voter.node == row.stand_in) &&
        !reports.IsListed(group, &GroupHealth::current_voters, voter.node))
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

// Whether `target` may take over `group`, and its primary reported it in `list`.
bool MaySucceed(const EpochBuilder& builder, const ReportTable& reports, GroupId group, TargetSet GroupHealth::* list,
                NodeId target) {
  const NodeRecord& record = builder.GetNode(target);
  return record.up && !record.slow && record.incarnation != Incarnation(builder.GetEpoch()) &&
         Contains(builder.GetRow(group).voters, builder.GetMember(target)) && reports.IsListed(group, list, target);
}

// Returns the first of the least impaired targets that may succeed the primary of `group`.
std::optional<Member> FindSuccessorTarget(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                          TargetSet GroupHealth::* list) {
  const GroupRow& row = builder.GetRow(group);
  std::optional<Member> best;
  for (const NodeId target : row.targets) {
    if (!MaySucceed(builder, reports, group, list, target)) continue;
    if (!best || GetImpairment(builder.GetNode(target)) < GetImpairment(builder.GetNode(best->node)))
      best = builder.GetMember(target);
  }
  return best;
}

// Returns the voter that should take over `group` from its live primary now, if any. With `leaves_primary`, any
// healthy target will do.
std::optional<Member> ChooseHandoff(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                    bool leaves_primary) {
  const GroupRow& row = builder.GetRow(group);
  if (!Contains(row.targets, row.primary.node)) {
    const std::optional<Member> complete = FindSuccessorTarget(builder, reports, group, &GroupHealth::complete_members);
    return complete ? complete : FindSuccessorTarget(builder, reports, group, &GroupHealth::current_voters);
  }
  const auto is_ready = [&](NodeId target) {
    const NodeRecord& record = builder.GetNode(target);
    return MaySucceed(builder, reports, group, &GroupHealth::complete_members, target) && !record.full &&
           !reports.IsOnProbation(target) && !reports.IsDisplaced(target);
  };
  const auto ready = std::ranges::find_if(row.targets, is_ready);
  if (ready == row.targets.end() || (ready != row.targets.begin() && !leaves_primary)) return std::nullopt;
  return builder.GetMember(*ready);
}

// If most nodes lose ballots, the cause is load, and moving primaries would add to it.
bool AreMostNodesDisplaced(const EpochBuilder& builder, const ReportTable& reports) {
  size_t up_count = 0;
  size_t displaced_count = 0;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    up_count += builder.GetNode(node).up ? 1 : 0;
    displaced_count += reports.IsDisplacedRepeatedly(node) ? 1 : 0;
  }
  return 2 * displaced_count > up_count;
}

// Any appointment starts a term, so one of another voter than the winner costs no more peering. Voters know of no
// probation, and ballots alternate between two of them. So the third is better if it has gone longer without losing
// one.
Member ChooseRatifiedPrimary(const EpochBuilder& builder, const ReportTable& reports, GroupId group, Member winner) {
  if (!reports.GetBallotAge(group)) return winner;
  const auto rank = [&](NodeId node) {
    return std::pair(reports.IsOnProbation(node),
                     reports.IsDisplaced(node) ? reports.GetObservation(node).displacement_time : TimePoint::min());
  };
  const GroupRow& row = builder.GetRow(group);
  const auto replacement = std::ranges::find_if(row.targets, [&](NodeId target) {
    return target != row.primary.node && rank(target) < rank(winner.node) && !reports.IsOnProbation(target) &&
           MaySucceed(builder, reports, group, &GroupHealth::current_voters, target) && !builder.GetNode(target).full;
  });
  return replacement != row.targets.end() ? builder.GetMember(*replacement) : winner;
}

}  // namespace

bool IsSettled(const EpochBuilder& builder, const GroupRow& row) {
  return row.stand_in == kNoNode && std::ranges::all_of(row.targets, [&](NodeId target) {
           return builder.IsVoter(row, target) && !builder.GetNode(target).evicted;
         });
}

Member FindBestVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  return *std::ranges::min_element(builder.GetRow(group).voters, {},
                                   [&](Member voter) { return RankVoter(builder, reports, group, voter); });
}

void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options) {
  const bool peers_on_every_change = (builder.GetSettings().serial_steps & kPeerOnEveryChange) != 0;
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    const NodeRecord& primary = builder.GetNode(row.primary.node);
    const bool has_lost_term = !IsTermSinceBoot(row.term, primary.incarnation) && !KASKADE_PLANTED_BUG("resume_term");
    if (has_lost_term || !builder.IsLive(row.primary)) {
      if (!has_lost_term && IsLeftToVoters(builder, reports, options, group)) continue;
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

void RatifyBallots(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options) {
  if (!AllowsBallots(builder.GetEpoch())) return;
  size_t count = 0;
  for (const GroupId group : builder.GetGroupIds()) {
    if (count >= options.ratifications_per_epoch) break;
    const Term term = builder.GetRow(group).term;
    const bool has_fewer_ballots = GetEpochStride(term.value()) < GetEpochStride(builder.GetEpoch());
    const bool is_due = has_fewer_ballots || reports.GetBallotAge(group) >= options.ratification_delay;
    if (!is_due || term == Term(builder.GetEpoch())) continue;
    const Member primary = reports.GetActingPrimary(group);
    if (!builder.IsLive(primary)) continue;
    KASKADE_COVER("monitor: acting primary appointed");
    builder.StartTerm(group, ChooseRatifiedPrimary(builder, reports, group, primary));
    ++count;
  }
}

void HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options) {
  std::vector<size_t> handoff_counts(builder.GetNodes().size());
  size_t noisy_budget = AreMostNodesDisplaced(builder, reports) ? 0 : options.ratifications_per_epoch;
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    const bool is_noisy = noisy_budget > 0 && reports.IsDisplacedRepeatedly(row.primary.node);
    if ((row.primary.node == row.targets[0] && !is_noisy) || builder.IsRowEdited(group) ||
        builder.CountLiveVoters(row) < 2)
      continue;
    if (reports.GetBallotAge(group)) continue;
    const std::optional<Member> successor = ChooseHandoff(builder, reports, group, is_noisy);
    if (!successor || ++handoff_counts[successor->node] > options.handoffs_per_node) continue;
    KASKADE_COVER("monitor: primary handed off");
    noisy_budget -= is_noisy ? 1 : 0;
    builder.StartTerm(group, *successor);
  }
}

}  // namespace kaskade
