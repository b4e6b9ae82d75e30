#pragma once

// The record of a multipart upload, and the steps that finish a completion (journal/s3-completion.md). Any gateway may
// take any step, and may stop at any point. Every function throws S3Error.
//
// A completion records the version of the object that it replaces, and writes a tentative object conditional on that
// version. It takes effect if the record then changes to kCompleted. Whoever meets a tentative object makes that change
// before it uses the object. So if the object is overwritten while the phase is still kCompleting, no request has seen
// it, and the upload can be reopened.
//
// Frequent puts would reopen it for ever. So a completion without a condition counts as having taken effect just before
// a put without a condition, provided that no request can have seen the upload open since: `is_supersedable`.

#include <optional>
#include <string>

#include "gateway/buckets/bucket_catalog.h"

namespace kaskade::gateway {

struct StoredUpload {
  // Whether a completion has taken effect, even if its object is gone.
  bool WasCompleted() const { return record.phase == UploadPhase::kCompleted || state.released_after_completion; }

  std::string id;
  UploadRecord record;
  UploadState state;
  std::optional<Version> version;  // Unset if the record is not stored.
  Bytes payload;
};

// Returns the record as it is stored, maybe in phase kCompleting.
Task<std::optional<StoredUpload>> ReadUpload(Storage& storage, std::string upload_id);
// Stores `upload` if its record still has `upload.version`, and updates that. Returns false after a conflict.
Task<bool> WriteUpload(Storage& storage, StoredUpload& upload);
// WriteUpload, in phase kReleased.
Task<bool> ReleaseUpload(Storage& storage, StoredUpload& upload);

// Copies the record of `upload` to a key that stays until its bucket is deleted, and that no sweep reads. Requires:
// phase kReleased.
Task<> WriteCompletionResult(Storage& storage, const StoredUpload& upload);
// Returns that copy, without a version.
Task<std::optional<StoredUpload>> ReadCompletionResult(Storage& storage, const BucketIdentity& bucket,
                                                       std::string upload_id);

// Finishes or cancels a running completion, and returns the record in a phase other than kCompleting.
Task<std::optional<StoredUpload>> SettleUpload(Storage& storage, BucketCatalog& buckets,
                                               std::optional<StoredUpload> upload);

inline bool IsTentative(const ObjectInfo& object) { return object.metadata.contains(kTentativeName); }
// Returns `object` if it is not tentative. Otherwise settles its completion, and returns what its key then holds.
Task<std::optional<ObjectInfo>> ConfirmObject(Storage& storage, BucketCatalog& buckets,
                                              std::optional<ObjectInfo> object);

// Whether `object` consists of the parts of `upload_id`. False if it has no record, although its payload may list them.
bool RefersToUpload(const std::optional<ObjectInfo>& object, const std::string& upload_id);

}  // namespace kaskade::gateway
