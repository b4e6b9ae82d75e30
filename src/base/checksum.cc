#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace kaskade {
namespace {

// Polynomials over GF(2) are bit-reflected: the highest bit is the coefficient of x^0.
constexpr uint32_t kCastagnoliPolynomial = 0x82F63B78;

constexpr uint32_t MultiplyPolynomials(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= (left >> 31) * right;
    right = (right >> 1) ^ (right & 1) * kCastagnoliPolynomial;
  }
  return product;
}

// Element n is x^(8 * 2^n), the factor by which 2^n further bytes multiply a CRC.
constexpr auto kShiftFactors = [] {
  std::array<uint32_t, 64> factors{uint32_t{1} << (31 - 8)};
  for (size_t index = 1; index < factors.size(); ++index) {
    factors[index] = MultiplyPolynomials(factors[index - 1], factors[index - 1]);
  }
  return factors;
}();

}  // namespace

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
  for (uint64_t bits = suffix_size; bits != 0; bits &= bits - 1) {
    prefix_crc = MultiplyPolynomials(prefix_crc, kShiftFactors[std::countr_zero(bits)]);
  }
  return prefix_crc ^ suffix_crc;
}

uint64_t HashKey(std::string_view key, uint64_t seed) { return XXH3_64bits_withSeed(key.data(), key.size(), seed); }

}  // namespace kaskade
