#pragma once

#include <array>
#include <vector>

#include "base/records.h"
#include "base/space_use.h"

namespace kaskade {

// Rule K. The bytes that the receiver's primaries may have on their way to the sender's disk, over all their groups.
struct CreditNotice {
  Incarnation incarnation = 0;  // Of the sender.
  SpaceState space = SpaceState::kNormal;
  std::array<uint64_t, kSpaceUseCount> bytes{};  // By SpaceUse.
};

// Rule K, from cluster version 4. A target without space for records asks another whether it holds these payloads.
struct EvictionRequest {
  uint64_t tag = 0;
  GroupId group = 0;
  RowVersion row_version = 0;  // Without its ballot.
  std::vector<ObjectReference> objects;
};

struct EvictionReply {
  uint64_t tag = 0;
  bool is_refused = false;
  std::vector<uint32_t> held_indexes;  // Into `objects`: the payloads that it has read, and holds durably.
};

}  // namespace kaskade
