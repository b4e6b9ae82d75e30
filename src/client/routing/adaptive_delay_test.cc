#include "client/routing/adaptive_delay.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(AdaptiveDelayTest, IgnoresASlowMinority) {
  AdaptiveDelay delay(ClientCoreOptions().read_hedge_delay);
  for (int index = 0; index < 1000; ++index) delay.AddSample(index % 10 == 0 ? 20ms : 2ms);
  EXPECT_GT(delay.GetDelay(), 3500us);
  EXPECT_LT(delay.GetDelay(), 4500us);
}

TEST(AdaptiveDelayTest, LeavesItsInitialValueWithinAFewSamples) {
  AdaptiveDelay delay(ClientCoreOptions().write_hedge_delay);
  for (int index = 0; index < 6; ++index) delay.AddSample(2ms);
  EXPECT_GT(delay.GetDelay(), 4ms);
  EXPECT_LT(delay.GetDelay(), 7ms);
}

}  // namespace
}  // namespace kaskade
