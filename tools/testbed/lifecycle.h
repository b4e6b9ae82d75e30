#pragma once

// Starts and ends sets of a local cluster's processes.

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "testbed/cluster_layout.h"

namespace kaskade {

// Limit for a graceful stop, after which a process is killed.
inline constexpr Duration kStopTimeout = 15s;

struct StartedProcess {
  Component component;
  Process process;
};

// Returns the processes of `components` that exist, stopped ones included.
std::vector<Process> FindProcesses(const ClusterLayout& layout, std::span<const Component> components);

// Kills those of `components` that have lost power, and drops or tears their unsynced writes.
Status FinishPowerLoss(const ClusterLayout& layout, std::span<const Component> components);

// Clears the fault switches of `components`, resumes those that are paused, and starts those that are dead. Appends the
// latter to `started`, also on failure.
Status StartComponents(const ClusterLayout& layout, std::span<const Component> components,
                       std::vector<StartedProcess>& started, bool detects_wiped_etcd = true);

Status ClearFaultSwitches(const ClusterLayout& layout, Component component);

// Calls `poll` until it succeeds. Fails with its latest error after `timeout`, or with the end of the log as soon as
// one of `started` exits.
Status WaitWhileRunning(const ClusterLayout& layout, std::span<const StartedProcess> started, Duration timeout,
                        const std::function<Status()>& poll);

// Waits until each of `started` accepts connections, and each node has opened its store.
Status WaitUntilListening(const ClusterLayout& layout, std::span<const StartedProcess> started);

// Returns the result of `function`, or the std::filesystem error that it throws.
Status CatchFileErrors(const std::function<Status()>& function);

}  // namespace kaskade
