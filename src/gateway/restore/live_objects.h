#pragma once

// What `kaskade quarantine` reads of the objects that the gateways serve. Every function throws S3Error.

#include <map>
#include <set>
#include <string>

#include "gateway/objects/object_reader.h"

namespace kaskade::gateway {

// Reads all bytes of `name` as GetObject does, and returns its record.
Task<ObjectRecord> ReadAllBytes(Storage& storage, BucketCatalog& buckets, ObjectName name);

// Returns the records of the objects and versions of `bucket` that consist of one of `upload_ids`, by that ID. It lists
// the whole bucket, since the key of a part does not name its object.
Task<std::map<std::string, ObjectInfo>> FindObjectsOfUploads(Storage& storage, BucketCatalog& buckets,
                                                             BucketIdentity bucket, std::set<std::string> upload_ids);

}  // namespace kaskade::gateway
