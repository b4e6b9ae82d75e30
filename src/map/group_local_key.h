#pragma once

#include <string_view>

#include "kaskade/batch.h"

namespace kaskade {

// Whether a record with `key` is group-local: a group stores those with hash 0. Other keys with their prefix are
// ordinary objects from before cluster version 3.
inline bool IsStoredGroupLocalKey(std::string_view key) { return IsGroupLocalKey(key) && GetKeyHash(key) == 0; }

}  // namespace kaskade
