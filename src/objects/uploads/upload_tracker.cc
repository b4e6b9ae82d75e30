#include "objects/uploads/upload_tracker.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "wire/connection_failures.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

constexpr size_t kMaxEntryCount = 16384;  // Of each table. Beyond it, the store's timeout releases the blob.
// The end of a client is remembered for this many timeouts, which covers the chunks that other nodes still forward.
constexpr int kCloseRetentionFactor = 3;

}  // namespace

void UploadTracker::RecordDisconnect(PeerId client, const Status& cause) {
  if (cause.code() != StatusCode::kIoError || end_times_.size() >= kMaxEntryCount) return;
  const GroupOptions& options = context_.options;
  const TimePoint time =
      context_.clock.now + (IsConnectionReset(cause) ? options.reset_client_timeout : options.abandoned_blob_timeout);
  TimePoint& end_time = end_times_.try_emplace(client, time).first->second;
  end_time = std::min(end_time, time);
}

bool UploadTracker::HasClientEnded(PeerId client) const {
  const auto end_time = end_times_.find(client);
  return end_time != end_times_.end() && context_.clock.now >= end_time->second;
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

void DeleteIncompleteBlob(Store& store, GroupId group, RequestId blob) {
  if (store.GetStagedSize(group, blob) == 0) return;
  KASKADE_COVER("upload tracker: delete an incomplete blob");
  store.CompleteBlob(group, blob, kDiscardDigest.size, kDiscardDigest.crc32c, [](const Status&) {});
}

// A client discards only an upload whose write it never sends, so no entry can use the blob and none must release it.
void UploadTracker::DeleteDiscardedBlob(const BlobKey& key) {
  const auto [group, blob] = key;
  Store& store = context_.store;
  if (groups_.Find(group) == nullptr) return;
  if (!store.HasCompleteBlob(group, blob)) return DeleteIncompleteBlob(context_.store, key.first, key.second);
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
  std::erase_if(end_times_, [&](const auto& item) { return now >= item.second + kCloseRetentionFactor * timeout; });
  // The blob may have become complete after its discard, or the store may have been paused.
  for (const auto& [key, discard_time] : discard_times_) DeleteDiscardedBlob(key);
  std::erase_if(discard_times_, [&](const auto& item) { return now >= item.second + timeout; });
}

bool UploadTracker::ReleaseIfAbandoned(const BlobKey& key, const Upload& upload) {
  // The blob is gone, or this node copies the rest of it for a write.
  if (context_.store.GetStagedSize(key.first, key.second) != upload.staged_size) return true;
  if (!HasClientEnded(upload.client)) return false;
  KASKADE_COVER("upload tracker: the client has ended");
  DeleteIncompleteBlob(context_.store, key.first, key.second);
  return true;
}

}  // namespace kaskade
