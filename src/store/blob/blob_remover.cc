#include "store/blob/blob_remover.h"

#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

constexpr size_t kMaxStepCount = 256;
// Each checkpoint copies the released blobs, so beyond this count only large ones and those being read are retained.
constexpr size_t kMaxRetainedCount = 8192;
// A batch costs one sync for each pack or directory, whatever its size.
constexpr size_t kMaxBatchCount = 65536;
constexpr uint64_t kMaxBatchFileBytes = uint64_t{64} << 20;
constexpr uint64_t kMinChargedFileBytes = uint64_t{1} << 20;
constexpr Duration kBatchInterval = 250ms;
constexpr Duration kSyncPollInterval = 5ms;
// While the store is written, the next batch starts after this multiple of the last one's duration.
constexpr int kBusyIntervalFactor = 4;

}  // namespace

void BlobRemover::FinishUse(BlobKey key) {
  if (--use_counts_.at(key) == 0) use_counts_.erase(key);
}

TimePoint BlobRemover::Poll(TimePoint now) {
  QueueReleasedBlobs(now);
  ForgetRemovedBlobs();
  const bool has_requeued_all = RequeueUnclaimedBlobs(now);
  const TimePoint deadline =
      std::min({ExpireBlobs(unused_queue_, now), ExpireBlobs(used_queue_, now), StartBatch(now)});
  return has_requeued_all && removed_keys_.empty() && state_.newly_released_blobs.empty() ? deadline : now;
}

void BlobRemover::QueueReleasedBlobs(TimePoint now) {
  std::deque<BlobKey>& keys = state_.newly_released_blobs;
  for (size_t count = 0; count < 4 * kMaxStepCount && !keys.empty(); ++count, keys.pop_front()) {
    const auto blob = state_.released_blobs.find(keys.front());
    // A kept blob may be absent, and must not take the space of its replacement.
    if (blob == state_.released_blobs.end() || blob->second.is_kept) continue;
    released_bytes_ += blob->second.size;
    unused_queue_.push_back(
        {blob->first, blob->second.size, blob->second.sequence, now + state_.context.options.blob_retention});
  }
}

bool BlobRemover::RequeueUnclaimedBlobs(TimePoint now) {
  size_t count = 0;
  for (auto& [instance, blobs] : unclaimed_blobs_) {
    for (; count < kMaxStepCount && !blobs.empty(); ++count, blobs.erase(blobs.begin())) {
      const QueuedBlob& queued = blobs.begin()->second;
      if (state_.IsBlobUnclaimed(queued.key)) break;
      unclaimed_bytes_ -= queued.size;
      released_bytes_ += queued.size;
      RenewRetention(queued, now);
    }
  }
  std::erase_if(unclaimed_blobs_, [](const auto& item) { return item.second.empty(); });
  return count < kMaxStepCount;
}

void BlobRemover::RenewRetention(QueuedBlob queued, TimePoint now) {
  queued.deadline = now + state_.context.options.blob_retention;
  queued.is_in_use = true;
  used_queue_.push_back(queued);
}

bool BlobRemover::IsBatchFull() const {
  return next_batch_.keys.size() >= kMaxBatchCount || next_batch_.file_bytes >= kMaxBatchFileBytes;
}

TimePoint BlobRemover::ExpireBlobs(std::deque<QueuedBlob>& queue, TimePoint now) {
  const bool is_unused_queue = &queue == &unused_queue_;
  const size_t step_count = std::min(queue.size(), kMaxStepCount);
  for (size_t count = 0; count < step_count; ++count) {
    if (IsBatchFull()) return kNever;
    QueuedBlob queued = queue.front();
    const bool retains_too_much = queue.size() > kMaxRetainedCount || 2 * released_bytes_ > space_.available_bytes();
    // While removals lag, ending the retention of further blobs frees no space sooner.
    const uint64_t retained_bytes = released_bytes_ - removing_bytes_;
    const uint64_t expected_bytes =
        std::max(space_.available_bytes(), SubtractOrZero(space_.GetRecoverableBytes(), retained_bytes));
    const bool is_short = expected_bytes < 2 * space_.reserve_bytes() || space_.IsShortOfInodes();
    // Writers could otherwise reach the reserve before a removal that starts there has ended.
    const bool ends_retention = is_short || retained_bytes > 2 * expected_bytes;
    if (now < queued.deadline && !ends_retention && !(is_unused_queue && retains_too_much)) return queued.deadline;
    if (queued.sequence > state_.journal->durable_sequence()) {
      state_.journal->RequestSync();
      return now + kSyncPollInterval;
    }
    queue.pop_front();
    const auto found = state_.released_blobs.find(queued.key);
    ReleasedBlob* blob = found != state_.released_blobs.end() ? &found->second : nullptr;
    if (blob == nullptr || blob->sequence != queued.sequence || blob->is_kept || blob->removing) {
      released_bytes_ -= queued.size;
    } else if (state_.IsBlobUnclaimed(queued.key)) {
      released_bytes_ -= queued.size;
      unclaimed_bytes_ += queued.size;
      unclaimed_blobs_[queued.key.instance].emplace(queued.sequence, queued);
    } else if ((std::exchange(blob->was_read, false) && !is_short) || use_counts_.contains(queued.key) ||
               (blob->needs_search && blob->sequence > state_.searched_sequence)) {
      RenewRetention(queued, now);
    } else if (now < queued.deadline &&
               (queued.is_in_use ? !is_short : queued.size > kMaxPackedBlobSize && !ends_retention)) {
      // It takes several reads, and the next keep-alive of a paused download may come seconds after the release.
      used_queue_.push_back(queued);
    } else {
      blob->removing = true;
      on_removal_(queued.key);
      next_batch_.keys.push_back(queued.key);
      next_batch_.bytes += queued.size;
      removing_bytes_ += queued.size;
      if (!state_.context.packs->FindSize(queued.key)) {
        next_batch_.file_bytes += std::max(queued.size, kMinChargedFileBytes);
      }
    }
  }
  if (queue.empty()) return kNever;
  return step_count == kMaxStepCount && is_unused_queue ? now : now + kSyncPollInterval;
}

TimePoint BlobRemover::StartBatch(TimePoint now) {
  if (is_removing_ || next_batch_.keys.empty()) return kNever;
  const bool is_urgent = space_.IsShort() || released_bytes_ > space_.available_bytes() || !waiters_.empty();
  const Duration interval = std::max(space_.IsIdle() ? Duration() : batch_pause_, IsBatchFull() ? 0s : kBatchInterval);
  if (!is_urgent && now < batch_time_ + interval) return batch_time_ + interval;
  is_removing_ = true;
  batch_time_ = now;
  StoreContext& context = state_.context;
  const auto batch = std::make_shared<const Batch>(std::exchange(next_batch_, {}));
  context.RunInBackground(
      context.remover,
      [&context, batch] {
        const TimePoint start_time = std::chrono::steady_clock::now();
        RemoveBlobs(context, batch->keys);
        return std::chrono::steady_clock::now() - start_time;
      },
      [this, batch](Duration duration) {
        batch_pause_ = kBusyIntervalFactor * duration;
        released_bytes_ -= batch->bytes;
        removing_bytes_ -= batch->bytes;
        removed_keys_ = batch->keys;
      });
  return now;
}

void BlobRemover::ForgetRemovedBlobs() {
  if (removed_keys_.empty()) return;
  for (size_t count = 0; count < kMaxStepCount && !removed_keys_.empty(); ++count, removed_keys_.pop_back()) {
    const auto blob = state_.released_blobs.find(removed_keys_.back());
    state_.forgotten_blobs.Add(removed_keys_.back());
    if (blob != state_.released_blobs.end() && blob->second.removing) state_.released_blobs.erase(blob);
  }
  if (!removed_keys_.empty()) return;
  is_removing_ = false;
  for (std::function<void()>& waiter : std::exchange(waiters_, {})) state_.context.Post(std::move(waiter));
}

}  // namespace kaskade
