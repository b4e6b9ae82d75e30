#pragma once

#include "store/disk/store_state.h"

namespace kaskade {

// Returns the blocks of replaced and deleted payloads to the file system, if it has no room for the next checkpoint.
// That is the only way to free space that needs none. It leaves the journal from `first_replayed_segment` on alone.
// Requires: all mutations are durable, and no background work is running.
Status DeallocateDeadPayloads(StoreState& state, SegmentId first_replayed_segment);

}  // namespace kaskade
