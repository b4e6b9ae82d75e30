#pragma once

#include <algorithm>
#include <cstdint>

namespace kaskade {

constexpr uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

// Maps `hash` uniformly to [0, `slot_count`) without a division. The format of index files depends on it.
constexpr uint64_t MapHashToSlot(uint32_t hash, uint64_t slot_count) { return hash * slot_count >> 32; }

}  // namespace kaskade
