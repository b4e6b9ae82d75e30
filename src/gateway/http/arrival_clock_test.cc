#include "gateway/http/arrival_clock.h"

#include <gtest/gtest.h>

namespace kaskade::gateway {
namespace {

TEST(ArrivalClockTest, StepOfTheWallClockDoesNotMoveAnArrival) {
  const TimePoint start(10h);
  const Duration wall_start = 1000h;
  for (const Duration step : {-3600s, -1s, 0s, 1s, 3600s}) {
    for (const bool precedes_arrival : {false, true}) {
      ArrivalClock clock({start, wall_start});
      const Duration timestamp = wall_start + 10s + (precedes_arrival ? step : Duration::zero());
      EXPECT_EQ(clock.ConvertTimestamp(timestamp, {start + 10s + 5ms, wall_start + 10s + 5ms + step}), start + 10s);
    }
  }
}

}  // namespace
}  // namespace kaskade::gateway
