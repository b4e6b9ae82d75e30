#pragma once

#include <vector>

#include "store/disk/store_state.h"
#include "store/store.h"

namespace kaskade {

// Loads the last checkpoint into the new `state`, replays the journal, deletes what a crash left behind, makes the
// result durable and starts the journal writer. Before it gives up anything that may have been synced, it renews the
// store ID. Returns the groups in ID order.
Result<std::vector<StoredGroup>> RecoverStore(StoreState& state);

}  // namespace kaskade
