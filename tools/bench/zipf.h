#pragma once

#include <cstdint>
#include <random>

namespace kaskade {

using RandomEngine = std::mt19937_64;

// Draws ranks with a probability proportional to (rank + 1)^-exponent, in constant time and memory, by
// rejection-inversion sampling.
class ZipfSampler {
 public:
  explicit ZipfSampler(double exponent);

  // Returns a rank below `count`, which is positive and may differ between calls.
  uint32_t DrawRank(uint32_t count, RandomEngine& random);

 private:
  // An antiderivative of x^-exponent, and its inverse.
  double Integrate(double x) const;
  double InvertIntegral(double area) const;

  double exponent_;
  double lowest_area_;
  double accepted_distance_;  // A draw at most this far below its rank is accepted without the exact test.
  uint32_t count_ = 0;
  double highest_area_ = 0;  // For `count_`.
};

}  // namespace kaskade
