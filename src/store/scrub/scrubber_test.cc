#include "store/scrub/scrubber.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

constexpr uint64_t kStepBytes = uint64_t{1} << 20;
constexpr uint64_t kTerabyte = 1'000'000'000'000;

Duration ComputePassTime(const DiskStoreOptions& options, uint64_t total_bytes) {
  return ComputeScrubStepInterval(options, total_bytes, false, kStepBytes, 1ms) *
         static_cast<int64_t>(total_bytes / kStepBytes);
}

TEST(ScrubPaceTest, PassOverALargeStoreUsesMostOfThePeriod) {
  for (const uint64_t total_bytes : {5 * kTerabyte, 30 * kTerabyte}) {
    EXPECT_LT(ComputePassTime({}, total_bytes), 7 * 24h);
    EXPECT_GT(ComputePassTime({}, total_bytes), 5 * 24h);
  }
  EXPECT_LT(ComputePassTime({.scrub_period = 24h}, 5 * kTerabyte), 24h);
}

TEST(ScrubPaceTest, SmallStoreUsesTheLowestRateUntilDamageIsFound) {
  EXPECT_EQ(ComputeScrubStepInterval({}, kStepBytes, false, kStepBytes, 1ms), 250ms);
  EXPECT_EQ(ComputeScrubStepInterval({}, kStepBytes, true, kStepBytes, 1ms), 31250us);
}

TEST(ScrubPaceTest, YieldsToABusyDisk) {
  EXPECT_EQ(ComputeScrubStepInterval({.scrub_period = 1h}, 5 * kTerabyte, true, kStepBytes, 100ms), 400ms);
}

}  // namespace
}  // namespace kaskade
