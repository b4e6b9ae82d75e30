#include "bench/payload.h"

#include <algorithm>
#include <cstring>
#include <random>
#include <string>

namespace kaskade {
namespace {

// A payload is a sequence of blocks. Each has a stamp that is unique to the value and the block, followed by a window
// of a random pool that is small enough to stay in the CPU's cache. So filling is a memcpy, and verifying a memcmp.
constexpr size_t kBlockSize = 4096;
constexpr int kWindowBits = 15;

std::string GeneratePool() {
  std::string pool((size_t{1} << kWindowBits) + kBlockSize, '\0');
  std::ranges::generate(pool, [random = std::mt19937()]() mutable { return static_cast<char>(random()); });
  return pool;
}

// Calls `visit(position, expected)` for consecutive pieces of the range, with positions relative to `offset`.
template <typename Visitor>
void VisitPieces(ValueId value, uint64_t offset, size_t size, Visitor visit) {
  static const std::string pool = GeneratePool();
  for (size_t position = 0; position < size;) {
    const uint64_t block = (offset + position) / kBlockSize;
    const size_t start = (offset + position) % kBlockSize;
    uint64_t stamp = (value + block * 0xD6E8FEB86659FD93ULL) * 0x9E3779B97F4A7C15ULL;
    stamp ^= stamp >> 32;
    const std::string_view source = start < sizeof(stamp)
                                        ? std::string_view(reinterpret_cast<const char*>(&stamp), sizeof(stamp))
                                        : std::string_view(pool).substr(stamp >> (64 - kWindowBits), kBlockSize);
    const std::string_view piece = source.substr(start, size - position);
    visit(position, piece);
    position += piece.size();
  }
}

}  // namespace

void FillPayload(ValueId value, uint64_t offset, std::span<char> output) {
  VisitPieces(value, offset, output.size(), [&](size_t position, std::string_view expected) {
    std::memcpy(output.data() + position, expected.data(), expected.size());
  });
}

bool VerifyPayload(ValueId value, uint64_t offset, std::string_view data) {
  bool equal = true;
  VisitPieces(value, offset, data.size(), [&](size_t position, std::string_view expected) {
    equal &= data.substr(position, expected.size()) == expected;
  });
  return equal;
}

}  // namespace kaskade
