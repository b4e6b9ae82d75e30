#pragma once

#include <span>

#include "disk_store/payload_reader.h"
#include "disk_store/store_state.h"

namespace kaskade {

// Implements Store::PrefetchMemory.
void PrefetchStoreMemory(const StoreState& state, const PayloadCache& payload_cache,
                         std::span<const KeyAccess> accesses);

}  // namespace kaskade
