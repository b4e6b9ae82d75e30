#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/records.h"

namespace kaskade {

// What a store's space is spent on. As the store fills, the uses lose their credit in this order, so that the work that
// frees space can always finish. No-ops and the entries of a log adoption need no credit: their number is bounded.
enum class SpaceUse : uint8_t {
  kRetention,   // Tombstones that no member needs now.
  kNewPayload,  // A payload that the store may decline, since another voter or a later attempt can take it.
  kPayload,     // A payload that was admitted against that credit.
  kNewRecord,   // Likewise for the record of a put, without its payload.
  kRecord,
  kUrgent,  // What a group waits for before it can commit anything, and so any delete.
  kDelete,  // What frees at least the space that it needs.
};

inline constexpr size_t kSpaceUseCount = 7;

constexpr bool IsDeniedByState(SpaceUse use, SpaceState state) {
  return state != SpaceState::kNormal &&
         use <= (state == SpaceState::kFull ? SpaceUse::kNewPayload : SpaceUse::kPayload);
}

// Returns the credit of `use` in a store with `free_bytes`, which are negative once it uses its maintenance reserve.
constexpr uint64_t ComputeCredit(SpaceUse use, int64_t free_bytes, uint64_t reserve_bytes, uint64_t maintenance_bytes) {
  // Where each credit ends: in eighths of the reserve, and below 0 in eighths of the maintenance reserve.
  constexpr std::array<int64_t, kSpaceUseCount - 1> kLevels = {32, 8, 4, 2, 1, -4};
  if (use == SpaceUse::kDelete) return UINT64_MAX;
  const int64_t eighths = kLevels[static_cast<size_t>(use)];
  const int64_t level = eighths * static_cast<int64_t>(eighths < 0 ? maintenance_bytes : reserve_bytes) / 8;
  return free_bytes > level ? static_cast<uint64_t>(free_bytes - level) : 0;
}

}  // namespace kaskade
