#include "store/journal/payload_cache.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

constexpr uint64_t kBytesPerSlot = 4096;
constexpr uint32_t kMaxHitCount = 7;

}  // namespace

size_t PayloadCache::GetSlotIndex(uint64_t key_hash) const { return MapHashToSlot(key_hash >> 32, slots_.size()); }

void PayloadCache::PrefetchSlot(uint64_t key_hash) const {
  if (!slots_.empty()) PrefetchObject(slots_[GetSlotIndex(key_hash)]);
}

void PayloadCache::PrefetchPayload(uint64_t key_hash, Location location) const {
  constexpr size_t kPrefixSize = 512;  // Once a copy has started, the CPU's own prefetcher takes over.
  if (slots_.empty()) return;
  const Slot& slot = slots_[GetSlotIndex(key_hash)];
  if (slot.location == location) PrefetchPayloadStart(slot.payload, kPrefixSize);
}

const Bytes* PayloadCache::Find(uint64_t key_hash, Location location) {
  if (slots_.empty()) return nullptr;
  Slot& slot = slots_[GetSlotIndex(key_hash)];
  if (slot.location != location) return nullptr;
  slot.hit_count = std::min(slot.hit_count + 1, kMaxHitCount);
  return &slot.payload;
}

void PayloadCache::Offer(uint64_t key_hash, Location location, const Bytes& payload) {
  if (slots_.empty() && ++miss_count_ == max_bytes_ / kBytesPerSlot) slots_.resize(miss_count_);
  if (slots_.empty()) return;
  Slot& slot = slots_[GetSlotIndex(key_hash)];
  const auto tag = static_cast<uint16_t>(key_hash);
  if (slot.location == 0 || slot.resident_tag != tag) {
    const bool is_repeated = std::exchange(slot.last_missed_tag, tag) == tag;
    if (slot.hit_count > 0) {
      --slot.hit_count;
      return;
    }
    if (!is_repeated) return;
  }
  bytes_ -= std::exchange(slot.payload, {}).size();
  slot.location = 0;
  if (bytes_ + payload.size() > max_bytes_) return;
  slot = {location, tag, 0, std::max(slot.hit_count, 1U), payload};
  bytes_ += payload.size();
}

}  // namespace kaskade
