#pragma once

#include <map>

#include "disk_store/blob_store.h"
#include "disk_store/checkpointer.h"
#include "disk_store/store_state.h"

namespace kaskade {

// Reads every payload that the index refers to, at a bounded rate, and marks the damaged ones as missing. A pass starts
// after DiskStoreOptions::scrub_interval, or at once when damage is suspected, and continues across restarts. The index
// lacks the log tails, so after suspected damage another pass follows when the tails of that moment are applied.
class Scrubber {
 public:
  Scrubber(StoreState& state, Checkpointer& checkpointer, BlobStore& blobs)
      : state_(state), checkpointer_(checkpointer), blobs_(blobs) {}

  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  struct StepResult;

  void RecordSuspectTails();
  // Returns true once, when the last of `suspect_tails_` is applied or dropped.
  bool HaveSuspectTailsBeenApplied();
  // Moves the cursor to the start of the first group after `instance`, or ends the pass.
  void AdvanceToNextGroup(GroupInstance instance);
  void FinishStep(TimePoint start_time, const StepResult& result);

  StoreState& state_;
  Checkpointer& checkpointer_;
  BlobStore& blobs_;
  bool running_ = false;
  Generation required_generation_ = 0;  // The pass waits until the index holds the records that existed at its start.
  TimePoint next_step_time_;
  TimePoint next_pass_time_ = kNever;
  std::map<GroupId, LogIndex> suspect_tails_;  // The last index of each.
};

}  // namespace kaskade
