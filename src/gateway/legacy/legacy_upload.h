#pragma once

// What the converters of open and of ended uploads share. Every function throws S3Error.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/upload_records.h"

namespace kaskade::gateway::legacy {

struct StoredUpload {
  // Whether a completion has taken effect, even if its object is gone. A frozen record does not say.
  bool WasCompleted() const { return record.phase == UploadPhase::kCompleted || state.released_after_completion; }

  std::string id;
  UploadRecord record;
  UploadState state;
  Version version;
  Bytes payload;
  bool is_frozen = false;
};

Task<std::optional<StoredUpload>> ReadUpload(Storage& storage, std::string upload_id);

// Writes `records` in as many batches as they need, each with the conditions and side records of `common`. Returns
// false if a condition has failed.
Task<bool> WriteRecords(Storage& storage, std::span<const SideRecord> records, const Batch& common);

// Writes `object`, which has the key, the record and the manifest of a completion, as a completion of this release
// does, with `batch` in addition. It keeps a modification time that is not 0. Returns false if a condition has failed.
Task<bool> WriteConvertedObject(Storage& storage, const UploadKeys& keys, const Object& object, Batch batch);

// Returns the version of the client's write that `object` holds. It differs from the native one if the conversion has
// rewritten the object after a loss in its group.
Version GetClientWriteVersion(const ObjectInfo& object);

// Always safe: a completion that depends on the placeholder fails.
Task<> DeleteIfPlaceholder(Storage& storage, const std::optional<Object>& object);

}  // namespace kaskade::gateway::legacy
