#pragma once

// Deletes the parts that no object or open upload needs (journal/s3-garbage-records.md). Only a committed record at
// kGarbagePrefix, or the deletion of their bucket, proves that; a missing key may have been lost. Every function is
// idempotent, may run on several gateways at once, needs no free space, and throws S3Error.

#include <span>

#include "gateway/lifecycle/delayed_rule.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

class RulePermission;

// The writes of an action for a typical upload: one for each part, and one for their records.
inline constexpr size_t kUploadActionCost = 4;

// Returns the rules that run CollectGarbage and ExpireUpload.
std::vector<DelayedRule> MakeUploadRules(Storage& storage, Duration reader_grace_period, Duration upload_lifetime);

// Deletes what `garbage`, a record at kGarbagePrefix, names, and then that version of it. If a part cannot be deleted,
// or the object's key has a retained value, it writes the record again, which queues it behind the others.
// Requires: it is older than the reader grace period, or the nodes refuse puts.
Task<> CollectGarbage(Storage& storage, ObjectInfo garbage);

// Aborts the upload of `open_upload`, a record at kOpenUploadPrefix, unless that has been written since. A lifecycle
// rule passes its `permission`. If the group may have lost the completion, the parts stay for its quarantined object.
Task<> ExpireUpload(Storage& storage, ObjectInfo open_upload, RulePermission* permission = nullptr);

// Deletes the parts of an upload that has been discarded, and so has no readers. Attempts may still be writing their
// data, so they are left to CollectGarbage.
Task<> DeleteDiscardedParts(Storage& storage, UploadKeys keys);

// Deletes the data that `records`, which are at kPartRecordPrefix and of one upload, name, and then the records. They
// stay if some data cannot be deleted.
// Returns false if some may remain.
Task<bool> DeleteParts(Storage& storage, const UploadKeys& keys, std::span<const ObjectInfo> records);

}  // namespace kaskade::gateway
