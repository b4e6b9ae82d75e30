#include "witness/quorum.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(WitnessQuorumTest, RestartQuorumSharesAnIntactWitnessWithEveryMajority) {
  for (size_t count = kMinWitnessCount; count <= kMaxWitnessCount; ++count) {
    EXPECT_LE(GetRestartQuorum(count), count);
    EXPECT_GE(GetToleratedLossCount(count), 1U);
    EXPECT_GT(GetRestartQuorum(count) + GetWitnessMajority(count) - count, GetToleratedLossCount(count));
  }
  EXPECT_EQ(GetRestartQuorum(3), 3U);
  EXPECT_EQ(GetRestartQuorum(4), 3U);
  EXPECT_EQ(GetRestartQuorum(6), 4U);
  EXPECT_EQ(GetRestartQuorum(30), 20U);
  EXPECT_EQ(GetToleratedLossCount(30), 5U);
}

TEST(WitnessQuorumTest, RestartQuorumCountsOnlyTheToleratedEmptyFiles) {
  EXPECT_TRUE((WitnessTally{.witness_count = 30, .reply_count = 20, .empty_count = 5}.HasRestartQuorum()));
  EXPECT_FALSE((WitnessTally{.witness_count = 30, .reply_count = 20, .empty_count = 6}.HasRestartQuorum()));
  EXPECT_TRUE((WitnessTally{.witness_count = 30, .reply_count = 21, .empty_count = 6}.HasRestartQuorum()));
}

}  // namespace
}  // namespace kaskade
