#include "disk_store/payload_cache.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace kaskade {
namespace {

constexpr uint64_t kBytesPerSlot = 4096;
constexpr uint32_t kMaxHitCount = 7;

uint64_t HashLocation(Location location) { return location * 0x9E3779B97F4A7C15; }

}  // namespace

size_t PayloadCache::GetSlotIndex(Location location) const {
  return (HashLocation(location) >> 32) * slots_.size() >> 32;
}

void PayloadCache::PrefetchSlot(Location location) const {
  if (!slots_.empty()) PrefetchObject(slots_[GetSlotIndex(location)]);
}

void PayloadCache::PrefetchPayload(Location location) const {
  constexpr size_t kPrefixSize = 512;  // Once a copy has started, the CPU's own prefetcher takes over.
  if (slots_.empty()) return;
  const Slot& slot = slots_[GetSlotIndex(location)];
  if (slot.location == location) PrefetchPayloadStart(slot.payload, kPrefixSize);
}

const Bytes* PayloadCache::Find(Location location) {
  if (slots_.empty()) return nullptr;
  Slot& slot = slots_[GetSlotIndex(location)];
  if (slot.location != location) return nullptr;
  slot.hit_count = std::min(slot.hit_count + 1, kMaxHitCount);
  return &slot.payload;
}

void PayloadCache::Offer(Location location, const Bytes& payload) {
  if (slots_.empty() && ++miss_count_ == max_bytes_ / kBytesPerSlot) slots_.resize(miss_count_);
  if (slots_.empty()) return;
  Slot& slot = slots_[GetSlotIndex(location)];
  const auto tag = static_cast<uint32_t>(HashLocation(location) >> 16);
  const bool is_repeated = std::exchange(slot.last_missed_tag, tag) == tag;
  if (slot.hit_count > 0) {
    --slot.hit_count;
    return;
  }
  if (!is_repeated) return;
  bytes_ -= std::exchange(slot.payload, {}).size();
  slot.location = 0;
  if (bytes_ + payload.size() > max_bytes_) return;
  slot = {location, 0, 1, payload};
  bytes_ += payload.size();
}

}  // namespace kaskade
