#include "gateway/restore/restored_write.h"

#include "gateway/legacy/legacy_layout.h"
#include "gateway/runtime/task_group.h"
#include "gateway/versions/version_store.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kAbortTimeout = 5s;

KeyCondition RequireRecord(std::string key, const std::optional<ObjectInfo>& info) {
  return RequireKeyVersion(std::move(key), info ? std::optional(info->version) : std::nullopt);
}

ContentSource MakeVerifiedSource(ByteSource& bytes, const Content& expected) {
  const auto verify = [expected](const Content& content, std::string_view) {
    if (content.size != expected.size || content.md5 != expected.md5)
      throw S3Error(kInternalError, "The bytes do not match the size and the MD5 of their record.");
  };
  return {bytes, expected.size, expected.checksum.algorithm, /*needs_sha256=*/false, verify};
}

std::string GetPayloadKey(const RestoreTarget& target) {
  const VersionKeys keys(target.bucket, target.key);
  if (!target.bucket.IsVersioned()) return keys.GetObjectKey();
  return target.version_id ? keys.GetVersionKey(*target.version_id) : keys.GetNewVersionKey();
}

// Returns the batch that puts `record` at GetPayloadKey, or nothing if the key is not as `target` expects.
Task<std::optional<Batch>> MakeBatch(Storage& storage, const RestoreTarget& target, const ObjectInfo& record) {
  const VersionKeys keys(target.bucket, target.key);
  Batch batch;
  if (!target.bucket.IsVersioned()) {
    batch.conditions.push_back(RequireLayout(/*is_versioned=*/false));
    batch.conditions.push_back(RequireKeyVersion("", target.replaced_version));
    co_return batch;
  }
  co_await PreserveNullVersion(storage, keys);
  const KeyHead head = co_await ReadKeyHead(storage, target.bucket, target.key);
  const bool is_newest = !target.version_id || target.version_id >= head.FindNewestVersionId();
  if (is_newest) {  // Every change of the newest version changes one of these two.
    batch.conditions.push_back(RequireRecord(keys.GetObjectKey(), head.object));
    batch.conditions.push_back(RequireRecord(keys.GetMarkerGuardKey(), head.marker_guard));
  } else {
    batch.conditions.push_back({head.newest_version.value().key, KeyCondition::Kind::kPresent});
  }
  if (!target.version_id) {
    if (head.FindNewestVersionId() != target.newest_version_id) co_return std::nullopt;
    co_return keys.AddNewVersion(std::move(batch), record.metadata);
  }
  const std::optional<ObjectInfo> replaced = co_await storage.Head(record.key);
  if (replaced.has_value() != target.replaced_version.has_value()) co_return std::nullopt;
  batch.conditions.push_back(RequireRecord(record.key, replaced));
  batch.options.modified_unix_us = record.modified_unix_us;
  if (is_newest && IsDeleteMarker(record)) {
    batch.side_records.push_back({keys.GetObjectKey(), /*is_delete=*/true});
    batch.side_records.push_back({keys.GetMarkerGuardKey()});
  } else if (is_newest) {
    batch.side_records.push_back(keys.MakePointer(record));
  }
  co_return batch;
}

using PutFunction = std::function<Task<WriteResult>(Metadata, Batch)>;

Task<std::optional<Version>> CommitRecord(Storage& storage, BucketCatalog& buckets, const RestoreTarget& target,
                                          Metadata metadata, uint64_t modified_unix_us, const PutFunction& put) {
  const ObjectInfo record{.key = GetPayloadKey(target), .modified_unix_us = modified_unix_us, .metadata = metadata};
  std::optional<Batch> batch = co_await MakeBatch(storage, target, record);
  // The payload can be sent only once, so this learns the fence first.
  const ObjectName name{target.bucket.name, target.key};
  const Bucket bucket = co_await buckets.GetCurrentForObject(name);
  if (!batch || bucket.id != target.bucket.id || bucket.versioning != target.bucket.versioning) co_return std::nullopt;
  const BucketCatalog::WriteFunction write = [&](Batch fenced_batch) { return put(metadata, std::move(fenced_batch)); };
  const std::optional<WriteResult> result = co_await buckets.WriteBehindFence(
      bucket, BucketCatalog::WriteKind::kPut, bucket.GetObjectKey(target.key), *std::move(batch), write);
  if (!result || !result->version) co_return std::nullopt;
  co_return bucket.IsVersioned() ? target.version_id.value_or(*result->version) : kNullVersionId;
}

Task<std::optional<Version>> WritePlainObject(Storage& storage, BucketCatalog& buckets, const RestoreTarget& target,
                                              const RestoredObject& object) {
  ContentWriter writer(storage, GetPayloadKey(target));
  Metadata metadata = {{kDeleteMarkerName, ""}};
  if (object.record) {
    metadata = EncodeObjectRecord(*object.record);
    const std::unique_ptr<ByteSource> bytes = object.open_bytes(nullptr);
    const ContentSource source = MakeVerifiedSource(*bytes, object.record->content);
    co_await writer.Receive(source);
  }
  const PutFunction put = [&](Metadata record_metadata, Batch batch) {
    if (!writer.CanCommit()) ThrowTooManyConflicts();
    return writer.Commit(std::move(record_metadata), std::move(batch));
  };
  co_return co_await CommitRecord(storage, buckets, target, std::move(metadata), object.modified_unix_us, put);
}

// Copies the parts to the open upload `upload_id`, and completes that.
Task<std::optional<Version>> WriteUpload(Storage& storage, BucketCatalog& buckets, const RestoreTarget& target,
                                         const RestoredObject& object, const std::string& upload_id) {
  MultipartStore uploads(storage, buckets);
  const ObjectName name{target.bucket.name, target.key};
  for (const PartRecord& part : object.parts) {
    const std::unique_ptr<ByteSource> bytes = object.open_bytes(&part);
    const MultipartStore::SourceFunction open_source = [&](const OpenUpload&) -> Task<ContentSource> {
      co_return MakeVerifiedSource(*bytes, part.content);
    };
    co_await uploads.WritePart(name, upload_id, part.number, open_source);
  }
  const OpenUpload upload = co_await uploads.GetOpen(name, upload_id);
  const std::vector<ObjectInfo> records = co_await storage.ListAll(upload.keys.GetPartPrefix(), upload.keys.hash);
  Manifest manifest;
  for (const ObjectInfo& record : records) manifest.push_back(DecodeRecord<PartRecord>(record));
  if (manifest.size() != object.parts.size()) co_return std::nullopt;
  ObjectRecord record = object.record.value();
  record.upload_id = upload_id;
  const PutFunction put = [&](Metadata metadata, Batch batch) {
    batch.conditions.push_back(RequireKeyVersion(upload.GetOpenKey(), upload.version));
    batch.side_records.push_back({upload.GetOpenKey(), /*is_delete=*/true});
    batch.side_records.push_back(MakeResultRecord(upload.keys, target.bucket.GetObjectKey(target.key), record));
    return storage.PutBatch(GetPayloadKey(target), Bytes::FromString(Encode(manifest)), std::move(metadata),
                            std::move(batch));
  };
  Metadata metadata = EncodeMultipartObjectRecord(upload.keys, record);
  co_return co_await CommitRecord(storage, buckets, target, std::move(metadata), object.modified_unix_us, put);
}

// The task may outlive the caller, so it owns its arguments.
Task<> AbortUpload(Storage& storage, BucketCatalog& buckets, ObjectName name, std::string upload_id) {
  MultipartStore uploads(storage, buckets);
  co_await uploads.Abort(name, std::move(upload_id));
}

}  // namespace

std::optional<Version> KeyHead::FindNewestVersionId() const {
  if (newest_version) return ParseKeyVersion(newest_version->key);
  return object && !IsPointer(*object) ? std::optional(kNullVersionId) : std::nullopt;
}

Task<KeyHead> ReadKeyHead(Storage& storage, const Bucket& bucket, const std::string& key) {
  const VersionKeys keys(bucket, key);
  KeyHead head;
  head.object = co_await storage.Head(keys.GetObjectKey());
  if (!bucket.IsVersioned()) co_return head;
  head.marker_guard = co_await storage.Head(keys.GetMarkerGuardKey());
  const std::vector<ObjectInfo> versions = co_await ListKeyVersions(storage, keys, 1);
  if (!versions.empty()) head.newest_version = versions.front();
  co_return head;
}

Task<std::optional<Version>> WriteRestoredObject(Storage& storage, BucketCatalog& buckets, RestoreTarget target,
                                                 RestoredObject object) {
  if (object.parts.empty()) co_return co_await WritePlainObject(storage, buckets, target, object);
  MultipartStore uploads(storage, buckets);
  const ObjectName name{target.bucket.name, target.key};
  const std::string upload_id = co_await uploads.Create(name, object.record.value());
  std::exception_ptr failure;
  try {
    const std::optional<Version> version_id = co_await WriteUpload(storage, buckets, target, object, upload_id);
    if (version_id) co_return version_id;
  } catch (const S3Error&) {
    failure = std::current_exception();
  }
  co_await RunOptionalTask(storage, AbortUpload(storage, buckets, name, upload_id), kAbortTimeout);
  if (failure) std::rethrow_exception(failure);
  co_return std::nullopt;
}

Task<> ReleaseRestoredUpload(Storage& storage, UploadKeys keys, std::string key, Manifest parts) {
  if (legacy::IsUploadId(keys.id)) co_return;  // Its completion need not have a result record.
  Batch batch;
  batch.conditions.push_back(RequireKeyVersion(keys.GetResultKey(), std::nullopt));
  batch.side_records.push_back({keys.GetOpenKey(key), /*is_delete=*/true});
  const WriteResult result = co_await storage.PutBatch(keys.GetGarbageKey(), Bytes(), Metadata(), std::move(batch));
  if (!result.version) co_return;
  // The records that name these parts may be lost.
  const auto delete_data = [&](size_t index) { return storage.Delete(keys.GetDataKey(parts[index].data_id)); };
  co_await RunConcurrently(storage.GetExecutor(), parts.size(), delete_data);
}

Task<> RestoreBucket(BucketCatalog& buckets, Bucket bucket) {
  BucketRecords& records = buckets.GetRecords();
  co_await records.FinishDeletion(bucket.name);
  bucket.version.reset();
  bucket.record.deleting = false;
  bucket.state = BucketState::kRestoring;
  if (!bucket.IsVersioned()) bucket.versioning = Versioning::kOff;
  co_await records.WritePrimary(bucket);
  const std::optional<Bucket> current = co_await records.ReadPrimary(bucket.name);
  if (current && current->id == bucket.id) co_await records.Publish(bucket);
}

}  // namespace kaskade::gateway
