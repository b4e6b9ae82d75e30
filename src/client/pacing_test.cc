#include "client/pacing.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(AdaptiveDelayTest, IgnoresASlowMinority) {
  AdaptiveDelay delay(ClientCoreOptions().read_hedge_delay);
  for (int index = 0; index < 1000; ++index) delay.AddSample(index % 10 == 0 ? 20ms : 2ms);
  EXPECT_GT(delay.GetDelay(), 3500us);
  EXPECT_LT(delay.GetDelay(), 4500us);
}

TEST(RateLimiterTest, AdmitsABurstAndThenOneEventPerInterval) {
  RateLimiter limiter(1ms, 3);
  const TimePoint now = TimePoint() + 1h;
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(limiter.TryAdmit(now));
  EXPECT_FALSE(limiter.TryAdmit(now));
  EXPECT_EQ(limiter.GetAdmissionTime(), now + 1ms);
  EXPECT_TRUE(limiter.TryAdmit(now + 1ms));
  EXPECT_FALSE(limiter.TryAdmit(now + 1ms));
}

}  // namespace
}  // namespace kaskade
