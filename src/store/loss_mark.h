#pragma once

#include "base/types.h"

namespace kaskade {

// No placement group has this ID or a higher one.
inline constexpr GroupId kFirstReservedGroup = GroupId{1} << 31;

// Not a placement group. A store creates it, empty, when it may have lost synced mutations, and with them whole groups.
// It stays until the node has marked the absent groups as damaged.
inline constexpr GroupId kLossMarkGroup = UINT32_MAX - 2;

}  // namespace kaskade
