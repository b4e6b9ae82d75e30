#pragma once

#include "store/disk/store_state.h"
#include "store/index/prefetcher.h"

namespace kaskade {

// Implements Store::ReadPackedPayloads. The node's thread only looks up the records; a pool reads and verifies them.
void ReadPayloadBatch(StoreState& state, Prefetcher& prefetcher, GroupId group, std::vector<ObjectReference> objects,
                      std::function<void(PackedPayloads)> done);

}  // namespace kaskade
