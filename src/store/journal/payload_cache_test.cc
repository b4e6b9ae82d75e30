#include "store/journal/payload_cache.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

constexpr uint64_t kMaxBytes = 64 << 10;

uint64_t HashKeyNumber(uint64_t key) { return key * 0x9E3779B97F4A7C15; }

// Returns whether the read was a hit. By default each location belongs to another key.
bool ReadThroughCache(PayloadCache& cache, Location location, size_t size, std::optional<uint64_t> key = std::nullopt) {
  const uint64_t key_hash = HashKeyNumber(key.value_or(location));
  const Bytes payload = Bytes::FromString(std::string(size, static_cast<char>(location)));
  const Bytes* cached = cache.Find(key_hash, location);
  EXPECT_TRUE(cached == nullptr || *cached == payload);
  if (cached == nullptr) cache.Offer(key_hash, location, payload);
  return cached != nullptr;
}

TEST(PayloadCacheTest, KeepsHotPayloadDuringScan) {
  PayloadCache cache(kMaxBytes);
  size_t hit_count = 0;
  for (Location location = 2; location < 1002; ++location) {
    EXPECT_FALSE(ReadThroughCache(cache, location, 100));
    hit_count += ReadThroughCache(cache, 1, 100) ? 1 : 0;
  }
  EXPECT_GT(hit_count, 980);
}

TEST(PayloadCacheTest, MissesOnceAfterEachOverwriteOfHotKey) {
  constexpr uint64_t kKey = 7;
  PayloadCache cache(kMaxBytes);
  for (int count = 0; count < 100; ++count) ReadThroughCache(cache, 1, 100, kKey);
  for (Location location = 2; location < 100; ++location) {
    for (int count = 0; count < 10; ++count) EXPECT_EQ(ReadThroughCache(cache, location, 100, kKey), count > 0);
  }
}

TEST(PayloadCacheTest, StaysWithinByteLimit) {
  PayloadCache cache(kMaxBytes);
  for (Location count = 0; count < 1000; ++count) ReadThroughCache(cache, 1 + count / 5, kMaxBytes / 4);
  size_t cached_count = 0;
  for (Location location = 1; location <= 200; ++location)
    cached_count += cache.Find(HashKeyNumber(location), location) != nullptr ? 1 : 0;
  EXPECT_GT(cached_count, 0);
  EXPECT_LE(cached_count, 4);
}

}  // namespace
}  // namespace kaskade
