#pragma once

// The bytes of an object are a function of its ValueId, so a reader can verify all of them without a stored copy.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "history/operation.h"
#include "kaskade/client.h"

namespace kaskade {

inline constexpr size_t kMaxSizeClassCount = 256;
inline constexpr uint32_t kMaxClientCount = 256;  // Of one generator.
inline constexpr uint32_t kMaxGeneratorCount = 1024;

// No put writes this ID. A read records it for an answer that fails verification.
inline constexpr ValueId kDamagedValue = UINT64_MAX;

// `writer` is below kMaxGeneratorCount * kMaxClientCount, `sequence` starts at 1, and `size_class` indexes Load::sizes.
inline ValueId MakeValueId(uint32_t writer, uint64_t sequence, size_t size_class) {
  return (sequence * kMaxGeneratorCount * kMaxClientCount + writer) * kMaxSizeClassCount + size_class;
}

inline size_t GetSizeClass(ValueId value) { return value % kMaxSizeClassCount; }

// Returns how many bytes of an object of `object_size` are in `range`.
inline uint64_t ClipRangeLength(const ByteRange& range, uint64_t object_size) {
  return std::min(range.length, object_size - std::min(range.offset, object_size));
}

// Writes the bytes of `value` that start at `offset`.
void FillPayload(ValueId value, uint64_t offset, std::span<char> output);

// Whether `data` equals the bytes of `value` that start at `offset`.
bool VerifyPayload(ValueId value, uint64_t offset, std::string_view data);

}  // namespace kaskade
