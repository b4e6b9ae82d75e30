#include "gateway/multipart/garbage_collector.h"

#include <set>

#include "base/instrumentation.h"
#include "gateway/buckets/release_records.h"
#include "gateway/lifecycle/rule_permission.h"
#include "gateway/multipart/upload_records.h"
#include "gateway/runtime/task_group.h"
#include "gateway/versions/version_keys.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade::gateway {
namespace {

// A part in an unavailable group must not hold up the collection of other objects for long.
constexpr Duration kDataDeleteTimeout = 5s;
// An abort reserves memory for this many records of parts.
constexpr uint32_t kDiscardPageSize = 128;
constexpr size_t kDeletesPerBatch = 1 + kMaxSideRecordCount;

Batch MakeDeletes(std::span<const ObjectInfo> records) {
  Batch batch;
  for (const ObjectInfo& record : records) batch.side_records.push_back({record.key, /*is_delete=*/true});
  return batch;
}

// Returns false if some data may remain.
Task<bool> DeleteData(Storage& storage, const UploadKeys& keys, std::span<const ObjectInfo> records) {
  bool has_failed = false;
  const auto delete_data = [&](size_t index) -> Task<> {
    const std::optional<PartRecord> part = FindPartRecord(records[index]);
    if (!part || has_failed) co_return;
    const std::optional<bool> reply =
        co_await RunWithTimeout(storage, storage.Delete(keys.GetDataKey(part->data_id)), kDataDeleteTimeout);
    has_failed = has_failed || !reply;
  };
  co_await RunConcurrently(storage.GetExecutor(), records.size(), delete_data);
  co_return !has_failed;
}

Task<> DeleteRecords(Storage& storage, std::span<const ObjectInfo> records) {
  const auto delete_batch = [&](size_t index) -> Task<> {
    std::span<const ObjectInfo> rest = records.subspan(index * kDeletesPerBatch);
    // A batch writes nothing if another gateway has deleted its first key.
    for (rest = rest.first(std::min(rest.size(), kDeletesPerBatch)); !rest.empty(); rest = rest.subspan(1)) {
      const WriteResult result = co_await storage.DeleteBatch(rest.front().key, MakeDeletes(rest.subspan(1)));
      if (result.version) break;
    }
  };
  const size_t batch_count = (records.size() + kDeletesPerBatch - 1) / kDeletesPerBatch;
  co_await RunConcurrently(storage.GetExecutor(), batch_count, delete_batch);
}

// Removes the records of the parts that the object consists of. A converter may have named one as an attempt too.
void RemoveUsedParts(const UsedPartsRecord& used_parts, std::vector<ObjectInfo>& records) {
  std::set<std::string> used_data_ids;
  for (const ObjectInfo& record : records) {
    const std::optional<PartRecord> part = FindPartRecord(record);
    if (part && used_parts.Contains(part->number)) used_data_ids.insert(part->data_id);
  }
  std::erase_if(records, [&](const ObjectInfo& record) {
    const std::optional<PartRecord> part = FindPartRecord(record);
    return part && used_data_ids.contains(part->data_id);
  });
}

enum class GarbageState : uint8_t { kCollectable, kRetained, kOutdated };

// Rule O: the write that made the garbage may have lost its payload. Then the object that it replaced is retained, and
// `kaskade restore-previous` deletes `garbage` before the retained key ends. So the order of the reads matters.
Task<GarbageState> ReadGarbageState(Storage& storage, const ObjectInfo& garbage) {
  const uint64_t hash = GetKeyHash(garbage.key);
  const std::vector<ObjectInfo> retained =
      co_await storage.ListAll(fmt::format("{}{}", kRetainedKeyPrefix, kS3KeyPrefix), hash);
  const auto is_of_object = [hash](const ObjectInfo& value) { return ParseRetainedKeyHash(value.key) == hash; };
  if (std::ranges::any_of(retained, is_of_object)) co_return GarbageState::kRetained;
  const std::optional<ObjectInfo> current = co_await storage.Head(garbage.key);
  co_return current && current->version == garbage.version ? GarbageState::kCollectable : GarbageState::kOutdated;
}

// Returns the record that queues `result` for ExpireResult, which has skipped it while its object existed.
SideRecord RenewResult(const ObjectInfo& result) {
  SideRecord record{.key = result.key, .metadata = result.metadata};
  if (const std::optional<Version> version_id = FindVersionId(result))
    record.metadata[kVersionIdName] = Encode(*version_id);
  return record;
}

Task<> QueueAgain(Storage& storage, const ObjectInfo& garbage) {
  KASKADE_COVER("s3_garbage_is_queued_again");
  if (KASKADE_PLANTED_BUG("s3_failed_collection_is_forgotten")) co_return;
  co_await storage.Put(garbage.key, Bytes(), AddReclaimEntry(garbage.metadata), RequireVersion(garbage.version));
}

}  // namespace

std::vector<DelayedRule> MakeUploadRules(Storage& storage, Duration reader_grace_period, Duration upload_lifetime) {
  if (KASKADE_PLANTED_BUG("s3_garbage_has_no_grace_period")) reader_grace_period = Duration::zero();
  const auto collect = [&storage](ObjectInfo info) { return CollectGarbage(storage, std::move(info)); };
  const auto expire = [&storage](ObjectInfo info) { return ExpireUpload(storage, std::move(info)); };
  return {{"garbage", reader_grace_period, {std::string(kGarbagePrefix)}, collect, kUploadActionCost},
          {"open uploads", upload_lifetime, {std::string(kOpenUploadPrefix)}, expire, kUploadActionCost}};
}

Task<> CollectGarbage(Storage& storage, ObjectInfo garbage) {
  const UploadKeys keys = UploadKeys::Parse(garbage.key);
  const bool names_all_parts = garbage.key == keys.GetGarbageKey();
  if (names_all_parts && !KASKADE_PLANTED_BUG("s3_retained_object_is_collected")) {
    const GarbageState state = co_await ReadGarbageState(storage, garbage);
    if (state == GarbageState::kRetained) co_await QueueAgain(storage, garbage);
    if (state != GarbageState::kCollectable) co_return;
  }
  std::vector<ObjectInfo> records = co_await storage.ListAll(keys.GetRecordPrefix(), keys.hash);
  if (!names_all_parts && !KASKADE_PLANTED_BUG("s3_used_parts_are_collected")) {
    const auto used_parts = FindRecord<UsedPartsRecord>(garbage, kRecordName);
    used_parts ? RemoveUsedParts(*used_parts, records) : records.clear();
  }
  if (KASKADE_PLANTED_BUG("s3_records_deleted_before_data")) co_await DeleteRecords(storage, records);
  const bool is_data_deleted = co_await DeleteData(storage, keys, records);
  if (!is_data_deleted) co_return co_await QueueAgain(storage, garbage);
  std::optional<ObjectInfo> result;
  if (names_all_parts) result = co_await storage.Head(keys.GetResultKey());
  const size_t last_count = std::min(records.size(), kMaxSideRecordCount - 1);
  co_await DeleteRecords(storage, std::span(records).subspan(last_count));
  Batch batch = MakeDeletes(std::span(records).first(last_count));
  if (result) batch.side_records.push_back(RenewResult(*result));
  batch.conditions.push_back(RequireKeyVersion(garbage.key, garbage.version));
  co_await storage.DeleteBatch(garbage.key, std::move(batch));
}

Task<> ExpireUpload(Storage& storage, ObjectInfo open_upload, RulePermission* permission) {
  const uint64_t loss_lineage = co_await ReadLossLineage(storage, GetKeyHash(open_upload.key));
  const bool keeps_parts = open_upload.version.term < loss_lineage;
  Batch batch = MakeUploadDiscard(open_upload.key, open_upload.version);
  if (keeps_parts) batch.side_records.clear();
  Task<WriteResult> discard =
      permission != nullptr ? permission->Delete(open_upload.key, batch) : storage.DeleteBatch(open_upload.key, batch);
  const WriteResult result = co_await discard;
  if (result.version && !keeps_parts) co_await DeleteDiscardedParts(storage, UploadKeys::Parse(open_upload.key));
}

Task<> DeleteDiscardedParts(Storage& storage, UploadKeys keys) {
  ListOptions options{.prefix = keys.GetPartPrefix(), .limit = kDiscardPageSize, .hash = keys.hash};
  while (true) {
    const ListPage page = co_await storage.List(options);
    const bool is_deleted = co_await DeleteParts(storage, keys, page.objects);
    if (!is_deleted || !page.truncated || page.objects.empty()) co_return;
    options.start_after = page.objects.back().key;
  }
}

Task<bool> DeleteParts(Storage& storage, const UploadKeys& keys, std::span<const ObjectInfo> records) {
  const bool is_data_deleted = co_await DeleteData(storage, keys, records);
  if (is_data_deleted) co_await DeleteRecords(storage, records);
  co_return is_data_deleted;
}

}  // namespace kaskade::gateway
