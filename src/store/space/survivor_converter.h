#pragma once

#include <optional>
#include <vector>

#include "store/disk/store_state.h"
#include "store/space/space_monitor.h"

namespace kaskade {

// Has garbage collection rewrite the survivor segments from before cluster version 2, one at a time and at the scrub's
// rate. Their survivors have no proof of commit, and those of release 0244dab no checksum, so a salvage cannot serve
// them without the index. For the node's thread only.
class SurvivorConverter {
 public:
  SurvivorConverter(StoreState& state, const SpaceMonitor& space) : state_(state), space_(space) {}

  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  std::vector<SegmentId> ListSurvivorSegments() const;
  // Whether the copy of `segment` leaves the store far from its reserve, even before a checkpoint frees the original.
  bool HasSpaceForCopy(const Segment& segment) const;
  void ConvertSegment(TimePoint now, SegmentId id, uint64_t segment_bytes);

  StoreState& state_;
  const SpaceMonitor& space_;
  std::optional<std::vector<SegmentId>> pending_segments_;  // In descending order. Listed by the first Poll.
  SegmentId marked_segment_ = 0;
  TimePoint collection_deadline_;  // Of `marked_segment_`, which may have an unreadable payload.
  TimePoint next_step_time_;
  bool is_running_ = false;
};

}  // namespace kaskade
