#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "store/blob/write_behind.h"
#include "store/disk/store_context.h"
#include "store/journal/journal_format.h"
#include "store/journal/sync_mark.h"

namespace kaskade {

// Collects operations into batches on the node's thread, and writes and syncs them in blocking tasks, whose
// thread is called the sync thread here.
class JournalWriter {
 public:
  // Continues a journal that is durable through `sequence`, and whose next batch belongs at `end`.
  JournalWriter(StoreContext& context, std::shared_ptr<File> sync_mark, Location end, Sequence sequence);
  ~JournalWriter() { Stop(); }

  // Makes all operations durable. Later tasks are dropped. Returns false if a full disk has prevented that.
  bool Stop();

  // Gives `operation` the next sequence and sets its payload's location.
  void Add(JournalOperation& operation, const Bytes& payload);
  Sequence RequestSync();
  // Passes the open batch to the sync thread if a sync is requested or the batch is old. Returns the next deadline.
  TimePoint Flush(TimePoint now);
  // Passes the open batch to the sync thread at once, so that a later RunAfterSync covers it.
  void SealBatch();
  // Starts a new segment, unless the current one is empty. The old one's file stays open until the next batch, which
  // can then use its blocks even if another program fills the disk.
  void SealSegment();

  // Has the sync thread sync all sealed batches and then run `task`. Thread-safe.
  void RunAfterSync(std::function<void()> task);

  // Writes the sync mark again, to a new file if the old one is gone. Call it only in a task of RunAfterSync.
  Status RewriteSyncMark();

  // Blocks until all operations are durable.
  void SyncAndWait();

  // Returns the payload at `location` unless it is already in its segment file.
  const Bytes* FindUnwrittenPayload(Location location) const;

  void set_segment_bytes(uint64_t segment_bytes) { segment_bytes_ = segment_bytes; }
  // Requested syncs start at least this far apart.
  void set_min_sync_interval(Duration interval) { min_sync_interval_ = interval; }
  Sequence initial_sequence() const { return initial_sequence_; }
  Sequence sequence() const { return sequence_; }
  Sequence durable_sequence() const { return durable_sequence_; }
  Location end() const { return open_batch_ ? open_batch_->end() : sealed_end_; }
  // The journal up to this location is in its files.
  Location GetWrittenEnd() const;
  uint64_t unwritten_bytes() const { return unwritten_bytes_; }
  Duration GetPendingSyncTime() const;
  Duration last_sync_time() const { return last_sync_time_; }

 private:
  struct Work {
    std::vector<const BatchBuilder*> batches;
    std::vector<std::function<void()>> tasks;
    bool sync = false;
  };

  // Outlives this object in the tasks that are still queued.
  struct DiskAccess {
    std::mutex mutex;  // Its holder is the sync thread.
    bool is_stopped = false;
  };

  void SubmitBatch(bool sync);
  void HandleProgress(Sequence written, Sequence durable, Duration sync_time);

  // Requires: `lock` holds `mutex_`.
  void PostStep(std::unique_lock<std::mutex> lock);

  // The following functions run on the sync thread.
  void RunStep();
  // Runs the steps of all work submitted so far.
  void FinishWork();
  void WriteCurrentWork();
  // Returns false if the store closed on a full disk.
  bool WriteBatches(const std::vector<const BatchBuilder*>& batches);
  void MarkFileUnsynced();
  void PrewriteZeros();
  // Truncates and closes `file_`, whose last batch ends at `end`.
  Status CloseFile(Location end);
  void SyncFiles();

  StoreContext& context_;

  // Used by the node's thread.
  uint64_t segment_bytes_ = uint64_t{4} << 20;
  const Sequence initial_sequence_;
  Sequence sequence_;
  Sequence durable_sequence_;
  Sequence requested_sequence_;  // The last sequence that RequestSync returned.
  Sequence submitted_sequence_;  // The last sequence for which the sync thread was told to sync.
  Location sealed_end_;
  std::unique_ptr<BatchBuilder> open_batch_;
  TimePoint open_batch_deadline_ = kNever;
  std::deque<std::unique_ptr<BatchBuilder>> unwritten_batches_;
  uint64_t unwritten_bytes_ = 0;
  std::deque<std::pair<Sequence, TimePoint>> pending_syncs_;
  Duration last_sync_time_{};
  Duration min_sync_interval_{};
  TimePoint sync_start_time_;

  std::mutex mutex_;
  Work work_;
  bool is_step_posted_ = false;

  const std::shared_ptr<DiskAccess> disk_access_ = std::make_shared<DiskAccess>();

  // Used by the sync thread.
  Work current_work_;
  bool has_failed_ = false;  // A batch was not written, so no later one may be.
  std::shared_ptr<File> sync_mark_;
  SyncMark written_;
  SegmentId file_segment_ = 0;
  std::shared_ptr<File> file_;
  std::vector<std::shared_ptr<File>> unsynced_files_;
  WriteBehind write_behind_;
  bool directory_unsynced_ = false;
  uint64_t prewritten_size_ = 0;  // Up to here, zeros or the old bytes of a spare may follow the batches of `file_`.
  Location prewrite_end_ = 0;     // PrewriteZeros runs again when the batches reach this location.
  TimePoint prewrite_time_;       // When it last ran.
  std::vector<std::string_view> parts_;
};

}  // namespace kaskade
