#include "testbed/lifecycle.h"

#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/config/config.h"
#include "base/fault_switches.h"
#include "base/status.h"
#include "net/socket.h"
#include "store/files/fault_injection.h"
#include "store/files/file_system.h"
#include "testbed/core_partition.h"
#include "testbed/directory_ownership.h"
#include "testbed/etcd_member.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

Result<Process> SpawnComponent(const ClusterLayout& layout, Component component, bool is_wiped_etcd) {
  KASKADE_RETURN_IF_ERROR(GenerateKeyFile(layout.directory / "gateway.key"));  // Release 0.2.0 created none.
  const ScopedCoreAffinity affinity = ScopedCoreAffinity::CreateForComponent(layout, component);
  std::vector<std::string> arguments = layout.BuildArguments(component);
  if (is_wiped_etcd && PrepareEtcdRejoin(layout, component)) arguments.emplace_back("--initial-cluster-state=existing");
  return Process::Spawn(arguments, layout.GetDirectory(component));
}

Status CheckReadiness(const ClusterLayout& layout, Component component) {
  const Result<SocketAddress> address = ResolveAddress(layout.GetAddress(component));
  if (!address.ok()) return address.status();
  const FileDescriptor connection(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(connection.get(), &address->generic, address->GetSize()) != 0) {
    return MakeErrnoError("{} does not listen on {}", component.GetName(), layout.GetAddress(component));
  }
  if (component.kind != Component::Kind::kNode) return {};
  const auto switches = MapFaultSwitches(layout.GetFaultFile(component));
  if (!switches.ok() || !(*switches)->is_opening_store) return switches.status();
  return MakeError(StatusCode::kUnavailable, "{} is still opening its store", component.GetName());
}

// An index server never syncs its write-ahead logs, and RocksDB syncs each other file before it uses it.
Status DamageIndexLogs(const fs::path& directory, uint64_t seed) {
  const Result<std::vector<fs::path>> paths = ListDirectory(directory);
  KASKADE_RETURN_IF_ERROR(paths.status());
  std::mt19937_64 random(seed);
  for (const fs::path& path : *paths) {
    if (path.extension() == ".log") KASKADE_RETURN_IF_ERROR(DamageUnsyncedBytes(path, /*synced_size=*/0, random));
  }
  return {};
}

}  // namespace

std::vector<Process> FindProcesses(const ClusterLayout& layout, std::span<const Component> components) {
  std::vector<Process> processes;
  for (const Component component : components) {
    if (std::optional<Process> process = layout.FindProcess(component)) processes.push_back(std::move(*process));
  }
  return processes;
}

Status FinishPowerLoss(const ClusterLayout& layout, std::span<const Component> components) {
  std::vector<Component> unpowered(components.begin(), components.end());
  std::erase_if(unpowered, [&](Component component) { return !fs::exists(layout.GetPowerLossFile(component)); });
  TerminateProcesses(FindProcesses(layout, unpowered), SIGKILL, kStopTimeout);
  for (const Component component : unpowered) {
    const bool is_node = component.kind == Component::Kind::kNode;
    if ((is_node || component.kind == Component::Kind::kIndex) && fs::exists(layout.GetDataDirectory(component))) {
      uint64_t seed = 0;
      std::ifstream(layout.GetPowerLossFile(component)) >> seed;
      KASKADE_RETURN_IF_ERROR(
          (is_node ? SimulatePowerLoss : DamageIndexLogs)(layout.GetDataDirectory(component), seed));
    }
    fs::remove(layout.GetProofFile(component));
    fs::remove(layout.GetProofFile(component) += ".witness");
    fs::remove(layout.GetPowerLossFile(component));
  }
  return {};
}

Status ClearFaultSwitches(const ClusterLayout& layout, Component component) {
  const auto switches = MapFaultSwitches(layout.GetFaultFile(component));
  if (!switches.ok()) return switches.status();
  (*switches)->sync_delay_us = 0;
  (*switches)->drop_incoming = false;
  (*switches)->drop_outgoing = false;
  (*switches)->disk_full = false;
  (*switches)->drop_peer_messages = false;
  (*switches)->accuse_peers = false;
  (*switches)->network_delay_us = 0;
  (*switches)->link_kbit_per_s = 0;
  (*switches)->block_syncs = false;
  (*switches)->is_opening_store = false;
  (*switches)->ages_store = false;
  (*switches)->steal_permille = 0;
  return {};
}

Status StartComponents(const ClusterLayout& layout, std::span<const Component> components,
                       std::vector<StartedProcess>& started, bool detects_wiped_etcd) {
  KASKADE_RETURN_IF_ERROR(FinishPowerLoss(layout, components));
  // These need the other members, so they start last.
  const std::vector<Component> wiped_members =
      detects_wiped_etcd ? FindWipedEtcdMembers(layout, components) : std::vector<Component>();
  const auto is_wiped = [&](Component component) { return std::ranges::count(wiped_members, component) != 0; };
  std::vector<Component> ordered(components.begin(), components.end());
  std::ranges::stable_partition(ordered, std::not_fn(is_wiped));
  for (const Component component : ordered) {
    KASKADE_RETURN_IF_ERROR(CreateComponentDirectory(layout, component));
    KASKADE_RETURN_IF_ERROR(ClearFaultSwitches(layout, component));
    if (const std::optional<Process> running = layout.FindProcess(component)) {
      running->SendSignal(SIGCONT);
      continue;
    }
    Result<Process> process = SpawnComponent(layout, component, is_wiped(component));
    if (!process.ok()) return process.status();
    // A node runs for about 50 us at a time, so preempting it only adds task switches (journal/wake-ups.md).
    if (component.kind == Component::Kind::kNode && IsMachineOversubscribed(layout)) process->DisablePreemption();
    started.push_back({component, std::move(*process)});
  }
  return {};
}

Status WaitWhileRunning(const ClusterLayout& layout, std::span<const StartedProcess> started, Duration timeout,
                        const std::function<Status()>& poll) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const Status status = poll();
    for (const auto& [component, process] : started) {
      if (!process.HasExited()) continue;
      const fs::path directory = layout.GetDirectory(component);
      return MakeError(StatusCode::kIoError, "{} exited; {}/log ends with:\n{}", component.GetName(),
                       directory.string(), ReadLogTail(directory));
    }
    if (status.ok()) return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return status.AddContext(fmt::format("timeout after {} s", timeout / 1s));
    }
    std::this_thread::sleep_for(20ms);
  }
}

Status WaitUntilListening(const ClusterLayout& layout, std::span<const StartedProcess> started) {
  size_t listening_count = 0;
  return WaitWhileRunning(layout, started, 120s, [&]() -> Status {
    for (; listening_count < started.size(); ++listening_count) {
      KASKADE_RETURN_IF_ERROR(CheckReadiness(layout, started[listening_count].component));
    }
    return {};
  });
}

Status CatchFileErrors(const std::function<Status()>& function) {
  try {
    return function();
  } catch (const fs::filesystem_error& error) {
    return {StatusCode::kIoError, error.what()};
  }
}

}  // namespace kaskade
