#pragma once

// Converts the unfinished uploads of earlier releases, when a request or the background pass meets them. Any number of
// gateways may do so at once, and may stop at any point. Writes that a gateway of release 0.2.0 has sent may arrive at
// any time. Every function throws S3Error.
//
// A converter first freezes the upload's record, so that only writes that were sent before can still apply. It copies
// the parts' records. Then one batch in the object's group writes the conversion marker, if that is absent, and either
// opens the upload or finishes its interrupted completion. All these writes have the reclaim entry, since an abort on
// full disks needs them first.

#include <optional>
#include <string>

#include "gateway/legacy/legacy_upload.h"

namespace kaskade::gateway::legacy {

// Converts the upload if its record is active, and returns that record. From then on only the routed records say
// whether it is open.
Task<std::optional<StoredUpload>> ConvertIfActive(Storage& storage, std::string upload_id);

// ConvertIfActive, for a request. Returns the object of a completion that only an old record may know.
Task<std::optional<ObjectRecord>> PrepareForRequest(Storage& storage, BucketIdentity bucket, std::string object_key,
                                                    std::string upload_id);

// Converts the uploads whose keys at kUploadIndexPrefix start with `index_prefix`, and deletes those keys.
Task<> ConvertIndexedUploads(Storage& storage, std::string index_prefix);

// Returns `object` if it is not tentative. Otherwise settles its completion, and returns what its key then holds.
Task<std::optional<ObjectInfo>> ConfirmObject(Storage& storage, std::optional<ObjectInfo> object);

}  // namespace kaskade::gateway::legacy
