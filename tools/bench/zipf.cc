#include "bench/zipf.h"

#include <algorithm>
#include <cmath>

namespace kaskade {

ZipfSampler::ZipfSampler(double exponent)
    : exponent_(exponent),
      lowest_area_(Integrate(1.5) - 1),
      accepted_distance_(2 - InvertIntegral(Integrate(2.5) - std::pow(2, -exponent))) {}

double ZipfSampler::Integrate(double x) const {
  return exponent_ == 1 ? std::log(x) : std::pow(x, 1 - exponent_) / (1 - exponent_);
}

double ZipfSampler::InvertIntegral(double area) const {
  return exponent_ == 1 ? std::exp(area) : std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

uint32_t ZipfSampler::DrawRank(uint32_t count, RandomEngine& random) {
  if (count != count_) {
    count_ = count;
    highest_area_ = Integrate(count + 0.5);
  }
  while (true) {
    const double area = std::uniform_real_distribution(lowest_area_, highest_area_)(random);
    const double x = InvertIntegral(area);
    const double rank = std::clamp<double>(std::floor(x + 0.5), 1, count);
    if (rank - x <= accepted_distance_ || area >= Integrate(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint32_t>(rank) - 1;
    }
  }
}

}  // namespace kaskade
