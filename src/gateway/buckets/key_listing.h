#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_catalog.h"

namespace kaskade::gateway {

// Lists the native keys of the form `native_prefix` + KEY.
struct KeyQuery {
  std::string native_prefix;
  std::string prefix;
  std::string delimiter;
  std::string marker;  // Keys and common prefixes up to this one are omitted.
  size_t max_count = 0;
  std::function<bool(const ObjectInfo&)> is_hidden;  // May be empty.
  BucketCatalog* buckets = nullptr;                  // Required if the native keys are those of objects.
};

struct KeyEntry {
  std::string key;
  std::optional<ObjectInfo> info;  // Unset for a common prefix.
};

struct KeyPage {
  std::vector<KeyEntry> entries;  // In order. Not empty if `truncated`, but maybe fewer than `max_count`.
  bool truncated = false;
};

using UploadPredicate = std::function<Task<bool>(std::string upload_id)>;

// Skips the keys under a common prefix instead of reading them. Throws S3Error.
Task<KeyPage> ListKeys(Storage& storage, const KeyQuery& query);
// The same for the index of uploads, in the order of keys and then IDs. Of the marker's key, it lists the uploads after
// `id_marker` unless that is empty. An index entry can outlive its upload, so a common prefix needs one that
// `is_active`.
Task<KeyPage> ListUploadKeys(Storage& storage, const KeyQuery& query, std::string id_marker, UploadPredicate is_active);

}  // namespace kaskade::gateway
