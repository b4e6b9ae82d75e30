#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "store/disk/store_state.h"
#include "store/index/checkpointer.h"
#include "store/index/index_compactor.h"
#include "store/index/prefetcher.h"
#include "store/space/space_monitor.h"
#include "store/space/survivor_candidates.h"

namespace kaskade {

// Copies the live payloads of old segments with much garbage to survivor segments, in steps that alternate between
// a collector thread and the node's thread. Relocations are not journaled: the checkpoint that saves them is also
// the one that deletes the victim. A victim with anything unreadable or damaged stays. Later attempts find its payloads
// through the records instead of its batches, and succeed when all of them have been copied or replaced.
class GarbageCollector {
 public:
  GarbageCollector(StoreState& state, Prefetcher& prefetcher, Checkpointer& checkpointer,
                   const IndexCompactor& compactor, const SpaceMonitor& space)
      : state_(state), prefetcher_(prefetcher), checkpointer_(checkpointer), compactor_(compactor), space_(space) {}

  // Starts on a victim if there is too much garbage. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  bool IsIdle() const { return CountRunningWorkers() == 0 && state_.CountFreeingBytes() == 0; }

  // Whether the segment is closed, intact as far as is known, and not being collected.
  bool MaySort(SegmentId id) const;
  // Copies the live `candidates`, which are all payloads of `victims`, to sorted segments in their order, slowly and
  // beside the other work. It gives up when space is short. Requires: !IsSorting().
  void StartSort(std::set<SegmentId> victims, std::vector<SurvivorCandidate> candidates);
  bool IsSorting() const { return sort_.has_value(); }

 private:
  struct Step;
  // Collects one victim at a time. Several run at once, since each spends most of its time waiting.
  struct Worker {
    bool IsWritingTo(SegmentId id) const { return id == GetSegment(survivor_ends[IsSortedSegment(id) ? 1 : 0]); }
    void CloseSegment(SegmentId id) {
      if (IsWritingTo(id)) survivor_ends[IsSortedSegment(id) ? 1 : 0] = 0;
    }

    SegmentId victim = 0;  // 0 while it is idle.
    // In an unsorted and in a sorted segment. 0 if its next survivor starts one.
    std::array<Location, 2> survivor_ends{};
  };
  struct Sort {
    bool IsFinished() const { return next_index == candidates.size(); }

    std::set<SegmentId> victims;
    std::vector<SurvivorCandidate> candidates;
    size_t next_index = 0;
    bool is_running = false;
    TimePoint step_time;        // When the latest step started, by the caller of Poll,
    TimePoint step_clock_time;  // and by the system's clock.
    TimePoint next_step_time;
  };
  struct Failure {
    Duration retry_delay{};
    bool is_absent = false;               // The file, so the attempt need not read the records.
    std::optional<TimePoint> retry_time;  // Set by the next Poll.
  };
  struct UnsyncedFile {
    std::shared_ptr<File> file;
    Generation generation = 0;  // Of the checkpoint that syncs it.
  };

  // Considers only segments whose survivors fit on the disk and leave room for a checkpoint.
  std::optional<SegmentId> ChooseVictim(TimePoint now) const;
  // Whether the disk has room for `bytes` of survivors, and for the checkpoint that follows.
  bool HasSpaceForSurvivors(uint64_t bytes) const;
  bool IsPostponed(TimePoint now, SegmentId id, const Segment& segment) const;
  // Whether a worker is collecting the segment or adding survivors to it.
  bool IsInUse(SegmentId id) const;
  bool IsOpen(SegmentId id) const;
  // Returns false if there is no victim for now.
  bool StartWorker(TimePoint now, Worker& worker);
  void RequestCheckpoint(TimePoint now, bool is_short);
  size_t CountRunningWorkers() const;
  void StartVictim(Worker& worker);
  void LoadSegment(SegmentId segment);
  void StartStep(const std::shared_ptr<Step>& step);
  void FinishStep(const std::shared_ptr<Step>& step);
  // Continues with the candidates in `step->next`, or finishes the victim.
  void ContinueVictim(const std::shared_ptr<Step>& step);
  TimePoint PollSort(TimePoint now, bool is_short);
  void FinishSortStep(const Step& step);
  void KeepSortVictim(SegmentId id);
  void DropSort();
  // Drops the candidates that the tail and the cache show to be dead.
  void FilterCandidates(Step& step) const;

  StoreState& state_;
  Prefetcher& prefetcher_;
  Checkpointer& checkpointer_;
  const IndexCompactor& compactor_;
  const SpaceMonitor& space_;
  std::optional<SegmentId> loaded_segment_;  // By the latest LoadSegment.
  std::map<SegmentId, Failure> failures_;
  // The kernel may forget a writeback error of a file that nobody holds open.
  std::map<SegmentId, UnsyncedFile> unsynced_files_;
  std::array<Worker, StoreContext::kCollectorThreadCount> workers_;
  Worker sort_worker_;
  std::optional<Sort> sort_;
  bool has_excess_garbage_ = false;  // Otherwise only damaged segments are collected.
  bool disk_was_full_ = false;
  TimePoint retry_time_;
};

}  // namespace kaskade
