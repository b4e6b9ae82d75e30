#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/checksum.h"
#include "base/records.h"

namespace kaskade {

// A store verifies a blob in blocks of this size, so damage costs no more than one of them.
inline constexpr uint64_t kBlobBlockSize = uint64_t{64} << 10;

inline Chunk MakeChunk(const Bytes& data) { return {data, ComputeCrc32c(data.view())}; }

// Returns `length` bytes of `payload` from `offset`, clipped to its size.
inline Chunk SliceChunk(const Bytes& payload, uint64_t offset, uint32_t length) {
  offset = std::min<uint64_t>(offset, payload.size());
  return MakeChunk(payload.Slice(offset, std::min<uint64_t>(length, payload.size() - offset)));
}

// The same, but reuses `payload_crc32c` if the range is the whole payload.
inline Chunk SliceChunk(Bytes payload, uint32_t payload_crc32c, uint64_t offset, uint32_t length) {
  if (offset == 0 && length >= payload.size()) return {std::move(payload), payload_crc32c};
  return SliceChunk(payload, offset, length);
}

}  // namespace kaskade
