#include "gateway/upgrade_detector.h"

namespace kaskade::gateway {

Task<bool> UpgradeDetector::IsUpgrading() {
  if (has_ended_) co_return false;
  // Only a sweep after the upgrade completes the index, which unlike the keys below depends on no single group.
  const BucketIndex::Contents contents = co_await index_.Read();
  has_ended_ = has_ended_ || contents.complete;
  if (has_ended_) co_return false;

  const std::optional<ObjectInfo> sweep = co_await storage_.Head(std::string(kSweepKey));
  const bool has_swept = sweep && sweep->metadata.contains(kExtensionName);
  // An old gateway writes nothing before its first bucket or sweep, so then only the cluster's age reveals it.
  const KeyLocation location = co_await storage_.Locate(std::string(kUpgradeKey));
  bool needs_key = !has_swept && (sweep || location.was_upgraded);
  if (!sweep && !needs_key) needs_key = co_await HasOldBucket();
  if (needs_key) {
    co_await storage_.Put(std::string(kUpgradeKey), Bytes(), AddReclaimEntry(Metadata()), RequireVersion(std::nullopt));
  }
  const std::optional<ObjectInfo> upgrade = co_await storage_.Head(std::string(kUpgradeKey));
  if (upgrade) hint_end_time_ = storage_.GetExecutor().ReadClock().now + 1s;
  if (!upgrade && has_swept) has_ended_ = true;
  co_return upgrade.has_value();
}

// Outside an upgrade, a bucket is in the index from before its record has kRecordName until after it has lost it.
Task<bool> UpgradeDetector::HasOldBucket() {
  const std::vector<ObjectInfo> primaries = co_await storage_.ListAll(std::string(kBucketPrefix));
  const BucketIndex::Contents contents = co_await index_.Read(BucketIndex::kReplicaCount);
  for (const ObjectInfo& info : primaries) {
    const std::optional<BucketRecord> record = FindRecord<BucketRecord>(info, kRecordName);
    if (!record) continue;
    const BucketIdentity bucket{ExtractBucketName(info.key), record->id};
    if (contents.buckets.contains(bucket)) continue;
    // The index may have been lost with its groups, or the bucket may have been deleted since the listing.
    const ListPage copies = co_await storage_.List(fmt::format("{}{}/", kBucketCopyPrefix, bucket.name), "", 1);
    const std::optional<ObjectInfo> tombstone = co_await storage_.Head(bucket.GetTombstoneKey());
    if (copies.objects.empty() && !tombstone) co_return true;
  }
  co_return false;
}

}  // namespace kaskade::gateway
