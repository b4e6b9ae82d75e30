#include "monitor/epochs/epoch_planner.h"

#include <algorithm>
#include <utility>

#include "map/quorum.h"
#include "monitor/former_stores.h"
#include "monitor/placement/disk_policy.h"
#include "monitor/placement/primary_policy.h"
#include "monitor/placement/stand_in_policy.h"
#include "monitor/placement/substitutes.h"
#include "monitor/placement/target_policy.h"
#include "monitor/quarantine_ledger.h"
#include "monitor/upgrade_policy.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPromptBootCount = 100;
constexpr size_t kNodesPerColdStartTimeout = 100;
// Another program's files change the space for moves without a change of any group's size.
constexpr Duration kDiskResizeInterval = 5s;

}  // namespace

EpochPlanner::EpochPlanner(const MonitorOptions& options, const Clock& clock, const EpochLog& log,
                           const ReportTable& reports, const FailureArbiter& arbiter, const SequenceTable& sequences,
                           BootRegistry& boots, const WaitingGroupTable& waiting_groups)
    : options_(options),
      clock_(clock),
      log_(log),
      state_(log.GetState()),
      reports_(reports),
      arbiter_(arbiter),
      boots_(boots),
      waiting_groups_(waiting_groups),
      node_policy_(options, clock, reports, arbiter, sequences),
      witness_policy_(options, log, reports, arbiter),
      row_changes_(state_.map),
      term_requests_(state_.map) {}

void EpochPlanner::Start() { start_time_ = clock_.now; }

void EpochPlanner::HandleStatus(NodeId node) {
  const NodeStatus* status = reports_.FindStatus(node);
  const NodeRecord& record = state_.map.GetNode(node);
  if (status == nullptr) return;
  if (!record.up) {
    if (!status->stopping) returning_nodes_.insert(node);
  } else if (status->stopping || (status->slow && !record.slow) ||
             (status->space != SpaceState::kNormal && !record.full)) {
    has_urgent_status_ = true;
  }
}

void EpochPlanner::HandleDelta(const MapDelta& delta) {
  node_policy_.HandleMapChange(state_.map);
  row_changes_.HandleMapChange();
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
  is_warm_ =
      reported_count * 2 > up_count || HaveAllNodesAsked() || clock_.now >= start_time_ + options_.cold_start_timeout;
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

std::vector<NodeId> EpochPlanner::ListStartingNodes() const {
  std::vector<NodeId> nodes(admitted_boots_.size());
  std::ranges::transform(admitted_boots_, nodes.begin(), &BootRequest::node);
  return nodes;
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

// The nodes of an early epoch would only report the others as failed, and peer again with each later one.
TimePoint EpochPlanner::GetCollectionDeadline() const {
  const auto [oldest_time, newest_time] = boots_.GetArrivalTimes();
  const auto timeout_count = static_cast<int>(state_.map.nodes.size() / kNodesPerColdStartTimeout);
  return std::min(newest_time, oldest_time + options_.cold_start_timeout * timeout_count) + options_.cold_start_timeout;
}

void EpochPlanner::EvaluateBoots(bool is_leader) {
  // Each evaluation visits all requests, so with many of them not every new one causes an evaluation.
  const bool reacts_at_once = boots_.CountRequests() <= kMaxPromptBootCount;
  const bool have_requests_changed = std::exchange(evaluated_boot_version_, boots_.GetVersion()) != boots_.GetVersion();
  if (!(have_requests_changed && reacts_at_once) && clock_.now < next_evaluation_time_) return;
  next_evaluation_time_ = clock_.now + options_.boot_epoch_interval;
  admitted_boots_ = boots_.EvaluateRequests(is_leader);
  is_cold_start_ = !admitted_boots_.empty() && IsColdStart();
  if (state_.map.epoch == 0) {
    // Rule E4: a few new nodes beside an empty store must not begin another history.
    // A monitor that the first epoch omits could not replace its leader. One that is silent may or may not be running.
    const bool awaits_monitors =
        !witness_policy_.WouldNameAllMonitors() && clock_.now < start_time_ + 3 * options_.witness_retry_interval;
    is_collecting_boots_ = admitted_boots_.size() < options_.initial_node_count || awaits_monitors;
  } else {
    is_collecting_boots_ = is_cold_start_ &&
                           !(HaveAllNodesAsked() && admitted_boots_.size() == boots_.CountRequests()) &&
                           clock_.now < GetCollectionDeadline();
  }
}

bool EpochPlanner::HasRequestedWork() const {
  return !is_collecting_boots_ && (!admitted_boots_.empty() || !arbiter_.GetFailedNodes().empty() ||
                                   !row_changes_.IsEmpty() || !term_requests_.IsEmpty() || log_.NeedsEpoch());
}

std::optional<EpochBuilder> EpochPlanner::PlanEpoch() {
  if (is_collecting_boots_) return std::nullopt;
  const bool is_urgent = std::exchange(has_urgent_status_, false) || !arbiter_.GetFailedNodes().empty() ||
                         !term_requests_.IsEmpty() || log_.NeedsEpoch();
  const bool has_return = std::ranges::any_of(returning_nodes_, [&](NodeId node) { return arbiter_.MayMarkUp(node); });
  const bool is_boot_due = (!admitted_boots_.empty() || has_return) && clock_.now >= next_boot_epoch_time_;
  // The serial baseline waits for these requests on its critical path, and must not be charged for the rate limit.
  const bool is_request_urgent =
      row_changes_.TakeUrgency() ||
      (!row_changes_.IsEmpty() && (state_.map.settings.serial_steps & kRecordAtMonitor) != 0);
  const bool is_background_due =
      clock_.now >= next_background_time_ && (!row_changes_.IsEmpty() || clock_.now >= next_policy_time_);
  if (!is_urgent && !is_boot_due && !is_request_urgent && !is_background_due) return std::nullopt;

  std::optional<EpochBuilder> builder = StartEpoch();
  if (state_.map.epoch == 0) builder->GetSettings() = options_.initial_settings;
  node_policy_.ApplyFailures(*builder);
  const bool has_failure = state_.map.epoch != 0 && builder->HasChanges();
  if (is_boot_due) {
    RecordQuarantines(*builder, reports_);
    next_boot_epoch_time_ = clock_.now + options_.boot_epoch_interval;
    node_policy_.ApplyReturns(*builder);
    node_policy_.ApplyBoots(*builder, admitted_boots_, is_cold_start_);
    RecordDisks(*builder, reports_);
    RecordBootedStores(*builder, admitted_boots_);
    PlaceInitialGroups(*builder, options_);
  }
  const bool runs_background = is_background_due && (!has_failure || clock_.now >= background_deadline_);
  if (runs_background) background_deadline_ = kNever;
  const bool runs_policy = runs_background && clock_.now >= next_policy_time_;
  if (runs_policy && !is_boot_due) RecordDisks(*builder, reports_);
  if (runs_policy && !is_boot_due) RecordQuarantines(*builder, reports_);
  if (runs_policy) node_policy_.ApplyTimers(*builder);
  ReinstateReturnedStores(*builder);
  AppointPrimaries(*builder, reports_, options_);
  term_requests_.ApplyRequests(*builder, reports_);
  if (runs_background || is_request_urgent) row_changes_.ApplyRequests(*builder);
  if (runs_background) ForgetDeclaredStores(*builder);
  if (runs_policy) EndWaitsForSupersededStores(*builder, waiting_groups_.ListGroupsByAwaitedNode());
  if (runs_policy) PlanBackgroundChanges(*builder);
  if (runs_policy && !is_boot_due) RaiseVersionForServers(*builder, options_, log_, arbiter_);
  if (builder->GetNodes().empty()) return std::nullopt;
  witness_policy_.UpdateWitnesses(*builder);
  if (!builder->HasChanges() && !log_.NeedsEpoch()) builder.reset();
  return builder;
}

EpochBuilder EpochPlanner::PlanNamingEpoch() const {
  EpochBuilder builder = StartEpoch();
  witness_policy_.UpdateWitnesses(builder);
  return builder;
}

EpochBuilder EpochPlanner::StartEpoch() const {
  if (witness_policy_.MayNameWitnesses()) return {state_, log_.GetNextEpoch(kFirstWideEpoch)};
  return {state_, log_.GetNextEpoch(options_.uses_takeovers ? kFirstBallotEpoch : 0)};
}

void EpochPlanner::FinishEpoch(EpochBuilder& builder) {
  ReinstateReturnedStores(builder);
  ForgetDeclaredStores(builder);
  AppointPrimaries(builder, reports_, options_);
  witness_policy_.UpdateWitnesses(builder);
}

void EpochPlanner::PlanBackgroundChanges(EpochBuilder& builder) {
  next_policy_time_ = clock_.now + options_.policy_interval;
  const bool is_routine_due = clock_.now >= next_routine_appointment_time_;
  size_t routine_count = HandOffPrimaries(builder, reports_, options_, is_routine_due);
  const bool may_move_data = !node_policy_.IsStarting() && !builder.GetSettings().maintenance;
  // While most nodes are starting, the other voter probably is too.
  RetargetLoneVoters(builder, reports_, [&](NodeId voter) {
    return may_move_data ||
           (!builder.GetSettings().maintenance && reports_.GetTimeSinceChange(voter) >= options_.eviction_delay);
  });
  UpdateStandIns(builder, reports_, options_, may_move_data);
  split_policy_.PlanSplits(builder);
  PlanTargetChanges(builder);
  KeepFormerLearners(builder);
  routine_count += RatifyBallots(builder, reports_, options_, is_routine_due);
  if (routine_count > 0) next_routine_appointment_time_ = clock_.now + options_.routine_appointment_interval;
}

bool EpochPlanner::PlanTargetChanges(EpochBuilder& builder) {
  // Sizes change all the time, and a step takes about 0.2 us for each group.
  const Duration resize_interval = 25us * builder.GetGroupCount();
  const uint64_t usage_version = reports_.GetUsage().GetVersion();
  const bool is_unchanged = !builder.HasChanges();
  const bool expects_splits = !split_policy_.IsSettled(state_);
  if (is_unchanged && idle_step_ && idle_step_->epoch == state_.map.epoch &&
      idle_step_->expects_splits == expects_splits &&
      clock_.now <
          idle_step_->time + (idle_step_->usage_version == usage_version ? kDiskResizeInterval : resize_interval)) {
    return !idle_step_->has_deferred_move;
  }
  const PlacementStep step = RebalanceTargets(builder, reports_, options_, expects_splits);
  groups_without_space_.clear();
  for (const size_t index : step.groups_without_space) groups_without_space_.insert(builder.GetGroupIds()[index]);
  const bool is_idle = step.changed_groups.empty() && !step.is_cut_short;
  if (is_idle && is_unchanged)
    idle_step_ = {state_.map.epoch, usage_version, clock_.now, step.has_deferred_move, expects_splits};
  return is_idle && !step.has_deferred_move;
}

bool EpochPlanner::IsBalanced() {
  for (NodeId node = 0; node < state_.ledgers.size(); ++node) {
    if (state_.ledgers[node].is_joining && state_.map.nodes[node].up && !state_.map.settings.maintenance) return false;
  }
  EpochBuilder trial(state_);
  return !state_.map.groups.empty() && split_policy_.IsSettled(state_) && PlanTargetChanges(trial);
}

}  // namespace kaskade
