#pragma once

// Hints to the CPU's cache. On a busy node nearly every access to a group, record or request misses it, and hints let
// the misses of a batch overlap (journal/prefetching.md). A hint never faults, whatever the address.

#include <cstddef>

#include "kaskade/bytes.h"

namespace kaskade {

inline void PrefetchBytes(const void* start, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  if (size == 0) return;
  const auto* bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
  // GCC considers a function that only prefetches to be free of effects, and removes calls of it.
  asm volatile("");
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchBytes(&object, sizeof(object));
}

// Prefetches the first `prefix_size` bytes and, for a result of Bytes::Allocate, the reference count, which libstdc++
// places after the array.
inline void PrefetchPayloadStart(const Bytes& payload, size_t prefix_size) {
  constexpr size_t kControlBlockSize = 40;
  if (payload.empty()) return;
  PrefetchBytes(payload.data() + payload.size(), kControlBlockSize);
  PrefetchBytes(payload.data(), prefix_size);
}

}  // namespace kaskade
