#include "bench/population.h"

namespace kaskade {
namespace {

constexpr uint64_t kRecentWindowNs = 3'000'000'000;

std::optional<uint32_t> ChooseIndex(const KeyList& keys, uint32_t first_index, RandomEngine& random) {
  const uint32_t size = keys.GetSize();
  if (first_index >= size) return std::nullopt;
  return std::uniform_int_distribution(first_index, size - 1)(random);
}

std::optional<uint32_t> ChooseKey(const KeyList& keys, uint32_t first_index, RandomEngine& random) {
  const std::optional<uint32_t> index = ChooseIndex(keys, first_index, random);
  return index ? std::optional(keys.GetKey(*index)) : std::nullopt;
}

}  // namespace

void KeyList::Append(uint32_t key) {
  const uint32_t index = GetSize();
  if (!blocks_[index / kBlockSize]) blocks_[index / kBlockSize] = std::make_unique<Block>();
  GetSlot(index).store(key, std::memory_order_relaxed);
  size_.store(index + 1, std::memory_order_release);
}

void KeyList::Remove(uint32_t index) {
  const uint32_t last_index = GetSize() - 1;
  GetSlot(index).store(GetKey(last_index), std::memory_order_relaxed);
  size_.store(last_index, std::memory_order_release);
}

Population::Population(uint32_t preload_count, uint32_t generator_index, uint32_t generator_count)
    : generator_count_(generator_count),
      first_removable_rank_(generator_count > 1 ? preload_count : 0),
      next_key_(preload_count + generator_index) {
  for (uint32_t key = 0; key < preload_count; ++key) live_.Append(key);
}

void Population::AddCreated(uint32_t key, uint64_t now_ns) {
  const std::lock_guard lock(mutex_);
  live_.Append(key);
  created_.Append(key);
  recent_times_ns_.push_back(now_ns);
  while (recent_times_ns_.front() + kRecentWindowNs < now_ns) recent_times_ns_.pop_front();
  first_recent_index_.store(created_.GetSize() - recent_times_ns_.size(), std::memory_order_relaxed);
}

void Population::AddDeleted(uint32_t key) {
  const std::lock_guard lock(mutex_);
  deleted_.Append(key);
}

std::optional<uint32_t> Population::ChoosePopular(ZipfSampler& sampler, RandomEngine& random) const {
  const uint32_t size = live_.GetSize();
  return size == 0 ? std::nullopt : std::optional(live_.GetKey(sampler.DrawRank(size, random)));
}

std::optional<uint32_t> Population::ChooseRecent(RandomEngine& random) const {
  return ChooseKey(created_, first_recent_index_.load(std::memory_order_relaxed), random);
}

std::optional<uint32_t> Population::ChooseDeleted(RandomEngine& random) const { return ChooseKey(deleted_, 0, random); }

std::optional<uint32_t> Population::RemoveRandom(RandomEngine& random) {
  const std::lock_guard lock(mutex_);
  const std::optional<uint32_t> rank = ChooseIndex(live_, first_removable_rank_, random);
  if (!rank) return std::nullopt;
  const uint32_t key = live_.GetKey(*rank);
  live_.Remove(*rank);
  return key;
}

}  // namespace kaskade
