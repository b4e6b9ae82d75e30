#pragma once

#include <span>

#include "store/disk/store_state.h"
#include "store/journal/payload_reader.h"

namespace kaskade {

// Implements Store::PrefetchMemory.
void PrefetchStoreMemory(const StoreState& state, const PayloadCache& payload_cache,
                         std::span<const KeyAccess> accesses);

}  // namespace kaskade
