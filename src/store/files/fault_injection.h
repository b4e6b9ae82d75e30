#pragma once

// Damages a node's data directory from another process, for the test bed.

#include <cstdint>
#include <filesystem>
#include <random>
#include <vector>

#include "kaskade/status.h"
#include "store/files/layout.h"

namespace kaskade {

struct FileRange {
  std::filesystem::path path;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Returns the blobs, and the live and dead payloads of the segments. The node may be running.
Result<std::vector<FileRange>> ListPayloads(const Layout& layout);

// Drops, tears or reorders the journal, blob and index writes that the store in `directory` had not synced. Requires:
// its process is dead.
Status SimulatePowerLoss(const std::filesystem::path& directory, uint64_t seed);

// Does the same to the bytes of one file after `synced_size`.
Status DamageUnsyncedBytes(const std::filesystem::path& path, uint64_t synced_size, std::mt19937_64& random);

// Flips a byte in 5% of the stored payloads, inline and blob (at least 16, at most 1,000), whether or not the node is
// running. Returns how many payloads it changed; some may belong to replaced records.
Result<uint64_t> CorruptStoredObjects(const std::filesystem::path& directory, uint64_t seed);

}  // namespace kaskade
