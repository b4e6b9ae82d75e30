#pragma once

#include <array>

#include "base/records.h"
#include "base/space_use.h"

namespace kaskade {

// Rule K. The bytes that the receiver's primaries may have on their way to the sender's disk, over all their groups.
struct CreditNotice {
  Incarnation incarnation = 0;  // Of the sender.
  SpaceState space = SpaceState::kNormal;
  std::array<uint64_t, kSpaceUseCount> bytes{};  // By SpaceUse.
};

}  // namespace kaskade
