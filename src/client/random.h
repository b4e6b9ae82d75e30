#pragma once

#include <cstdint>
#include <random>

#include "base/clock.h"

namespace kaskade {

// A seeded generator for choices and jitter.
class ClientRandom {
 public:
  explicit ClientRandom(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  // Returns a value in [0, `count`).
  uint32_t DrawIndex(size_t count) { return static_cast<uint32_t>(((engine_() >> 32) * count) >> 32); }
  // Returns 0.75 to 1.25 times `delay`.
  Duration AddJitter(Duration delay) { return delay * (96 + DrawIndex(65)) / 128; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace kaskade
