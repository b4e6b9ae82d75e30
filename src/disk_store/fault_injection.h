#pragma once

// Damages a node's data directory from another process, for the test bed.

#include <cstdint>
#include <filesystem>

#include "kaskade/status.h"

namespace kaskade {

// Drops, tears or reorders the journal and blob writes that the store in `directory` had not synced. Requires: the
// store was opened with DiskStoreOptions::fault_switches, and its process is dead.
Status SimulatePowerLoss(const std::filesystem::path& directory, uint64_t seed);

// Flips bytes in stored payloads, inline and blob, whether or not the node is running. Returns how many payloads it
// changed; some may belong to replaced records.
Result<uint64_t> CorruptStoredObjects(const std::filesystem::path& directory, uint64_t seed);

}  // namespace kaskade
