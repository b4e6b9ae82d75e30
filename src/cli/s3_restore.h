#pragma once

// An S3 object or bucket has records in several groups, and a quarantine may hold only some of their changes.

#include <string>
#include <vector>

#include "admin/quarantine_client.h"

namespace kaskade {

// Whether `record` is one of the gateway's own, and restoring it could remove a bucket or the parts of an object that
// the cluster still serves. `is_key_present` says that its key has a value now.
bool MayRemoveS3Data(const ObjectRecord& record, bool is_key_present);

// Returns the native keys of the parts if `item` is a multipart object, and otherwise none.
Result<std::vector<std::string>> ListS3PartKeys(QuarantineClient& quarantine, const QuarantineItem& item);

}  // namespace kaskade
