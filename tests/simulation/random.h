#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/clock.h"

namespace kaskade::simulation {

// SplitMix64. The standard distributions are avoided, since their output differs between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() {
    uint64_t bits = state_ += 0x9E3779B97F4A7C15ULL;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9ULL;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EBULL;
    return bits ^ (bits >> 31);
  }

  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  bool DrawFlag(double probability) { return probability > 0 && DrawFraction() < probability; }
  // Returns a value in [0, `count`).
  uint32_t DrawIndex(size_t count) { return static_cast<uint32_t>(((DrawBits() >> 32) * count) >> 32); }
  // Returns a value in [`min`, `max`].
  uint32_t DrawInteger(uint32_t min, uint32_t max) { return min + DrawIndex(max - min + 1); }

  // These are log-uniform: each order of magnitude between `min` and `max` is equally likely.
  double DrawScale(double min, double max) { return min * std::pow(max / min, DrawFraction()); }
  Duration DrawDuration(Duration min, Duration max) {
    return std::chrono::duration_cast<Duration>(min * DrawScale(1, std::chrono::duration<double>(max) / min));
  }

  // Returns 0.5 to 1.5 times `duration`.
  Duration AddJitter(Duration duration) { return duration * DrawInteger(512, 1536) / 1024; }

  template <typename Range>
  auto& DrawElement(Range& range) {
    return *std::next(range.begin(), DrawIndex(range.size()));
  }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return DrawElement(values);
  }

 private:
  uint64_t state_;
};

}  // namespace kaskade::simulation
