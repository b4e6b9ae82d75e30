#include "monitor/placement/primary_policy.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Routine handoffs come in fewer epochs than others, so a node takes more of them at once.
constexpr size_t kRoutineHandoffFactor = 4;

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

// Rule T. Whether the other voters have replaced `failed`, which is the row's primary or the winner of its latest
// ballot, or are about to. A term from the monitor would then only interrupt their first writes. If they cannot, they
// ask for one.
bool IsLeftToVoters(const EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                    GroupId group, Member failed) {
  const GroupRow& row = builder.GetRow(group);
  if (!options.uses_takeovers || builder.GetSettings().serial_steps != 0 || !AllowsTakeover(row)) return false;
  // The epoch that lets a stopping node exit names it as the primary of no group.
  if (const NodeStatus* status = reports.FindStatus(failed.node); status != nullptr && status->stopping) return false;
  if (const Member acting = reports.GetActingPrimary(group); reports.GetBallotAge(group) && acting != failed)
    return builder.IsLive(acting);
  const bool is_recent =
      builder.GetBase().map.IsLive(failed) || reports.GetTimeSinceChange(failed.node) < 2 * options.ratification_delay;
  const auto is_eligible = [&](Member voter) {
    return voter == failed ||
           (builder.IsLive(voter) && builder.GetNode(voter.node).incarnation < Incarnation(builder.GetEpoch()) &&
            reports.IsListed(group, &GroupHealth::current_voters, voter.node));
  };
  return is_recent && IsSettled(builder, row) && std::ranges::all_of(row.voters, is_eligible);
}

// Returns the least impaired voter that is better than `primary` and follows the log closely.
std::optional<Member> FindHealthierVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                         Member primary) {
  const GroupRow& row = builder.GetRow(group);
  // A peering primary lists no voter, and may wait for its disk: to catch up, or to retain a value (rule O).
  const GroupHealth* health = reports.FindHealth(group);
  const bool knows_followers = health != nullptr && health->state != GroupState::kPeering;
  Member best = primary;
  for (const Member voter : row.voters) {
    const NodeRecord& record = builder.GetNode(voter.node);
    if (!builder.IsLive(voter) || record.incarnation == Incarnation(builder.GetEpoch())) continue;
    // A voter that is to leave the group cannot do so as its primary.
    if (!builder.GetNode(primary.node).slow && !Contains(row.targets, voter.node)) continue;
    // A stand-in is listed only once it has all records.
    if ((knows_followers || voter.node == row.stand_in) &&
        !reports.IsListed(group, &GroupHealth::current_voters, voter.node))
      continue;
    if (GetImpairment(record) < GetImpairment(builder.GetNode(best.node))) best = voter;
  }
  return best == primary ? std::nullopt : std::optional(best);
}

// Starts a new term in `group` if `primary`, which is the row's or the winner of its latest ballot, needs a successor.
void ReplaceUnfitPrimary(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                         GroupId group, Member primary) {
  const GroupRow& row = builder.GetRow(group);
  const NodeRecord& record = builder.GetNode(primary.node);
  const bool has_booted = primary == row.primary ? !IsTermSinceBoot(row.term, record.incarnation)
                                                 : record.incarnation == Incarnation(builder.GetEpoch());
  const bool has_lost_term = has_booted && !KASKADE_PLANTED_BUG("resume_term");
  if (has_lost_term || !builder.IsLive(primary)) {
    if (!has_lost_term && IsLeftToVoters(builder, reports, options, group, primary)) return;
    const Member best = FindBestVoter(builder, reports, group);
    if (has_lost_term || builder.IsLive(best)) builder.StartTerm(group, best);
  } else if (GetImpairment(record) > 0) {
    if (const std::optional<Member> healthy = FindHealthierVoter(builder, reports, group, primary)) {
      KASKADE_COVER("monitor: primary moved off a slow or full disk");
      builder.StartTerm(group, *healthy);
    }
  }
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

// Returns the voter that should take over `group` from `primary` now, if any. With `leaves_primary`, any healthy target
// will do.
std::optional<Member> ChooseHandoff(const EpochBuilder& builder, const ReportTable& reports, GroupId group,
                                    Member primary, bool leaves_primary) {
  const GroupRow& row = builder.GetRow(group);
  if (!Contains(row.targets, primary.node)) {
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

// Whether the primary of `row` has voters to add or drop, or past members to release. It does that only in ballot 0.
bool AwaitsMemberChange(const EpochBuilder& builder, const GroupRow& row) {
  const auto is_learner = [&](NodeId node) { return builder.GetNode(node).up && !builder.IsVoter(row, node); };
  const auto is_leaving = [&](Member voter) {
    return builder.GetNode(voter.node).evicted || !builder.IsCurrent(voter);
  };
  return std::ranges::any_of(row.targets, is_learner) || (row.stand_in != kNoNode && is_learner(row.stand_in)) ||
         std::ranges::any_of(row.voters, is_leaving) ||
         (!row.past_members.empty() && builder.AreTargetsLiveVoters(row));
}

// In the order of priority.
enum class RatificationReason : uint8_t {
  kMemberChange,
  kFewBallots,
  kPrimaryDown,  // A client with only the map would wait for that node.
  kWinnerOnProbation,
  kOutdatedRow,  // A client with only the map is redirected once.
};

bool IsRoutine(RatificationReason reason) { return reason >= RatificationReason::kWinnerOnProbation; }

std::optional<RatificationReason> FindRatificationReason(const EpochBuilder& builder, const ReportTable& reports,
                                                         const MonitorOptions& options, GroupId group) {
  using enum RatificationReason;
  const GroupRow& row = builder.GetRow(group);
  const Epoch stride = GetEpochStride(row.term.value());
  if (row.term == Term(builder.GetEpoch())) return std::nullopt;
  if (stride < GetEpochStride(builder.GetEpoch())) return kFewBallots;
  const std::optional<Duration> ballot_age = reports.GetBallotAge(group);
  if (!ballot_age) return std::nullopt;
  if (AwaitsMemberChange(builder, row)) return kMemberChange;
  if (GetBallot(reports.FindHealth(group)->row_version) > stride / 2) return kFewBallots;
  if (*ballot_age < options.ratification_delay) return std::nullopt;
  if (!builder.IsLive(row.primary)) return kPrimaryDown;
  return reports.IsOnProbation(reports.GetActingPrimary(group).node) ? kWinnerOnProbation : kOutdatedRow;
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
  const auto may_be_unfit = [&](Member voter) {
    const NodeRecord& record = builder.GetNode(voter.node);
    return !builder.IsLive(voter) || GetImpairment(record) > 0 || record.incarnation == Incarnation(builder.GetEpoch());
  };
  for (const GroupId group : builder.GetGroupIds()) {
    ReplaceUnfitPrimary(builder, reports, options, group, builder.GetRow(group).primary);
    const GroupRow& row = builder.GetRow(group);
    if (row.term == Term(builder.GetEpoch())) continue;
    // A failover waits for this loop, so it reads only the reports that may matter.
    if (std::ranges::any_of(row.voters, may_be_unfit) && reports.GetBallotAge(group)) {
      const Member winner = reports.GetActingPrimary(group);
      if (winner != row.primary) ReplaceUnfitPrimary(builder, reports, options, group, winner);
    }
    if (peers_on_every_change && builder.IsLive(row.primary) && HasVoterChanged(builder, row))
      builder.StartTerm(group, builder.GetRow(group).primary);
  }
}

size_t RatifyBallots(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                     bool is_routine_due) {
  if (!AllowsBallots(builder.GetEpoch())) return 0;
  // The oldest ballot goes first, since its winner is the most likely to stay.
  std::vector<std::tuple<RatificationReason, Duration, GroupId>> candidates;
  for (const GroupId group : builder.GetGroupIds()) {
    const std::optional<RatificationReason> reason = FindRatificationReason(builder, reports, options, group);
    if (!reason || (IsRoutine(*reason) && !is_routine_due) || !builder.IsLive(reports.GetActingPrimary(group)))
      continue;
    candidates.emplace_back(*reason, -reports.GetBallotAge(group).value_or(Duration()), group);
  }
  // Member changes keep pace with the changes of targets.
  const size_t change_count = std::ranges::count(candidates, RatificationReason::kMemberChange,
                                                 [](const auto& candidate) { return std::get<0>(candidate); });
  const size_t count = std::min(candidates.size(),
                                std::min(change_count, options.retargets_per_epoch) + options.ratifications_per_epoch);
  std::ranges::partial_sort(candidates, candidates.begin() + static_cast<ptrdiff_t>(count));
  candidates.resize(count);
  size_t routine_count = 0;
  for (const auto& [reason, negated_age, group] : candidates) {
    KASKADE_COVER("monitor: acting primary appointed");
    const Member winner = reports.GetActingPrimary(group);
    builder.StartTerm(group, ChooseRatifiedPrimary(builder, reports, group, winner));
    routine_count += IsRoutine(reason) ? 1 : 0;
  }
  return routine_count;
}

size_t HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                        bool is_routine_due) {
  std::vector<size_t> handoff_counts(builder.GetNodes().size());
  const size_t routine_limit = is_routine_due ? options.ratifications_per_epoch : 0;
  const bool avoids_noisy_nodes = is_routine_due && !AreMostNodesDisplaced(builder, reports);
  size_t routine_count = 0;
  // The first group differs in each epoch, so that the limit starves none.
  const std::vector<GroupId>& groups = builder.GetGroupIds();
  const size_t first_index = builder.GetEpoch() / GetEpochStride(builder.GetEpoch()) * options.ratifications_per_epoch;
  for (size_t step = 0; step < groups.size(); ++step) {
    const GroupId group = groups[(first_index + step) % groups.size()];
    const GroupRow& row = builder.GetRow(group);
    if (builder.IsRowEdited(group) || builder.CountLiveVoters(row) < 2) continue;
    const Member primary = reports.GetActingPrimary(group);
    const bool is_noisy = avoids_noisy_nodes && reports.IsDisplacedRepeatedly(primary.node);
    if (primary.node == row.targets[0] && !is_noisy) continue;
    const std::optional<Member> successor = ChooseHandoff(builder, reports, group, primary, is_noisy);
    if (!successor) continue;
    const bool is_routine = Contains(row.targets, primary.node) &&
                            (is_noisy || reports.GetBallotAge(group) || reports.WasDisplaced(successor->node));
    if (is_routine && routine_count == routine_limit) continue;
    if (++handoff_counts[successor->node] > options.handoffs_per_node * (is_routine ? kRoutineHandoffFactor : 1))
      continue;
    KASKADE_COVER("monitor: primary handed off");
    routine_count += is_routine ? 1 : 0;
    builder.StartTerm(group, *successor);
  }
  return routine_count;
}

}  // namespace kaskade
