#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>

namespace kaskade {

// Arithmetic over GF(2) modulo the polynomial of a CRC. Values are bit-reflected: the highest bit is the coefficient of
// x^0.
template <std::unsigned_integral T>
class CrcPolynomial {
 public:
  constexpr explicit CrcPolynomial(T polynomial) : polynomial_(polynomial) {
    for (size_t index = 1; index < shift_factors_.size(); ++index) {
      shift_factors_[index] = MultiplyPolynomials(shift_factors_[index - 1], shift_factors_[index - 1]);
    }
  }

  constexpr T MultiplyByX(T value) const { return (value >> 1) ^ (value & 1) * polynomial_; }

  // Returns the CRC of two adjacent byte ranges from the CRC of each.
  constexpr T CombineCrcs(T prefix_crc, T suffix_crc, uint64_t suffix_size) const {
    for (uint64_t bits = suffix_size; bits != 0; bits &= bits - 1) {
      prefix_crc = MultiplyPolynomials(prefix_crc, shift_factors_[std::countr_zero(bits)]);
    }
    return prefix_crc ^ suffix_crc;
  }

 private:
  static constexpr int kHighestBit = 8 * sizeof(T) - 1;

  constexpr T MultiplyPolynomials(T left, T right) const {
    T product = 0;
    for (; left != 0; left <<= 1, right = MultiplyByX(right)) product ^= (left >> kHighestBit) * right;
    return product;
  }

  T polynomial_;
  // Element n is x^(8 * 2^n), the factor by which 2^n further bytes multiply a CRC.
  std::array<T, 64> shift_factors_{T{1} << (kHighestBit - 8)};
};

inline constexpr CrcPolynomial<uint32_t> kCastagnoliPolynomial(0x82F63B78);

}  // namespace kaskade
