// Rule O: nodes 0 and 1 fail, and node 0 returns, possibly with a rollback that the monitors have not detected.

#include <gtest/gtest.h>

#include "data/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr Duration kRecordDelay = 2 * GroupOptions().sweep_interval + 100ms;

void RestartWithoutNode1(ScriptedCluster& cluster, NodeId primary) {
  cluster.Restart(0);
  cluster.Restart(2);
  cluster.Appoint(primary);
}

// Requires: node 2 is down. Node 0 is restored to `old_disk`, which lacks the write.
void ExpectWriteToSurviveRollback(ScriptedCluster& cluster, NodeId primary, MemoryImage old_disk) {
  Put(cluster, "key", "value");
  cluster.Crash(0);
  cluster.Crash(1);
  cluster.RollBack(0, std::move(old_disk));
  cluster.SetMonitored(true);
  RestartWithoutNode1(cluster, primary);
  EXPECT_EQ(cluster.Read(primary, "key"), "unavailable");
  cluster.RunFor(kRecordDelay);
  cluster.StopGracefully(0);
  cluster.StopGracefully(2);
  RestartWithoutNode1(cluster, primary);
  EXPECT_EQ(cluster.Read(primary, "key"), "unavailable");
  cluster.Restart(1);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.Read(primary, "key"), "value");
}

// The parameter is the next primary.
class RollbackTest : public testing::TestWithParam<NodeId> {
 protected:
  void ExpectServiceWithoutNode1() {
    RestartWithoutNode1(cluster_, GetParam());
    EXPECT_EQ(cluster_.Read(GetParam(), "key"), "value");
  }

  ScriptedCluster cluster_;
};

TEST_P(RollbackTest, WaitingForAllVotersNeedsNoPartnerRecord) {
  ScriptedCluster cluster({.wait_for_all_voters = true});
  cluster.Crash(2);
  ExpectWriteToSurviveRollback(cluster, GetParam(), cluster.GetStore(0).GetDurableImage());
}

TEST_P(RollbackTest, GroupThatRanOnTwoVotersWaitsForBoth) {
  cluster_.Crash(2);
  cluster_.RunFor(kRecordDelay);
  ExpectWriteToSurviveRollback(cluster_, GetParam(), cluster_.GetStore(0).GetDurableImage());
}

TEST_P(RollbackTest, GroupThatRanWithoutMonitorsWaitsForAllVoters) {
  const MemoryImage disk_without_record = cluster_.GetStore(0).GetDurableImage();
  cluster_.SetMonitored(false);
  cluster_.RunFor(kRecordDelay);
  cluster_.Crash(2);
  ExpectWriteToSurviveRollback(cluster_, GetParam(), disk_without_record);
}

TEST_P(RollbackTest, PowerCutThatIsStaggeredByLessThanOneSweepDoesNotWait) {
  cluster_.Crash(2);
  Put(cluster_, "key", "value");
  cluster_.RunFor(GroupOptions().sweep_interval - 50ms);
  cluster_.Crash(0);
  cluster_.Crash(1);
  ExpectServiceWithoutNode1();
}

TEST_P(RollbackTest, NodeThatWasDownBeforeThePowerCutIsNotAwaited) {
  cluster_.Crash(1);
  cluster_.SetMonitored(false);
  cluster_.RunFor(kRecordDelay);
  Put(cluster_, "key", "value");
  cluster_.Crash(0);
  cluster_.Crash(2);
  ExpectServiceWithoutNode1();
}

TEST_P(RollbackTest, GracefulShutdownOfOneNodeAtATimeDoesNotWait) {
  Put(cluster_, "key", "value");
  cluster_.StopGracefully(2);
  cluster_.RunFor(kRecordDelay);
  cluster_.StopGracefully(0);
  cluster_.StopGracefully(1);
  ExpectServiceWithoutNode1();
}

TEST_P(RollbackTest, RecordEndsWhenTheThirdVoterReturns) {
  Put(cluster_, "key", "value");
  cluster_.Crash(2);
  cluster_.RunFor(kRecordDelay);
  cluster_.Restart(2);
  cluster_.RunFor(kRecordDelay);
  for (NodeId node = 0; node < 3; ++node) cluster_.Crash(node);
  ExpectServiceWithoutNode1();
}

TEST_P(RollbackTest, PartnerThatIsDeclaredLostIsNotAwaited) {
  cluster_.Crash(2);
  cluster_.RunFor(kRecordDelay);
  Put(cluster_, "key", "value");
  cluster_.Crash(0);
  cluster_.Crash(1);
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  ExpectServiceWithoutNode1();
}

TEST_P(RollbackTest, RecordIsOutdatedByALaterEntryOnARunningVoter) {
  cluster_.Crash(0);
  cluster_.Appoint(1);
  cluster_.RunFor(kRecordDelay);
  cluster_.Crash(2);
  cluster_.Restart(0);
  Put(cluster_, "key", "value");
  cluster_.RunFor(100ms);
  cluster_.Crash(1);
  cluster_.Restart(2);
  cluster_.Appoint(GetParam());
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "value");
}

INSTANTIATE_TEST_SUITE_P(Primaries, RollbackTest, testing::Values(0, 2));

}  // namespace
}  // namespace kaskade
