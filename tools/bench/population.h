#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "bench/zipf.h"

namespace kaskade {

// A list of keys that one thread at a time changes while others read it without a lock. A reader may see a key that was
// just removed.
class KeyList {
 public:
  uint32_t GetSize() const { return size_.load(std::memory_order_acquire); }
  // Requires: `index` is below a size that the list has had.
  uint32_t GetKey(uint32_t index) const { return GetSlot(index).load(std::memory_order_relaxed); }
  void Append(uint32_t key);
  // Moves the last key to `index`.
  void Remove(uint32_t index);

 private:
  static constexpr uint32_t kBlockSize = uint32_t{1} << 18;
  using Block = std::array<std::atomic<uint32_t>, kBlockSize>;

  std::atomic<uint32_t>& GetSlot(uint32_t index) const { return (*blocks_[index / kBlockSize])[index % kBlockSize]; }

  std::array<std::unique_ptr<Block>, UINT32_MAX / kBlockSize + 1> blocks_;
  std::atomic<uint32_t> size_ = 0;
};

// The objects that the clients of one generator choose from. Thread-safe; only creations and deletions take a lock.
class Population {
 public:
  // Generators share the preloaded keys, and create disjoint keys.
  Population(uint32_t preload_count, uint32_t generator_index, uint32_t generator_count);

  // Returns a key that was never used.
  uint32_t AllocateKey() { return next_key_.fetch_add(generator_count_, std::memory_order_relaxed); }
  // Returns a key above the preloaded ones and those of AllocateKey.
  uint32_t GetAllocatedEnd() const { return next_key_.load(std::memory_order_relaxed); }
  // Adds an object as the least popular.
  void AddCreated(uint32_t key, uint64_t now_ns);
  void AddDeleted(uint32_t key);

  // Each returns nothing if there is no such object.
  std::optional<uint32_t> ChoosePopular(ZipfSampler& sampler, RandomEngine& random) const;
  std::optional<uint32_t> ChooseRecent(RandomEngine& random) const;
  std::optional<uint32_t> ChooseDeleted(RandomEngine& random) const;
  // Removes a uniformly chosen object. Another takes its rank, so that popular reads keep returning payloads. With
  // several generators it spares the preloaded objects, since the others would keep reading them.
  std::optional<uint32_t> RemoveRandom(RandomEngine& random);

 private:
  const uint32_t generator_count_;
  const uint32_t first_removable_rank_;
  std::atomic<uint32_t> next_key_;

  std::mutex mutex_;  // For changes to the following.
  KeyList live_;      // By popularity rank.
  KeyList created_;   // In time order.
  KeyList deleted_;
  std::atomic<uint32_t> first_recent_index_ = 0;  // Into `created_`.
  std::deque<uint64_t> recent_times_ns_;
};

}  // namespace kaskade
