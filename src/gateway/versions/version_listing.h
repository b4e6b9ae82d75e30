#pragma once

#include <optional>
#include <vector>

#include "gateway/buckets/key_listing.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {

// A version, a delete marker or a common prefix.
struct VersionEntry : KeyEntry {
  Version version_id;
  bool is_latest = false;
};

struct VersionPage {
  std::vector<VersionEntry> entries;  // By key, and then the newest first.
  std::optional<VersionEntry> end;    // The position after which the next page starts, if there is one.
};

// Returns `objects`, a page of an unversioned bucket, as null versions.
VersionPage MakeNullVersionPage(KeyPage objects);

// Lists the versions that `query` selects, and merges them with `objects`, the result of that query for the objects'
// keys. That must be read first, since a null version moves from there. Of the marker's key, it lists the versions
// that are older than `id_marker`. Throws S3Error.
Task<VersionPage> ListVersions(Storage& storage, const BucketIdentity& bucket, KeyQuery query, Version id_marker,
                               KeyPage objects);

}  // namespace kaskade::gateway
