#include "gateway/versions/version_listing.h"

#include <algorithm>
#include <tuple>

#include "gateway/multipart/upload_keys.h"
#include "gateway/s3_request.h"
#include "gateway/versions/version_store.h"
#include "map/unresolved_version.h"

namespace kaskade::gateway {
namespace {

bool Precedes(const VersionEntry& left, const VersionEntry& right) {
  return std::tie(left.key, right.version_id) < std::tie(right.key, left.version_id);
}

Task<VersionPage> ListVersionRecords(Storage& storage, const BucketIdentity& bucket, KeyQuery query,
                                     Version id_marker) {
  query.native_prefix = bucket.GetKeyPrefix(kVersionPrefix);
  query.is_hidden = nullptr;
  if (!query.marker.empty()) {
    query.marker = VersionKeys(bucket, query.marker).GetVersionKey(id_marker).substr(query.native_prefix.size());
  }
  for (std::string* text : {&query.prefix, &query.delimiter}) *text = EncodeSortableKey(*text);
  KeyPage records = co_await ListKeys(storage, query);
  VersionPage page;
  for (KeyEntry& record : records.entries) {
    const Version version_id = record.info ? ParseKeyVersion(record.info->key) : kNullVersionId;
    page.entries.push_back({{DecodeSortableKey(record.key), std::move(record.info)}, version_id});
  }
  if (records.truncated) page.end = page.entries.back();
  co_return page;
}

}  // namespace

VersionPage MakeNullVersionPage(KeyPage objects) {
  VersionPage page;
  if (objects.truncated) page.end = VersionEntry{KeyEntry{objects.entries.back().key}};
  for (KeyEntry& object : objects.entries) {
    if (!object.info || !IsPointer(*object.info)) page.entries.push_back({std::move(object), kNullVersionId, true});
  }
  return page;
}

Task<VersionPage> ListVersions(Storage& storage, const BucketIdentity& bucket, KeyQuery query, Version id_marker,
                               KeyPage objects) {
  const VersionPage unmoved = MakeNullVersionPage(std::move(objects));
  const VersionPage records = co_await ListVersionRecords(storage, bucket, query, id_marker);
  VersionPage page;
  std::ranges::set_union(records.entries, unmoved.entries, std::back_inserter(page.entries), Precedes);
  // As in DeleteVersion, an unresolved record beside other versions stands for a pointer.
  const auto is_unresolved_pointer = [](const VersionEntry& previous, const VersionEntry& entry) {
    return entry.key == previous.key && entry.info && entry.info->key.starts_with(kObjectPrefix) &&
           IsUnresolvedVersion(entry.info->version);
  };
  page.entries.erase(std::unique(page.entries.begin(), page.entries.end(), is_unresolved_pointer), page.entries.end());
  page.end = !records.end || (unmoved.end && Precedes(*unmoved.end, *records.end)) ? unmoved.end : records.end;
  if (page.end) std::erase_if(page.entries, [&](const VersionEntry& entry) { return Precedes(*page.end, entry); });
  if (page.entries.size() > query.max_count) {
    page.entries.resize(query.max_count);
    page.end = page.entries.back();
  }
  for (size_t index = 0; index < page.entries.size(); ++index) {
    page.entries[index].is_latest = index == 0 || page.entries[index].key != page.entries[index - 1].key;
  }
  // The versions of earlier pages may have been deleted since.
  if (!page.entries.empty() && page.entries.front().key == query.marker && page.entries.front().info) {
    const VersionKeys keys(bucket, query.marker);
    const std::vector<ObjectInfo> newest = co_await ListKeyVersions(storage, keys, 1);
    page.entries.front().is_latest = !newest.empty() && newest.front().key == page.entries.front().info->key;
  }
  co_return page;
}

}  // namespace kaskade::gateway
