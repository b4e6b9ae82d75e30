#include "objects/records/modification_clock.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(ModificationClockTest, HotKeyAdvancesAtTheRateOfRealTimeWhileTheWallClockIsBehind) {
  ModificationClock modification_clock;
  Clock clock{TimePoint(), ToMicroseconds(1000s)};
  ObjectRecord record{.modified_unix_us = ToMicroseconds(1060s)};
  for (uint64_t index = 1; index <= 1000; ++index) {
    record.modified_unix_us = modification_clock.ComputeTime(clock, index, record);
    record.position.index = index;
    ASSERT_EQ(record.modified_unix_us, ToMicroseconds(1061s + (index - 1) / 100 * 1s));
    clock.now += 10ms;
    clock.unix_us += ToMicroseconds(10ms);
  }
  clock.unix_us = ToMicroseconds(1100s);
  EXPECT_EQ(modification_clock.ComputeTime(clock, 1001, record), clock.unix_us);
}

TEST(ModificationClockTest, HotKeyFollowsASteadyWallClockUntilItRepeatsASecond) {
  ModificationClock modification_clock;
  Clock clock{TimePoint(), ToMicroseconds(1000s + 300ms)};
  ObjectRecord record;
  for (uint64_t index = 1; index <= 100; ++index) {
    clock.now += 70ms;
    clock.unix_us += ToMicroseconds(70ms);
    record.modified_unix_us = modification_clock.ComputeTime(clock, index, record);
    record.position.index = index;
    ASSERT_EQ(record.modified_unix_us, clock.unix_us);
  }
  clock.now += 1s;
  EXPECT_EQ(modification_clock.ComputeTime(clock, 101, record), ToMicroseconds(1008s));
}

}  // namespace
}  // namespace kaskade
