#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

namespace kaskade::gateway {

// The admission filter of a cache, like the ghost queue of 2Q: it finds the blocks that are read again so soon that the
// cache would still hold them. Time is counted in the bytes that missed the cache. Its size is fixed, and a block
// replaces any other in its slot. Only AddMissedBytes is thread-safe.
class RecentReads {
 public:
  explicit RecentReads(size_t capacity) : slots_(std::clamp<size_t>(capacity / 4096, 16, 65536)) {}

  // Records a read of `size` bytes of the block with `hash`. Returns the bytes of its earlier reads, since the last gap
  // of over `window_size` between two.
  uint64_t RecordRead(uint64_t hash, uint32_t size, uint64_t window_size) {
    Slot& slot = slots_[hash % slots_.size()];
    const auto fingerprint = static_cast<uint32_t>(hash >> 32);
    const uint64_t time = missed_size_.load(std::memory_order_relaxed);
    const uint64_t read_size = slot.fingerprint == fingerprint && time - slot.time <= window_size ? slot.read_size : 0;
    slot = {time, fingerprint, static_cast<uint32_t>(std::min<uint64_t>(read_size + size, UINT32_MAX))};
    return read_size;
  }

  void AddMissedBytes(uint64_t size) { missed_size_.fetch_add(size, std::memory_order_relaxed); }

 private:
  struct Slot {
    uint64_t time = 0;
    uint32_t fingerprint = 0;
    uint32_t read_size = 0;
  };

  std::vector<Slot> slots_;
  std::atomic<uint64_t> missed_size_ = 0;
};

}  // namespace kaskade::gateway
