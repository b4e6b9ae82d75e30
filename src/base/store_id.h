#pragma once

#include <cstdint>
#include <string_view>

namespace kaskade {

// The lower half of a store ID is its origin. It is chosen when the store is created, and stays through every renewal.
constexpr uint32_t GetStoreOrigin(uint64_t store_id) { return static_cast<uint32_t>(store_id); }

// With a file of this name in an empty data directory, an operator states that the node's previous disk is destroyed.
// The store that is created there gets kReplacementOrigin.
inline constexpr std::string_view kReplacementFileName = "replacement";
inline constexpr uint32_t kReplacementOrigin = 0x52455021;

// Returns another ID of the same origin as `store_id`.
constexpr uint64_t MakeRenewedStoreId(uint64_t store_id, uint64_t random) {
  return store_id + ((1 + random % UINT32_MAX) << 32);
}

// Whether a node that runs on `store_id` proves that the disk of `former_store_id` has failed.
constexpr bool SupersedesStore(uint64_t store_id, uint64_t former_store_id) {
  const uint32_t origin = GetStoreOrigin(store_id);
  return store_id != former_store_id && (origin == kReplacementOrigin || origin == GetStoreOrigin(former_store_id));
}

}  // namespace kaskade
