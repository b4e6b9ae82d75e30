#include "gateway/legacy/ended_upload_converter.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/instrumentation.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/versions/version_keys.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade::gateway::legacy {
namespace {

// An upload that is not open, and what its object's key has held since.
struct EndedUpload {
  UploadKeys keys;
  std::string object_key;  // The native key.
  std::optional<StoredUpload> stored;
  std::span<const ObjectInfo> entries;
  std::optional<Object> target;
};

const ObjectInfo* FindData(std::span<const ObjectInfo> entries) {
  const auto is_data = [](const ObjectInfo& entry) { return !ExtractDataId(entry.key).empty() && HasRecord(entry); };
  const auto data = std::ranges::find_if(entries, is_data);
  return data != entries.end() ? &*data : nullptr;
}

// Deletes the `entries` for which `is_garbage` holds, except for the upload's record.
Task<> DeleteEntries(Storage& storage, std::span<const ObjectInfo> entries,
                     const std::function<bool(const std::string& data_id)>& is_garbage) {
  const auto delete_entry = [&](size_t index) -> Task<> {
    const std::string& key = entries[index].key;
    const bool is_record = key == GetUploadKey(ExtractUploadId(key)) && !entries[index].metadata.empty();
    if (!is_record && is_garbage(ExtractDataId(key))) co_await storage.Delete(key);
  };
  co_await RunConcurrently(storage.GetExecutor(), entries.size(), delete_entry);
}

bool IsPartRecordOrIntent(const std::string& data_id) { return data_id.empty(); }

// Gives `object` its parts' records and a garbage key, unless it has them. Returns false after a conflict.
Task<bool> AdoptObject(Storage& storage, const EndedUpload& upload, const Object& object) {
  const Manifest manifest = DecodeManifest(object.data);
  std::vector<SideRecord> records;
  std::set<std::string> used_data_ids;
  for (const PartRecord& part : manifest) {
    records.push_back(MakePartRecord(upload.keys, part));
    used_data_ids.insert(part.data_id);
  }
  // This needs no free space, unlike the records.
  const auto is_unused_data = [&](const std::string& data_id) {
    return !data_id.empty() && !used_data_ids.contains(data_id);
  };
  co_await DeleteEntries(storage, upload.entries, is_unused_data);
  if (!object.info.metadata.contains(kGarbageKeyMetadataName)) {
    KASKADE_COVER("s3_conversion_adopts_object");
    Batch batch;
    if (!KASKADE_PLANTED_BUG("s3_adoption_overwrites_object")) {
      batch.conditions.push_back(RequireKeyVersion(object.info.key, object.info.version));
    }
    bool is_adopted = co_await WriteRecords(storage, records, batch);
    if (is_adopted) is_adopted = co_await WriteConvertedObject(storage, upload.keys, object, std::move(batch));
    if (!is_adopted) co_return false;
  }
  co_await DeleteEntries(storage, upload.entries, IsPartRecordOrIntent);
  co_return true;
}

// Whether no object will ever refer to the parts again. A missing key is no proof if its group has lost data since.
Task<bool> IsReleaseProven(Storage& storage, const EndedUpload& upload) {
  if (KASKADE_PLANTED_BUG("s3_lost_key_is_deleted")) co_return true;
  const std::optional<StoredUpload>& stored = upload.stored;
  // The payload of an object that has lost its metadata may list the parts.
  if (upload.target && !HasRecord(upload.target->info)) co_return stored && stored->state.is_aborted;
  const KeyLocation location = co_await storage.Locate(upload.object_key);
  if (!stored) {
    // The record was written before any part. So it has been deleted, or lost.
    const KeyLocation record_location = co_await storage.Locate(GetUploadKey(upload.keys.id));
    const ObjectInfo* data = FindData(upload.entries);
    co_return data != nullptr&& std::max(location.lineage, record_location.lineage) <= data->version.term;
  }
  const UploadRecord& record = stored->record;
  // A version of another term may follow a loss, and then it has not replaced the object.
  const bool is_replaced = record.phase == UploadPhase::kCompleted && upload.target &&
                           upload.target->info.version.term == record.replaced_version.term &&
                           upload.target->info.version > record.replaced_version && !IsPlaceholder(upload.target->info);
  co_return record.phase == UploadPhase::kReleased || is_replaced ||
      location.lineage <= std::max(record.replaced_version.term, stored->state.lineage);
}

// Rule O: whether `kaskade restore-previous` can bring back the value that `target` has replaced, or may have done so
// since `target` was read. That command writes the key before the retained key ends, so the order of the reads matters.
Task<bool> MayBeRestored(Storage& storage, const ObjectInfo& target) {
  // A value that was retained before cluster version 3 has no mark.
  const std::array marks = {GetRetainedKeyMark(target.key), std::string_view()};
  for (const std::string_view mark : marks) {
    const std::vector<ObjectInfo> retained =
        co_await storage.ListAll(MakeRetainedKeyPrefix(target.key, target.version, mark), GetKeyHash(target.key));
    if (!retained.empty()) co_return true;
  }
  const std::optional<ObjectInfo> current = co_await storage.Head(target.key);
  co_return !current || current->version != target.version;
}

// Names all bytes as attempts, and as garbage if that is proven. A new garbage record starts a new grace period, so an
// existing one stays unless it may be collected without some of the attempts.
Task<> ReleaseParts(Storage& storage, const EndedUpload& upload, bool may_be_restored) {
  const UploadKeys& keys = upload.keys;
  std::set<std::string> data_ids;
  for (const ObjectInfo& entry : upload.entries) data_ids.insert(ExtractDataId(entry.key));
  data_ids.erase("");
  const std::vector<ObjectInfo> existing_records = co_await storage.ListAll(keys.GetRecordPrefix(), keys.hash);
  for (const ObjectInfo& record : existing_records) {
    if (const std::optional<PartRecord> part = FindPartRecord(record)) data_ids.erase(part->data_id);
  }
  std::vector<SideRecord> records;
  for (const std::string& data_id : data_ids) records.push_back(MakeAttemptRecord(keys, data_id));

  Batch common;
  bool is_proven = false;
  if (!may_be_restored) is_proven = co_await IsReleaseProven(storage, upload);
  if (is_proven && !records.empty()) {
    KASKADE_COVER("s3_conversion_releases_parts");
    common.side_records.push_back({keys.GetGarbageKey()});
  } else if (is_proven && !existing_records.empty()) {
    co_await storage.Put(keys.GetGarbageKey(), Bytes(), AddReclaimEntry({}), RequireVersion(std::nullopt));
  } else if (!records.empty() && !may_be_restored) {
    spdlog::warn("S3 conversion: keeping the parts of {:?}, which may have been lost with its group",
                 upload.object_key);
  }
  if (upload.stored && upload.stored->WasCompleted()) {
    records.push_back(MakeResultRecord(keys, upload.stored->record.GetObjectKey(), upload.stored->record.object));
  }
  if (is_proven) {  // Full disks admit a put that has a reclaim entry and any condition.
    common.conditions.push_back({.kind = KeyCondition::Kind::kPresent, .or_absent = true});
    for (SideRecord& record : records) record.metadata = AddReclaimEntry(std::move(record.metadata));
  }
  co_await WriteRecords(storage, records, common);
}

}  // namespace

Task<> ConvertUpload(Storage& storage, std::string upload_id, std::span<const ObjectInfo> entries) {
  EndedUpload upload{.entries = entries};
  upload.stored = co_await ConvertIfActive(storage, upload_id);
  if (upload.stored) {
    upload.object_key = upload.stored->record.GetObjectKey();
  } else if (const ObjectInfo* data = FindData(entries)) {
    upload.object_key = DecodeRecord<PartDataRecord>(*data).object_key;
  } else {
    co_return co_await DeleteEntries(storage, entries, IsPartRecordOrIntent);
  }
  const auto [bucket, key] = ParseObjectKey(upload.object_key);
  upload.keys = UploadKeys::Make(bucket, key, upload_id);
  // The frozen record of an open upload stays: without it, a sweeper of release 0.2.0 would delete the parts.
  const std::optional<ObjectInfo> open_record = co_await storage.Head(upload.keys.GetOpenKey(key));
  if (open_record && !KASKADE_PLANTED_BUG("s3_conversion_releases_open_upload")) co_return;

  upload.target = co_await ReadTarget(storage, upload.object_key, upload_id);
  if (!upload.target || IsPointer(upload.target->info)) {
    // A conversion that an operator repeats finds the objects that have become null versions since the first.
    const std::optional<ObjectInfo> moved =
        co_await storage.Head(VersionKeys(bucket, key).GetVersionKey(kNullVersionId));
    if (RefersToUpload(moved, upload_id)) co_return;
  }
  bool may_be_restored = false;
  if (upload.target && RefersToUpload(upload.target->info, upload_id)) {
    const bool is_adopted = co_await AdoptObject(storage, upload, *upload.target);
    if (!is_adopted) co_return;
  } else {
    if (upload.target) may_be_restored = co_await MayBeRestored(storage, upload.target->info);
    co_await ReleaseParts(storage, upload, may_be_restored);
    co_await DeleteIfPlaceholder(storage, upload.target);
    co_await DeleteEntries(storage, entries, IsPartRecordOrIntent);
  }
  if (upload.stored) co_await storage.Delete(GetUploadKey(upload_id), RequireVersion(upload.stored->version));
  if (may_be_restored) {
    throw S3Error(kServiceUnavailable, "The parts of {:?} stay while `restore-previous` can bring its object back.",
                  upload.object_key);
  }
}

}  // namespace kaskade::gateway::legacy
