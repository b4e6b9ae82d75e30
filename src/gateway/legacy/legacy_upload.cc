#include "gateway/legacy/legacy_upload.h"

#include "gateway/versions/version_keys.h"

namespace kaskade::gateway::legacy {
namespace {

// The version that an object had before its conversion, if a later write of its key may be quarantined.
constexpr const char* kOriginalVersionName = "s3.original";

}  // namespace

Task<std::optional<StoredUpload>> ReadUpload(Storage& storage, std::string upload_id) {
  const std::optional<Object> object = co_await storage.Get(GetUploadKey(upload_id));
  if (!object) co_return std::nullopt;
  const ObjectInfo& info = object->info;
  const bool is_frozen = info.metadata.contains(kFrozenRecordName);
  const auto record = FindRecord<UploadRecord>(info, is_frozen ? kFrozenRecordName : kRecordName);
  if (!record) co_return std::nullopt;  // A salvage has lost it.
  const UploadState state = FindRecord<UploadState>(info, kExtensionName).value_or(UploadState());
  StoredUpload upload{std::move(upload_id), *record, state, info.version, object->data, is_frozen};
  co_return upload;
}

Task<bool> WriteRecords(Storage& storage, std::span<const SideRecord> records, const Batch& common) {
  const size_t batch_size = 1 + kMaxSideRecordCount - common.side_records.size();
  bool has_failed = false;
  const auto write_batch = [&](size_t index) -> Task<> {
    const std::span<const SideRecord> rest = records.subspan(index * batch_size);
    Batch batch = common;
    std::ranges::copy(rest.subspan(1, std::min(rest.size(), batch_size) - 1), std::back_inserter(batch.side_records));
    const WriteResult result = co_await storage.PutBatch(rest[0].key, Bytes(), rest[0].metadata, std::move(batch));
    has_failed = has_failed || !result.version;
  };
  co_await RunConcurrently(storage.GetExecutor(), (records.size() + batch_size - 1) / batch_size, write_batch);
  co_return !has_failed;
}

Task<bool> WriteConvertedObject(Storage& storage, const UploadKeys& keys, const Object& object, Batch batch) {
  const auto record = DecodeRecord<ObjectRecord>(object.info);
  batch.options.modified_unix_us = object.info.modified_unix_us;
  batch.side_records.push_back(MakeResultRecord(keys, object.info.key, record));
  Metadata metadata = AddReclaimEntry(EncodeMultipartObjectRecord(keys, record));
  const bool may_be_rolled_back = co_await storage.MayBeRolledBack(object.info);
  if (may_be_rolled_back && object.info.version != Version())
    metadata[kOriginalVersionName] = Encode(object.info.version);
  const WriteResult result = co_await storage.PutBatch(object.info.key, object.data, metadata, std::move(batch));
  co_return result.version.has_value();
}

Version GetClientWriteVersion(const ObjectInfo& object) {
  // The version `null` and a pointer to it inherit the entry, but result from later writes.
  if (!object.key.starts_with(kObjectPrefix) || IsPointer(object)) return object.version;
  return FindRecord<Version>(object, kOriginalVersionName).value_or(object.version);
}

Task<> DeleteIfPlaceholder(Storage& storage, const std::optional<Object>& object) {
  if (object && IsPlaceholder(object->info))
    co_await storage.Delete(object->info.key, RequireVersion(object->info.version));
}

}  // namespace kaskade::gateway::legacy
