#include "bench/merge.h"

#include <gmock/gmock.h>

#include "history/checker.h"

namespace kaskade {
namespace {

using Type = Operation::Type;

// Generator 1's clock has another origin, runs 10% fast, and jumps ahead at true time 5,000.
uint64_t ReadSkewedClock(uint64_t time) { return 777'000 + time + time / 10 + (time >= 5000 ? 90'000 : 0); }

// Generator 0 writes value 1, and then value 2 during [6000, 6010]. Generator 1 reads `value` at `read_time`.
std::vector<RunRecord> MakeRecords(uint64_t read_time, ValueId value) {
  std::vector<RunRecord> records = {{.generator_index = 1, .generator_count = 2}, {.generator_count = 2}};
  for (uint64_t time = 0; time < 10'000; time += 20) {
    records[0].clock_observations.push_back({0, time, ReadSkewedClock(time + 7)});
    records[1].clock_observations.push_back({1, ReadSkewedClock(time), time + 7});
  }
  records[1].samples = {{{100, 110, 1, kNoValue, 0, Type::kPut}}, {{6000, 6010, 2, kNoValue, 0, Type::kPut}}};
  records[0].samples = {{{ReadSkewedClock(read_time), ReadSkewedClock(read_time + 2), value}}};
  return records;
}

size_t CountViolations(uint64_t read_time, ValueId value) {
  return CheckHistory(MergeRecords(MakeRecords(read_time, value))->history, 1).violations.size();
}

TEST(MergeTest, SkewedClockCausesNoFalseViolation) {
  for (uint64_t time = 5900; time <= 6010; ++time) EXPECT_EQ(CountViolations(time, 1), 0) << time;
  for (uint64_t time = 5998; time <= 6100; ++time) EXPECT_EQ(CountViolations(time, 2), 0) << time;
  EXPECT_EQ(CountViolations(20'000, 2), 0);
}

TEST(MergeTest, FindsStaleAndPrematureReadsAcrossGenerators) {
  EXPECT_EQ(CountViolations(6050, 1), 1);
  EXPECT_EQ(CountViolations(5950, 2), 1);
}

TEST(MergeTest, RefusesIncompleteOrMixedRecords) {
  std::vector<RunRecord> records = MakeRecords(0, 1);
  EXPECT_THAT(MergeRecords({records[1]}).status().message(), testing::HasSubstr("2 generators"));
  EXPECT_THAT(MergeRecords({records[1], records[1]}).status().message(), testing::HasSubstr("2 generators"));
  records[0].run_id = 9;
  EXPECT_THAT(MergeRecords(records).status().message(), testing::HasSubstr("run ID"));
}

}  // namespace
}  // namespace kaskade
