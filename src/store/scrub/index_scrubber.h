#pragma once

#include "store/index/index_directory.h"
#include "store/space/space_monitor.h"

namespace kaskade {

// Verifies every byte of the index's files and manifests at the scrub's rate and interval, and rewrites those that are
// damaged, deleted or, while there is space, without redundancy. A file in which a read met damage goes first. For the
// node's thread only.
class IndexScrubber {
 public:
  IndexScrubber(IndexDirectory& directory, const SpaceMonitor& space) : directory_(directory), space_(space) {}

  // Call it before the first Poll.
  void SetFirstDelay(Duration delay) { pass_delay_ = delay; }
  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  // Adds the IDs of all files to `pending_ids_`, or only those that are known to need a rewrite.
  void AddPendingIds(bool adds_all);
  // Runs on the compaction thread, the only one that deletes files. Returns the bytes that it verified.
  Result<uint64_t> RunStep(uint64_t id, bool adds_parity) const;
  bool HasSpaceForParity() const { return space_.state() == SpaceState::kNormal && !space_.IsShort(); }

  IndexDirectory& directory_;
  const SpaceMonitor& space_;
  std::vector<uint64_t> pending_ids_;  // The last is next.
  bool running_ = false;
  TimePoint next_check_time_;
  TimePoint next_step_time_;
  TimePoint next_pass_time_ = kNever;
  Duration pass_delay_{};
};

}  // namespace kaskade
