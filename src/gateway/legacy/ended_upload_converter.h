#pragma once

// Hands the parts of an earlier release's upload over to garbage records, once it is no longer open. Like
// open_upload_converter.h, it is safe beside other converters and late writes.

#include <span>
#include <string>

#include "gateway/storage.h"

namespace kaskade::gateway::legacy {

// Converts the upload, and unless it is open, deletes all its keys but the bytes of attempts. Those become parts of its
// object or garbage; if a loss may hide the object, they stay until their bucket is deleted. `entries` are all keys of
// the upload that a listing found. After a conflict it leaves the upload's record. Throws S3Error.
Task<> ConvertUpload(Storage& storage, std::string upload_id, std::span<const ObjectInfo> entries);

}  // namespace kaskade::gateway::legacy
