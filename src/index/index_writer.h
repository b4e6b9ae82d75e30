#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "index/row_updates.h"

namespace kaskade {

// Rule I1, on the event loop: collects what the cursors have passed, and writes it in order, one batch at a time.
// Between batches it sweeps the rows that resets have made stale.
class IndexWriter {
 public:
  // Counts batches.
  using Sequence = uint64_t;

  IndexWriter(const IndexOptions& options, RowStore& store, TaskRunner& runner, StoredIndex index);

  // Returns the stored cursor of each of `ranges` or of its ancestor, or a new one. It resets those of a former slice.
  // Call it once.
  std::vector<FeedCursor> AssignRanges(std::span<const HashRange> ranges);
  // Rule F5: replaces the stored cursor of `parent` by `children`, which partition it.
  void SplitCursor(HashRange parent, std::span<const FeedCursor> children);
  // Returns the first generation that its range had, or 0. The caller must give the range to other cursors at once.
  Generation RemoveCursor(HashRange range);
  // Records that `cursor` has taken `step`.
  void AddStep(const FeedCursor& cursor, const FeedStep& step);

  // A scan includes all steps so far once the written sequence has reached the current one.
  Sequence GetCurrentSequence() const { return started_sequence_ + (batch_.cursors.empty() ? 0 : 1); }
  Sequence GetWrittenSequence() const { return written_sequence_; }
  size_t GetBacklogBytes() const { return batch_bytes_ + running_bytes_; }
  uint64_t GetRecordCount() const { return record_count_; }
  Generation GetGeneration() const { return generation_; }
  // The result never changes, and may be read on any thread.
  const std::shared_ptr<const StaleRanges>& GetStaleRanges();
  // Not ok once the store has failed. Nothing is written after that.
  const Status& GetStatus() const { return status_; }

  // Starts a sweep unless one runs or no row is stale. Requires: each cursor has been complete since its last reset,
  // because scans that have already been released still read the rows from before it.
  void StartSweep();
  void Poll();

 private:
  struct Sweep {
    std::shared_ptr<const StaleRanges> ranges;
    Generation generation = 0;
    Sequence sequence = 0;  // Its resets, and the rows that replace stale ones, are stored before its first step.
    std::string next_key{kObjectSpace};
  };

  void StartBatch();
  void StartSweepStep();

  const IndexOptions& options_;
  RowStore& store_;
  TaskRunner& runner_;
  IndexHeader header_;
  std::vector<StoredCursor> loaded_cursors_;           // Until AssignRanges.
  std::map<HashRange, Generation> first_generations_;  // Of the ranges with stale rows.
  std::shared_ptr<const StaleRanges> stale_ranges_;    // Null while it is outdated.
  Generation generation_ = 0;
  IndexBatch batch_;
  size_t batch_bytes_ = 0;
  size_t running_bytes_ = 0;
  Sequence started_sequence_ = 0;
  Sequence written_sequence_ = 0;
  uint64_t record_count_ = 0;
  std::optional<Sweep> sweep_;
  bool is_running_ = false;
  bool is_sweep_next_ = false;
  Status status_;
};

}  // namespace kaskade
