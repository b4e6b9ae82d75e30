#include "monitor/epochs/epoch_planner.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "map/quorum.h"
#include "monitor/former_stores.h"
#include "monitor/held_groups.h"
#include "monitor/placement/primary_policy.h"
#include "monitor/placement/stand_in_policy.h"
#include "monitor/placement/target_policy.h"

namespace kaskade {

EpochPlanner::EpochPlanner(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                           const ReportTable& reports, const FailureArbiter& arbiter, const SequenceTable& sequences,
                           const MapVerifier& verifier, const SessionVerifier& session, const EraPolicy& eras,
                           BootRegistry& boots)
    : options_(options),
      clock_(clock),
      state_(state),
      reports_(reports),
      arbiter_(arbiter),
      verifier_(verifier),
      session_(session),
      eras_(eras),
      boots_(boots),
      node_policy_(options, clock, reports, arbiter, sequences),
      row_changes_(state.map),
      term_requests_(state) {}

void EpochPlanner::Start() { start_time_ = clock_.now; }

void EpochPlanner::HandleStatus(NodeId node) {
  const NodeStatus* status = reports_.FindStatus(node);
  const NodeRecord& record = state_.map.GetNode(node);
  if (status == nullptr) return;
  has_urgent_status_ |= !state_.GetLedger(node).held_groups.empty();
  if (!record.up) {
    if (!status->stopping) returning_nodes_.insert(node);
  } else if (status->stopping || (status->slow && !record.slow) ||
             (status->space != SpaceState::kNormal && !record.full)) {
    has_urgent_status_ = true;
  }
}

void EpochPlanner::HandleRowChangeRequest(NodeId sender, const RowChangeRequest& request) {
  if (!AllowsBallots(state_.map.epoch)) {
    if (!unchanged_builder_) unchanged_builder_.emplace(state_);
    if (IsRefusalIneffective(*unchanged_builder_, reports_, request)) return;
  }
  if (!state_.held_groups.contains(request.group)) row_changes_.AddRequest(sender, request);
}

void EpochPlanner::HandleDelta(const MapDelta& delta) {
  unchanged_builder_.reset();
  node_policy_.HandleMapChange(state_.map);
  row_changes_.HandleDelta(delta);
  for (const GroupId group : state_.held_groups) row_changes_.EraseRequest(group);
  term_requests_.HandleMapChange();
  for (const NodeChange& change : delta.nodes) returning_nodes_.erase(change.node);
  admitted_boots_.clear();
  next_evaluation_time_ = clock_.now;
  background_deadline_ = std::min(background_deadline_, clock_.now + options_.max_background_delay);
  next_background_time_ = std::min(clock_.now + options_.background_epoch_interval, background_deadline_);
  // Such a group takes no write until the policies have given it another member.
  const auto has_lost_second_voter = [&](const GroupRow& row) {
    const auto is_failed_voter = [&](const NodeChange& change) {
      return !change.record.up && state_.map.IsVoter(row, change.node);
    };
    return row.voters.size() == kQuorumSize && std::ranges::any_of(delta.nodes, is_failed_voter);
  };
  if (std::ranges::any_of(state_.map.groups, has_lost_second_voter))
    next_background_time_ = next_policy_time_ = clock_.now;
}

bool EpochPlanner::IsWarm() {
  if (is_warm_) return true;
  size_t up_count = 0;
  size_t reported_count = 0;
  for (NodeId node = 0; node < state_.map.nodes.size(); ++node) {
    up_count += state_.map.nodes[node].up ? 1 : 0;
    reported_count += state_.map.nodes[node].up && reports_.FindStatus(node) != nullptr ? 1 : 0;
  }
  is_warm_ = reported_count * 2 > up_count || HaveAllNodesAsked() ||
             clock_.now >= start_time_ + options_.cold_start_quiet_time;
  return is_warm_;
}

bool EpochPlanner::HaveAllNodesAsked() const {
  const std::vector<NodeRecord>& nodes = state_.map.nodes;
  size_t known_count = boots_.CountRequests();
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (boots_.HasRequest(node) || nodes[node].address.empty()) continue;
    if (!state_.map.groups.empty()) return false;
    ++known_count;
  }
  return known_count >= options_.initial_node_count || !state_.map.groups.empty();
}

// Whether no group can be serving, so that a boot gains nothing by being committed ahead of the others.
bool EpochPlanner::IsColdStart() const {
  if (state_.map.groups.empty()) return true;
  for (NodeId node = 0; node < state_.map.nodes.size(); ++node) {
    if (!state_.map.nodes[node].up || boots_.HasRequest(node) || Contains(arbiter_.GetFailedNodes(), node)) continue;
    const NodeObservation& observation = reports_.GetObservation(node);
    const bool is_loading =
        observation.changed_time > start_time_ && clock_.now < observation.changed_time + options_.status_expiry;
    if (is_loading || reports_.FindStatus(node) != nullptr) return false;
  }
  return true;
}

void EpochPlanner::EvaluateBoots(bool is_leader) {
  const bool have_requests_changed = std::exchange(evaluated_boot_version_, boots_.GetVersion()) != boots_.GetVersion();
  if (!have_requests_changed && clock_.now < next_evaluation_time_) return;
  next_evaluation_time_ = clock_.now + options_.boot_epoch_interval;
  admitted_boots_ = boots_.EvaluateRequests(is_leader);
  is_cold_start_ = !admitted_boots_.empty() && IsColdStart();
  is_collecting_boots_ = false;
  if (!is_cold_start_ || (HaveAllNodesAsked() && admitted_boots_.size() == boots_.CountRequests())) return;
  const auto [oldest, newest] = boots_.GetArrivalRange();
  is_collecting_boots_ =
      clock_.now < newest + options_.cold_start_quiet_time && clock_.now < oldest + options_.cold_start_timeout;
}

bool EpochPlanner::HasRequestedWork() const {
  return !is_collecting_boots_ &&
         (!admitted_boots_.empty() || !arbiter_.GetFailedNodes().empty() || !row_changes_.IsEmpty() ||
          !term_requests_.IsEmpty() || verifier_.HasUncommittedHolds());
}

std::optional<EpochBuilder> EpochPlanner::PlanEpoch(Epoch epoch) {
  if (is_collecting_boots_) return std::nullopt;
  const bool is_epoch_awaited = eras_.NeedsEpoch(epoch);
  const bool is_urgent = std::exchange(has_urgent_status_, false) || !arbiter_.GetFailedNodes().empty() ||
                         !term_requests_.IsEmpty() || verifier_.HasUncommittedHolds() || is_epoch_awaited;
  const bool has_return = std::ranges::any_of(returning_nodes_, [&](NodeId node) { return arbiter_.MayMarkUp(node); });
  const bool is_boot_due = (!admitted_boots_.empty() || has_return) && clock_.now >= next_boot_epoch_time_;
  // The serial baseline waits for these requests on its critical path, and must not be charged for the rate limit.
  const bool is_request_urgent =
      row_changes_.TakeUrgency() ||
      (!row_changes_.IsEmpty() && (state_.map.settings.serial_steps & kRecordAtMonitor) != 0);
  const bool is_background_due =
      clock_.now >= next_background_time_ && (!row_changes_.IsEmpty() || clock_.now >= next_policy_time_);
  if (!is_urgent && !is_boot_due && !is_request_urgent && !is_background_due) return std::nullopt;

  std::optional<EpochBuilder> builder(std::in_place, state_, epoch);
  if (state_.map.epoch == 0) builder->GetSettings() = options_.initial_settings;
  node_policy_.ApplyFailures(*builder);
  const bool has_failure = state_.map.epoch != 0 && builder->HasChanges();
  UpdateHeldGroups(*builder);
  std::map<GroupId, Member> idle_primaries;
  if (is_boot_due) idle_primaries = HoldTermsWithoutBallots(*builder, admitted_boots_);
  if (is_boot_due && idle_primaries.empty()) {
    next_boot_epoch_time_ = clock_.now + options_.boot_epoch_interval;
    node_policy_.ApplyReturns(*builder);
    TransferHolds(*builder, admitted_boots_, [&](NodeId node) { return session_.FindWitnessStatus(node) == nullptr; });
    node_policy_.ApplyBoots(*builder, admitted_boots_, is_cold_start_);
    RestartTermsWithoutBallots(*builder);
    PlaceInitialGroups(*builder, options_);
  }
  const bool runs_background = is_background_due && (!has_failure || clock_.now >= background_deadline_);
  if (runs_background) background_deadline_ = kNever;
  const bool runs_policy = runs_background && clock_.now >= next_policy_time_;
  if (runs_policy) node_policy_.ApplyTimers(*builder);
  ReleaseSettledGroups(*builder);
  ReinstateReturnedStores(*builder);
  AppointPrimaries(*builder, reports_, options_);
  term_requests_.ApplyRequests(*builder, reports_);
  if (runs_background || is_request_urgent) row_changes_.ApplyRequests(*builder, reports_);
  if (runs_policy) PlanBackgroundChanges(*builder);
  ApplyHoldRules(*builder);
  for (const auto& [group, primary] : idle_primaries) builder->StartTerm(group, primary);
  // No node returns in the epoch that starts ballots, so that epoch must not wait for a change.
  const bool starts_ballots = state_.map.epoch != 0 && AllowsBallots(epoch) && !AllowsBallots(state_.map.epoch) &&
                              !KASKADE_PLANTED_BUG("start_ballots_with_a_change");
  if ((!builder->HasChanges() && !starts_ballots && !is_epoch_awaited) || builder->GetNodes().empty()) builder.reset();
  return builder;
}

void EpochPlanner::FinishEpoch(EpochBuilder& builder) {
  ReleaseSettledGroups(builder);
  ReinstateReturnedStores(builder);
  AppointPrimaries(builder, reports_, options_);
  ApplyHoldRules(builder);
}

void EpochPlanner::UpdateHeldGroups(EpochBuilder& builder) const {
  for (NodeId node = 0; node < state_.ledgers.size(); ++node) {
    if (state_.ledgers[node].held_groups.empty() || eras_.KeepsHolds(node, builder.GetEpoch())) continue;
    const NodeStatus* status = session_.FindWitnessStatus(node);
    if (status != nullptr && EndsHolds(state_, node, *status)) builder.EditLedger(node).ClearHolds();
  }
  for (const auto& [node, groups] : verifier_.GetUncommittedHolds()) {
    KASKADE_COVER("monitor: group held for a silent node");
    NodeLedger& ledger = builder.EditLedger(node);
    for (const GroupId group : groups) {
      ledger.held_groups.push_back(group);
      if (verifier_.IsPairSufficient(state_.map.groups[group])) ledger.settled_groups.push_back(group);
    }
  }
}

void EpochPlanner::PlanBackgroundChanges(EpochBuilder& builder) {
  next_policy_time_ = clock_.now + options_.policy_interval;
  RatifyBallots(builder, reports_, options_);
  HandOffPrimaries(builder, reports_, options_);
  const bool may_move_data = !node_policy_.IsStarting() && !builder.GetSettings().maintenance;
  // While most nodes are starting, the other voter probably is too.
  RetargetLoneVoters(builder, [&](NodeId voter) {
    return may_move_data ||
           (!builder.GetSettings().maintenance && reports_.GetTimeSinceChange(voter) >= options_.eviction_delay);
  });
  UpdateStandIns(builder, options_, may_move_data);
  PlanTargetChanges(builder);
  KeepFormerLearners(builder);
}

void EpochPlanner::PlanTargetChanges(EpochBuilder& builder) {
  const bool is_unchanged = !builder.HasChanges();
  if (builder.GetGroupCount() == 0 || (is_unchanged && balanced_epoch_ == state_.map.epoch)) return;
  if (!RebalanceTargets(builder, reports_, options_) && is_unchanged) balanced_epoch_ = state_.map.epoch;
}

bool EpochPlanner::IsBalanced() {
  for (NodeId node = 0; node < state_.ledgers.size(); ++node) {
    if (state_.ledgers[node].is_joining && state_.map.nodes[node].up && !state_.map.settings.maintenance) return false;
  }
  if (balanced_epoch_ != state_.map.epoch) {
    EpochBuilder trial(state_);
    PlanTargetChanges(trial);
  }
  return balanced_epoch_ == state_.map.epoch;
}

}  // namespace kaskade
