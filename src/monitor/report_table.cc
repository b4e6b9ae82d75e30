#include "monitor/report_table.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "map/ballot.h"
#include "map/quorum.h"

namespace kaskade {
namespace {

// The ballots that one pause causes are reported within this time.
constexpr Duration kMinDisplacementGap = 1s;
constexpr Duration kRecoveryRateWindow = 20s;
// A node repeats its status every 5 s. A new primary is appointed within 2 s, and postpones its status by under 1 s.
constexpr Duration kMaxReportDelay = 8s;
// A paused voter follows its new primary within about a second, and a failed one is marked down by then. The report
// may be postponed by as long again.
constexpr Duration kMaxTermChangeTime = 3s;

bool IsServing(GroupState state) { return state == GroupState::kDegraded || state == GroupState::kClean; }

bool IsOfEarlierTerm(const GroupHealth& health, const GroupRow& row) {
  return RoundDownToEpoch(health.row_version) < row.term.value();
}

}  // namespace

ReportTable::ReportTable(const MonitorOptions& options, const Clock& clock, const MonitorState& state)
    : options_(options), clock_(clock), state_(state) {}

void ReportTable::HandleStatus(NodeId node, NodeStatus&& status) {
  NodeObservation& observation = EditObservation(node);
  const NodeStatus& previous = observation.status;
  if (IsReordered(status, observation)) return;
  if (status.incarnation == previous.incarnation && previous.stopping) status.stopping = true;
  std::vector<NodeId> displaced_nodes;
  for (const GroupHealth& health : status.groups) {
    if (!groups_.contains(health.group) || IsReordered(health)) continue;
    if (const NodeId loser = ReplaceReport(node, status.map_epoch, health); loser != kNoNode)
      displaced_nodes.push_back(loser);
  }
  // A condition lasts until the status that ends it.
  if (status.slow || previous.slow) observation.slow_time = clock_.now;
  if (status.space != SpaceState::kNormal || previous.space != SpaceState::kNormal) observation.full_time = clock_.now;
  status.groups = std::vector<GroupHealth>();
  observation.status = std::move(status);
  observation.status_time = clock_.now;
  observation.copy_lag = std::exchange(observation.next_copy_lag, {});
  observation.quarantined_count = std::exchange(observation.next_quarantined_count, 0);
  observation.is_silent = false;
  for (const NodeId displaced_node : displaced_nodes) RecordDisplacement(EditObservation(displaced_node));
}

NodeId ReportTable::ReplaceReport(NodeId node, Epoch map_epoch, const GroupHealth& health) {
  GroupReport& report = groups_.at(health.group);
  const GroupRow& row = state_.map.groups[health.group];
  if (report.reporter == node && health.missing_count < report.health.missing_count)
    AddRecoveredObjects(report.health.missing_count - health.missing_count, report.time);
  const bool is_new_ballot =
      GetBallot(health.row_version) != 0 && (GetBallot(report.health.row_version) == 0 || report.reporter != node);
  const NodeId previous_primary = is_new_ballot ? GetActingPrimary(health.group).node : node;

  if (report.end_time != kNever || GetBallot(health.row_version) != GetBallot(report.health.row_version)) {
    RetainReport(report, row);
  } else if (report.health.state == GroupState::kClean) {
    report.past_clean.reset();
  }
  report.health = health;
  report.reporter = node;
  report.map_epoch = map_epoch;
  report.time = clock_.now;
  report.copy_lag = GetObservation(node).next_copy_lag;
  if (is_new_ballot) report.ballot_time = clock_.now;
  if (IsServing(health.state)) report.serving_time = clock_.now;
  report.end_time = IsOfEarlierTerm(health, row) ? std::min(report.end_time, clock_.now) : kNever;
  return previous_primary != node && FindHealth(health.group) != nullptr ? previous_primary : kNoNode;
}

// A deposed primary may still report its term. That was the newest only until the statuses of the other voters, which
// would have reported a later one.
ReportTable::PastReport ReportTable::MakePastReport(const GroupReport& report, const GroupRow& row) const {
  PastReport past{report.health.complete_members, report.map_epoch, report.time - report.copy_lag,
                  std::min(report.end_time, clock_.now)};
  for (const Member voter : row.voters) {
    if (IsLive(voter)) past.confirmed_time = std::min(past.confirmed_time, GetObservation(voter.node).status_time);
  }
  return past;
}

void ReportTable::RetainReport(GroupReport& report, const GroupRow& row) const {
  if (IsServing(report.health.state)) report.past_serving = MakePastReport(report, row);
  if (report.health.state == GroupState::kClean) report.past_clean = report.past_serving;
}

// Epochs order only one history of the map, and a higher one may be from a history that was abandoned. Boot counts
// order the processes of one store in any history. Where they do not help, an expired report displaces no other.
bool ReportTable::IsReordered(const NodeStatus& status, const NodeObservation& observation) const {
  const NodeStatus& previous = observation.status;
  if (status.store_id == previous.store_id && status.boot_count > previous.boot_count) return false;
  return std::tie(status.incarnation, status.map_epoch) < std::tie(previous.incarnation, previous.map_epoch) &&
         clock_.now < observation.status_time + options_.status_expiry;
}

bool ReportTable::IsReordered(const GroupHealth& health) const {
  const GroupReport& report = groups_.at(health.group);
  const bool is_in_map = RemoveBallot(report.health.row_version) <= state_.map.groups[health.group].version;
  return health.row_version < report.health.row_version &&
         (is_in_map || clock_.now < report.time + options_.status_expiry);
}

void ReportTable::UpdateSilence(NodeId node, bool is_heard) {
  NodeObservation& observation = EditObservation(node);
  if (is_heard) observation.heard_time = clock_.now;
  // The time for two attempts of the StatusRelay.
  const Duration timeout = 3 * options_.policy_interval;
  observation.is_silent =
      clock_.now > std::max({observation.heard_time, observation.status_time, observation.changed_time}) + timeout;
}

void ReportTable::HandleQuarantineReport(NodeId node, const QuarantineReport& report) {
  EditObservation(node).next_quarantined_count = report.version_count;
}

void ReportTable::HandleCopyLag(NodeId node, const CopyLagReport& report) {
  EditObservation(node).next_copy_lag = std::chrono::microseconds(report.lag_us);
}

// The ballots within one probation count once. A node that has then led for as long again starts anew.
void ReportTable::RecordDisplacement(NodeObservation& observation) const {
  const TimePoint now = clock_.now;
  if (!observation.record.up) return;
  if (now >= observation.displacement_time + kMinDisplacementGap)
    observation.previous_displacement_time = observation.displacement_time;
  observation.displacement_time = now;
  if (now < observation.displacement_end_time) return;
  const bool is_repeated = now < observation.displacement_end_time + observation.displacement_probation;
  observation.displacement_probation = is_repeated
                                           ? std::min(2 * observation.displacement_probation, options_.max_probation)
                                           : options_.displacement_probation;
  observation.displacement_end_time = now + observation.displacement_probation;
}

bool ReportTable::IsDisplacedRepeatedly(NodeId node) const {
  const NodeObservation& observation = GetObservation(node);
  return IsDisplaced(node) && (observation.displacement_probation > options_.displacement_probation ||
                               observation.previous_displacement_time + observation.displacement_probation >=
                                   observation.displacement_end_time);
}

void ReportTable::UpdateGroupSet(const MapDelta& delta) {
  const LeafTable& leaves = state_.map.groups;
  if (delta.base_epoch != 0 && groups_.size() == leaves.GetCount()) return;
  for (const RowChange& change : delta.rows) {
    GroupId known = change.group;
    while (!groups_.contains(known) && !leaves.GetTree().IsRoot(known)) known = leaves.GetTree().GetParent(known);
    GroupReport& ancestor = groups_[known];
    if (known == change.group) continue;
    RetainReport(ancestor, change.row);
    GroupReport report{.serving_time = ancestor.serving_time, .past_serving = ancestor.past_serving};
    groups_.emplace(change.group, std::move(report));
  }
  erase_if(groups_, [&](const auto& entry) { return !leaves.Contains(entry.first); });
}

void ReportTable::HandleDelta(const MapDelta& delta) {
  UpdateGroupSet(delta);
  for (const auto& [group, row] : delta.rows) {
    GroupReport& report = groups_.at(group);
    if (report.end_time != kNever || !IsOfEarlierTerm(report.health, row)) continue;
    report.end_time = clock_.now;
    RetainReport(report, row);
  }
  for (const auto& [node, record] : delta.nodes) {
    NodeObservation& observation = EditObservation(node);
    const NodeRecord& old = observation.record;
    if (record.up != old.up || record.incarnation != old.incarnation || record.generation != old.generation) {
      observation.changed_epoch = delta.epoch;
      observation.changed_time = observation.recovered_time = clock_.now;
      // That was a failure, which has its own probation.
      observation.displacement_probation = {};
      observation.displacement_end_time = {};
      observation.displacement_time = observation.previous_displacement_time = TimePoint::min();
    }
    // A snapshot may hide a failure and a return.
    if (delta.base_epoch == 0) observation.changed_epoch = delta.epoch;
    if (record.slow != old.slow) observation.recovered_time = observation.slow_time = clock_.now;
    if (record.full != old.full) observation.full_time = clock_.now;
    observation.record = record;
  }
}

bool ReportTable::IsUp(NodeId node) const {
  return state_.map.GetNode(node).up && !std::ranges::binary_search(unrecorded_failures_, node);
}

size_t ReportTable::CountLiveVoters(const GroupRow& row) const {
  return std::ranges::count_if(row.voters, [&](Member voter) { return IsLive(voter); });
}

const NodeObservation& ReportTable::GetObservation(NodeId node) const {
  static const NodeObservation kEmpty;
  return node < nodes_.size() ? nodes_[node] : kEmpty;
}

NodeObservation& ReportTable::EditObservation(NodeId node) {
  if (node >= nodes_.size()) nodes_.resize(size_t{node} + 1);
  return nodes_[node];
}

const NodeStatus* ReportTable::FindStatus(NodeId node) const {
  const NodeObservation& observation = GetObservation(node);
  const bool is_current = observation.status.incarnation != 0 &&
                          observation.status.incarnation == state_.map.GetNode(node).incarnation &&
                          clock_.now < observation.status_time + options_.status_expiry;
  return is_current ? &observation.status : nullptr;
}

Duration ReportTable::GetStatusAge(NodeId node) const {
  return FindStatus(node) == nullptr ? Duration::max() : clock_.now - nodes_[node].status_time;
}

Duration ReportTable::GetCopyStateAge(NodeId node) const {
  const Duration age = GetStatusAge(node);
  return age == Duration::max() ? age : age + nodes_[node].copy_lag;
}

bool ReportTable::IsOnProbation(NodeId node) const {
  constexpr uint32_t kMaxDoublings = 16;
  const uint32_t flap_count = state_.GetLedger(node).flap_count;
  if (flap_count == 0) return false;
  const Duration probation = options_.probation * (1 << std::min(flap_count - 1, kMaxDoublings));
  return clock_.now < GetObservation(node).recovered_time + std::min(probation, options_.max_probation);
}

const GroupHealth* ReportTable::FindHealth(GroupId group) const {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return nullptr;
  const GroupReport& report = found->second;
  const GroupRow& row = state_.map.groups[group];
  const RowVersion version = RemoveBallot(report.health.row_version);
  const bool is_ballot = version != report.health.row_version;
  if (IsOfEarlierTerm(report.health, row) || version > row.version ||
      clock_.now >= report.time + options_.status_expiry)
    return nullptr;
  // The winner of a ballot never resumes after a restart.
  const bool is_from_primary = is_ballot
                                   ? state_.map.IsVoter(row, report.reporter) &&
                                         state_.map.GetNode(report.reporter).incarnation.value() <= report.map_epoch
                                   : report.reporter == row.primary.node;
  return is_from_primary ? &report.health : nullptr;
}

Member ReportTable::GetActingPrimary(GroupId group) const {
  return GetBallotAge(group) ? state_.map.GetMember(groups_.at(group).reporter) : state_.map.groups[group].primary;
}

std::optional<Duration> ReportTable::GetBallotAge(GroupId group) const {
  if (const GroupHealth* health = FindHealth(group); health == nullptr || GetBallot(health->row_version) == 0)
    return std::nullopt;
  return clock_.now - groups_.at(group).ballot_time;
}

bool ReportTable::IsListed(GroupId group, TargetSet GroupHealth::* list, NodeId node) const {
  const GroupHealth* health = FindHealth(group);
  return health != nullptr && Contains(health->*list, node) &&
         GetObservation(node).changed_epoch <= groups_.at(group).map_epoch;
}

bool ReportTable::HasCompleteCopy(GroupId group, NodeId node) const {
  const GroupHealth* health = FindHealth(group);
  return health != nullptr && IsCopyComplete(node, health->complete_members, groups_.at(group).map_epoch);
}

bool ReportTable::IsCopyComplete(NodeId node, const TargetSet& complete_members, Epoch map_epoch) const {
  const NodeObservation& observation = GetObservation(node);
  return IsUp(node) && Contains(complete_members, node) && observation.changed_epoch <= map_epoch &&
         observation.status.space != SpaceState::kExhausted;
}

bool ReportTable::MayLackObjects(GroupId group) const {
  if (GetGroupState(group) != GroupState::kDegraded) return false;
  const ClusterMap& map = state_.map;
  const GroupRow& row = map.groups[group];
  const GroupHealth& health = groups_.at(group).health;
  const auto is_live = [&](Member member) { return map.IsLive(member); };
  const bool has_sources = !row.past_members.empty() && std::ranges::all_of(row.past_members, is_live) &&
                           std::ranges::all_of(row.voters, is_live);
  return health.complete_members.empty() && health.missing_count > 0 && !has_sources;
}

bool ReportTable::IsStalled(GroupId group) const {
  const GroupHealth* health = FindHealth(group);
  return health != nullptr && health->state == GroupState::kStalled;
}

bool ReportTable::LacksCompleteVoter(GroupId group) const {
  const GroupHealth* health = FindHealth(group);
  return health != nullptr && health->missing_count > 0 &&
         std::ranges::none_of(health->complete_members, [&](NodeId node) {
           return state_.map.GetNode(node).up && IsListed(group, &GroupHealth::complete_members, node);
         });
}

GroupState ReportTable::GetGroupState(GroupId group) const {
  const GroupRow& row = state_.map.groups[group];
  const GroupHealth* health = FindHealth(group);
  if (health == nullptr || !IsServing(health->state) || !IsLive(GetActingPrimary(group))) {
    return GroupState::kPeering;
  }
  if (!IsQuorum(CountLiveVoters(row)) || GetObservation(groups_.at(group).reporter).is_silent)
    return GroupState::kPeering;
  const bool is_clean = health->state == GroupState::kClean && RemoveBallot(health->row_version) == row.version &&
                        AreTargetsComplete(row, health->complete_members, groups_.at(group).map_epoch);
  return is_clean ? GroupState::kClean : GroupState::kDegraded;
}

bool ReportTable::AreTargetsComplete(const GroupRow& row, const TargetSet& complete_members, Epoch map_epoch) const {
  return row.past_members.empty() && state_.map.AreTargetsLiveVoters(row) &&
         std::ranges::all_of(row.targets, [&](NodeId target) {
           return state_.map.GetNode(target).in && IsCopyComplete(target, complete_members, map_epoch);
         });
}

bool ReportTable::IsRecent(const std::optional<PastReport>& past, const GroupRow& row, Duration max_age) const {
  if (!past || clock_.now >= past->end_time + kMaxTermChangeTime ||
      clock_.now - past->confirmed_time > std::min(max_age, options_.status_expiry))
    return false;
  return IsQuorum(CountLiveVoters(row)) && std::ranges::all_of(row.voters, [&](Member voter) {
           const NodeObservation& observation = GetObservation(voter.node);
           return observation.changed_epoch <= past->map_epoch && !(observation.is_silent && IsLive(voter));
         });
}

GroupState ReportTable::GetPresumedState(GroupId group, Duration max_age) const {
  const GroupState state = GetGroupState(group);
  if (state == GroupState::kClean || IsStalled(group)) return state;
  const GroupReport& report = groups_.at(group);
  const GroupRow& row = state_.map.groups[group];
  if (IsRecent(report.past_clean, row, max_age) && report.health.missing_count == 0 &&
      AreTargetsComplete(row, report.past_clean->complete_members, report.past_clean->map_epoch))
    return GroupState::kClean;
  return IsRecent(report.past_serving, row, max_age) ? GroupState::kDegraded : state;
}

bool ReportTable::IsReportPending(GroupId group) const {
  return GetGroupState(group) == GroupState::kPeering &&
         clock_.now < groups_.at(group).serving_time + kMaxReportDelay &&
         IsQuorum(CountLiveVoters(state_.map.groups[group]));
}

GroupCounts ReportTable::CountGroups(Duration max_age) const {
  GroupCounts counts{.total = state_.map.groups.GetCount()};
  for (const GroupId group : state_.map.groups.GetIds()) {
    const GroupState state = GetPresumedState(group, max_age);
    counts.serving += state != GroupState::kPeering ? 1 : 0;
    counts.clean += state == GroupState::kClean ? 1 : 0;
    counts.unreported += state == GroupState::kPeering && IsReportPending(group) ? 1 : 0;
    counts.incomplete += state == GroupState::kDegraded && MayLackObjects(group) ? 1 : 0;
    if (state == GroupState::kDegraded) counts.missing_objects += groups_.at(group).health.missing_count;
  }
  return counts;
}

void ReportTable::AddRecoveredObjects(uint64_t count, TimePoint since) {
  std::erase_if(recovery_samples_,
                [&](const RecoverySample& sample) { return sample.time + kRecoveryRateWindow < clock_.now; });
  if (recovery_samples_.empty() || recovery_samples_.back().time + 1s < since) recovery_samples_.push_back({since});
  recovery_samples_.back().recovered_count += count;
}

double ReportTable::GetRecoveryRate() const {
  double count = 0;
  Duration window = 1s;
  for (const RecoverySample& sample : recovery_samples_) {
    if (sample.time + kRecoveryRateWindow < clock_.now) continue;
    count += static_cast<double>(sample.recovered_count);
    window = std::max(window, clock_.now - sample.time);
  }
  return count / ToSeconds(window);
}

}  // namespace kaskade
