#include "support/node/fuzzed_cluster.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(FuzzedClusterTest, NodesSurviveGeneratedAndChangedMessages) {
  constexpr size_t kSeedCount = 500;
  size_t committed_write_count = 0;
  for (size_t seed = 0; seed < kSeedCount; ++seed) {
    const std::string input = MakeRandomInput(seed, 2000);
    FuzzedCluster cluster(input);
    cluster.RunInput();
    committed_write_count += cluster.committed_write_count();
  }
  EXPECT_GT(committed_write_count, kSeedCount);
}

}  // namespace
}  // namespace kaskade
