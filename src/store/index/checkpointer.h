#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "store/disk/store_state.h"
#include "store/index/checkpoint_job.h"
#include "store/store.h"

namespace kaskade {

// Decides when to checkpoint, and moves the state between the node's thread and the job. One job runs at a time.
class Checkpointer {
 public:
  // `store` owns `state`, and takes the time floors. Without it, no tombstone is purged.
  Checkpointer(StoreState& state, Store* store) : state_(state), store_(store) {}

  // Starts a checkpoint if one is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  // Has a checkpoint start by `deadline`, or as soon after it as the running one ends.
  void Request(TimePoint deadline) { deadline_ = std::min(deadline_, deadline); }

  // Runs a checkpoint on the calling thread. For the start, while no background work is running.
  void RunNow();

  // Whether changes accumulate much faster than checkpoints commit them.
  bool IsBacklogged() const;
  // Whether they have reached the most that memory may hold.
  bool HasMaxChanges() const;
  // Whether the index holds all changes.
  bool IsIdle() const { return !running_ && state_.totals.change_count == 0; }
  // Whether a checkpoint would look for tombstones to purge.
  bool CanPurgeTombstones() const;

 private:
  bool HasChangesFor(uint64_t checkpoint_count) const;
  LogIndex GetPurgeLimit(const CheckpointedGroup& group) const;
  bool CanSeparateSources() const;
  void StartJob(bool separates_sources);
  std::shared_ptr<CheckpointJob> CaptureJob(bool separates_sources);
  void CaptureSegments(CheckpointJob& job);
  void CaptureGroup(GroupStorage& group, CheckpointJob& job);
  void CaptureRemovals(CheckpointJob& job);
  void FinishJob(CheckpointJob& job);
  void ApplyCountChanges(const CheckpointJob& job);
  void PurgeTombstones(GroupStorage& group, const GroupChanges& changes);

  StoreState& state_;
  Store* const store_;
  TimePoint deadline_ = kNever;
  bool running_ = false;
  std::atomic<uint64_t> unprocessed_change_count_ = 0;  // Of the running job, which lowers it.
  TimePoint start_time_;
  TimePoint step_time_;  // On the clock of Poll: when the last job with a step of a separation started.
  Duration step_duration_{};
};

}  // namespace kaskade
