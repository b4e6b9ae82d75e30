#include "gateway/multipart/upload_records.h"

#include <climits>

#include "base/instrumentation.h"

namespace kaskade::gateway {
namespace {

// Above the size of 10,000 parts with the longest checksum.
constexpr ByteRange kManifestRange{0, uint64_t{2} << 20};
// The metadata entry of a result with the native key of its object. Results of release 0.3.0 lack it.
constexpr const char* kObjectKeyName = "s3.key";

}  // namespace

UsedPartsRecord UsedPartsRecord::FromManifest(const Manifest& manifest) {
  std::string bitmap;
  for (const PartRecord& part : manifest) {
    bitmap.resize(std::max<size_t>(bitmap.size(), part.number / CHAR_BIT + 1));
    char& byte = bitmap[part.number / CHAR_BIT];
    byte = static_cast<char>(byte | (1 << (part.number % CHAR_BIT)));
  }
  return {std::move(bitmap)};
}

bool UsedPartsRecord::Contains(uint32_t number) const {
  return number / CHAR_BIT < bitmap.size() && (bitmap[number / CHAR_BIT] & (1 << (number % CHAR_BIT))) != 0;
}

SideRecord MakeAttemptRecord(const UploadKeys& keys, const std::string& data_id) {
  return {.key = keys.GetAttemptKey(data_id), .metadata = EncodeRecord(PartRecord{.data_id = data_id})};
}

SideRecord MakePartRecord(const UploadKeys& keys, const PartRecord& part) {
  return {.key = keys.GetPartKey(part.number), .metadata = EncodeRecord(part)};
}

std::optional<PartRecord> FindPartRecord(const ObjectInfo& info) { return FindRecord<PartRecord>(info, kRecordName); }

SideRecord MakeResultRecord(const UploadKeys& keys, std::string object_key, ObjectRecord object) {
  object.upload_id.clear();
  object.headers.clear();
  SideRecord result{.key = keys.GetResultKey(), .metadata = EncodeRecord(object)};
  result.metadata[kObjectKeyName] = std::move(object_key);
  return result;
}

bool IsResultOfOtherKey(const ObjectInfo& result, const std::string& object_key) {
  const auto entry = result.metadata.find(kObjectKeyName);
  return entry != result.metadata.end() && entry->second != object_key;
}

SideRecord MakeUnusedPartsRecord(const UploadKeys& keys, const Manifest& manifest) {
  return {.key = keys.GetUnusedPartsKey(), .metadata = EncodeRecord(UsedPartsRecord::FromManifest(manifest))};
}

Metadata EncodeMultipartObjectRecord(const UploadKeys& keys, const ObjectRecord& object) {
  Metadata metadata = EncodeObjectRecord(object);
  if (!KASKADE_PLANTED_BUG("s3_object_without_garbage_key")) metadata[kGarbageKeyMetadataName] = keys.GetGarbageKey();
  return metadata;
}

Batch MakeUploadDiscard(const std::string& open_key, std::optional<Version> version) {
  Batch batch;
  if (version) batch.conditions.push_back(RequireKeyVersion(open_key, version));
  batch.side_records.push_back({UploadKeys::Parse(open_key).GetGarbageKey()});
  return batch;
}

bool RefersToUpload(const std::optional<ObjectInfo>& object, const std::string& upload_id) {
  return object && HasRecord(*object) && DecodeRecord<ObjectRecord>(*object).upload_id == upload_id;
}

Task<std::optional<Object>> ReadTarget(Storage& storage, std::string object_key, std::string upload_id) {
  std::optional<ObjectInfo> info = co_await storage.Head(object_key);
  if (RefersToUpload(info, upload_id)) co_return co_await storage.Get(object_key, kManifestRange);
  if (!info) co_return std::nullopt;
  Object object{*std::move(info)};
  co_return object;
}

}  // namespace kaskade::gateway
