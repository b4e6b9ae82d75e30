// Which copies count as complete, and rule C's release of a copy that the row omits.

#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// The parameter is the node whose disk hangs. Node 0 is the primary.
class HungDiskTest : public testing::TestWithParam<NodeId> {};

TEST_P(HungDiskTest, CopyIsIncompleteAlthoughItsNodeConfirmsReads) {
  ScriptedCluster cluster;
  cluster.PauseSyncs(GetParam(), 5s);
  Put(cluster, "key", "value");
  for (const TimePoint end = cluster.now() + 2s; cluster.now() < end; cluster.RunFor(100ms)) {
    ASSERT_EQ(cluster.Read(0, "key"), "value");
  }
  EXPECT_EQ(cluster.GetState(), GroupState::kDegraded);
  cluster.RunFor(4s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

TEST_P(HungDiskTest, ShortLagKeepsABusyGroupClean) {
  ScriptedCluster cluster;
  for (int round = 0; round < 10; ++round) {
    cluster.PauseSyncs(GetParam(), 300ms);
    for (const TimePoint end = cluster.now() + 320ms; cluster.now() < end;) {
      Put(cluster, "key", "value");
      ASSERT_EQ(cluster.GetState(), GroupState::kClean);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, HungDiskTest, testing::Values(0, 2));

TEST(RestartedVoterTest, IsIncompleteUntilItsDiskHasTheMissedWrites) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  ASSERT_EQ(cluster.Write(0, cluster.MakeDelete("key")).header.code, ReplyCode::kOk);
  cluster.Restart(2);
  cluster.PauseSyncs(2, 3s);
  for (const TimePoint end = cluster.now() + 2s; cluster.now() < end; cluster.RunFor(10ms)) {
    ASSERT_EQ(cluster.GetState(), GroupState::kDegraded);
  }
}

// The group has moved from node 2 to node 3 while node 2 was down.
class CopyReleaseTest : public testing::Test {
 protected:
  CopyReleaseTest() {
    Put(cluster_, "key", "value");
    cluster_.RunFor(5s);
    Put(cluster_, "other", "value");
    cluster_.RunFor(100ms);
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
    cluster_.RunFor(3s);
    EXPECT_FALSE(NamesNode(cluster_.row(), 2));
  }

  bool HasCopyAfterRestart() {
    cluster_.Restart(2);
    cluster_.RunFor(5s);
    return cluster_.GetStore(2).Lookup(0, "key").has_value();
  }

  ScriptedCluster cluster_;
};

TEST_F(CopyReleaseTest, DeletesTheCopyBesideCompleteVoters) { EXPECT_FALSE(HasCopyAfterRestart()); }

TEST_F(CopyReleaseTest, KeepsTheCopyWhileTheVotersAreDown) {
  for (const NodeId node : {0, 1, 3}) cluster_.Crash(node);
  EXPECT_TRUE(HasCopyAfterRestart());
}

TEST_F(CopyReleaseTest, KeepsTheCopyUntilSilentVotersAnswer) {
  for (const NodeId node : {1, 3}) cluster_.Isolate(node);
  EXPECT_TRUE(HasCopyAfterRestart());
  cluster_.Heal();
  cluster_.RunFor(5s);
  EXPECT_FALSE(cluster_.GetStore(2).Lookup(0, "key"));
}

}  // namespace
}  // namespace kaskade
