#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/cluster_observer.h"
#include "bench/fault_state.h"
#include "bench/workload.h"

namespace kaskade {

// Runs a workload's faults on time, with their probes. Each fault runs on its own thread, and waits only for earlier
// faults on the same processes, and for the signals of those with the same time.
class FaultDriver {
 public:
  // If `layout` is null, someone else injects the faults, and this only probes and records them. The references must
  // outlive this object.
  FaultDriver(const Workload& workload, const ClusterLayout* layout, ClusterObserver& observer, Prober& prober);

  // Checks that the cluster has every target.
  Status Validate() const;
  void Start(uint64_t load_start_ns);
  // Returns the error of the first fault that failed. Thread-safe.
  Status GetStatus() const;
  // Drops the faults that are due after `load_end_ns`, and waits for the others.
  void Finish(uint64_t load_end_ns);

  // The following require Finish.

  // Records each process that has ended although no fault ended it.
  void CheckAllProcesses();
  // Whether no node is faulted and the monitors have a quorum.
  bool CanBecomeClean() const;
  // Ends all faults if they leave some group, or the monitors, without a quorum, or the gateway unusable.
  Status RestoreQuorums();

 private:
  void RunSchedule(uint64_t load_start_ns, const std::stop_token& stop);
  // Call it for the faults in their order, since it counts the nodes that they add.
  std::vector<NodeId> ResolveNodes(const Fault& fault);
  void Launch(FaultRecord record);
  void LaunchSplit(FaultRecord record);
  Status Execute(const ClusterLayout& layout, FaultRecord record, const std::vector<Component>& components,
                 std::promise<void>& injected);
  void CheckProcesses(const ClusterLayout& layout, const std::vector<Component>& components);
  void RecordStatus(const Fault& fault, const Status& status);
  bool HasMonitorQuorum() const;

  const Workload& workload_;
  ClusterObserver& observer_;
  Prober& prober_;

  mutable std::mutex mutex_;  // For the next two.
  FaultState state_;
  Status status_;

  // These belong to the scheduling thread.
  std::optional<ClusterLayout> layout_;     // It grows with each addition of nodes. Faults run on copies.
  std::vector<std::vector<NodeId>> racks_;  // In the order of their lowest node.
  NodeId next_added_node_ = 0;
  std::map<Component, std::shared_future<void>> last_completions_;
  std::pair<uint64_t, std::shared_future<void>> last_injection_;  // With its planned time.
  std::vector<std::shared_future<void>> completions_;

  std::atomic<uint64_t> load_end_ns_ = kNeverNs;
  std::jthread scheduler_;
};

}  // namespace kaskade
