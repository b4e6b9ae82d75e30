#include "gateway/multipart/orphaned_parts.h"

#include "base/instrumentation.h"
#include "client/feed/continuity.h"
#include "gateway/lifecycle/feed_reads.h"
#include "gateway/multipart/upload_records.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr const char* kOwnerName = "s3.owner";

struct PartOwner {
  uint64_t hash = 0;  // Of the upload's records.
  uint32_t number = 0;
  Version attempt_version;
};

// A record whose metadata a salvage has lost may name `data_id`.
Task<bool> MayBePart(Storage& storage, const UploadKeys& keys, uint32_t number, const std::string& data_id) {
  const std::optional<ObjectInfo> record = co_await storage.Head(keys.GetPartKey(number));
  const std::optional<PartRecord> part = record ? FindPartRecord(*record) : std::nullopt;
  co_return record && (!part || part->data_id == data_id);
}

// Whether the upload has ended, and its collection has not. That may have passed the bytes before they were written.
Task<bool> HasGarbageRecord(Storage& storage, const UploadKeys& keys) {
  const std::optional<ObjectInfo> unused_parts = co_await storage.Head(keys.GetUnusedPartsKey());
  const std::optional<ObjectInfo> all_parts = co_await storage.Head(keys.GetGarbageKey());
  co_return unused_parts || all_parts;
}

// Whether the group of `key` has lost no write since `version`, neither to a restart nor to a restore of the site.
Task<bool> HasHistorySince(Storage& storage, FeedSource& feed, std::string key, Version version) {
  const KeyLocation location = co_await storage.Locate(std::move(key));
  if (version.term < location.lineage) co_return false;
  const FeedCursor cursor{
      .lineage = location.lineage, .position = version.index, .source = version, .last_request = version};
  const std::optional<FeedPage> page =
      co_await AwaitPage(storage.GetExecutor(), feed, cursor.MakeQuery(location.group), /*limit=*/0, FeedFilter());
  if (!page) throw S3Error(kServiceUnavailable, "The group {} has been split.", location.group);
  co_return CheckContinuity(cursor, *page) == Continuity::kProven;
}

}  // namespace

Metadata EncodePartOwner(const UploadKeys& keys, uint32_t number, Version attempt_version) {
  return EncodeRecord(PartOwner{keys.hash, number, attempt_version}, kOwnerName);
}

Task<> DeleteIfOrphaned(Storage& storage, FeedSource& feed, ObjectInfo data) {
  const std::optional<PartOwner> owner = FindRecord<PartOwner>(data, kOwnerName);
  if (!owner) co_return;  // Release 0.3.0 has written it, or a salvage has lost its metadata.
  const std::pair<BucketIdentity, std::string> name = ParseObjectKey(data.key);
  std::string_view rest = name.second;
  const UploadKeys keys{name.first, std::string(TakeToken(rest, '/')), owner->hash};
  const std::string data_id(rest);
  if (const bool is_part = co_await MayBePart(storage, keys, owner->number, data_id); is_part) co_return;
  // An attempt becomes a part only while its upload is open, so the order of the reads matters.
  if (const bool has_ended = co_await HasGarbageRecord(storage, keys); !has_ended) {
    const std::optional<ObjectInfo> attempt = co_await storage.Head(keys.GetAttemptKey(data_id));
    if (attempt && !KASKADE_PLANTED_BUG("s3_running_attempt_is_orphaned")) co_return;
  }
  if (const bool is_part = co_await MayBePart(storage, keys, owner->number, data_id); is_part) co_return;
  const bool is_intact = co_await HasHistorySince(storage, feed, keys.GetAttemptKey(data_id), owner->attempt_version);
  if (!is_intact && !KASKADE_PLANTED_BUG("s3_lost_part_is_orphaned")) co_return;
  const bool is_deleted = co_await storage.Delete(data.key, RequireVersion(data.version));
  if (is_deleted) KASKADE_COVER("s3_orphaned_part_is_deleted");
}

}  // namespace kaskade::gateway
