#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "bench/key_space.h"
#include "bench/payload.h"
#include "bench/population.h"

namespace kaskade {
namespace {

TEST(PayloadTest, DetectsEveryChangedByteAndAnotherValueOrOffset) {
  const ValueId value = MakeValueId(3, 17, 2);
  std::string data(9000, '\0');
  FillPayload(value, 0, data);
  for (const size_t offset : {0, 3, 8, 4095, 4096, 4099}) {
    EXPECT_TRUE(VerifyPayload(value, offset, std::string_view(data).substr(offset)));
  }
  EXPECT_FALSE(VerifyPayload(MakeValueId(3, 18, 2), 0, data));
  EXPECT_FALSE(VerifyPayload(value, 0, std::string_view(data).substr(4096)));
  for (char& byte : data) {
    byte ^= 1;
    ASSERT_FALSE(VerifyPayload(value, 0, data));
    byte ^= 1;
  }
}

TEST(ZipfTest, MatchesTheExactProbabilities) {
  constexpr uint32_t kRankCount = 50;
  constexpr int kDrawCount = 400'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 1.5}) {
    ZipfSampler sampler(exponent);
    RandomEngine random(1);
    std::vector<double> counts(kRankCount);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(sampler.DrawRank(kRankCount, random));
    double total_weight = 0;
    for (uint32_t rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (uint32_t rank = 1; rank <= kRankCount; ++rank) {
      const double expected = kDrawCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank - 1], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(PopulationTest, ChoosesOnlyLiveAndRecentKeys) {
  const auto population = std::make_unique<Population>(2, 0, 1);
  RandomEngine random(1);
  ZipfSampler sampler(1);
  EXPECT_FALSE(population->ChooseRecent(random));
  population->AddCreated(population->AllocateKey(), 0);
  population->AddCreated(population->AllocateKey(), 10'000'000'000);
  for (int draw = 0; draw < 20; ++draw) EXPECT_EQ(population->ChooseRecent(random), 3);
  std::set<std::optional<uint32_t>> removed;
  while (const auto popular = population->ChoosePopular(sampler, random)) {
    EXPECT_FALSE(removed.contains(popular));
    removed.insert(population->RemoveRandom(random));
  }
  EXPECT_EQ(removed.size(), 4);
}

TEST(KeySpaceTest, ProbeKeysAreDistinctAndInTheirGroup) {
  const ClusterMap map{.groups = LeafTable(std::vector<GroupRow>(37))};
  const KeySpace keys(5);
  const std::map<GroupId, ProbeKeys> probe_keys = keys.FindProbeKeys(map);
  std::set<std::string> names;
  for (const GroupId group : map.groups.GetIds()) {
    for (const uint32_t key : probe_keys.at(group)) {
      EXPECT_EQ(map.GetGroupOfKey(keys.GetName(key)), group);
      EXPECT_TRUE(names.insert(keys.GetName(key)).second);
    }
  }
}

}  // namespace
}  // namespace kaskade
