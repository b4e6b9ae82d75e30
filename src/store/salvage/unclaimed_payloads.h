#pragma once

// A salvage cannot tell which version of a key is the committed one, and a group has only one record for each key. So
// until a damaged group has been compared with a peer, the payloads of its other versions are not garbage: they are
// unclaimed. They are listed only in memory.

#include "store/disk/store_state.h"

namespace kaskade {

// Calls `visit` with each operation of the intact batches of `segment`, and its sequence. For the start only.
Status VisitOperations(StoreState& state, SegmentId segment,
                       const std::function<void(const JournalOperation&, Sequence)>& visit);

// Fills GroupStorage::unclaimed_payloads of the damaged groups from the segments. For the start only.
Status FindUnclaimedPayloads(StoreState& state);

struct PayloadRange {
  Location location = 0;
  uint32_t size = 0;
};

// Returns the bytes that are probably the payload of `object`, although the key's record has another position. Only the
// checksum in the record of `object` can verify them. Requires: the key's record is cached.
std::optional<PayloadRange> FindSalvagedPayload(GroupStorage& group, const ObjectReference& object);

// Returns the verified inline payload of `record` if `group` has it unclaimed, or else no bytes. May wait for the disk.
Bytes ReadUnclaimedPayload(const StoreContext& context, const GroupStorage& group, const ObjectRecord& record);

}  // namespace kaskade
