// The state of a group during a change of term: what `status` shows, and what `wait-clean` may rely on.

#include <gtest/gtest.h>

#include "monitor/report_table.h"
#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using enum GroupState;

class PresumedStateTest : public testing::Test {
 protected:
  PresumedStateTest() {
    cluster_.StartAll();
    state_.ApplyRecord(cluster_.GetMonitor(0).GetState().MakeSnapshot());
    reports_.HandleDelta(state_.map.MakeSnapshot());
    row_ = state_.map.groups[0];
    primary_ = row_.primary.node;
    successor_ = GetSuccessor(row_).node;
    SendAllStatuses();
    clock_.now += 1s;
  }

  void SendStatus(NodeId node, std::vector<GroupHealth> groups = {}) {
    const Incarnation incarnation = state_.map.GetNode(node).incarnation;
    reports_.HandleStatus(node,
                          {.incarnation = incarnation, .map_epoch = state_.map.epoch, .groups = std::move(groups)});
  }

  void SendReport(NodeId node, uint64_t ballot, GroupState state, uint64_t missing_count = 0) {
    const TargetSet members = state == kClean ? row_.targets : TargetSet{node};
    SendStatus(node, {{0, AddToBallot(row_.version, ballot), state, missing_count, members, members}});
  }

  void SendAllStatuses() {
    for (const Member voter : row_.voters) SendStatus(voter.node);
    SendReport(primary_, 0, kClean);
  }

  void ApplyDelta(MapDelta delta) {
    delta.base_epoch = state_.map.epoch;
    delta.epoch = GetFollowingEpoch(state_.map.epoch);
    ASSERT_TRUE(state_.map.ApplyDelta(delta));
    reports_.HandleDelta(delta);
  }

  MonitorTestCluster cluster_{3, 3, 1};
  Clock clock_ = {.now = TimePoint(1h)};
  MonitorState state_;
  ReportTable reports_{cluster_.options, clock_, state_};
  GroupRow row_;
  NodeId primary_ = 0;
  NodeId successor_ = 0;
};

TEST_F(PresumedStateTest, GroupStaysCleanForAWhileAfterATakeover) {
  SendReport(successor_, 1, kPeering);
  EXPECT_EQ(reports_.GetGroupState(0), kPeering);
  EXPECT_EQ(reports_.GetPresumedState(0), kClean);
  clock_.now += 2s;
  SendReport(successor_, 1, kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0), kClean);
  SendReport(primary_, 3, kDegraded);
  clock_.now += 1s;
  EXPECT_EQ(reports_.GetPresumedState(0), kDegraded);
}

TEST_F(PresumedStateTest, GroupStaysCleanForAWhileAfterAnAppointment) {
  GroupRow row = row_;
  row.term = Term(GetFollowingEpoch(state_.map.epoch));
  row.version = RowVersion(row.term.value());
  ApplyDelta({.rows = {{0, row}}});
  clock_.now += 2s;
  SendReport(primary_, 0, kClean);  // Of the previous term.
  EXPECT_EQ(reports_.GetPresumedState(0), kClean);
  clock_.now += 1s;
  EXPECT_EQ(reports_.GetPresumedState(0), kPeering);
}

TEST_F(PresumedStateTest, LagBeforeATakeoverShowsAtOnce) {
  SendReport(primary_, 0, kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0), kDegraded);
  SendReport(successor_, 1, kPeering);
  EXPECT_EQ(reports_.GetPresumedState(0), kDegraded);
}

TEST_F(PresumedStateTest, MissingPayloadsAndStallsShowAtOnce) {
  SendReport(successor_, 1, kDegraded, /*missing_count=*/1);
  EXPECT_EQ(reports_.GetPresumedState(0), kDegraded);
  SendReport(successor_, 1, kStalled);
  EXPECT_EQ(reports_.GetPresumedState(0), kPeering);
}

TEST_F(PresumedStateTest, BootOfAVoterEndsThePresumption) {
  SendReport(successor_, 1, kPeering);
  NodeRecord record = state_.map.GetNode(GetThirdVoter(row_).node);
  record.incarnation = Incarnation(GetFollowingEpoch(state_.map.epoch));
  ApplyDelta({.nodes = {{GetThirdVoter(row_).node, record}}});
  EXPECT_EQ(reports_.GetPresumedState(0), kPeering);
}

TEST_F(PresumedStateTest, WaitNeedsACleanReportFromAfterItsStart) {
  SendReport(successor_, 1, kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0, /*max_age=*/999ms), kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0, /*max_age=*/1s), kClean);
}

// The successor may have acknowledged writes before the wait started, while the primary was paused.
TEST_F(PresumedStateTest, WaitIgnoresALateReportOfADeposedPrimary) {
  SendStatus(GetThirdVoter(row_).node);
  SendReport(primary_, 0, kClean);
  SendReport(successor_, 1, kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0, /*max_age=*/500ms), kDegraded);
}

TEST_F(PresumedStateTest, WaitSubtractsTheLagOfTheCopies) {
  reports_.HandleCopyLag(primary_, {.lag_us = 600'000});
  for (const NodeId node : {successor_, GetThirdVoter(row_).node}) SendStatus(node);
  SendReport(primary_, 0, kClean);
  SendReport(successor_, 1, kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0, /*max_age=*/500ms), kDegraded);
  EXPECT_EQ(reports_.GetPresumedState(0, /*max_age=*/600ms), kClean);
}

}  // namespace
}  // namespace kaskade
