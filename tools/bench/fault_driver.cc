#include "bench/fault_driver.h"

#include <algorithm>

#include "base/status.h"
#include "bench/affected_groups.h"
#include "bench/periodic_thread.h"
#include "testbed/fault_injector.h"

namespace kaskade {

FaultDriver::FaultDriver(const Workload& workload, const ClusterLayout* layout, ClusterObserver& observer,
                         Prober& prober)
    : workload_(workload), observer_(observer), prober_(prober) {
  if (layout != nullptr) {
    layout_ = *layout;
    next_added_node_ = layout->node_count;
  }
  const ClusterMap map = observer.CopyMap();
  std::map<std::string, size_t> rack_indexes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].address.empty()) continue;
    const auto [entry, inserted] = rack_indexes.try_emplace(map.nodes[node].rack, racks_.size());
    if (inserted) racks_.emplace_back();
    racks_[entry->second].push_back(node);
  }
}

Status FaultDriver::Validate() const {
  size_t node_count = observer_.CopyMap().nodes.size();
  if (node_count + workload_.CountAddedNodes() > kMaxLocalNodeCount && workload_.CountAddedNodes() > 0)
    return MakeError(StatusCode::kInvalidArgument, "add-nodes would exceed {} nodes", kMaxLocalNodeCount);
  for (const ScheduledFault& scheduled : workload_.faults) {
    node_count += GetAddedNodeCount(scheduled.fault);
    if (!layout_ && (GetAddedNodeCount(scheduled.fault) > 0 || scheduled.fault.target.kind == FaultTarget::Kind::kHost))
      return {StatusCode::kInvalidArgument, "add-nodes and host:N need a local cluster whose faults bench injects"};
    KASKADE_RETURN_IF_ERROR(ValidateTarget(scheduled.fault.target, node_count, racks_.size()));
    const FaultTarget::Kind kind = scheduled.fault.target.kind;
    if (layout_ && (kind == FaultTarget::Kind::kGateway || kind == FaultTarget::Kind::kIndex)) {
      KASKADE_RETURN_IF_ERROR(ResolveTarget(*layout_, scheduled.fault, nullptr).status());
    }
  }
  return {};
}

std::vector<NodeId> FaultDriver::ResolveNodes(const Fault& fault) {
  using enum FaultTarget::Kind;
  const FaultTarget target = fault.target;
  std::vector<NodeId> nodes;
  if (fault.action == FaultAction::kAddNodes) {
    for (; nodes.size() < fault.added_node_count; ++next_added_node_) {
      nodes.push_back(next_added_node_);
      racks_.at(next_added_node_ % racks_.size()).push_back(next_added_node_);
    }
    return nodes;
  }
  if (target.kind == kNode) return {target.index};
  if (target.kind == kRack) return racks_[target.index];
  if (target.kind != kAll && target.kind != kHost) return {};
  for (const std::vector<NodeId>& rack : racks_) nodes.insert(nodes.end(), rack.begin(), rack.end());
  if (target.kind == kHost)
    std::erase_if(nodes, [&](NodeId node) { return layout_->GetHost({Component::Kind::kNode, node}) != target.index; });
  return nodes;
}

void FaultDriver::Start(uint64_t load_start_ns) {
  scheduler_ = std::jthread([this, load_start_ns](const std::stop_token& stop) { RunSchedule(load_start_ns, stop); });
}

// Each fault is two events: the start of its probes, and later its injection.
void FaultDriver::RunSchedule(uint64_t load_start_ns, const std::stop_token& stop) {
  const std::vector<ScheduledFault>& faults = workload_.faults;
  const uint64_t lead_ns = std::min(ToNanoseconds(workload_.probes.lead_s), load_start_ns);
  std::vector<FaultRecord> prepared;
  for (size_t index = 0; index < faults.size();) {
    const uint64_t injection_ns = load_start_ns + ToNanoseconds(faults[index].at_s);
    const uint64_t next_ns =
        prepared.size() < faults.size() ? load_start_ns + ToNanoseconds(faults[prepared.size()].at_s) : kNeverNs;
    const bool prepare = index == prepared.size() || next_ns - lead_ns < injection_ns;
    SleepUntil(ToTimePoint(prepare ? next_ns - lead_ns : injection_ns), stop);
    if (injection_ns > load_end_ns_ || !GetStatus().ok()) return;
    if (prepare) {
      const Fault& fault = faults[prepared.size()].fault;
      FaultRecord& record =
          prepared.emplace_back(FaultRecord{.planned_ns = next_ns, .fault = fault, .nodes = ResolveNodes(fault)});
      const ClusterMap map = observer_.CopyMap();
      record.groups = FindAffectedGroups(map, record.nodes);
      if (fault.action == FaultAction::kSplit && record.groups.size() > fault.split_count)
        record.groups.resize(fault.split_count);
      observer_.RequestCounters(record.nodes);
      prober_.ProbeFault(record, map);
    } else {
      Launch(std::move(prepared[index++]));
    }
  }
}

void FaultDriver::LaunchSplit(FaultRecord record) {
  record.injected_ns = ReadClockNs();
  observer_.AddFault(record);
  completions_.emplace_back(std::async(std::launch::async, [this, record = std::move(record)] {
    RecordStatus(record.fault, observer_.SplitGroups(record.groups));
  }));
}

void FaultDriver::Launch(FaultRecord record) {
  if (record.fault.action == FaultAction::kSplit) return LaunchSplit(std::move(record));
  if (!layout_) {
    record.injected_ns = record.planned_ns;
    const std::lock_guard lock(mutex_);
    state_.Apply(record);
    observer_.AddFault(std::move(record));
    return;
  }
  if (const uint32_t count = GetAddedNodeCount(record.fault); count > 0) {
    const Result<ClusterLayout> layout = AddNodesToLayout(*layout_, count);
    if (!layout.ok()) return RecordStatus(record.fault, layout.status());
    layout_ = *layout;
  }
  const auto components = ResolveTarget(*layout_, record.fault, [&] { return observer_.GetLeader(); });
  RecordStatus(record.fault, components.status());
  if (!components.ok()) return;

  std::vector<std::shared_future<void>> predecessors;
  if (last_injection_.first == record.planned_ns) predecessors.push_back(last_injection_.second);
  for (const Component component : *components) {
    if (last_completions_.contains(component)) predecessors.push_back(last_completions_[component]);
  }
  std::promise<void> injected;
  last_injection_ = {record.planned_ns, injected.get_future()};
  completions_.emplace_back(
      std::async(std::launch::async, [this, layout = *layout_, record = std::move(record), components = *components,
                                      predecessors, injected = std::move(injected)]() mutable {
        std::promise<void> local_injected = std::move(injected);  // Releases its waiters on any return.
        for (const auto& predecessor : predecessors) predecessor.wait();
        RecordStatus(record.fault, Execute(layout, record, components, local_injected));
      }));
  for (const Component component : *components) last_completions_[component] = completions_.back();
}

Status FaultDriver::Execute(const ClusterLayout& layout, FaultRecord record, const std::vector<Component>& components,
                            std::promise<void>& injected) {
  const Fault fault = record.fault;
  const bool adds_nodes = fault.action == FaultAction::kAddNodes;
  if (!adds_nodes) CheckProcesses(layout, components);
  {
    const std::lock_guard lock(mutex_);
    for (const Component component : components) state_.Apply(fault, component);
    state_.Apply(record);
  }
  record.injected_ns = ReadClockNs();
  const std::vector<NodeId> nodes = record.nodes;
  const auto on_injected = [&] {
    observer_.AddFault(std::move(record));
    injected.set_value();
  };
  const Result<std::vector<StartedProcess>> started = InjectFault(layout, fault, components, on_injected);
  if (!started.ok() || !adds_nodes) return started.status();
  // Until the monitors know the new nodes, the cluster counts as clean without them.
  return WaitWhileRunning(layout, {}, 120s, [&] {
    return observer_.HasNodes(nodes) ? Status() : Status(StatusCode::kUnavailable, "a new node has not registered");
  });
}

void FaultDriver::CheckProcesses(const ClusterLayout& layout, const std::vector<Component>& components) {
  for (const Component component : components) {
    if (layout.FindProcess(component)) continue;
    const std::lock_guard lock(mutex_);
    // A cluster that was already running may have had dead processes.
    if (!state_.IsDead(component) && layout.disposable) {
      observer_.AddUnexpectedExit(fmt::format("{} exited; its log ends with:\n{}", component.GetName(),
                                              ReadLogTail(layout.GetDirectory(component))));
    }
    state_.Apply({.action = FaultAction::kKill}, component);
  }
}

void FaultDriver::CheckAllProcesses() {
  if (layout_) CheckProcesses(*layout_, layout_->ListComponents());
}

void FaultDriver::RecordStatus(const Fault& fault, const Status& status) {
  const std::lock_guard lock(mutex_);
  if (!status_.ok()) return;
  status_ = status.AddContext(fmt::format("{} {}", GetActionName(fault.action), FormatTarget(fault.target)));
}

Status FaultDriver::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void FaultDriver::Finish(uint64_t load_end_ns) {
  load_end_ns_ = load_end_ns;
  scheduler_ = {};
  for (const auto& completion : completions_) completion.wait();
}

bool FaultDriver::HasMonitorQuorum() const {
  return 2 * state_.CountUnusable(Component::Kind::kEtcd) < kLocalMonitorCount;
}

bool FaultDriver::CanBecomeClean() const {
  return state_.CountUnusable(Component::Kind::kNode) == 0 && HasMonitorQuorum();
}

Status FaultDriver::RestoreQuorums() {
  const LeafTable rows = observer_.CopyMap().groups;
  bool has_quorums = HasMonitorQuorum() && state_.CountUnusable(Component::Kind::kGateway) == 0;
  for (const GroupId group : rows.GetIds()) has_quorums &= !state_.IsExcused(group, ListMembers(rows[group]));
  if (!layout_ || has_quorums) return {};
  const Fault restart{.action = FaultAction::kRestart, .target = {FaultTarget::Kind::kAll}};
  state_ = {};
  return ApplyFault(*layout_, restart);
}

}  // namespace kaskade
