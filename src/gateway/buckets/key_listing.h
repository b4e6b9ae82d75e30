#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "gateway/storage.h"

namespace kaskade::gateway {

// Lists the native keys of the form `native_prefix` + KEY. In a routed key, delimiters match only before a zero byte.
struct KeyQuery {
  std::string native_prefix;
  std::string prefix;
  std::string delimiter;
  std::string marker;  // Keys and common prefixes up to this one are omitted.
  size_t max_count = 0;
  std::function<bool(const ObjectInfo&)> is_hidden;  // May be empty.
};

struct KeyEntry {
  std::string key;
  std::optional<ObjectInfo> info;  // Unset for a common prefix.
};

struct KeyPage {
  std::vector<KeyEntry> entries;  // In order. Not empty if `truncated`, but maybe fewer than `max_count`.
  bool truncated = false;
};

// Skips the keys under a common prefix instead of reading them. Throws S3Error.
Task<KeyPage> ListKeys(Storage& storage, const KeyQuery& query);
// ListKeys for the open uploads at `query.native_prefix`, in the order of keys and then IDs. Of the marker's key, it
// lists the uploads after `id_marker` unless that is empty.
Task<KeyPage> ListOpenUploads(Storage& storage, KeyQuery query, std::string id_marker);

}  // namespace kaskade::gateway
