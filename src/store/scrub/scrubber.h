#pragma once

#include <map>

#include "store/blob/blob_store.h"
#include "store/disk/store_state.h"
#include "store/index/checkpointer.h"
#include "store/scrub/scrub_coverage.h"

namespace kaskade {

// Returns the time from the start of a scrub step to the start of the next one. The step has counted `step_bytes` in
// `step_duration`, and its pass has `total_bytes` to read.
Duration ComputeScrubStepInterval(const DiskStoreOptions& options, uint64_t total_bytes, bool follows_damage,
                                  uint64_t step_bytes, Duration step_duration);

// Reads every payload that the index refers to, within DiskStoreOptions::scrub_period, and marks the damaged ones as
// missing. A pass starts after DiskStoreOptions::scrub_interval, or at once when damage is suspected, and continues
// across restarts. The index lacks the log tails, so after suspected damage another pass follows when the tails of that
// moment are applied.
class Scrubber {
 public:
  Scrubber(StoreState& state, Checkpointer& checkpointer, BlobStore& blobs)
      : state_(state), checkpointer_(checkpointer), blobs_(blobs) {}

  // Continues where the previous process stopped. Call it before the first Poll.
  void LoadCursor();
  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  ScrubProgress GetProgress() const;
  LogIndex GetScrubbedIndex(GroupId group) const {
    return coverage_.GetScrubbedIndex(state_, group, ReadSystemClock().unix_us);
  }

 private:
  struct StepResult;

  void SaveCursor();
  void RecordSuspectTails();
  // Returns true once, when the last of `suspect_tails_` is applied or dropped.
  bool HaveSuspectTailsBeenApplied();
  // Moves the cursor to the start of the first group after `instance`, or ends the pass.
  void AdvanceToNextGroup(GroupInstance instance);
  uint64_t CountPayloadBytes() const;
  void FinishStep(TimePoint start_time, const StepResult& result);

  StoreState& state_;
  Checkpointer& checkpointer_;
  BlobStore& blobs_;
  ScrubCoverage coverage_;
  ScrubProgress totals_;
  bool running_ = false;
  bool follows_damage_ = false;  // The current pass.
  uint64_t total_bytes_ = 0;     // The most that the store has held during the current pass.
  TimePoint next_count_time_;
  Generation required_generation_ = 0;  // The pass waits until the index holds the records that existed at its start.
  TimePoint next_step_time_;
  TimePoint next_pass_time_ = kNever;
  std::map<GroupId, LogIndex> suspect_tails_;  // The last index of each.
  uint64_t completion_count_ = 0;              // Of `blobs_`, at the start of the running step.
};

}  // namespace kaskade
