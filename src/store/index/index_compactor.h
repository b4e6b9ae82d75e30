#pragma once

#include <span>
#include <string>
#include <vector>

#include "store/index/index_directory.h"
#include "store/space/space_monitor.h"

namespace kaskade {

// Merges the index's runs by size tiers, in steps on the compaction thread. Each step writes one file and deletes the
// input files that it has passed, so a merge of any size needs little free space. A merge of newer runs interrupts one
// of older runs. For the node's thread only.
class IndexCompactor {
 public:
  IndexCompactor(StoreState& state, const SpaceMonitor& space)
      : state_(state), directory_(state.index.directory()), space_(space) {}

  // Starts a step if a merge is due and the step fits on the disk. Returns the next deadline.
  TimePoint Poll(TimePoint now);

  // Whether the index should not grow until a merge that is under way has advanced.
  bool IsBacklogged() const;
  // 0 while merges keep up with the checkpoints, and 1 when the number of runs is about to cause a backlog.
  double GetLag() const;
  // Whether no merge can advance.
  bool IsIdle() const { return !running_ && (merges_.empty() || !HasSpaceForStep()); }
  // An estimate of what merges will free while writes wait for space.
  uint64_t CountFreeingBytes() const { return merging_garbage_bytes_ + unmerged_garbage_bytes_; }

 private:
  struct Merge {
    uint64_t output_run_id = 0;
    std::vector<uint64_t> input_run_ids;
    bool includes_oldest_run = false;
    bool lacks_parity = false;  // Most of its input does.
    std::vector<GroupInstance> dropped_instances;
    std::string next_key;

    bool HasInput(const SortedRun& run) const;
    bool UsesRun(const SortedRun& run) const { return run.id == output_run_id || HasInput(run); }
  };

  // Unlike SpaceMonitor::IsShort, it stays true while garbage collection holds the free space at its target.
  bool IsNearlyFull() const {
    return space_.available_bytes() < space_.reserve_bytes() * 9 / 4 + space_.headroom_bytes();
  }
  bool IsReserveLow() const { return space_.available_bytes() < space_.reserve_bytes() * 3 / 4; }
  TimePoint PollMerges(TimePoint now);
  bool HasSpaceForStep() const;
  size_t CountStepFiles() const;
  // Adds a merge of the runs that are newer than all those being merged, if one is due.
  void PlanMerge(const IndexVersion& version);
  // Returns the bytes of newer runs from which on the oldest run is merged too.
  uint64_t GetMaxNewerBytes(uint64_t oldest_run_bytes) const;
  // Runs on the compaction thread, and advances `merge`. Returns whether that is complete.
  Result<bool> RunStep(Merge& merge, uint64_t max_file_bytes, size_t file_count, bool is_short);

  StoreState& state_;
  IndexDirectory& directory_;
  const SpaceMonitor& space_;
  std::vector<Merge> merges_;  // Incomplete ones, of the oldest runs first. A running step owns the last.
  bool running_ = false;
  bool disk_was_full_ = false;
  TimePoint retry_time_;
  uint64_t planned_version_id_ = 0;
  uint64_t planned_replaced_bytes_ = 0;
  bool has_merged_all_runs_ = false;  // Since the start. Until then the shrinkage of earlier checkpoints is unknown.
  uint64_t merging_garbage_bytes_ = 0;
  uint64_t unmerged_garbage_bytes_ = 0;  // That no merge under way covers.
  size_t run_count_ = 0;
  uint64_t waiting_bytes_ = 0;  // In the runs that are newer than the first of `merges_`.
};

}  // namespace kaskade
