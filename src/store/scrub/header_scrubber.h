#pragma once

#include "store/disk/store_state.h"

namespace kaskade {

// Rewrites the identity, its backup and the sync mark from memory, once in each scrub interval. Only a start reads
// them, and a read now would see the page cache. For the node's thread only.
class HeaderScrubber {
 public:
  explicit HeaderScrubber(StoreState& state) : state_(state) {}

  // Call it before the first Poll.
  void SetFirstDelay(Duration delay) { pass_delay_ = delay; }
  // Starts a pass if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  StoreState& state_;
  TimePoint next_pass_time_ = kNever;
  Duration pass_delay_{};
};

}  // namespace kaskade
