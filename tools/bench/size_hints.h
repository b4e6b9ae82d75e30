#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "bench/workload.h"

namespace kaskade {

// The size class that each key had when this generator last saw it, from which range reads draw their offsets. Keys may
// share an entry. Thread-safe.
class SizeHints {
 public:
  // Stores nothing for a load without range reads.
  explicit SizeHints(const Load& load)
      : classes_(load.mix_weights[static_cast<size_t>(MixEntry::kGetRange)] > 0 ? kEntryCount : 0) {}

  void SetSizeClass(uint32_t key, size_t size_class) {
    if (!classes_.empty() && GetSizeClass(key) != size_class) classes_[key % kEntryCount] = size_class;
  }
  // Returns 0 for a key that was never seen. Requires: the load has range reads.
  size_t GetSizeClass(uint32_t key) const { return classes_[key % kEntryCount].load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kEntryCount = size_t{1} << 24;

  std::vector<std::atomic<uint8_t>> classes_;
};

}  // namespace kaskade
