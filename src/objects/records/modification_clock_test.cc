#include "objects/records/modification_clock.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "base/codec.h"
#include "kaskade/object.h"

namespace kaskade {
namespace {

// Two members of a group, with one key.
class ModificationClockTest : public testing::Test {
 protected:
  void AdvanceClocks(Duration duration) {
    for (Clock& clock : clocks_) {
      clock.now += duration;
      clock.unix_us += ToMicroseconds(duration);
    }
  }

  uint64_t PutKey(size_t primary, bool is_replicated = true) {
    record_.modified_unix_us = members_.at(primary).AssignTime(0, record_.key, record_.modified_unix_us);
    members_.at(primary).ObserveRecord(0, record_);
    if (is_replicated) members_.at(1 - primary).ObserveRecord(0, record_);
    return record_.modified_unix_us;
  }

  static constexpr Clock kStart{TimePoint(), 1'000'300'000};
  std::array<Clock, 2> clocks_{kStart, kStart};
  std::array<ModificationClock, 2> members_{ModificationClock(clocks_[0]), ModificationClock(clocks_[1], 4)};
  ObjectRecord record_{.kind = EntryKind::kPut,
                       .key = "key",
                       .metadata = Encode(std::string(kMonotonicTimeMetadataName)) + Encode(std::string())};
};

TEST_F(ModificationClockTest, HotKeyAdvancesAtTheRateOfRealTimeWhileTheWallClockIsBehind) {
  record_.modified_unix_us = ToMicroseconds(1060s);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(PutKey(0), ToMicroseconds(1061s + index / 100 * 1s));
    AdvanceClocks(10ms);
  }
  clocks_[0].unix_us = ToMicroseconds(1100s);
  EXPECT_EQ(PutKey(0), clocks_[0].unix_us);
}

TEST_F(ModificationClockTest, HotKeyFollowsSteadyWallClocksThroughFailoversUntilTheyRepeatASecond) {
  for (size_t index = 0; index < 100; ++index) {
    AdvanceClocks(70ms);
    ASSERT_EQ(PutKey(index / 3 % 2), clocks_[0].unix_us);
  }
  for (Clock& clock : clocks_) clock.now += 1s;
  EXPECT_EQ(PutKey(0), ToMicroseconds(1008s));
}

TEST_F(ModificationClockTest, FailoversBetweenSkewedClocksNeverPassTheFasterOne) {
  clocks_[1].unix_us -= ToMicroseconds(400ms);
  for (size_t index = 0; index < 10'000; ++index) {
    AdvanceClocks(7ms);
    const uint64_t previous_unix_us = record_.modified_unix_us;
    ASSERT_GE(PutKey(index / 11 % 2), previous_unix_us);
    ASSERT_LE(record_.modified_unix_us, clocks_[0].unix_us);
  }
}

TEST_F(ModificationClockTest, LeadFromAnUnobservedPutShrinksWhileTheKeyIsWritten) {
  PutKey(0, /*is_replicated=*/false);
  EXPECT_EQ(PutKey(1), ToMicroseconds(1001s));
  for (int index = 0; index < 40; ++index) {
    AdvanceClocks(220ms);
    PutKey(1);
  }
  EXPECT_EQ(record_.modified_unix_us, clocks_[1].unix_us);
}

TEST_F(ModificationClockTest, LateRecordFromAClockThatIsFarAheadDoesNotShareItsSecond) {
  clocks_[1].unix_us -= ToMicroseconds(600s);
  PutKey(0, /*is_replicated=*/false);
  AdvanceClocks(5s);
  members_[1].ObserveRecord(0, record_);
  EXPECT_EQ(PutKey(1), ToMicroseconds(1001s));
}

// The clock is behind the floor, so all new keys get one second, until the tombstone of one of them is purged.
TEST_F(ModificationClockTest, AbsentKeyDoesNotShareTheSecondOfAnOldPurgedVersion) {
  for (int count = 11; count < 60; ++count) {
    ModificationClock member(clocks_[0]);
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(member.AssignTimeAboveFloor(0, ToMicroseconds(1600s)), ToMicroseconds(1601s));
      member.AssignTime(0, std::to_string(index), 0);
      AdvanceClocks(100ms);
    }
    ASSERT_EQ(member.AssignTimeAboveFloor(0, ToMicroseconds(1601s)), ToMicroseconds(1602s)) << count;
  }
}

TEST_F(ModificationClockTest, FastPurgesAndFailoversCreateNoLead) {
  PutKey(0);
  AdvanceClocks(1s);
  for (size_t index = 0; index < 1000; ++index) {
    record_.modified_unix_us = members_.at(index / 7 % 2).AssignTimeAboveFloor(0, record_.modified_unix_us);
    ASSERT_EQ(record_.modified_unix_us, clocks_[0].unix_us);
    for (ModificationClock& member : members_) member.ObserveRecord(0, record_);
    AdvanceClocks(30ms);
  }
}

TEST_F(ModificationClockTest, FastPurgesDoNotIncreaseTheLeadOfAFloor) {
  uint64_t floor_unix_us = ToMicroseconds(1060s);
  for (int index = 0; index < 1000; ++index) {
    floor_unix_us = members_[0].AssignTimeAboveFloor(0, floor_unix_us);
    ASSERT_LE(floor_unix_us, clocks_[0].unix_us + ToMicroseconds(62s));
    AdvanceClocks(30ms);
  }
}

TEST_F(ModificationClockTest, ForgottenKeyAdvancesToItsNextSecond) {
  PutKey(1);
  for (int index = 0; index < 8; ++index) members_[1].AssignTime(0, std::to_string(index), 0);
  EXPECT_EQ(PutKey(1), ToMicroseconds(1001s));
}

}  // namespace
}  // namespace kaskade
