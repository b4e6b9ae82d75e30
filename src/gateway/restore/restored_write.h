#pragma once

// Writes an object, a version or a bucket that its group has lost, for `kaskade quarantine restore`
// (journal/s3-restore.md). Every function throws S3Error.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "gateway/multipart/multipart.h"

namespace kaskade::gateway {

// The records that decide what a read of one S3 key returns.
struct KeyHead {
  // Returns the ID of the newest version or delete marker. An object at its own key is the version `null`.
  std::optional<Version> FindNewestVersionId() const;

  std::optional<ObjectInfo> object;  // At the object's own key: the object, or a pointer.
  std::optional<ObjectInfo> marker_guard;
  std::optional<ObjectInfo> newest_version;
};

// Reads only `object` unless `bucket` is versioned.
Task<KeyHead> ReadKeyHead(Storage& storage, const Bucket& bucket, const std::string& key);

struct RestoredObject {
  std::optional<ObjectRecord> record;  // Unset for a delete marker.
  Manifest parts;
  uint64_t modified_unix_us = 0;
  // Returns the bytes of one of `parts`, or those of a plain object if the argument is null.
  std::function<std::unique_ptr<ByteSource>(const PartRecord*)> open_bytes;
};

// Where an object is written, and what its key must still hold.
struct RestoreTarget {
  Bucket bucket;
  std::string key;
  // In a versioned bucket, the ID that the object keeps, with its time and its rank among the key's versions. Without
  // one it becomes the newest version.
  std::optional<Version> version_id;
  // The native version of the record that it replaces. For `version_id`, only the presence of that record is compared.
  std::optional<Version> replaced_version;
  // In a versioned bucket without `version_id`, the expected result of KeyHead::FindNewestVersionId.
  std::optional<Version> newest_version_id;
};

// Checks all bytes against the MD5s of `object`. A multipart object gets a new upload, since its own may be open again
// or garbage; so it keeps its ETag, and shares no part. Returns the version ID, which is `null` in an unversioned
// bucket, or nothing if the key or the bucket has changed.
Task<std::optional<Version>> WriteRestoredObject(Storage& storage, BucketCatalog& buckets, RestoreTarget target,
                                                 RestoredObject object);

// Frees `parts` of the upload `keys` of the S3 key `key`, unless the group's history has completed that upload.
// Requires: its object has been restored.
Task<> ReleaseRestoredUpload(Storage& storage, UploadKeys keys, std::string key, Manifest parts);

// Creates `bucket` with its ID, unless its name is taken or it has a tombstone.
Task<> RestoreBucket(BucketCatalog& buckets, Bucket bucket);

}  // namespace kaskade::gateway
