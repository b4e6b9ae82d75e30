#include "monitor/voter_recovery.h"

#include <gtest/gtest.h>

#include "monitor/epochs/map_history.h"

namespace kaskade {
namespace {

// Nodes 0 to 2 are the voters of the only group. Node 3, which the row does not name, has an unfinished copy.
class UnfinishedCopyTest : public testing::Test {
 protected:
  UnfinishedCopyTest() {
    state_.map.nodes.assign(4, {.address = "node:1", .generation = 1});
    state_.map.epoch = 100;
    state_.ledgers.assign(4, {.store_id = 1});
    state_.map.groups = {{.primary = {0, 1}, .voters = {{0, 1}, {1, 1}, {2, 1}}, .targets = {0, 1, 2}}};
    AddStore(3, kUnfinishedCopyPosition);
  }

  void AddStore(NodeId node, LogPosition last) {
    stores_.boots[node] = {.node = node, .store_id = 1, .logs = {{.last = last}}};
  }

  MonitorState state_;
  SurvivingStores stores_;
};

TEST_F(UnfinishedCopyTest, SurvivesButDoesNotCountAsALog) {
  AddStore(0, {1, 5});
  const Result<RecoveredVoters> recovered = RecoverVoters(stores_, state_);
  EXPECT_EQ(recovered->restarted_groups.at(0), (std::vector<NodeId>{0, 3}));
  EXPECT_TRUE(recovered->at_risk_groups.contains(0));
}

TEST_F(UnfinishedCopyTest, RanksAboveAnEmptyLog) {
  AddStore(0, {});
  EXPECT_EQ(RecoverVoters(stores_, state_)->restarted_groups.at(0).at(0), 3);
}

TEST_F(UnfinishedCopyTest, BecomesAPastMemberOfAnIntactGroup) {
  for (const NodeId node : {0, 1, 2}) AddStore(node, {1, 5});
  EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty());
  EXPECT_TRUE(Contains(state_.map.groups[0].past_members, Member{3, 1}));
}

TEST_F(UnfinishedCopyTest, GroupRestartsFromTheHighestLogOnAnotherStoreOfAVoter) {
  for (const NodeId node : {0, 2}) AddStore(node, {1, 5});
  AddStore(1, {1, 9});
  stores_.boots[1].store_id = 2;
  const Result<RecoveredVoters> recovered = RecoverVoters(stores_, state_);
  EXPECT_EQ(recovered->restarted_groups.at(0).at(0), 1);
  EXPECT_TRUE(recovered->at_risk_groups.empty());
}

// Node 0 appended an entry in lost term 7. Nodes 1 and 2 never stored that epoch, and continued term 1.
class LostTermTest : public UnfinishedCopyTest {
 protected:
  LostTermTest() {
    stores_.lost_epoch_claims[0] = 7;
    stores_.gaps = {{.before = 5, .after = 90}};
    AddStore(0, {7, 5});
    AddStore(1, {1, 9});
    AddStore(2, {1, 10});
  }
};

TEST_F(LostTermTest, DoesNotReplaceLaterCommitsOfAnOlderTerm) {
  const Result<RecoveredVoters> recovered = RecoverVoters(stores_, state_);
  EXPECT_EQ(recovered->restarted_groups.at(0).at(0), 2);
  EXPECT_TRUE(recovered->at_risk_groups.contains(0));
}

TEST_F(LostTermTest, DoesNotReplaceThemFromAboveTheStoredEpochs) {
  stores_.lost_epoch_claims.clear();
  AddStore(0, {107 + kMinEpochSkip, 5});
  state_.map.nodes[0].up = true;
  const Result<RecoveredVoters> recovered = RecoverVoters(stores_, state_);
  EXPECT_EQ(recovered->restarted_groups.at(0).at(0), 2);
  EXPECT_TRUE(recovered->at_risk_groups.contains(0));
}

TEST_F(LostTermTest, IsKeptIfItMayHaveCommittedUnderNewVoters) {
  stores_.lost_epoch_claims.clear();
  state_.map.groups[0].targets[2] = 3;
  for (const NodeId node : {0, 3}) AddStore(node, {107 + kMinEpochSkip, 15});
  EXPECT_EQ(RecoverVoters(stores_, state_)->restarted_groups.at(0).at(0), 0);
}

TEST_F(LostTermTest, DoesNotMatterOnceItsHolderHasALaterTerm) {
  AddStore(0, {95, 11});
  EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty());
}

// Node 0 appended an entry in the term that follows the map's epoch. Nodes 1 and 2 lost their unsynced epoch marks.
class OutdatedMapTest : public UnfinishedCopyTest {
 protected:
  OutdatedMapTest() {
    for (NodeRecord& record : state_.map.nodes) record.up = true;
    AddStore(0, {101, 11});
    for (const NodeId node : {1, 2}) AddStore(node, {1, 10});
  }
};

TEST_F(OutdatedMapTest, RestartsNoGroup) { EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty()); }

TEST_F(OutdatedMapTest, RestartsNoGroupIfTheMapHasTheWitnessDown) {
  state_.map.nodes[0].up = false;
  EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty());
}

TEST_F(OutdatedMapTest, ListsTheGroupBesideALostStore) {
  stores_.may_lack_second_copy = true;
  EXPECT_TRUE(RecoverVoters(stores_, state_)->at_risk_groups.contains(0));
}

TEST_F(OutdatedMapTest, ListsTheGroupIfThePairIsOfAnotherRun) {
  state_.map.epoch = 4 * kMinEpochSkip;
  AddStore(0, {state_.map.epoch + 1, 11});
  EXPECT_TRUE(RecoverVoters(stores_, state_)->at_risk_groups.contains(0));
}

TEST_F(OutdatedMapTest, ListsTheGroupIfItsLineageWasRestarted) {
  stores_.boots[0].logs[0].lineage = 101;
  EXPECT_TRUE(RecoverVoters(stores_, state_)->at_risk_groups.contains(0));
}

// The log of node 0 ends in a later run than any that nodes 1 and 2 have seen.
class UnknownRunTest : public UnfinishedCopyTest {
 protected:
  static constexpr Epoch kPairEpoch = 2 * kMinEpochSkip;
  static constexpr Epoch kHighestEpoch = 4 * kMinEpochSkip;

  UnknownRunTest() {
    AddStore(0, {kHighestEpoch, 5});
    for (const NodeId node : {1, 2}) AddStore(node, {kPairEpoch, 10});
  }

  void ExpectListedRestartFromHighestLog() {
    const Result<RecoveredVoters> recovered = RecoverVoters(stores_, state_);
    ASSERT_TRUE(recovered->at_risk_groups.contains(0));
    EXPECT_EQ(recovered->restarted_groups.at(0).at(0), 0);
  }
};

TEST_F(UnknownRunTest, ListsTheGroupIfBothRunsAreAboveTheMap) { ExpectListedRestartFromHighestLog(); }

TEST_F(UnknownRunTest, ListsTheGroupIfThePairContinuesTheRunOfTheMap) {
  state_.map.epoch = kPairEpoch - 1;
  ExpectListedRestartFromHighestLog();
}

TEST_F(UnknownRunTest, ListsTheGroupIfTheMapHasNoGaps) {
  state_.map.epoch = kHighestEpoch;
  ExpectListedRestartFromHighestLog();
}

TEST_F(UnknownRunTest, KeepsTheHighestLogIfTwoStoresHaveItsRun) {
  AddStore(3, {kHighestEpoch, 4});
  ExpectListedRestartFromHighestLog();
}

TEST_F(UnknownRunTest, KeepsTheHighestLogBesideALostStore) {
  stores_.may_lack_second_copy = true;
  ExpectListedRestartFromHighestLog();
}

TEST_F(UnknownRunTest, RestartsNoGroupIfTheMapDescendsFromThePair) {
  state_.map.epoch = kHighestEpoch;
  stores_.gaps = {{.before = kPairEpoch, .after = kHighestEpoch}};
  EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty());
}

TEST_F(UnknownRunTest, RestartsNoGroupBesideOneOutdatedVoter) {
  AddStore(1, {kHighestEpoch, 5});
  EXPECT_TRUE(RecoverVoters(stores_, state_)->restarted_groups.empty());
}

}  // namespace
}  // namespace kaskade
