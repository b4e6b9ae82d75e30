#include "testbed/fault_injector.h"

#include <csignal>
#include <fstream>

#include "base/fault_switches.h"
#include "base/file.h"
#include "base/status.h"
#include "base/store_id.h"
#include "store/files/fault_injection.h"
#include "testbed/directory_ownership.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using enum Component::Kind;

// Exists while a fault on monitor:leader has hit this monitor and no action on that target has ended it.
fs::path GetLeaderMarker(const ClusterLayout& layout, uint32_t index) {
  return layout.GetDirectory({kMonitor, index}) / "faulted-as-leader";
}

Result<std::vector<Component>> ResolveLeader(const ClusterLayout& layout, FaultAction action,
                                             const std::function<Result<uint32_t>()>& get_leader) {
  std::vector<Component> components;
  for (uint32_t index = 0; index < kLocalMonitorCount && IsRecoveryAction(action); ++index) {
    std::error_code error;
    if (fs::remove(GetLeaderMarker(layout, index), error)) {
      components.insert(components.end(), {{kEtcd, index}, {kMonitor, index}});
    }
  }
  if (!components.empty()) return components;
  const Result<uint32_t> leader = get_leader();
  if (!leader.ok()) return leader.status().AddContext("cannot find monitor:leader");
  if (!IsRecoveryAction(action) && action != FaultAction::kNone) {
    std::ofstream(GetLeaderMarker(layout, *leader)).flush();
  }
  return std::vector<Component>{{kEtcd, *leader}, {kMonitor, *leader}};
}

void SendSignal(const ClusterLayout& layout, std::span<const Component> components, int signal) {
  for (const Process& process : FindProcesses(layout, components)) process.SendSignal(signal);
}

void Resume(const ClusterLayout& layout, std::vector<Component> components) {
  std::erase_if(components, [&](Component component) { return fs::exists(layout.GetPowerLossFile(component)); });
  SendSignal(layout, components, SIGCONT);
}

// etcd and the gateway have no fault switches. To their peers, a stopped process is an isolated one.
std::vector<Component> SelectWithoutSwitches(std::span<const Component> components) {
  std::vector<Component> selected(components.begin(), components.end());
  std::erase_if(selected, [](Component component) { return component.kind != kEtcd && component.kind != kGateway; });
  return selected;
}

Status SetSwitches(const ClusterLayout& layout, const Fault& fault, std::span<const Component> components) {
  std::vector<std::shared_ptr<FaultSwitches>> all_switches;
  for (const Component component : components) {
    auto switches = MapFaultSwitches(layout.GetFaultFile(component));
    if (!switches.ok()) return switches.status();
    all_switches.push_back(std::move(*switches));
  }
  for (const auto& switches : all_switches) {
    if (fault.action == FaultAction::kSlowDisk) {
      switches->sync_delay_us = fault.sync_delay_us;
    } else if (fault.action == FaultAction::kSlowNetwork) {
      switches->network_delay_us = fault.network_delay_us;
    } else if (fault.action == FaultAction::kLimitLink) {
      switches->link_kbit_per_s = fault.link_kbit_per_s;
    } else if (fault.action == FaultAction::kStealCpu) {
      switches->mean_pause_us = fault.mean_pause_us;
      switches->steal_permille = fault.steal_permille;
    } else if (fault.action == FaultAction::kAgeStore) {
      switches->ages_store = true;
    } else if (fault.action == FaultAction::kBlockDisk) {
      switches->block_syncs = true;
    } else if (fault.action == FaultAction::kFillDisk) {
      switches->disk_full = true;
    } else if (fault.action == FaultAction::kIgnorePeers) {
      switches->drop_peer_messages = true;
    } else if (fault.action == FaultAction::kAccusePeers) {
      switches->accuse_peers = true;
    } else {
      if (fault.incoming) switches->drop_incoming = fault.action == FaultAction::kIsolate;
      if (fault.outgoing) switches->drop_outgoing = fault.action == FaultAction::kIsolate;
    }
  }
  return {};
}

Status CutPower(const ClusterLayout& layout, std::span<const Component> components, uint64_t seed) {
  SendSignal(layout, components, SIGSTOP);
  for (const Component component : components) {
    KASKADE_RETURN_IF_ERROR(WriteFile(layout.GetPowerLossFile(component), fmt::format("{}\n", seed + component.index)));
  }
  return {};
}

fs::path GetSnapshotDirectory(const ClusterLayout& layout, Component node) {
  return layout.GetDirectory(node) / "snapshot";
}

void ReplaceDirectory(const fs::path& destination, const fs::path& source) {
  fs::remove_all(destination);
  fs::copy(source, destination, fs::copy_options::recursive);
}

// Pauses a running node meanwhile, so that the copy is of one instant.
Status TakeSnapshot(const ClusterLayout& layout, Component node) {
  const std::optional<Process> process = layout.FindProcess(node);
  const bool running = process && !process->IsStopped();
  if (running) {
    process->SendSignal(SIGSTOP);
    process->WaitUntilStopped(kNever);
  }
  Status status = CatchFileErrors([&] {
    ReplaceDirectory(GetSnapshotDirectory(layout, node), layout.GetDataDirectory(node));
    return Status();
  });
  if (running) Resume(layout, {node});
  return status;
}

// Wipes or rolls back `nodes`; changes none unless it can change all.
Status ReplaceData(const ClusterLayout& layout, FaultAction action, std::span<const Component> nodes) {
  for (const Component node : nodes) {
    if (!fs::exists(layout.GetPowerLossFile(node)) && layout.FindProcess(node)) {
      return MakeError(StatusCode::kInvalidArgument, "{} is running; {} needs a dead node", node.GetName(),
                       GetActionName(action));
    }
    if (action == FaultAction::kRollback && !fs::exists(GetSnapshotDirectory(layout, node))) {
      return MakeError(StatusCode::kInvalidArgument, "{} has no snapshot to roll back to", node.GetName());
    }
  }
  KASKADE_RETURN_IF_ERROR(FinishPowerLoss(layout, nodes));
  for (const Component node : nodes) {
    if (action == FaultAction::kRollback) {
      ReplaceDirectory(layout.GetDataDirectory(node), GetSnapshotDirectory(layout, node));
    } else {
      fs::remove_all(layout.GetDataDirectory(node));
      fs::create_directory(layout.GetDataDirectory(node));
      if (node.kind == Component::Kind::kNode)
        KASKADE_RETURN_IF_ERROR(WriteFile(layout.GetDataDirectory(node) / kReplacementFileName, ""));
    }
  }
  return {};
}

Status ApplyAction(const ClusterLayout& layout, const Fault& fault, std::span<const Component> components,
                   std::vector<StartedProcess>& started) {
  using enum FaultAction;
  switch (fault.action) {
    case kNone:
      return {};
    case kSplit:
      return {StatusCode::kInvalidArgument, "split is an action of workloads; on a running cluster use kaskade split"};
    case kCloseConnections:
      for (const Process& process : FindProcesses(layout, components))
        KASKADE_RETURN_IF_ERROR(process.CloseConnections());
      return {};
    case kKill:
      SendSignal(layout, components, SIGKILL);
      return {};
    case kStop:
      KASKADE_RETURN_IF_ERROR(FinishPowerLoss(layout, components));
      SendSignal(layout, components, SIGTERM);
      return {};
    case kRestart:
    case kAddNodes:
      return StartComponents(layout, components, started);
    case kPause:
      SendSignal(layout, components, SIGSTOP);
      return {};
    case kResume:
      Resume(layout, {components.begin(), components.end()});
      return {};
    case kPowerLoss:
      return CutPower(layout, components, fault.seed);
    case kIsolate:
      SendSignal(layout, SelectWithoutSwitches(components), SIGSTOP);
      [[fallthrough]];
    case kSlowDisk:
    case kSlowNetwork:
    case kLimitLink:
    case kBlockDisk:
    case kAgeStore:
    case kStealCpu:
    case kFillDisk:
    case kIgnorePeers:
    case kAccusePeers:
      return SetSwitches(layout, fault, components);
    case kHeal:
      Resume(layout, SelectWithoutSwitches(components));
      if (!fault.incoming || !fault.outgoing) return SetSwitches(layout, fault, components);
      for (const Component component : components) KASKADE_RETURN_IF_ERROR(ClearFaultSwitches(layout, component));
      return {};
    case kWipe:
    case kRollback:
      return ReplaceData(layout, fault.action, components);
    case kSnapshot:
      for (const Component node : components) KASKADE_RETURN_IF_ERROR(TakeSnapshot(layout, node));
      return {};
    case kCorrupt:
      for (const Component node : components) {
        KASKADE_RETURN_IF_ERROR(CorruptStoredObjects(layout.GetDataDirectory(node), fault.seed + node.index).status());
      }
      return {};
  }
  return {};
}

}  // namespace

Status ValidateTarget(const FaultTarget& target, uint32_t node_count, uint32_t rack_count) {
  const bool is_node_or_host = target.kind == FaultTarget::Kind::kNode || target.kind == FaultTarget::Kind::kHost;
  const uint32_t count = is_node_or_host                           ? node_count
                         : target.kind == FaultTarget::Kind::kRack ? rack_count
                                                                   : kLocalMonitorCount;
  if (target.index < count || target.kind == FaultTarget::Kind::kIndex) return {};
  return MakeError(StatusCode::kInvalidArgument, "the cluster has no {}; the highest index is {}", FormatTarget(target),
                   count - 1);
}

Result<std::vector<Component>> ResolveTarget(const ClusterLayout& layout, const Fault& fault,
                                             const std::function<Result<uint32_t>()>& get_leader) {
  using Kind = FaultTarget::Kind;
  const FaultTarget target = fault.target;
  KASKADE_RETURN_IF_ERROR(ValidateTarget(target, layout.node_count, layout.rack_count));
  if (target.kind == Kind::kMonitorLeader) return ResolveLeader(layout, fault.action, get_leader);
  if (target.kind == Kind::kMonitor) return std::vector<Component>{{kEtcd, target.index}, {kMonitor, target.index}};
  if (target.kind == Kind::kNode) return std::vector<Component>{{kNode, target.index}};
  if (target.kind == Kind::kIndex) {
    if (target.index < layout.index_server_count) return std::vector<Component>{{kIndex, target.index}};
    return MakeError(StatusCode::kInvalidArgument, "the cluster has no {}; it has {} index servers",
                     FormatTarget(target), layout.index_server_count);
  }
  if (target.kind == Kind::kGateway) {
    if (layout.has_gateway) return std::vector<Component>{{kGateway, 0}};
    return MakeError(StatusCode::kInvalidArgument, "the cluster has no gateway; start it with --s3");
  }
  std::vector<Component> components = layout.ListComponents();
  std::erase_if(components, [&](Component component) {
    if (fault.action == FaultAction::kAddNodes)
      return component.kind != kNode || component.index + fault.added_node_count < layout.node_count;
    if (component.kind != kNode) return target.kind != Kind::kAll || IsNodeAction(fault.action);
    return (target.kind == Kind::kRack && layout.GetRack(component) != target.index) ||
           (target.kind == Kind::kHost && layout.GetHost(component) != target.index);
  });
  if (components.empty()) return MakeError(StatusCode::kInvalidArgument, "the cluster has no {}", FormatTarget(target));
  return components;
}

Result<std::vector<StartedProcess>> InjectFault(const ClusterLayout& layout, const Fault& fault,
                                                std::span<const Component> components,
                                                const std::function<void()>& on_injected) {
  std::vector<StartedProcess> started;
  KASKADE_RETURN_IF_ERROR(CatchFileErrors([&] {
    KASKADE_RETURN_IF_ERROR(CheckComponentDirectories(layout, components));
    return ApplyAction(layout, fault, components, started);
  }));
  on_injected();
  if (fault.action == FaultAction::kKill || fault.action == FaultAction::kStop) {
    TerminateProcesses(FindProcesses(layout, components), /*signal=*/0, kStopTimeout);
  } else if (fault.action == FaultAction::kPause || fault.action == FaultAction::kPowerLoss) {
    // The other threads of a process run until the one that receives SIGSTOP is scheduled.
    const TimePoint deadline = ReadSystemClock().now + kStopTimeout;
    for (const Process& process : FindProcesses(layout, components)) process.WaitUntilStopped(deadline);
  }
  return started;
}

}  // namespace kaskade
