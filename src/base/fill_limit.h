#pragma once

#include <cstdint>

namespace kaskade {

// The monitor plans no move that takes a disk past this part of its size. The rest is for puts, and for the errors of
// its estimates.
inline constexpr double kMaxPlannedFill = 0.9;
// A node stops the copies that replace those of a failed node here, whoever has chosen it.
inline constexpr double kMaxRecoveredFill = 0.93;

// Whether the bytes other than garbage exceed `fill` of the space that other programs leave.
constexpr bool ExceedsFill(double fill, uint64_t used_bytes, uint64_t garbage_bytes, uint64_t available_bytes) {
  const auto used = static_cast<double>(used_bytes);
  return used - static_cast<double>(garbage_bytes) > fill * (used + static_cast<double>(available_bytes));
}

}  // namespace kaskade
