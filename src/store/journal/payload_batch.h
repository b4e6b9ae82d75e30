#pragma once

#include "store/disk/store_state.h"
#include "store/index/prefetcher.h"
#include "store/journal/rebuild_reader.h"

namespace kaskade {

// Implements Store::ReadPackedPayloads. The node's thread only looks up the records; a pool reads and verifies them.
void ReadPayloadBatch(StoreState& state, Prefetcher& prefetcher, RebuildReader& rebuild_reader, GroupId group,
                      std::vector<ObjectReference> objects, std::function<void(PackedPayloads)> done);

}  // namespace kaskade
