#pragma once

#include <atomic>
#include <map>

#include "store/blob/blob_store.h"
#include "store/disk/store_state.h"
#include "store/index/checkpointer.h"
#include "store/index/prefetcher.h"
#include "store/scrub/scrub_coverage.h"
#include "store/scrub/scrub_step.h"

namespace kaskade {

// Returns the time from the start of a scrub step to the start of the next one. The step has counted `step_bytes` in
// `step_duration`, and its pass has `total_bytes` to read.
Duration ComputeScrubStepInterval(const DiskStoreOptions& options, uint64_t total_bytes, bool follows_damage,
                                  uint64_t step_bytes, Duration step_duration);

// Reads every payload and every batch within DiskStoreOptions::scrub_period, marks the damaged payloads as missing, and
// has garbage collection replace the segments with a damaged batch. A pass starts after
// DiskStoreOptions::scrub_interval, or at once when damage is suspected, and continues across restarts. The index lacks
// the log tails, so after suspected damage another pass follows when the tails of that moment are applied.
class Scrubber {
 public:
  Scrubber(StoreState& state, Checkpointer& checkpointer, Prefetcher& prefetcher, BlobStore& blobs)
      : state_(state), checkpointer_(checkpointer), prefetcher_(prefetcher), blobs_(blobs) {}

  // Continues where the previous process stopped. Call it before the first Poll. Returns the time until the next pass
  // is due, which also holds for the index and the headers.
  Duration LoadCursor();
  // Writes the cursor if the stop of the maintenance pool has dropped a write of it. Call it after that stop.
  void FinishSaves();
  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  // Call it after the fork of `parent`, which had `parent_instance`.
  void HandleFork(GroupInstance parent_instance, GroupId parent);
  ScrubProgress GetProgress() const;
  LogIndex GetScrubbedIndex(GroupId group) const {
    return coverage_.GetScrubbedIndex(state_, group, ReadSystemClock().unix_us);
  }

 private:
  void SaveCursor();
  std::string EncodeCursor() const;
  void RecordSuspectTails();
  // Returns true once, when the last of `suspect_tails_` is applied or dropped.
  bool HaveSuspectTailsBeenApplied();
  // Moves the cursor to the start of the first group with blobs after `instance`, or to the packs.
  void AdvanceToNextGroup(GroupInstance instance);
  // Moves the cursor to the next bytes of a segment and returns that segment's end, or ends the pass and returns 0.
  Location SeekNextBatch();
  ScrubStep MakeStep(Location segment_end) const;
  uint64_t CountPayloadBytes() const;
  void FinishStep(TimePoint start_time, const ScrubStep& step);
  void CheckSuspectPayload(const ScrubStep::SuspectPayload& suspect);
  // Runs `mark`, which marks a payload as missing. What this pass finds is no reason for another pass.
  void ReportDamage(const std::function<void()>& mark);

  StoreState& state_;
  Checkpointer& checkpointer_;
  Prefetcher& prefetcher_;
  BlobStore& blobs_;
  ScrubCoverage coverage_;
  ScrubProgress totals_;
  bool running_ = false;
  std::atomic<size_t> queued_save_count_ = 0;
  size_t pending_suspect_count_ = 0;
  // Those that the pass has still to read, the next one last. Later ones hold no payload that it must verify, since
  // garbage collection verifies what it copies.
  std::optional<std::vector<SegmentId>> pending_segments_;
  bool follows_damage_ = false;  // The current pass.
  uint64_t total_bytes_ = 0;     // The most that the store has held during the current pass.
  TimePoint next_count_time_;
  Generation required_generation_ = 0;  // The pass waits until the index holds the records that existed at its start.
  // No segment is replaced before it. After a salvage, the journal's operations may be needed for another one.
  std::optional<TimePoint> replacement_time_;
  TimePoint next_step_time_;
  TimePoint next_pass_time_ = kNever;
  Duration pass_delay_{};
  TimePoint first_save_time_ = kNever;  // For a store without a stored pass. The first Poll replaces TimePoint::min().
  std::map<GroupId, LogIndex> suspect_tails_;  // The last index of each.
  uint64_t completion_count_ = 0;              // Of `blobs_`, at the start of the running step.
};

}  // namespace kaskade
