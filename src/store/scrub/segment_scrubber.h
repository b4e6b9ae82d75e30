#pragma once

#include <vector>

#include "store/disk/store_state.h"

namespace kaskade {

// Verifies the headers and operations of all batches at the scrub's rate and interval, and has garbage collection
// replace each segment with a damaged one. A salvage needs them, and the scrub of the payloads does not read them. For
// the node's thread only.
class SegmentScrubber {
 public:
  explicit SegmentScrubber(StoreState& state) : state_(state) {}

  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  void StartPass();

  StoreState& state_;
  std::vector<Location> pending_positions_;  // The next batch of each segment that this pass has not finished.
  bool running_ = false;
  TimePoint next_step_time_;
  TimePoint next_pass_time_ = kNever;
};

}  // namespace kaskade
