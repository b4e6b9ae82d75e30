#include "store/time_floor.h"

#include <gtest/gtest.h>

#include "memory_store/memory_store.h"

namespace kaskade {
namespace {

TEST(TimeFloorTest, FloorOfAClockThatWasFarAheadIsIgnoredAndReplaced) {
  MemoryStore store(MemoryImage{});
  const uint64_t now_us = ToMicroseconds(1000h);
  const uint64_t next_day_us = now_us + ToMicroseconds(24h);
  RaiseTimeFloor(store, 1, next_day_us, next_day_us);
  EXPECT_EQ(LoadTimeFloor(store, 1, next_day_us - ToMicroseconds(kMaxTimeFloorLead)), next_day_us);
  EXPECT_EQ(LoadTimeFloor(store, 1, now_us), 0);
  for (const uint64_t unix_us : {now_us, next_day_us, now_us - 1}) RaiseTimeFloor(store, 1, unix_us, now_us);
  EXPECT_EQ(LoadTimeFloor(store, 1, now_us), now_us);
  EXPECT_EQ(LoadTimeFloor(store, 2, now_us), 0);
}

TEST(TimeFloorTest, FloorOutlastsPurgesUnderAClockThatIsBehind) {
  MemoryStore store(MemoryImage{});
  const uint64_t now_us = ToMicroseconds(1000h);
  const uint64_t behind_us = now_us - ToMicroseconds(1h);
  RaiseTimeFloor(store, 1, now_us, now_us);
  RaiseTimeFloor(store, 1, behind_us, behind_us);
  EXPECT_EQ(LoadTimeFloor(store, 1, now_us), now_us);
  RaiseTimeFloor(store, 1, now_us + 1, behind_us);
  EXPECT_EQ(LoadTimeFloor(store, 1, now_us), now_us + 1);
  EXPECT_EQ(LoadTimeFloor(store, 1, behind_us), behind_us);
}

}  // namespace
}  // namespace kaskade
