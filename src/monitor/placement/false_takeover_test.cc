// Takeovers that no failure has caused cost few epochs, and delay nothing that needs ballot 0.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class FalseTakeoverTest : public testing::Test {
 protected:
  static constexpr GroupId kGroupCount = 1200;
  static constexpr GroupId kLastGroup = kGroupCount - 1;

  FalseTakeoverTest() { cluster_.StartAll(); }

  const GroupRow& GetRow(GroupId group) const { return cluster_.map.groups[group]; }
  bool HasBallot(GroupId group) { return cluster_.ballots[group] > GetRow(group).term; }

  // Has the successor of the row's primary report a ballot of at least `min_ballot`, and returns it.
  Member WinBallot(GroupId group, uint64_t min_ballot = 1) {
    const GroupRow& row = GetRow(group);
    Term term = AddToBallot(row.term, min_ballot);
    while (GetBallotOwner(row, term) != GetSuccessor(row)) term = AddToBallot(term, 1);
    cluster_.ballots[group] = term;
    return GetSuccessor(row);
  }

  // Gives each group a ballot, which is ten epochs of ratifications. Returns the winner in kLastGroup, which is the
  // last.
  Member WinAllBallots() {
    for (GroupId group = 0; group < kLastGroup; ++group) WinBallot(group);
    cluster_.RunFor(1s);
    const Member winner = WinBallot(kLastGroup);
    cluster_.RunFor(1500ms);
    return winner;
  }

  void RunUntil(const std::function<bool()>& predicate) {
    for (int step = 0; step < 2000 && !predicate(); ++step) cluster_.RunFor(1ms);
    ASSERT_TRUE(predicate());
  }

  MonitorTestCluster cluster_{12, 4, kGroupCount};
};

TEST_F(FalseTakeoverTest, ConstantTakeoversCostOneSmallEpochInEachInterval) {
  constexpr int kIntervalCount = 40;  // Longer than the probation after a lost ballot.
  const Epoch first_epoch = cluster_.map.epoch;
  std::set<GroupId> ratified_groups;
  for (int step = 0; step < 4 * kIntervalCount; ++step) {
    for (GroupId group = 0; group < kGroupCount; ++group) {
      if (HasBallot(group)) continue;
      if (step > 0) ratified_groups.insert(group);
      WinBallot(group);
    }
    cluster_.RunFor(cluster_.options.routine_appointment_interval / 4);
    ASSERT_EQ(cluster_.GetMonitor(0).CountGroups().clean, kGroupCount);
  }
  EXPECT_LE((cluster_.map.epoch - first_epoch) / kWideEpochStride, kIntervalCount);
  EXPECT_EQ(ratified_groups.size(), kGroupCount);
}

TEST_F(FalseTakeoverTest, PreferredPrimariesReturnAfterTheLastTakeover) {
  WinAllBallots();
  cluster_.RunFor(cluster_.options.displacement_probation + 30s);
  EXPECT_EQ(cluster_.GetMonitor(0).GetHealth().handoff_count, 0);
  for (GroupId group = 0; group < kGroupCount; ++group) EXPECT_FALSE(HasBallot(group));
}

TEST_F(FalseTakeoverTest, EpochThatChangesATargetEndsTheBallot) {
  WinAllBallots();
  const TargetSet targets = GetRow(kLastGroup).targets;
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {targets[2]}}}).code, StatusCode::kOk);
  cluster_.RunFor(1s);
  size_t moving_count = 0;
  for (GroupId group = 0; group < kGroupCount; ++group) {
    if (cluster_.map.AreTargetsLiveVoters(GetRow(group))) continue;
    ++moving_count;
    EXPECT_FALSE(HasBallot(group)) << group;
  }
  EXPECT_GT(moving_count, 0);
}

TEST_F(FalseTakeoverTest, WinnerIsAppointedOnceHalfOfTheBallotsAreUsed) {
  WinAllBallots();
  WinBallot(kLastGroup, kWideEpochStride / 2 + 1);
  cluster_.RunFor(1s);
  EXPECT_FALSE(HasBallot(kLastGroup));
}

TEST_F(FalseTakeoverTest, WinnerIsAppointedIfThePrimaryOfTheMapIsDown) {
  const Member winner = WinAllBallots();
  cluster_.KillNode(GetRow(kLastGroup).primary.node);
  cluster_.RunFor(2s);
  EXPECT_FALSE(HasBallot(kLastGroup));
  EXPECT_TRUE(cluster_.map.IsLive(winner) && cluster_.map.IsLive(GetRow(kLastGroup).primary));
}

TEST_F(FalseTakeoverTest, BootOfTheWinnerStartsATerm) {
  const Member winner = WinAllBallots();
  const Incarnation incarnation = cluster_.map.nodes[winner.node].incarnation;
  cluster_.StartNode(winner.node);
  RunUntil([&] { return cluster_.map.nodes[winner.node].incarnation != incarnation; });
  EXPECT_EQ(GetRow(kLastGroup).term.value(), cluster_.map.nodes[winner.node].incarnation.value());
  EXPECT_NE(GetRow(kLastGroup).primary, winner);
}

TEST_F(FalseTakeoverTest, StopOfTheWinnerStartsATerm) {
  const Member winner = WinAllBallots();
  cluster_.nodes[winner.node].status.stopping = true;
  RunUntil([&] { return !cluster_.map.IsLive(winner); });
  EXPECT_FALSE(HasBallot(kLastGroup));
  EXPECT_NE(GetRow(kLastGroup).primary, winner);
}

TEST_F(FalseTakeoverTest, FailureOfTheWinnerIsLeftToTheVotersAtFirst) {
  const Member winner = WinAllBallots();
  cluster_.KillNode(winner.node);
  RunUntil([&] { return !cluster_.map.IsLive(winner); });
  EXPECT_TRUE(HasBallot(kLastGroup));
  cluster_.RunFor(3 * cluster_.options.ratification_delay);
  EXPECT_FALSE(HasBallot(kLastGroup));
  EXPECT_NE(GetRow(kLastGroup).primary, winner);
}

TEST_F(FalseTakeoverTest, SlowWinnerIsReplacedInTheEpochOfItsMark) {
  const Member winner = WinAllBallots();
  cluster_.nodes[winner.node].status.slow = true;
  RunUntil([&] { return cluster_.map.nodes[winner.node].slow; });
  EXPECT_FALSE(HasBallot(kLastGroup));
  EXPECT_NE(GetRow(kLastGroup).primary, winner);
}

TEST_F(FalseTakeoverTest, WinnerLeadsTheChildrenOfASplit) {
  ASSERT_EQ(cluster_.CallMonitor({{"command", "finish-upgrade"}}).code, StatusCode::kOk);
  const Member winner = WinAllBallots();
  const AdminReply reply = cluster_.CallMonitorOnce({{"command", "split"}, {"group_ids", {kLastGroup}}}, 200ms);
  ASSERT_EQ(reply.code, StatusCode::kOk) << reply.json;
  const std::vector<GroupId> children = cluster_.map.groups.ListLeaves(kLastGroup);
  ASSERT_EQ(children.size(), 2);
  for (const GroupId child : children) EXPECT_EQ(GetRow(child).primary, winner);
}

}  // namespace
}  // namespace kaskade
