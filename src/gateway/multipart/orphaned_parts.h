#pragma once

// Deletes the bytes of an attempt that were written after the collection of its record, if their gateway has failed to
// do so (journal/bugs/s3-records-leak.md).

#include "client/feed/feed_source.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Returns the metadata for the bytes of the part `number`, whose attempt was written with `attempt_version`.
Metadata EncodePartOwner(const UploadKeys& keys, uint32_t number, Version attempt_version);

// Deletes `data`, an object at kPartDataPrefix, unless it is or may become a part, or a loss may hide its record. Its
// record ensures its collection otherwise, so one call for each object suffices. Throws S3Error.
Task<> DeleteIfOrphaned(Storage& storage, FeedSource& feed, ObjectInfo data);

}  // namespace kaskade::gateway
