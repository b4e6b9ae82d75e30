#include "base/rate_limiter.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(RateLimiterTest, AdmitsABurstAndThenOneEventPerCost) {
  RateLimiter limiter(2ms);
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(limiter.TryAdmit(kStartTime, 1ms));
  EXPECT_FALSE(limiter.TryAdmit(kStartTime, 1ms));
  EXPECT_EQ(limiter.GetAdmissionTime(), kStartTime + 1ms);
  EXPECT_TRUE(limiter.TryAdmit(kStartTime + 1ms, 1ms));
  EXPECT_FALSE(limiter.TryAdmit(kStartTime + 1ms, 1ms));
}

TEST(RateLimiterTest, APauseNeverShortensTheWait) {
  RateLimiter limiter(2ms);
  limiter.ChargeCost(kStartTime, 10ms);
  limiter.PauseUntil(kStartTime + 5ms);
  EXPECT_EQ(limiter.GetAdmissionTime(), kStartTime + 8ms);
  limiter.PauseUntil(kStartTime + 9ms);
  EXPECT_EQ(limiter.GetAdmissionTime(), kStartTime + 9ms);
}

}  // namespace
}  // namespace kaskade
