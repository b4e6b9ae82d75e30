#include "gateway/usage.h"

#include "gateway/versions/version_keys.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade::gateway {
namespace {

std::optional<ObjectRecord> FindValidRecord(const ObjectInfo& info) {
  const auto entry = info.metadata.find(kRecordName);
  return entry == info.metadata.end() ? std::nullopt : Decode<ObjectRecord>(entry->second);
}

uint64_t GetObjectSize(const ObjectInfo& info) {
  const std::optional<ObjectRecord> record = FindValidRecord(info);
  return record ? record->content.size : info.size;
}

}  // namespace

std::optional<BucketUsage> MeasureUsage(const ObjectInfo& info) {
  const std::string& key = info.key;
  if (key.starts_with(kVersionPrefix) && IsRoutedKey(key)) {
    return BucketUsage{VersionKeys::ParseName(key).first.name, 0, GetObjectSize(info)};
  }
  if (key.starts_with(kRoutedKeyPrefix) || IsRetainedKey(key)) return std::nullopt;
  if (!key.starts_with(kS3KeyPrefix)) return BucketUsage{"", 1, info.size};
  if (key.starts_with(kBucketPrefix) && HasRecord(info)) return BucketUsage{ExtractBucketName(key)};
  if (!key.starts_with(kObjectPrefix)) return std::nullopt;
  const std::optional<ObjectRecord> record = FindValidRecord(info);
  if (record && record->placeholder) return std::nullopt;
  static_assert(kObjectPrefix.size() == kBucketPrefix.size());
  return BucketUsage{ExtractBucketName(key), 1, IsPointer(info) ? 0 : GetObjectSize(info)};
}

}  // namespace kaskade::gateway
