#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "simulation/random.h"

namespace kaskade::simulation {

// Like Random, but a result depends only on the seed, the arguments, and the number of earlier draws with the same
// arguments. So a seed keeps most of its scenario when a draw, a fault kind or a message type is added.
class KeyedRandom {
 public:
  explicit KeyedRandom(uint64_t seed) : seed_(Random(seed).DrawBits()) {}

  // Returns an independent generator for `label` and `keys`, which are numbers, enumerators or durations.
  template <typename... Keys>
  KeyedRandom Fork(std::string_view label, Keys... keys) {
    std::string bytes(label);
    (bytes.append(reinterpret_cast<const char*>(&keys), sizeof(keys)), ...);
    const uint64_t hash = HashKey(bytes);
    return KeyedRandom((seed_ ^ hash) + draw_counts_[hash]++);
  }

  bool DrawFlag(double probability) { return MakeRandom("flag", probability).DrawFlag(probability); }
  uint32_t DrawInteger(uint32_t min, uint32_t max) { return MakeRandom("integer", min, max).DrawInteger(min, max); }
  double DrawScale(double min, double max) { return MakeRandom("scale", min, max).DrawScale(min, max); }
  Duration DrawDuration(Duration min, Duration max) { return MakeRandom("duration", min, max).DrawDuration(min, max); }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return MakeRandom("element", values.size(), *values.begin(), *std::prev(values.end())).DrawOneOf(values);
  }

 private:
  template <typename... Keys>
  Random MakeRandom(std::string_view label, Keys... keys) {
    return Random(Fork(label, keys...).seed_);
  }

  uint64_t seed_;
  std::map<uint64_t, uint64_t> draw_counts_;
};

}  // namespace kaskade::simulation
