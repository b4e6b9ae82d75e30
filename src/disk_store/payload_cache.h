#pragma once

#include <cstdint>
#include <vector>

#include "disk_store/layout.h"
#include "kaskade/bytes.h"

namespace kaskade {

// Verified inline payloads that are read often, by location. A location's bytes never change, so nothing is ever
// invalidated. Direct-mapped: a payload enters its slot on its second miss in a row there, once other misses have used
// up the resident's hits, so uniform reads leave the cache nearly empty.
class PayloadCache {
 public:
  explicit PayloadCache(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // The result is valid until the next Offer.
  const Bytes* Find(Location location);
  // Reports a miss.
  void Offer(Location location, const Bytes& payload);
  // Hints to the CPU's cache before a Find, in this order.
  void PrefetchSlot(Location location) const;
  void PrefetchPayload(Location location) const;

 private:
  struct Slot {
    Location location = 0;
    uint32_t last_missed_tag = 0;
    uint32_t hit_count = 0;
    Bytes payload;
  };

  size_t GetSlotIndex(Location location) const;

  const uint64_t max_bytes_;
  uint64_t bytes_ = 0;
  uint64_t miss_count_ = 0;
  std::vector<Slot> slots_;  // Empty until the store has served enough reads to gain from it.
};

}  // namespace kaskade
