#pragma once

#include <cstdint>

namespace kaskade {

// The lower half of a store ID is chosen when its data directory is created, and stays through every renewal.
inline constexpr uint64_t kStoreOriginMask = UINT32_MAX;

// Returns another ID of the same origin as `store_id`.
constexpr uint64_t MakeRenewedStoreId(uint64_t store_id, uint64_t random) {
  return store_id + ((1 + random % UINT32_MAX) << 32);
}

constexpr bool HaveSameOrigin(uint64_t left_store_id, uint64_t right_store_id) {
  return ((left_store_id ^ right_store_id) & kStoreOriginMask) == 0;
}

}  // namespace kaskade
