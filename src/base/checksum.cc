#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/crc_polynomial.h"

namespace kaskade {

uint32_t ComputeCrc32c(std::string_view data, uint32_t prefix_crc) {
  constexpr size_t kMaxCallSize = size_t{1} << 30;  // crc32_iscsi takes an int length.
  uint32_t state = ~prefix_crc;
  while (!data.empty()) {
    const size_t size = std::min(data.size(), kMaxCallSize);
    state =
        crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(data.data())), static_cast<int>(size), state);
    data.remove_prefix(size);
  }
  return ~state;
}

uint32_t CombineCrc32c(uint32_t prefix_crc, uint32_t suffix_crc, uint64_t suffix_size) {
  return kCastagnoliPolynomial.CombineCrcs(prefix_crc, suffix_crc, suffix_size);
}

uint64_t HashKey(std::string_view key, uint64_t seed) { return XXH3_64bits_withSeed(key.data(), key.size(), seed); }

}  // namespace kaskade
