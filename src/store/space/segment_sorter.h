#pragma once

#include <memory>
#include <set>

#include "store/space/garbage_collector.h"

namespace kaskade {

// Has garbage collection copy the payloads of cold segments to sorted ones, in the order of their groups and indexes,
// so that a rebuild reads a group in large runs (journal/cold-layout.md). It takes consecutive segments of together
// DiskStoreOptions::sort_window_bytes, and lists their payloads in steps on a collector thread, which also brings them
// into the page cache. For the node's thread only.
class SegmentSorter {
 public:
  SegmentSorter(StoreState& state, GarbageCollector& collector, const SpaceMonitor& space)
      : state_(state), collector_(collector), space_(space) {}

  // Starts the next step if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  // Whether its last search found nothing to sort.
  bool IsIdle() const { return is_idle_; }

 private:
  struct Window;

  // Returns null if too little is cold, or if the copies do not fit.
  std::shared_ptr<Window> ChooseWindow() const;
  void StartStep(TimePoint now);

  StoreState& state_;
  GarbageCollector& collector_;
  const SpaceMonitor& space_;
  std::shared_ptr<Window> window_;  // Being listed.
  bool is_running_ = false;
  bool is_idle_ = false;
  TimePoint next_step_time_;
  // SegmentTable::written_bytes at the last two ends of a sort delay. The segments before the older one are cold.
  uint64_t cold_bytes_ = 0;
  uint64_t next_cold_bytes_ = 0;
  std::optional<TimePoint> aging_time_;
  std::set<SegmentId> damaged_segments_;  // They are left to garbage collection.
};

}  // namespace kaskade
