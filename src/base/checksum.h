#pragma once

#include <cstdint>
#include <string_view>

namespace kaskade {

// Returns the CRC32C (Castagnoli) of the bytes that `prefix_crc` covers, followed by `data`.
uint32_t ComputeCrc32c(std::string_view data, uint32_t prefix_crc = 0);

// Returns the CRC32C of two adjacent byte ranges from the CRC32C of each, without reading them.
uint32_t CombineCrc32c(uint32_t prefix_crc, uint32_t suffix_crc, uint64_t suffix_size);

// Returns the 64-bit XXH3 of `key`. Placement depends on it, so it is part of the stored format.
uint64_t HashKey(std::string_view key, uint64_t seed = 0);

}  // namespace kaskade
