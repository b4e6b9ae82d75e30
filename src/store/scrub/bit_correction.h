#pragma once

// Repairs of a single flipped bit in bytes that have a CRC32C and no other redundancy. Random damage to n bits passes
// for a flipped bit with a probability of n / 2^32, so callers also check the structure of the result.

#include <cstdint>
#include <functional>
#include <span>

namespace kaskade {

// `syndrome` is the XOR of the computed and the stored checksum of `bytes`. Returns whether one bit of `bytes` or of
// the stored checksum explains it, and then `bytes` are corrected. Returns false for more than 128 KiB.
bool CorrectFlippedBit(std::span<char> bytes, uint32_t syndrome);

// For bytes that include their checksum: tries each bit until `is_valid` holds. Leaves `bytes` unchanged and returns
// false if it never does, or for more than 16 KiB.
bool SearchFlippedBit(std::span<char> bytes, const std::function<bool()>& is_valid);

}  // namespace kaskade
