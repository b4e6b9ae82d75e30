#pragma once

#include "store/space/space_monitor.h"

namespace kaskade {

// Returns surplus spare segments and the spare pages of packs to the file system, in small steps. Freeing blocks may
// make the disk discard them, which delays syncs, so it takes little of the time while the store is written and has
// enough other space (journal/packed-blobs.md). For the node's thread only.
class SpareReclaimer {
 public:
  SpareReclaimer(StoreContext& context, const SpaceMonitor& space) : context_(context), space_(space) {}

  // Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  StoreContext& context_;
  const SpaceMonitor& space_;
  bool running_ = false;
  TimePoint step_time_;  // When the last step started.
  Duration step_duration_{};
  bool has_reclaimed_ = true;
};

}  // namespace kaskade
