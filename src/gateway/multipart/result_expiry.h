#pragma once

// Deletes the results of completions whose objects are gone (journal/bugs/s3-records-leak.md). Each group keeps the
// latest creation time of such an upload, so that a late repetition is not denied. Every function throws S3Error.

#include "gateway/multipart/upload_keys.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Deletes `result`, a record at kResultPrefix, unless its upload still has parts. CollectGarbage writes it again.
Task<> ExpireResult(Storage& storage, ObjectInfo result);

// Whether ExpireResult may have deleted the result of the upload. Call it after a read has found none.
Task<bool> MayResultBeExpired(Storage& storage, const UploadKeys& keys);

}  // namespace kaskade::gateway
