#pragma once

#include <cstdint>

#include "simulation/recording_store.h"

namespace kaskade::simulation {

// Repeats `recording` on a disk store in /dev/shm, and cuts its power at random writes and syncs. Throws a Failure
// unless each restart finds the state after a step that is not before the last sync, with every payload of that state.
// The store's threads run freely, so a failure may not repeat with the same `seed`.
void ReplayOnDiskStore(const StoreRecording& recording, uint64_t seed);

}  // namespace kaskade::simulation
