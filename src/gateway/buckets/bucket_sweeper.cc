#include "gateway/buckets/bucket_sweeper.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/buckets/bucket_repair.h"
#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/garbage_collector.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {
namespace {

// In key order. Each is followed by NAME/BUCKET_ID/.
constexpr std::array kSweptPrefixes = {kPartDataPrefix,       kObjectPrefix,     kDocumentPrefix,
                                       legacy::kResultPrefix, kPartRecordPrefix, kMarkerGuardPrefix,
                                       kResultPrefix,         kOpenUploadPrefix, kVersionPrefix};
static_assert(std::ranges::is_sorted(kSweptPrefixes));

constexpr uint32_t kPageSize = 64;
constexpr size_t kMaxDeletionTimeCount = 10'000;

BucketIdentity ExtractBucket(std::string_view key) {
  return ParseObjectKey(IsRoutedKey(key) ? GetRoutedKeyName(key) : key).first;
}

}  // namespace

Task<> BucketSweeper::RunPassIfDue() {
  const std::optional<std::string> stored_cursor = co_await cursor_.FindIfDue();
  if (!stored_cursor) co_return;
  std::string cursor = *stored_cursor;
  bool has_turn = co_await cursor_.Save(cursor);
  try {
    if (has_turn && cursor.empty()) co_await RepairBuckets(storage_, buckets_);
  } catch (const S3Error& error) {  // One unreadable record must not stop the pass.
    spdlog::warn("S3 sweep: {}", EscapeText(error.what()));
  }
  for (const std::string_view prefix : kSweptPrefixes) {
    const std::string end = fmt::format("{}{}", prefix, kAfterAllKeys);
    while (has_turn && cursor < end) {
      const std::optional<std::string> next_cursor = co_await SweepPage(prefix, cursor);
      cursor = next_cursor.value_or(end);
      if (next_cursor) has_turn = co_await cursor_.Save(cursor);
    }
  }
  if (has_turn) co_await cursor_.Save(std::string());
}

Task<std::optional<std::string>> BucketSweeper::SweepPage(std::string_view prefix, std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(prefix), cursor, kPageSize);
  for (std::span<const ObjectInfo> rest = page.objects; !rest.empty();) {
    const BucketIdentity bucket = ExtractBucket(rest.front().key);
    const auto is_of_other_bucket = [&](const ObjectInfo& info) { return ExtractBucket(info.key) != bucket; };
    const std::span<const ObjectInfo> entries(rest.begin(), std::ranges::find_if(rest, is_of_other_bucket));
    rest = rest.subspan(entries.size());
    cursor = entries.back().key;
    const bool is_garbage = co_await IsGarbage(prefix, bucket);
    const auto delete_key = [&](size_t index) { return DeleteKey(entries[index]); };
    if (is_garbage) co_await RunConcurrently(storage_.GetExecutor(), entries.size(), delete_key);
    if (!is_garbage) cursor = std::max(cursor, fmt::format("{}{}", bucket.GetKeyPrefix(prefix), kAfterAllKeys));
  }
  if (!page.truncated) co_return std::nullopt;
  co_return cursor;
}

Task<bool> BucketSweeper::IsGarbage(std::string_view prefix, const BucketIdentity& bucket) {
  const bool is_deleted = co_await buckets_.GetRecords().IsDeleted(bucket);
  if (!is_deleted) deletion_seen_times_.erase(bucket.id);  // A restore of the site has undone the deletion.
  if (!is_deleted && prefix == kOpenUploadPrefix) co_return co_await IsAbsentWithoutLoss(bucket);
  if (!is_deleted || (prefix != kPartDataPrefix && prefix != kPartRecordPrefix)) co_return is_deleted;
  if (KASKADE_PLANTED_BUG("s3_deleted_bucket_has_no_grace_period")) co_return true;
  // A download may have begun just before the last object was deleted.
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  if (deletion_seen_times_.size() > kMaxDeletionTimeCount) deletion_seen_times_.erase(deletion_seen_times_.begin());
  co_return now - deletion_seen_times_.try_emplace(bucket.id, now).first->second >= options_.reader_grace_period;
}

Task<bool> BucketSweeper::IsAbsentWithoutLoss(const BucketIdentity& bucket) {
  if (KASKADE_PLANTED_BUG("s3_deletion_needs_tombstone")) co_return false;
  const bool exists = co_await buckets_.Exists(bucket);
  const KeyLocation location = co_await storage_.Locate(GetBucketKey(bucket.name));
  co_return !exists && location.lineage == 0;
}

Task<> BucketSweeper::DeleteKey(const ObjectInfo& info) {
  if (info.key.starts_with(kOpenUploadPrefix)) {
    co_await ExpireUpload(storage_, info);
  } else if (info.key.starts_with(kPartRecordPrefix)) {  // Only this record names the bytes of an earlier release.
    const UploadKeys keys = UploadKeys::Parse(info.key);
    co_await DeleteParts(storage_, keys, std::span(&info, 1));
  } else {
    co_await storage_.Delete(info.key);
  }
}

}  // namespace kaskade::gateway
