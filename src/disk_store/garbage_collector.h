#pragma once

#include <memory>
#include <optional>

#include "disk_store/checkpointer.h"
#include "disk_store/index_compactor.h"
#include "disk_store/space_monitor.h"
#include "disk_store/store_state.h"

namespace kaskade {

// Copies the live payloads of old segments with much garbage to survivor segments, in steps that alternate between
// the maintenance thread and the node's thread. Relocations are not journaled: the checkpoint that saves them is also
// the one that deletes the victim.
class GarbageCollector {
 public:
  GarbageCollector(StoreState& state, Checkpointer& checkpointer, const IndexCompactor& compactor,
                   const SpaceMonitor& space)
      : state_(state), checkpointer_(checkpointer), compactor_(compactor), space_(space) {}

  // Starts on a victim if there is too much garbage. Returns the next deadline.
  TimePoint Poll(TimePoint now);

 private:
  struct Step;

  // Considers only segments whose survivors fit on the disk and leave room for a checkpoint.
  std::optional<SegmentId> ChooseVictim(std::optional<SegmentId> excluded) const;
  void LoadSegment(SegmentId segment);
  void StartStep(const std::shared_ptr<Step>& step);
  void FinishStep(const std::shared_ptr<Step>& step);
  // Drops the candidates that the tail and the cache show to be dead.
  void FilterCandidates(Step& step) const;

  StoreState& state_;
  Checkpointer& checkpointer_;
  const IndexCompactor& compactor_;
  const SpaceMonitor& space_;
  std::optional<SegmentId> loaded_segment_;  // By the latest LoadSegment.
  bool running_ = false;
  bool disk_was_full_ = false;
  TimePoint retry_time_;
  Location survivor_end_ = 0;  // 0 if the next survivor starts a segment.
};

}  // namespace kaskade
