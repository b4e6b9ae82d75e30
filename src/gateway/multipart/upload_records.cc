#include "gateway/multipart/upload_records.h"

#include "base/instrumentation.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

bool IsValidUploadId(std::string_view upload_id) { return upload_id.size() == kUploadIdSize && DecodeHex(upload_id); }

// Ends phase kCompleting, after the upload's object was seen with `version`, or was superseded. Returns false after a
// conflict.
Task<bool> CommitCompletion(Storage& storage, BucketCatalog& buckets, StoredUpload& upload, Version version) {
  const bool retained = co_await buckets.Retain(upload.record.bucket);
  if (!retained) {
    const bool released = co_await ReleaseUpload(storage, upload);
    if (released) co_await storage.Delete(upload.record.GetObjectKey(), RequireVersion(version));
    co_return released;
  }
  upload.record.phase = UploadPhase::kCompleted;
  try {
    co_return co_await WriteUpload(storage, upload);
  } catch (const S3Error& error) {
    if (error.code() != kInsufficientStorage) throw;
  }
  upload.payload = Bytes();  // The object has the manifest too.
  co_return co_await WriteUpload(storage, upload);
}

// Rewrites a tentative object whose completion has taken effect, which spares its readers the upload's record. Returns
// false if that fails.
Task<bool> FinalizeObject(Storage& storage, std::string native_key, Version version, ObjectRecord record,
                          Bytes manifest) {
  try {
    co_await storage.Put(native_key, manifest, AddReclaimEntry(EncodeObjectRecord(record)), RequireVersion(version));
    co_return true;
  } catch (const S3Error&) {
    co_return false;
  }
}

// Returns false after a conflict. Requires: phase kCompleting.
Task<bool> AdvanceCompletion(Storage& storage, BucketCatalog& buckets, StoredUpload& upload) {
  UploadRecord& record = upload.record;
  const std::string native_key = record.GetObjectKey();
  const std::optional<ObjectInfo> object = co_await storage.Head(native_key);
  const bool needs_write = object && object->version == record.replaced_version;
  if (!needs_write && !RefersToUpload(object, upload.id)) {
    // The replaced version is gone for ever, so a delayed write of this attempt cannot apply.
    if (upload.state.is_supersedable && object && object->metadata.contains(kUnconditionalName)) {
      KASKADE_COVER("s3_completion_superseded");
      co_return co_await CommitCompletion(storage, buckets, upload, record.replaced_version);
    }
    upload.state.is_supersedable = false;
    record.phase = UploadPhase::kOpen;
    record.replaced_version = Version();
    upload.payload = Bytes();
    co_return co_await WriteUpload(storage, upload);
  }
  const Bytes manifest = upload.payload;
  std::optional<Version> version = object->version;
  if (needs_write) {
    Metadata metadata = AddReclaimEntry(EncodeObjectRecord(record.object));
    metadata[kTentativeName] = Encode(record.replaced_version);
    version = co_await storage.Put(native_key, manifest, metadata, RequireVersion(record.replaced_version));
    if (!version) co_return false;
  }
  const bool committed = co_await CommitCompletion(storage, buckets, upload, *version);
  if (committed && upload.WasCompleted() && (needs_write || IsTentative(*object))) {
    co_await FinalizeObject(storage, native_key, *version, record.object, manifest);
  }
  co_return committed || KASKADE_PLANTED_BUG("s3_abort_races_completion");
}

}  // namespace

Task<std::optional<StoredUpload>> ReadUpload(Storage& storage, std::string upload_id) {
  if (!IsValidUploadId(upload_id)) co_return std::nullopt;
  const std::optional<Object> object = co_await storage.Get(GetUploadKey(upload_id));
  if (!object) co_return std::nullopt;
  const ObjectInfo& info = object->info;
  const UploadState state = FindRecord<UploadState>(info, kExtensionName).value_or(UploadState());
  StoredUpload upload{upload_id, DecodeRecord<UploadRecord>(info), state, info.version, object->data};
  co_return upload;
}

Task<bool> WriteUpload(Storage& storage, StoredUpload& upload) {
  Metadata metadata = EncodeRecord(upload.record);
  metadata[kExtensionName] = Encode(upload.state);
  // A full cluster starts no upload and no completion, but ends those that are running.
  const UploadPhase phase = upload.record.phase;
  const bool is_start = phase == UploadPhase::kCompleting || (phase == UploadPhase::kOpen && !upload.version);
  if (!is_start) metadata = AddReclaimEntry(std::move(metadata));
  upload.version =
      co_await storage.Put(GetUploadKey(upload.id), upload.payload, metadata, RequireVersion(upload.version));
  co_return upload.version.has_value();
}

Task<bool> ReleaseUpload(Storage& storage, StoredUpload& upload) {
  upload.state.released_after_completion = upload.WasCompleted();
  upload.record.phase = UploadPhase::kReleased;
  // Without these, the record is smaller than before, so that any full disk admits it.
  upload.record.created_unix_us = 0;
  upload.record.object.upload_id.clear();
  upload.record.object.headers.clear();
  upload.payload = Bytes();
  return WriteUpload(storage, upload);
}

Task<> WriteCompletionResult(Storage& storage, const StoredUpload& upload) {
  co_await storage.Put(upload.record.bucket.GetResultKey(upload.id), Bytes(), EncodeRecord(upload.record));
}

Task<std::optional<StoredUpload>> ReadCompletionResult(Storage& storage, const BucketIdentity& bucket,
                                                       std::string upload_id) {
  if (!IsValidUploadId(upload_id)) co_return std::nullopt;
  const std::optional<ObjectInfo> info = co_await storage.Head(bucket.GetResultKey(upload_id));
  if (!info) co_return std::nullopt;
  StoredUpload upload{upload_id, DecodeRecord<UploadRecord>(*info)};
  upload.state.released_after_completion = true;
  co_return upload;
}

Task<std::optional<StoredUpload>> SettleUpload(Storage& storage, BucketCatalog& buckets,
                                               std::optional<StoredUpload> upload) {
  for (int attempt = 0; upload && upload->record.phase == UploadPhase::kCompleting; ++attempt) {
    if (attempt == kMaxAttempts) ThrowTooManyConflicts();
    const bool advanced = co_await AdvanceCompletion(storage, buckets, *upload);
    if (!advanced) upload = co_await ReadUpload(storage, upload->id);
  }
  co_return upload;
}

Task<std::optional<ObjectInfo>> ConfirmObject(Storage& storage, BucketCatalog& buckets,
                                              std::optional<ObjectInfo> object) {
  if (KASKADE_PLANTED_BUG("s3_repeated_completion_rewrites")) co_return object;
  for (int attempt = 0; object && IsTentative(*object); ++attempt) {
    if (attempt == kMaxAttempts) ThrowTooManyConflicts();
    const auto record = DecodeRecord<ObjectRecord>(*object);
    std::optional<StoredUpload> upload = co_await ReadUpload(storage, record.upload_id);
    if (upload && upload->record.phase == UploadPhase::kCompleting &&
        upload->record.replaced_version == DecodeRecord<Version>(*object, kTentativeName)) {
      const bool committed = co_await CommitCompletion(storage, buckets, *upload, object->version);
      if (!committed) continue;
    }
    // The attempt has ended. It was reopened only if its object was gone, so an object that is still there is valid.
    const std::optional<Object> current = co_await storage.Get(object->key);
    if (!current) co_return std::nullopt;
    if (current->info.version != object->version) {
      object = current->info;
      continue;
    }
    const bool finalized = co_await FinalizeObject(storage, object->key, object->version, record, current->data);
    if (!finalized) break;
    object = co_await storage.Head(object->key);
  }
  co_return object;
}

bool RefersToUpload(const std::optional<ObjectInfo>& object, const std::string& upload_id) {
  return object && HasRecord(*object) && DecodeRecord<ObjectRecord>(*object).upload_id == upload_id;
}

}  // namespace kaskade::gateway
