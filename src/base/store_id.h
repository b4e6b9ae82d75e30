#pragma once

#include <cstdint>
#include <string_view>

namespace kaskade {

// The lower half of a store ID is its origin. It is chosen when the store is created, and stays through every renewal.
constexpr uint32_t GetStoreOrigin(uint64_t store_id) { return static_cast<uint32_t>(store_id); }

// With a file of this name in an empty data directory, an operator states that the node's previous disks are destroyed.
inline constexpr std::string_view kReplacementFileName = "replacement";
inline constexpr uint64_t kReplacementMark =
    0x52455021;  // The upper half of the ID of the store that is created there.

constexpr uint64_t MakeReplacementStoreId(uint64_t random) { return kReplacementMark << 32 | GetStoreOrigin(random); }
constexpr bool IsReplacementStoreId(uint64_t store_id) { return store_id >> 32 == kReplacementMark; }

// Returns another ID of the same origin as `store_id`.
constexpr uint64_t MakeRenewedStoreId(uint64_t store_id, uint64_t random) {
  return store_id + ((1 + random % UINT32_MAX) << 32);
}

constexpr bool IsRenewedStoreId(uint64_t store_id, uint64_t former_store_id) {
  return store_id != former_store_id && GetStoreOrigin(store_id) == GetStoreOrigin(former_store_id);
}

}  // namespace kaskade
