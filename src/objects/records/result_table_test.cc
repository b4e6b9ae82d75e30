#include "objects/records/result_table.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

constexpr RequestId kBlob = {1, 1};
constexpr RequestResult kOtherWrite = {{1, 3}, {2, 1}, 60, StatusCode::kOk};

TEST(ResultTableTest, FindsAWriteAfterTheEarlierReleaseOfItsBlobIsDropped) {
  ResultTable table(0, {{{1, 1}, kBlob, 0, StatusCode::kCancelled}, {{1, 2}, kBlob, 50, StatusCode::kOk}, kOtherWrite});
  table.EnableLookup();
  EXPECT_EQ(table.FindIndex(kBlob), 2U);
  std::vector<LogPosition> term_ends;
  ASSERT_TRUE(table.Trim(2, 0, term_ends));
  EXPECT_EQ(table.FindIndex(kBlob), 2U);
}

TEST(ResultTableTest, CountGrowsUpToEightfoldToCoverAPeriod) {
  ResultTable table;
  for (uint64_t index = 1; index <= 200; ++index) table.Add({{1, index}, {1, index}, index, StatusCode::kOk});
  EXPECT_EQ(table.ExtendCount(10, 9, 200), 10);
  EXPECT_EQ(table.ExtendCount(10, 30, 200), 40);
  EXPECT_EQ(table.ExtendCount(10, 1000, 200), 80);
}

TEST(ResultTableTest, ReleaseWithoutTimestampDoesNotCoverAPeriod) {
  ResultTable table;
  for (uint64_t index = 1; index <= 200; ++index) {
    table.Add({{1, index}, {1, index}, index == 191 ? 0 : index, StatusCode::kOk});
  }
  EXPECT_EQ(table.ExtendCount(10, 30, 200), 40);
}

TEST(ResultTableTest, TimestampOfAClockThatIsBehindDoesNotCoverAPeriod) {
  ResultTable table;
  for (uint64_t index = 1; index <= 200; ++index) {
    table.Add({{1, index}, {1, index}, index == 191 ? 100 : index, StatusCode::kOk});
  }
  EXPECT_EQ(table.ExtendCount(10, 30, 200), 40);
}

TEST(ResultTableTest, TimestampOfAClockThatIsAheadDoesNotCoverAPeriod) {
  ResultTable table;
  for (uint64_t index = 1; index <= 200; ++index) {
    table.Add({{1, index}, {1, index}, index == 200 ? 300 : index, StatusCode::kOk});
  }
  EXPECT_EQ(table.ExtendCount(10, 30, 200), 40);
}

TEST(ResultTableTest, UntrackedIndexCoversASecondRelease) {
  ResultTable table(
      0, {{{1, 1}, kBlob, 0, StatusCode::kCancelled}, {{1, 2}, kBlob, 0, StatusCode::kCancelled}, kOtherWrite});
  table.EnableLookup();
  std::vector<LogPosition> term_ends;
  ASSERT_TRUE(table.Trim(2, 0, term_ends));
  EXPECT_EQ(table.FindIndex(kBlob), std::nullopt);
  EXPECT_EQ(table.GetUntrackedIndex(), 2U);
}

}  // namespace
}  // namespace kaskade
