#pragma once

#include <cstdint>
#include <vector>

#include "kaskade/bytes.h"
#include "store/files/layout.h"

namespace kaskade {

// Verified inline payloads that are read often. A location's bytes never change, so nothing is ever invalidated.
// Direct-mapped by the key's hash: a key enters its slot on its second miss in a row there, once other misses have used
// up the resident's hits, so uniform reads leave the cache nearly empty. Another version of the resident key enters at
// once.
class PayloadCache {
 public:
  explicit PayloadCache(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // The result is valid until the next Offer.
  const Bytes* Find(uint64_t key_hash, Location location);
  // Reports a miss.
  void Offer(uint64_t key_hash, Location location, const Bytes& payload);
  // Hints to the CPU's cache before a Find, in this order.
  void PrefetchSlot(uint64_t key_hash) const;
  void PrefetchPayload(uint64_t key_hash, Location location) const;

 private:
  struct Slot {
    Location location = 0;
    uint16_t resident_tag = 0;  // A tag is the low bits of a key's hash.
    uint16_t last_missed_tag = 0;
    uint32_t hit_count = 0;
    Bytes payload;
  };

  size_t GetSlotIndex(uint64_t key_hash) const;

  const uint64_t max_bytes_;
  uint64_t bytes_ = 0;
  uint64_t miss_count_ = 0;
  std::vector<Slot> slots_;  // Empty until the store has served enough reads to gain from it.
};

}  // namespace kaskade
