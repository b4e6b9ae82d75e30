#include "gateway/restore/live_objects.h"

namespace kaskade::gateway {
namespace {

constexpr uint32_t kPageSize = 1000;

}  // namespace

Task<ObjectRecord> ReadAllBytes(Storage& storage, BucketCatalog& buckets, ObjectName name) {
  const std::unique_ptr<ObjectReader> reader = co_await ObjectReader::Open(storage, buckets, name, std::nullopt);
  const ByteRange range{0, reader->GetObject().record.content.size};
  const bool is_selected = co_await reader->SelectRange(range);
  if (!is_selected) throw ObjectReplacedError("The object was replaced during the read.");
  while (true) {
    const std::string_view data = co_await reader->Read();
    if (data.empty()) co_return reader->GetObject().record;
  }
}

Task<std::map<std::string, ObjectInfo>> FindObjectsOfUploads(Storage& storage, BucketCatalog& buckets,
                                                             BucketIdentity bucket, std::set<std::string> upload_ids) {
  std::map<std::string, ObjectInfo> objects;
  const bool exists = co_await buckets.Exists(bucket);
  if (!exists) co_return objects;
  // A null version moves from the object's key to its own, so they are listed in that order.
  static constexpr std::array kPrefixes = {kObjectPrefix, kVersionPrefix};
  for (const std::string_view prefix : kPrefixes) {
    ListOptions options{.prefix = bucket.GetKeyPrefix(prefix), .limit = kPageSize};
    while (objects.size() < upload_ids.size()) {
      const ListPage page = co_await storage.List(options);
      for (const ObjectInfo& info : page.objects) {
        const std::optional<ObjectRecord> record = FindRecord<ObjectRecord>(info, kRecordName);
        if (record && !IsPointer(info) && upload_ids.contains(record->upload_id)) objects[record->upload_id] = info;
      }
      if (!page.truncated || page.objects.empty()) break;
      options.start_after = page.objects.back().key;
    }
  }
  co_return objects;
}

}  // namespace kaskade::gateway
