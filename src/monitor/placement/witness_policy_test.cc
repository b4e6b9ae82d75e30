#include "monitor/placement/witness_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace kaskade {
namespace {

using testing::ElementsAre;

// Each character of `racks` is the rack of one node.
std::vector<NodeId> Select(std::string_view racks, const std::set<NodeId>& failed_nodes = {}) {
  std::vector<WitnessCandidate> candidates;
  for (NodeId node = 0; node < racks.size(); ++node) {
    const bool is_failed = failed_nodes.contains(node);
    candidates.push_back({node, racks.substr(node, 1), /*is_witness=*/false, !is_failed, is_failed});
  }
  return SelectWitnesses(candidates);
}

TEST(WitnessSelectionTest, NoRackOfThreeHoldsOverAThirdOrTwoOfFive) {
  EXPECT_THAT(Select("aabc"), ElementsAre(0, 2, 3));
  EXPECT_THAT(Select("abcd"), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(Select("aaabbc"), ElementsAre(0, 1, 3, 4, 5));
  EXPECT_EQ(Select(std::string(40, 'a') + std::string(40, 'b') + "cccc").size(), 12);
  EXPECT_EQ(Select(std::string(40, 'a') + std::string(40, 'b') + std::string(40, 'c')).size(), kMaxWitnessCount);
}

TEST(WitnessSelectionTest, FewerRacksHaveNoLimit) { EXPECT_THAT(Select("aaab"), ElementsAre(0, 1, 2, 3)); }

TEST(WitnessSelectionTest, FailedNodeStaysOnlyIfTheRackLimitNeedsIt) {
  EXPECT_THAT(Select("aabc", {0}), ElementsAre(1, 2, 3));
  EXPECT_THAT(Select("aabbcc", {0}), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(Select("aaabbbccc", {0, 1, 2}), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
  EXPECT_THAT(Select("abcd", {3}), ElementsAre(0, 1, 2));
}

TEST(WitnessSelectionTest, FailedRackLosesAWitnessOnlyWithinTheRackLimit) {
  EXPECT_THAT(Select("aabbcc", {0, 1}), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(Select("aabc", {3}), ElementsAre(0, 2, 3));
  EXPECT_THAT(Select("aabbc", {2, 3}), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(Select("abc", {2}), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace kaskade
