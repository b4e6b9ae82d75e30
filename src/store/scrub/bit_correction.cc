#include "store/scrub/bit_correction.h"

#include <bit>

namespace kaskade {
namespace {

constexpr uint32_t kReflectedPolynomial = 0x82F6'3B78;
constexpr size_t kMaxCorrectedBytes = size_t{128} << 10;
constexpr size_t kMaxSearchedBytes = size_t{16} << 10;  // The search takes quadratic time.

void InvertBit(std::span<char> bytes, size_t bit) { bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8); }

}  // namespace

bool CorrectFlippedBit(std::span<char> bytes, uint32_t syndrome) {
  if (bytes.size() > kMaxCorrectedBytes) return false;
  if (std::popcount(syndrome) <= 1) return true;
  // The syndrome of a bit is that of the next bit, shifted once through the checksum's register.
  uint32_t bit_syndrome = 1;
  for (size_t bit = 8 * bytes.size(); bit-- > 0;) {
    bit_syndrome = bit_syndrome >> 1 ^ ((bit_syndrome & 1) != 0 ? kReflectedPolynomial : 0);
    if (bit_syndrome != syndrome) continue;
    InvertBit(bytes, bit);
    return true;
  }
  return false;
}

bool SearchFlippedBit(std::span<char> bytes, const std::function<bool()>& is_valid) {
  for (size_t bit = 0; bytes.size() <= kMaxSearchedBytes && bit < 8 * bytes.size(); ++bit) {
    InvertBit(bytes, bit);
    if (is_valid()) return true;
    InvertBit(bytes, bit);
  }
  return false;
}

}  // namespace kaskade
