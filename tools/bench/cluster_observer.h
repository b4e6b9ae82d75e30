#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "admin/admin_client.h"
#include "bench/fault_state.h"
#include "bench/prober.h"
#include "bench/run_record.h"

namespace kaskade {

// Records a cluster's map changes, health and recovery during a run. Thread-safe.
class ClusterObserver {
 public:
  // Blocks until it has a map with groups. With `shared_clock`, the monitors run on this machine and their commit times
  // are used; otherwise an epoch counts as committed when it arrives.
  Status Connect(const Config& config, bool shared_clock);

  // `prober` must stay valid until FinishRecording. With `infer_faults`, nodes that go down or up count as faults.
  void StartRecording(Prober& prober, bool infer_faults);
  ClusterRecord FinishRecording();

  ClusterMap CopyMap() const;
  bool HasNodes(const std::vector<NodeId>& nodes) const;
  // Splits the present leaves of `groups`, also if they are not clean.
  Status SplitGroups(const std::vector<AffectedGroup>& groups);
  // Returns the latest known leader without a request, so that a fault is not delayed.
  Result<uint32_t> GetLeader() const;
  // Reads the counters of `nodes` out of turn, since a fault is about to make them unreachable.
  void RequestCounters(const std::vector<NodeId>& nodes);
  void AddFault(FaultRecord fault);
  void AddUnexpectedExit(std::string description);
  // Returns whether the cluster became clean within `timeout`.
  bool WaitUntilClean(Duration timeout);

 private:
  // For one fault: the commit index that each group must reach on the fault's nodes.
  using CatchUpGoals = std::map<GroupId, LogIndex>;

  struct CounterReading {
    uint64_t time_ns = 0;
    Incarnation incarnation = 0;
    std::optional<NodeCounters> counters;  // Nothing before the first reading, which is the baseline.
  };

  void HandleDelta(const MapDelta& delta);
  void RecordChanges(const MapDelta& delta);
  void RecordMove(const RowChange& change, uint64_t time_ns);
  void RecordFinalPlacement();
  void InferFault(const NodeEvent& event);
  void PollHealth();
  // Returns the requested nodes, and the next few of those without a fault.
  std::vector<NodeId> TakeNodesToPoll();
  std::vector<NodeId> ListNodes(bool faulted_only) const;
  void PollCounters(const std::vector<NodeId>& nodes, Duration timeout);
  void PollCatchUp();
  CatchUpGoals QueryGoals(const FaultRecord& fault);
  bool HasReachedGoals(const FaultRecord& fault, const CatchUpGoals& goals);

  bool shared_clock_ = false;
  mutable std::mutex mutex_;  // For the fields up to the empty line.
  ClusterMap map_;
  Prober* prober_ = nullptr;  // Set while recording.
  ClusterRecord record_;
  std::optional<uint32_t> leader_;
  FaultState fault_state_;
  std::vector<std::pair<uint64_t, NodeId>> primary_losses_;  // The recent ones, with their times in nanoseconds.
  std::vector<CounterReading> readings_;                     // By node.
  std::vector<NodeId> requested_nodes_;
  NodeId next_polled_node_ = 0;

  // Each belongs to the thread that polls it.
  std::map<size_t, CatchUpGoals> catch_up_goals_;  // By index into the record's faults.
  size_t next_fault_index_ = 0;

  std::unique_ptr<AdminClient> admin_;
  std::vector<std::jthread> pollers_;
};

}  // namespace kaskade
