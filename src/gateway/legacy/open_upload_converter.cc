#include "gateway/legacy/open_upload_converter.h"

#include <map>
#include <set>

#include "base/instrumentation.h"

namespace kaskade::gateway::legacy {
namespace {

constexpr uint32_t kPageSize = 1000;

using PartsByNumber = std::map<uint32_t, PartRecord>;

// Returns false after a conflict.
Task<bool> Freeze(Storage& storage, StoredUpload& upload) {
  const KeyLocation location = co_await storage.Locate(upload.record.GetObjectKey());
  upload.state.lineage = location.lineage;
  Metadata metadata = AddReclaimEntry(EncodeRecord(upload.record, kFrozenRecordName));
  metadata[kExtensionName] = Encode(upload.state);
  if (KASKADE_PLANTED_BUG("s3_conversion_does_not_freeze")) co_return true;
  const std::optional<Version> version =
      co_await storage.Put(GetUploadKey(upload.id), upload.payload, metadata, RequireVersion(upload.version));
  if (!version) co_return false;
  upload.version = *version;
  upload.is_frozen = true;
  co_return true;
}

// Returns the parts among `entries`, or nothing after a conflict. A replacement that passed the upload's record before
// that was frozen is acknowledged whenever its write applies, so this cancels it.
Task<std::optional<PartsByNumber>> ReadFinalParts(Storage& storage, const std::string& upload_id,
                                                  const std::vector<ObjectInfo>& entries) {
  PartsByNumber parts;
  for (const ObjectInfo& entry : entries) {
    const auto part = entry.key.starts_with(GetPartPrefix(upload_id)) ? FindPartRecord(entry) : std::nullopt;
    if (!part) continue;
    parts[part->number] = *part;
    if (!entry.metadata.contains(kReplacingName) || KASKADE_PLANTED_BUG("s3_conversion_races_replacement")) continue;
    KASKADE_COVER("s3_conversion_cancels_replacement");
    const Metadata metadata = AddReclaimEntry(EncodeRecord(*part));
    const auto version = co_await storage.Put(entry.key, Bytes(), metadata, RequireVersion(entry.version));
    if (!version) co_return std::nullopt;
  }
  co_return parts;
}

std::vector<SideRecord> MakeRoutedRecords(const UploadKeys& keys, const PartsByNumber& parts,
                                          const std::vector<ObjectInfo>& entries) {
  std::vector<SideRecord> records;
  std::set<std::string> named_data_ids = {""};
  for (const auto& [number, part] : parts) {
    records.push_back(MakePartRecord(keys, part));
    named_data_ids.insert(part.data_id);
  }
  for (const ObjectInfo& entry : entries) {
    const std::string data_id = ExtractDataId(entry.key);
    if (!named_data_ids.contains(data_id)) records.push_back(MakeAttemptRecord(keys, data_id));
  }
  for (SideRecord& record : records) record.metadata = AddReclaimEntry(std::move(record.metadata));
  return records;
}

// Returns the object that the completion of `upload` has written or can still write, given what its key holds.
std::optional<Object> FindCompletedObject(const StoredUpload& upload, const std::optional<Object>& target) {
  if (!target) return std::nullopt;
  if (RefersToUpload(target->info, upload.id)) return target;
  // Once the replaced version is gone, a delayed write of the completion cannot apply.
  if (upload.record.phase != UploadPhase::kCompleting || target->info.version != upload.record.replaced_version ||
      KASKADE_PLANTED_BUG("s3_conversion_reopens_completion")) {
    return std::nullopt;
  }
  KASKADE_COVER("s3_conversion_finishes_completion");
  return Object{
      {.key = target->info.key, .version = target->info.version, .metadata = EncodeRecord(upload.record.object)},
      upload.payload};
}

// Returns false after a conflict. Requires: the record of `upload` is frozen.
Task<bool> WriteRoutedRecords(Storage& storage, const StoredUpload& upload, const UploadKeys& keys) {
  const std::vector<ObjectInfo> entries = co_await storage.ListAll(GetUploadKey(upload.id));
  std::optional<PartsByNumber> parts = co_await ReadFinalParts(storage, upload.id, entries);
  if (!parts) co_return false;
  const std::optional<Object> target = co_await ReadTarget(storage, upload.record.GetObjectKey(), upload.id);
  const std::optional<Object> object = FindCompletedObject(upload, target);
  const KeyLocation location = co_await storage.Locate(upload.record.GetObjectKey());
  // The marker may have been lost with the object. If the upload opened again, its expiry would delete the parts.
  if (!object && location.lineage > upload.state.lineage) co_return true;

  Batch batch;
  if (!KASKADE_PLANTED_BUG("s3_conversion_ignores_marker")) {
    batch.conditions.push_back(RequireKeyVersion(keys.GetConversionMarkerKey(), std::nullopt));
  }
  if (object) batch.conditions.push_back(RequireKeyVersion(object->info.key, object->info.version));
  const Manifest manifest = object ? DecodeManifest(object->data) : Manifest();
  for (const PartRecord& part : manifest) (*parts)[part.number] = part;
  const std::vector<SideRecord> records = MakeRoutedRecords(keys, *parts, entries);
  const bool are_written = co_await WriteRecords(storage, records, batch);
  if (!are_written) co_return false;

  batch.side_records.push_back({keys.GetConversionMarkerKey()});
  if (object) {
    batch.side_records.push_back(MakeUnusedPartsRecord(keys, manifest));
    co_return co_await WriteConvertedObject(storage, keys, *object, std::move(batch));
  }
  KASKADE_COVER("s3_conversion_opens_upload");
  const Metadata metadata =
      AddReclaimEntry(EncodeRecord(OpenUploadRecord{upload.record.created_unix_us, upload.record.object}));
  const WriteResult result =
      co_await storage.PutBatch(keys.GetOpenKey(upload.record.key), Bytes(), metadata, std::move(batch));
  co_return result.version.has_value();
}

}  // namespace

Task<std::optional<StoredUpload>> ConvertIfActive(Storage& storage, std::string upload_id) {
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    std::optional<StoredUpload> upload = co_await ReadUpload(storage, upload_id);
    if (!upload || !upload->record.IsActive()) co_return upload;
    if (!upload->is_frozen) {
      const bool is_frozen = co_await Freeze(storage, *upload);
      if (!is_frozen) continue;
    }
    const UploadKeys keys = UploadKeys::Make(upload->record.bucket, upload->record.key, upload_id);
    const std::optional<ObjectInfo> marker = co_await storage.Head(keys.GetConversionMarkerKey());
    if (marker) co_return upload;
    const bool is_converted = co_await WriteRoutedRecords(storage, *upload, keys);
    if (is_converted) co_return upload;
  }
}

Task<std::optional<ObjectRecord>> PrepareForRequest(Storage& storage, BucketIdentity bucket, std::string object_key,
                                                    std::string upload_id) {
  const std::optional<StoredUpload> upload = co_await ConvertIfActive(storage, upload_id);
  std::optional<UploadRecord> record;
  if (upload && upload->WasCompleted()) record = upload->record;
  if (!upload) {  // Its result was written before it was deleted.
    const std::optional<ObjectInfo> result = co_await storage.Head(GetResultKey(bucket, upload_id));
    if (result) record = FindRecord<UploadRecord>(*result, kRecordName);
  }
  if (!record || record->bucket != bucket || record->key != object_key) co_return std::nullopt;
  co_return std::move(record->object);
}

Task<> ConvertIndexedUploads(Storage& storage, std::string index_prefix) {
  for (ListPage page{.truncated = true}; page.truncated;) {
    page = co_await storage.List(index_prefix, "", kPageSize);
    const auto convert_upload = [&](size_t index) -> Task<> {
      const std::string& key = page.objects[index].key;
      if (key.size() > kUploadIdSize) co_await ConvertIfActive(storage, key.substr(key.size() - kUploadIdSize));
      co_await storage.Delete(key);
    };
    co_await RunConcurrently(storage.GetExecutor(), page.objects.size(), convert_upload);
  }
}

Task<std::optional<ObjectInfo>> ConfirmObject(Storage& storage, std::optional<ObjectInfo> object) {
  if (KASKADE_PLANTED_BUG("s3_tentative_object_is_visible")) co_return object;
  for (int attempt = 0; object && IsTentative(*object); ++attempt) {
    if (attempt == kMaxAttempts) ThrowTooManyConflicts();
    co_await ConvertIfActive(storage, DecodeRecord<ObjectRecord>(*object).upload_id);
    // The upload has opened again only if its object was gone, so an object that is still there is valid.
    const Version version = object->version;
    object = co_await storage.Head(object->key);
    if (object && object->version == version) break;
  }
  co_return object;
}

}  // namespace kaskade::gateway::legacy
