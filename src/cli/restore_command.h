#pragma once

#include <string>

#include "kaskade/client.h"

namespace kaskade {

// Returns the error of a download of `key`, or of `consume`, which gets its bytes unless it is empty.
Status ReadWholeObject(Client& client, const std::string& key, const std::function<Status(const Bytes&)>& consume = {});

// Rule O: writes the value that its group has retained for the unreadable `key` as a new version, unless `is_dry_run`.
// Returns that value's description. Fails with kConditionFailed if none is retained, or if `key` changes meanwhile.
Result<ObjectInfo> RestorePreviousValue(Client& client, const std::string& key, bool is_dry_run);

}  // namespace kaskade
