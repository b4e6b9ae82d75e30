#pragma once

#include <string>

#include "kaskade/client.h"

namespace kaskade {

// Returns the error of a download of `key`, whose bytes it drops.
Status ReadWholeObject(Client& client, const std::string& key);

// Rule O: writes the value that its group has retained for the unreadable `key` as a new version, unless `is_dry_run`.
// Returns that value's description. Fails with kConditionFailed if none is retained, or if `key` changes meanwhile.
Result<ObjectInfo> RestorePreviousValue(Client& client, const std::string& key, bool is_dry_run);

}  // namespace kaskade
