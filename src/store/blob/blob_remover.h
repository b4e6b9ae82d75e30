#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "store/disk/store_state.h"
#include "store/space/space_monitor.h"

namespace kaskade {

// Removes released blobs after their retention, in batches and apart from the threads that write. It yields the disk to
// them unless they need the space (journal/packed-blobs.md). Each call does a bounded amount of work. For the node's
// thread only.
class BlobRemover {
 public:
  // `on_removal` is called for each blob whose removal starts.
  BlobRemover(StoreState& state, const SpaceMonitor& space, std::function<void(BlobKey)> on_removal)
      : state_(state), space_(space), on_removal_(std::move(on_removal)) {}

  // A blob stays while it is being read or completed.
  void StartUse(BlobKey key) { ++use_counts_[key]; }
  void FinishUse(BlobKey key);
  // Runs `task` when the next batch has been removed. Requires: some released blob is `removing`.
  void RunAfterBatch(std::function<void()> task) { waiters_.push_back(std::move(task)); }

  // Returns the next deadline.
  TimePoint Poll(TimePoint now);
  // The size of the released blobs that are neither kept nor unclaimed.
  uint64_t released_bytes() const { return released_bytes_; }
  // The size of those that wait for a rebuild. Counted as about to be freed, they would backlog that rebuild.
  uint64_t unclaimed_bytes() const { return unclaimed_bytes_; }

 private:
  struct QueuedBlob {
    BlobKey key;
    uint64_t size = 0;
    Sequence sequence = 0;  // Differs from that in `released_blobs` if the blob was stored again.
    TimePoint deadline;
    bool is_in_use = false;  // It was read after its release.
  };
  struct Batch {
    std::vector<BlobKey> keys;
    uint64_t bytes = 0;
    uint64_t file_bytes = 0;
  };

  // These two return the next deadline.
  TimePoint ExpireBlobs(std::deque<QueuedBlob>& queue, TimePoint now);
  TimePoint StartBatch(TimePoint now);
  void QueueReleasedBlobs(TimePoint now);
  // Returns the blobs that are no longer unclaimed to `used_queue_`, and whether it has checked all groups.
  bool RequeueUnclaimedBlobs(TimePoint now);
  void RenewRetention(QueuedBlob queued, TimePoint now);
  void ForgetRemovedBlobs();
  bool IsBatchFull() const;

  StoreState& state_;
  const SpaceMonitor& space_;
  const std::function<void(BlobKey)> on_removal_;
  std::map<BlobKey, size_t> use_counts_;
  std::vector<std::function<void()>> waiters_;
  uint64_t released_bytes_ = 0;
  uint64_t removing_bytes_ = 0;  // The part of `released_bytes_` that is in the running or the next batch.
  uint64_t unclaimed_bytes_ = 0;
  std::map<GroupInstance, std::multimap<Sequence, QueuedBlob>> unclaimed_blobs_;  // Their retention has ended.

  // A blob passes these in order, and the second only if it is used after its release or is too large to go early.
  std::deque<QueuedBlob> unused_queue_;
  std::deque<QueuedBlob> used_queue_;
  Batch next_batch_;
  std::vector<BlobKey> removed_keys_;

  bool is_removing_ = false;
  TimePoint batch_time_;  // When the last batch started.
  Duration batch_pause_{};
};

}  // namespace kaskade
