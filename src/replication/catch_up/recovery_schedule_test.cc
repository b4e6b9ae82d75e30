#include "replication/catch_up/recovery_schedule.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace kaskade {
namespace {

// Each group has one record of 1 MiB at each index, and the sources 1 and 2.
class RecoveryScheduleTest : public testing::Test {
 protected:
  static constexpr LogIndex kRecordCount = 1000;

  using Request = std::pair<GroupId, LogIndex>;

  // Lets each source take one record, or `fast_turn_count` if it is source 1. Returns false once nothing is missing.
  bool RunRound(int fast_turn_count = 1) {
    now_ += 10ms;
    for (int turn = 0; turn < fast_turn_count; ++turn) {
      for (RecoveryRun* run : schedule_.ListCurrentRuns()) {
        if (turn != 0 && run->source != 1) continue;
        if (run->cursor >= std::min(run->end_index, kRecordCount)) {
          schedule_.RemoveRun(run->id);
          continue;
        }
        const ObjectRecord record{.position = {1, run->cursor + 1}, .size = 1 << 20};
        requests_[run->source].emplace_back(run->group, record.position.index);
        schedule_.RecordTurn(*run, {&record, 1}, now_);
      }
    }
    return !schedule_.IsEmpty();
  }

  size_t CountSeeks(NodeId source) {
    size_t seek_count = 0;
    Request next;
    for (const Request& request : requests_[source])
      seek_count += std::exchange(next, {request.first, request.second + 1}) != request ? 1 : 0;
    return seek_count;
  }

  void ExpectEachRecordOnce(size_t group_count) {
    std::set<Request> distinct(requests_[1].begin(), requests_[1].end());
    distinct.insert(requests_[2].begin(), requests_[2].end());
    EXPECT_EQ(distinct.size(), group_count * kRecordCount);
    EXPECT_EQ(requests_[1].size() + requests_[2].size(), distinct.size());
  }

  TimePoint now_;
  std::map<NodeId, std::vector<Request>> requests_;
  GroupId urgent_group_ = UINT32_MAX;
  RecoverySchedule schedule_{[this](GroupId group) {
    return RecoverySchedule::GroupInfo{{1, 2}, group == urgent_group_ ? 1U : 2U, kRecordCount};
  }};
};

TEST_F(RecoveryScheduleTest, OneGroupUsesBothSourcesInOneRunEach) {
  schedule_.AddGroup(0);
  while (RunRound()) continue;
  ExpectEachRecordOnce(1);
  EXPECT_NEAR(requests_[1].size(), kRecordCount / 2.0, 5);
  EXPECT_EQ(CountSeeks(1) + CountSeeks(2), 2);
}

TEST_F(RecoveryScheduleTest, FasterSourceTakesOverWork) {
  schedule_.AddGroup(0);
  while (RunRound(/*fast_turn_count=*/4)) continue;
  ExpectEachRecordOnce(1);
  EXPECT_GT(requests_[1].size(), 3 * requests_[2].size());
  EXPECT_LT(CountSeeks(1) + CountSeeks(2), 10);
}

TEST_F(RecoveryScheduleTest, ManyGroupsTakeTurnsInLongSlices) {
  for (GroupId group = 0; group < 10; ++group) schedule_.AddGroup(group);
  while (RunRound()) continue;
  ExpectEachRecordOnce(10);
  EXPECT_LT(CountSeeks(1) + CountSeeks(2), 10 * kRecordCount / 50);
}

TEST_F(RecoveryScheduleTest, GroupWithOneLiveVoterInterruptsTheOthers) {
  schedule_.AddGroup(0);
  RunRound();
  schedule_.AddGroup(urgent_group_ = 1);
  for (const RecoveryRun* run : schedule_.ListCurrentRuns()) EXPECT_EQ(run->group, 1);
}

TEST_F(RecoveryScheduleTest, SlowRunChangesItsSourceOnlyIfItWaitsForThat) {
  schedule_.AddGroup(0);
  const auto run_slice = [&](bool has_awaited_source) {
    RecoveryRun& run = *schedule_.ListCurrentRuns().at(0);
    for (int turn = 0; turn < 2; ++turn, now_ += 10s) {
      const ObjectRecord record{.position = {1, run.cursor + 1}, .size = 1};
      schedule_.RecordTurn(run, {&record, 1}, now_);
      if (turn == 0) run.has_awaited_source = has_awaited_source;
    }
    return schedule_.ListCurrentRuns().at(0)->source;
  };
  EXPECT_EQ(run_slice(/*has_awaited_source=*/false), 1);
  EXPECT_EQ(run_slice(/*has_awaited_source=*/true), 2);
}

TEST_F(RecoveryScheduleTest, FailedSourceGetsNoFurtherRequests) {
  schedule_.AddGroup(0);
  RunRound();
  RunRound();
  schedule_.AvoidSource(0, 2);
  const size_t request_count = requests_[2].size();
  while (RunRound()) continue;
  ExpectEachRecordOnce(1);
  EXPECT_EQ(requests_[2].size(), request_count);
}

}  // namespace
}  // namespace kaskade
