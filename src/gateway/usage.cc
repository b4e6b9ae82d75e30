#include "gateway/usage.h"

#include "gateway/layout.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade::gateway {

std::optional<BucketUsage> MeasureUsage(const ObjectInfo& info) {
  const std::string& key = info.key;
  if (key.starts_with(kRoutedKeyPrefix) || IsRetainedKey(key)) return std::nullopt;
  if (!key.starts_with(kS3KeyPrefix)) return BucketUsage{"", 1, info.size};
  if (key.starts_with(kBucketPrefix) && HasRecord(info)) return BucketUsage{ExtractBucketName(key)};
  if (!key.starts_with(kObjectPrefix)) return std::nullopt;
  const auto entry = info.metadata.find(kRecordName);
  const auto record = entry == info.metadata.end() ? std::nullopt : Decode<ObjectRecord>(entry->second);
  if (record && record->placeholder) return std::nullopt;
  static_assert(kObjectPrefix.size() == kBucketPrefix.size());
  return BucketUsage{ExtractBucketName(key), 1, record ? record->content.size : info.size};
}

}  // namespace kaskade::gateway
