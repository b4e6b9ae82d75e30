#pragma once

// The records at the keys of upload_keys.h, and the batches that end an upload.

#include <optional>
#include <string>

#include "gateway/multipart/upload_keys.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

struct OpenUploadRecord {
  uint64_t created_unix_us = 0;
  ObjectRecord object;  // Only the upload ID, the headers and the kind of checksum.
};

// At UploadKeys::GetUnusedPartsKey.
struct UsedPartsRecord {
  static UsedPartsRecord FromManifest(const Manifest& manifest);
  bool Contains(uint32_t number) const;

  std::string bitmap;  // By part number.
};

SideRecord MakeAttemptRecord(const UploadKeys& keys, const std::string& data_id);
SideRecord MakePartRecord(const UploadKeys& keys, const PartRecord& part);
// Returns the attempt or the part that `info` holds. An attempt has the number 0. A salvaged record yields nothing.
std::optional<PartRecord> FindPartRecord(const ObjectInfo& info);
// Returns the record that answers a repetition of the completion of `object`, whose native key is `object_key`.
SideRecord MakeResultRecord(const UploadKeys& keys, std::string object_key, ObjectRecord object);
// Whether `result`, a record at GetResultKey, is for another key with the hash of the native `object_key`.
bool IsResultOfOtherKey(const ObjectInfo& result, const std::string& object_key);
SideRecord MakeUnusedPartsRecord(const UploadKeys& keys, const Manifest& manifest);

// Whichever write replaces or deletes an object with this metadata also makes its parts garbage.
Metadata EncodeMultipartObjectRecord(const UploadKeys& keys, const ObjectRecord& object);

// Returns the batch for a delete of `open_key` that ends its upload, and makes the parts garbage. The delete fails if
// the record is absent, or does not have `version`. It needs no free space.
Batch MakeUploadDiscard(const std::string& open_key, std::optional<Version> version);

// Whether `object` consists of the parts of `upload_id`. False if it has no record, although its payload may list them.
bool RefersToUpload(const std::optional<ObjectInfo>& object, const std::string& upload_id);

// Reads the native object at `object_key`, with its payload only if that is a manifest of `upload_id`.
Task<std::optional<Object>> ReadTarget(Storage& storage, std::string object_key, std::string upload_id);

}  // namespace kaskade::gateway
