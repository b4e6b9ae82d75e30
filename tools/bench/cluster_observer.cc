#include "bench/cluster_observer.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "bench/affected_groups.h"
#include "bench/periodic_thread.h"
#include "map/hash_range.h"

namespace kaskade {
namespace {

constexpr Duration kPollPause = 100ms;
constexpr Duration kPollTimeout = 300ms;
constexpr Duration kSplitTimeout = 60s;
// Counters are read from a few nodes at a time, since waking 1,000 at once would stall a machine that runs them all.
constexpr size_t kCounterPollNodeCount = 25;
constexpr Duration kCounterPollPause = 25ms;
// Nodes with a fault are read apart from the others, which they would delay.
constexpr Duration kFaultedPollPause = 500ms;
constexpr Duration kFaultedPollTimeout = 1500ms;
constexpr auto kCounterFields = std::to_array<std::pair<std::string_view, uint64_t NodeCounters::*>>(
    {{"recovery_bytes", &NodeCounters::recovery_bytes},
     {"takeovers", &NodeCounters::takeovers},
     {"depositions", &NodeCounters::depositions}});
// An inferred fault is dated this long before its first map change, and includes the changes up to this long after it.
constexpr uint64_t kInferenceMarginNs = 1'000'000'000;
// Takeovers reach the map before the down mark. Those within this time of it are part of the fault.
constexpr uint64_t kMaxTakeoverLeadNs = 10'000'000'000;

std::optional<NodeEvent::Kind> ClassifyChange(const NodeRecord& before, const NodeRecord& after) {
  if (before.up && !after.up) return NodeEvent::Kind::kDown;
  if (before.incarnation != after.incarnation) return NodeEvent::Kind::kBoot;
  if (!before.up && after.up) return NodeEvent::Kind::kUp;
  if (before.slow != after.slow || before.full != after.full) return NodeEvent::Kind::kDiskState;
  return std::nullopt;
}

}  // namespace

Status ClusterObserver::Connect(const Config& config, bool shared_clock) {
  shared_clock_ = shared_clock;
  auto admin = AdminClient::Create(config, [this](const ClusterMap&, const MapDelta& delta) { HandleDelta(delta); });
  if (!admin.ok()) return admin.status();
  admin_ = std::move(*admin);
  for (Epoch epoch = 0; CopyMap().groups.empty();) {
    const Result<ClusterMap> map = admin_->WaitForMap(epoch + 1, 60s);
    if (!map.ok()) return map.status().AddContext("no cluster map with groups");
    epoch = map->epoch;
    HandleDelta(map->MakeSnapshot());  // The callback for this epoch may still be running.
  }
  return {};
}

void ClusterObserver::StartRecording(Prober& prober, bool infer_faults) {
  const std::lock_guard lock(mutex_);
  prober_ = &prober;
  record_.node_count = std::ranges::count_if(map_.nodes, [](const NodeRecord& node) { return !node.address.empty(); });
  record_.group_count = map_.groups.GetCount();
  record_.serial_steps = map_.settings.serial_steps;
  record_.faults_inferred = infer_faults;
  pollers_.push_back(StartPeriodicThread(kPollPause, [this] { PollHealth(); }));
  pollers_.push_back(StartPeriodicThread(kPollPause, [this] { PollCatchUp(); }));
  for (const NodeRecord& node : map_.nodes) {
    requested_nodes_.push_back(readings_.size());
    readings_.push_back({.incarnation = node.incarnation});
  }
  pollers_.push_back(StartPeriodicThread(kCounterPollPause, [this] { PollCounters(TakeNodesToPoll(), kPollTimeout); }));
  pollers_.push_back(StartPeriodicThread(
      kFaultedPollPause, [this] { PollCounters(ListNodes(/*faulted_only=*/true), kFaultedPollTimeout); }));
}

ClusterRecord ClusterObserver::FinishRecording() {
  pollers_.clear();
  PollCatchUp();
  PollCounters(ListNodes(/*faulted_only=*/false), kFaultedPollTimeout);
  RecordFinalPlacement();
  const std::lock_guard lock(mutex_);
  prober_ = nullptr;
  record_.tree = map_.groups.GetTree();
  record_.max_group_depth = record_.tree.GetDepth(map_.groups.GetIds().back());
  std::ranges::stable_sort(record_.faults, {}, &FaultRecord::planned_ns);
  return record_;
}

ClusterMap ClusterObserver::CopyMap() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

bool ClusterObserver::HasNodes(const std::vector<NodeId>& nodes) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(nodes, [&](NodeId node) { return map_.GetNode(node).address.empty(); });
}

Status ClusterObserver::SplitGroups(const std::vector<AffectedGroup>& groups) {
  std::vector<GroupId> ids(groups.size());
  std::ranges::transform(groups, ids.begin(), &AffectedGroup::group);
  ReplaceFormerGroups(CopyMap(), ids);
  return admin_->CallMonitor({{"command", "split"}, {"group_ids", ids}, {"force", true}}, kSplitTimeout).status();
}

Result<uint32_t> ClusterObserver::GetLeader() const {
  const std::lock_guard lock(mutex_);
  if (leader_) return *leader_;
  return MakeError(StatusCode::kUnavailable, "no monitor has answered yet");
}

void ClusterObserver::RequestCounters(const std::vector<NodeId>& nodes) {
  const std::lock_guard lock(mutex_);
  requested_nodes_.insert(requested_nodes_.end(), nodes.begin(), nodes.end());
}

void ClusterObserver::AddFault(FaultRecord fault) {
  const std::lock_guard lock(mutex_);
  for (const NodeId node : fault.nodes) fault_state_.Apply(fault.fault, {Component::Kind::kNode, node});
  record_.faults.push_back(std::move(fault));
}

void ClusterObserver::AddUnexpectedExit(std::string description) {
  const std::lock_guard lock(mutex_);
  record_.unexpected_exits.push_back(std::move(description));
}

bool ClusterObserver::WaitUntilClean(Duration timeout) {
  const bool clean = admin_->WaitUntilClean(timeout).ok();
  const std::lock_guard lock(mutex_);
  record_.health.push_back({ReadClockNs(), clean});
  return clean;
}

void ClusterObserver::HandleDelta(const MapDelta& delta) {
  const std::lock_guard lock(mutex_);
  if (prober_ != nullptr && delta.epoch > map_.epoch) RecordChanges(delta);
  map_.ApplyDelta(delta);
}

void ClusterObserver::RecordChanges(const MapDelta& delta) {
  const uint64_t now_unix_us = ReadSystemClock().unix_us;
  uint64_t time_ns = ReadClockNs();
  if (shared_clock_ && delta.commit_unix_us != 0 && delta.commit_unix_us < now_unix_us) {
    time_ns -= (now_unix_us - delta.commit_unix_us) * 1000;
  }
  record_.epoch_times_ns.push_back(time_ns);
  for (const auto& [node, after] : delta.nodes) {
    const std::optional<NodeEvent::Kind> kind = ClassifyChange(map_.GetNode(node), after);
    if (!kind) continue;
    record_.node_events.push_back({time_ns, node, *kind});
    if (record_.faults_inferred) InferFault(record_.node_events.back());
  }
  for (const RowChange& change : delta.rows) RecordMove(change, time_ns);
  for (const auto& [group, row] : delta.rows) {
    const std::optional<GroupId> leaf = map_.groups.FindCoveringLeaf(group);
    if (!leaf || row.term == map_.groups[*leaf].term) continue;
    const bool primary_changed = row.primary != map_.groups[*leaf].primary;
    if (primary_changed && record_.faults_inferred) {
      std::erase_if(primary_losses_, [&](const auto& loss) { return loss.first + kMaxTakeoverLeadNs < time_ns; });
      primary_losses_.emplace_back(time_ns, map_.groups[*leaf].primary.node);
    }
    record_.term_events.push_back(
        {time_ns, group, row.term, primary_changed, primary_changed && prober_->ProbeNewPrimary(group)});
  }
}

void ClusterObserver::RecordMove(const RowChange& change, uint64_t time_ns) {
  const std::optional<GroupId> leaf = map_.groups.FindCoveringLeaf(change.group);
  if (!leaf) return;
  const TargetSet old_targets = std::as_const(map_).groups[*leaf].targets;
  const uint32_t count =
      std::ranges::count_if(change.row.targets, [&](NodeId node) { return !Contains(old_targets, node); });
  if (count > 0) record_.move_events.push_back({time_ns, map_.groups.GetTree().GetRange(change.group), count});
}

// The recording threads have ended.
void ClusterObserver::RecordFinalPlacement() {
  const auto adds_nodes = [](const FaultRecord& record) { return record.fault.action == FaultAction::kAddNodes; };
  if (std::ranges::none_of(record_.faults, adds_nodes)) return;
  const Result<nlohmann::json> status = admin_->CallMonitor({{"command", "status"}}, 10s);
  if (!status.ok()) return;
  const std::lock_guard lock(mutex_);
  record_.final_disks.resize(map_.nodes.size());
  for (const nlohmann::json& node : status->at("nodes")) {
    if (node.at("id") >= map_.nodes.size()) continue;
    const bool has_share = node.at("in") || node.at("joining");
    record_.final_disks[node.at("id")] = {node.at("rack"), node.at("host"),
                                          has_share ? node.at("weight").get<uint64_t>() : 0, node.at("capacity_bytes"),
                                          node.at("used_bytes")};
  }
  for (const GroupId group : map_.groups.GetIds()) {
    const TargetSet targets = std::as_const(map_).groups[group].targets;
    record_.final_ranges.push_back({map_.groups.GetTree().GetRange(group), {targets.begin(), targets.end()}});
  }
}

void ClusterObserver::InferFault(const NodeEvent& event) {
  if (event.kind == NodeEvent::Kind::kDiskState) return;
  const FaultAction action = event.kind == NodeEvent::Kind::kDown ? FaultAction::kKill : FaultAction::kRestart;
  std::vector<FaultRecord>& faults = record_.faults;
  if (faults.empty() || faults.back().fault.action != action ||
      event.time_ns > faults.back().planned_ns + kInferenceMarginNs) {
    const uint64_t earliest_ns = faults.empty() ? 0 : faults.back().planned_ns;
    const auto first_loss = std::ranges::find_if(primary_losses_, [&](const auto& loss) {
      return action == FaultAction::kKill && loss.second == event.node &&
             loss.first + kMaxTakeoverLeadNs >= event.time_ns;
    });
    const uint64_t first_change_ns = first_loss != primary_losses_.end() ? first_loss->first : event.time_ns;
    faults.push_back({.planned_ns = event.time_ns,
                      .injected_ns = std::max(first_change_ns - kInferenceMarginNs, earliest_ns),
                      .fault = {.action = action, .target = {FaultTarget::Kind::kNode, event.node}}});
  }
  faults.back().nodes.push_back(event.node);
  faults.back().groups = FindAffectedGroups(map_, faults.back().nodes);
}

void ClusterObserver::PollHealth() {
  const Result<ClusterHealth> health = admin_->GetHealth(kPollTimeout);
  const std::lock_guard lock(mutex_);
  if (!health.ok()) return;
  leader_ = health->leader_index;
  record_.health.push_back({ReadClockNs(), health->IsClean()});
}

std::vector<NodeId> ClusterObserver::TakeNodesToPoll() {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> nodes = std::exchange(requested_nodes_, {});
  if (next_polled_node_ >= map_.nodes.size()) next_polled_node_ = 0;
  for (size_t count = 0; count < kCounterPollNodeCount && next_polled_node_ < map_.nodes.size(); ++count) {
    nodes.push_back(next_polled_node_++);
  }
  std::erase_if(nodes, [&](NodeId node) { return fault_state_.IsFaulted(node); });
  return nodes;
}

std::vector<NodeId> ClusterObserver::ListNodes(bool faulted_only) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < map_.nodes.size(); ++node) {
    if (!faulted_only || fault_state_.IsFaulted(node)) nodes.push_back(node);
  }
  return nodes;
}

void ClusterObserver::PollCounters(const std::vector<NodeId>& nodes, Duration timeout) {
  std::map<NodeId, std::vector<GroupId>> requests;
  std::map<NodeId, Incarnation> incarnations;
  {
    const std::lock_guard lock(mutex_);
    for (const NodeId node : nodes) {
      if (!map_.GetNode(node).up || fault_state_.IsDead({Component::Kind::kNode, node})) continue;
      requests[node] = {};
      incarnations[node] = map_.nodes[node].incarnation;
    }
  }
  if (requests.empty()) return;
  const uint64_t request_ns = ReadClockNs();
  const std::map<NodeId, InspectReply> replies = admin_->InspectNodes(requests, timeout);
  const std::lock_guard lock(mutex_);
  readings_.resize(map_.nodes.size());
  for (const auto& [node, reply] : replies) {
    if (map_.nodes[node].incarnation != incarnations[node]) continue;
    CounterReading& reading = readings_[node];
    if (std::exchange(reading.incarnation, incarnations[node]) != incarnations[node]) reading.counters.emplace();
    CounterEvent event{std::exchange(reading.time_ns, request_ns), ReadClockNs(), node};
    const bool is_baseline = !reading.counters;
    NodeCounters& counters = is_baseline ? reading.counters.emplace() : *reading.counters;
    bool has_grown = false;
    for (const auto& [name, field] : kCounterFields) {
      const auto counter = std::ranges::find(reply.counters, name, &Counter::name);
      if (counter == reply.counters.end() || counter->value <= counters.*field) continue;
      event.growth.*field = counter->value - std::exchange(counters.*field, counter->value);
      has_grown = true;
    }
    if (has_grown && !is_baseline) record_.counter_events.push_back(event);
  }
}

ClusterObserver::CatchUpGoals ClusterObserver::QueryGoals(const FaultRecord& fault) {
  std::map<NodeId, std::vector<GroupId>> requests;
  {
    const std::lock_guard lock(mutex_);
    for (const AffectedGroup& affected : fault.groups) {
      for (const GroupId leaf : map_.groups.ListLeaves(affected.group)) {
        const Member primary = map_.groups[leaf].primary;
        if (map_.IsLive(primary)) requests[primary.node].push_back(leaf);
      }
    }
  }
  CatchUpGoals goals;
  for (const auto& [node, reply] : admin_->InspectNodes(requests, kPollTimeout)) {
    for (const GroupInspection& inspection : reply.groups) goals[inspection.group] = inspection.commit_index;
  }
  return goals;
}

bool ClusterObserver::HasReachedGoals(const FaultRecord& fault, const CatchUpGoals& goals) {
  std::map<NodeId, std::vector<GroupId>> requests;
  std::ptrdiff_t expected_count = 0;
  CatchUpGoals leaf_goals;
  {
    const std::lock_guard lock(mutex_);
    if (std::ranges::any_of(fault.nodes, [&](NodeId node) { return !map_.GetNode(node).up; })) return false;
    for (const auto& [group, goal] : goals) {
      for (const GroupId leaf : map_.groups.ListLeaves(group)) {
        leaf_goals[leaf] = goal;
        for (const NodeId node : map_.groups[leaf].targets) {
          if (!Contains(fault.nodes, node)) continue;
          requests[node].push_back(leaf);
          ++expected_count;
        }
      }
    }
  }
  for (const auto& [node, reply] : admin_->InspectNodes(requests, kPollTimeout)) {
    expected_count -= std::ranges::count_if(reply.groups, [&](const GroupInspection& inspection) {
      return leaf_goals.contains(inspection.group) && inspection.commit_index >= leaf_goals.at(inspection.group);
    });
  }
  return expected_count == 0;
}

void ClusterObserver::PollCatchUp() {
  const auto copy_fault = [&](size_t index) {
    const std::lock_guard lock(mutex_);
    return index < record_.faults.size() ? std::optional(record_.faults[index]) : std::nullopt;
  };
  for (; const std::optional<FaultRecord> fault = copy_fault(next_fault_index_); ++next_fault_index_) {
    if (!IsRecoveryAction(fault->fault.action)) continue;
    if (CatchUpGoals goals = QueryGoals(*fault); !goals.empty()) catch_up_goals_[next_fault_index_] = std::move(goals);
  }
  std::erase_if(catch_up_goals_, [&](const auto& entry) {
    if (!HasReachedGoals(copy_fault(entry.first).value_or(FaultRecord{}), entry.second)) return false;
    const std::lock_guard lock(mutex_);
    record_.faults[entry.first].metadata_current_ns = ReadClockNs();
    return true;
  });
}

}  // namespace kaskade
