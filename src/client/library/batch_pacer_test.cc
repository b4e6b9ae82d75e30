#include "client/library/batch_pacer.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  // Starts one request every `gap` for 100 ms, and returns the last interval.
  Duration RunLoad(Duration gap, uint64_t running_count) {
    Duration interval{};
    for (const TimePoint end = now_ + 100ms; now_ < end; now_ += gap) {
      interval = pacer_.UpdateInterval(now_, ++started_count_, running_count);
    }
    return interval;
  }

  BatchPacer pacer_;
  TimePoint now_{1h};
  uint64_t started_count_ = 0;
};

TEST_F(BatchPacerTest, WaitsForQuarterOfMeanLatency) { EXPECT_EQ(RunLoad(10us, 100), 250us); }

TEST_F(BatchPacerTest, LimitsIntervalWhileManyRequestsAreStalled) {
  EXPECT_EQ(RunLoad(10us, 100'000), BatchPacer::kMaxInterval);
}

TEST_F(BatchPacerTest, DoesNotWaitWithFewRunningRequests) { EXPECT_EQ(RunLoad(10us, 31), 0us); }

TEST_F(BatchPacerTest, DoesNotWaitAtLowRate) { EXPECT_EQ(RunLoad(100us, 100'000), 0us); }

TEST_F(BatchPacerTest, StopsWaitingAfterIdlePeriod) {
  ASSERT_GT(RunLoad(10us, 1000), 0us);
  EXPECT_EQ(pacer_.UpdateInterval(now_ + 1s, started_count_, 1000), 0us);
}

}  // namespace
}  // namespace kaskade
