#include "client/feed/feed_watch.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

constexpr Member kFirst{0, 1};
constexpr Member kSecond{1, 1};
constexpr Member kThird{2, 1};

// A voter that has missed a swap, and one of the new row, need not meet the pair that commits.
TEST(FeedPairTest, NeedsTwoEligibleVotersOfOneRowThatNoPendingChangeRemoves) {
  const FeedStatus status{.is_eligible = true, .row_version = 5};
  EXPECT_TRUE(IsFeedPair(kFirst, status, kSecond, status));
  EXPECT_FALSE(IsFeedPair(kFirst, status, kFirst, status));
  EXPECT_FALSE(IsFeedPair(kFirst, status, kSecond, {.row_version = 5}));
  EXPECT_FALSE(IsFeedPair(kFirst, status, kSecond, {.is_eligible = true, .row_version = 6}));
  const FeedStatus marked{.is_eligible = true, .row_version = 5, .pending_voters = {kFirst, kThird}};
  EXPECT_FALSE(IsFeedPair(kFirst, marked, kSecond, status));
  EXPECT_TRUE(IsFeedPair(kFirst, marked, kThird, status));
}

}  // namespace
}  // namespace kaskade
