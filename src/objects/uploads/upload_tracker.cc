#include "objects/uploads/upload_tracker.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "wire/connection_failures.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

constexpr size_t kMaxEntryCount = 16384;  // Of each table. Beyond it, the store's timeout releases the blob.
// A close is remembered for this many timeouts, which covers the chunks that other nodes still forward.
constexpr int kCloseRetentionFactor = 4;
// A reset may come from a partition, so it counts as a close only after this many timeouts: a client's default of 60 s.
constexpr int kResetDelayFactor = 12;

}  // namespace

void UploadTracker::RecordDisconnect(PeerId client, const Status& cause) {
  if (cause.code() != StatusCode::kIoError || close_times_.size() >= kMaxEntryCount) return;
  TimePoint time = context_.clock.now;
  if (IsConnectionReset(cause)) time += kResetDelayFactor * context_.options.abandoned_blob_timeout;
  TimePoint& close_time = close_times_.try_emplace(client, time).first->second;
  close_time = std::min(close_time, time);
}

void UploadTracker::RecordChunk(PeerId client, GroupId group, RequestId blob) {
  if (uploads_.size() >= kMaxEntryCount && !uploads_.contains({group, blob})) return;
  uploads_[{group, blob}] = {client, context_.store.GetStagedSize(group, blob), context_.clock.now};
}

void UploadTracker::DiscardBlob(GroupId group, RequestId blob) {
  if (groups_.Find(group) == nullptr) return;
  uploads_.erase({group, blob});
  if (discard_times_.size() < kMaxEntryCount) discard_times_[{group, blob}] = context_.clock.now;
  DeleteDiscardedBlob({group, blob});
}

void UploadTracker::ForkGroup(GroupId parent, std::span<const GroupId> leaves) {
  const auto copy_to_leaves = [&](auto& table) {
    for (auto item = table.lower_bound({parent, RequestId()}); item != table.end() && item->first.first == parent;) {
      for (const GroupId leaf : leaves) {
        if (table.size() <= kMaxEntryCount) table[{leaf, item->first.second}] = item->second;
      }
      item = table.erase(item);
    }
  };
  copy_to_leaves(uploads_);
  copy_to_leaves(discard_times_);
}

void UploadTracker::DeleteIncompleteBlob(const BlobKey& key) {
  const auto [group, blob] = key;
  if (context_.store.GetStagedSize(group, blob) == 0) return;
  KASKADE_COVER("upload tracker: delete an incomplete blob");
  context_.store.CompleteBlob(group, blob, kDiscardDigest.size, kDiscardDigest.crc32c, [](const Status&) {});
}

// A client discards only an upload whose write it never sends, so no entry can use the blob and none must release it.
void UploadTracker::DeleteDiscardedBlob(const BlobKey& key) {
  const auto [group, blob] = key;
  Store& store = context_.store;
  if (groups_.Find(group) == nullptr) return;
  if (!store.HasCompleteBlob(group, blob)) return DeleteIncompleteBlob(key);
  if (!store.HasCredit(SpaceUse::kDelete)) return;
  KASKADE_COVER("upload tracker: delete a complete blob");
  store.ReleaseUnusedBlob(group, blob);
  store.RequestSync();
}

void UploadTracker::ReleaseAbandonedBlobs() {
  const TimePoint now = context_.clock.now;
  const Duration timeout = context_.options.abandoned_blob_timeout;
  std::erase_if(uploads_, [&](const auto& item) {
    return now >= item.second.request_time + timeout && ReleaseIfAbandoned(item.first, item.second);
  });
  std::erase_if(close_times_, [&](const auto& item) { return now >= item.second + kCloseRetentionFactor * timeout; });
  // The blob may have become complete after its discard, or the store may have been paused.
  for (const auto& [key, discard_time] : discard_times_) DeleteDiscardedBlob(key);
  std::erase_if(discard_times_, [&](const auto& item) { return now >= item.second + timeout; });
}

bool UploadTracker::ReleaseIfAbandoned(const BlobKey& key, const Upload& upload) {
  // The blob is gone, or this node copies the rest of it for a write.
  if (context_.store.GetStagedSize(key.first, key.second) != upload.staged_size) return true;
  const auto close = close_times_.find(upload.client);
  if (close == close_times_.end() || context_.clock.now < close->second + context_.options.abandoned_blob_timeout) {
    return false;
  }
  KASKADE_COVER("upload tracker: the client has ended");
  DeleteIncompleteBlob(key);
  return true;
}

}  // namespace kaskade
