// Rule O: node 1 is down, and node 0 returns, possibly with a rollback that the monitors have not detected.

#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

using testing::ElementsAre;

// The parameter is the next primary.
class RollbackTest : public testing::TestWithParam<NodeId> {
 protected:
  // Leaves the write on nodes 0 and 1, and returns the disk of node 0 from before it.
  MemoryImage WriteWithoutNode2() {
    cluster_.Crash(2);
    MemoryImage old_disk = cluster_.GetStore(0).GetDurableImage();
    Put(cluster_, "key", "value");
    return old_disk;
  }

  std::string ReadWithoutNode1() {
    cluster_.Restart(0);
    cluster_.Restart(2);
    cluster_.Appoint(GetParam());
    return cluster_.Read(GetParam(), "key");
  }

  void ExpectToWaitForNode1() {
    EXPECT_EQ(ReadWithoutNode1(), "unavailable");
    EXPECT_THAT(cluster_.ListAwaitedNodes(), ElementsAre(1));
    // Neither kind of proof restores the trust that the previous boot lacked.
    for (const auto stop : {&ScriptedCluster::Crash, &ScriptedCluster::StopGracefully}) {
      (cluster_.*stop)(0);
      (cluster_.*stop)(2);
      EXPECT_EQ(ReadWithoutNode1(), "unavailable");
    }
    cluster_.Restart(1);
    cluster_.RunFor(1s);
    EXPECT_EQ(cluster_.Read(GetParam(), "key"), "value");
  }

  ScriptedCluster cluster_;
};

TEST_P(RollbackTest, RollbackAfterACrashContradictsTheProof) {
  MemoryImage old_disk = WriteWithoutNode2();
  cluster_.Crash(0);
  cluster_.Crash(1);
  cluster_.RollBack(0, std::move(old_disk));
  ExpectToWaitForNode1();
}

TEST_P(RollbackTest, RollbackAfterAPowerCutLeavesNoProof) {
  MemoryImage old_disk = WriteWithoutNode2();
  cluster_.CutPower(0);
  cluster_.CutPower(1);
  cluster_.RollBack(0, std::move(old_disk));
  ExpectToWaitForNode1();
}

TEST_P(RollbackTest, RollbackAfterAGracefulStopRemovesTheStopRecord) {
  MemoryImage old_disk = WriteWithoutNode2();
  cluster_.StopGracefully(0);
  cluster_.StopGracefully(1);
  cluster_.RollBack(0, std::move(old_disk));
  ExpectToWaitForNode1();
}

TEST_P(RollbackTest, StopRecordOfAnEarlierBootProvesNothing) {
  cluster_.StopGracefully(0);
  cluster_.Restart(0);
  cluster_.Appoint(0);
  cluster_.RunFor(100ms);
  MemoryImage old_disk = WriteWithoutNode2();
  cluster_.CutPower(0);
  cluster_.CutPower(1);
  cluster_.RollBack(0, std::move(old_disk));
  ExpectToWaitForNode1();
}

TEST_P(RollbackTest, CrashedProcessesNeedNoThirdVoter) {
  WriteWithoutNode2();
  cluster_.Crash(0);
  cluster_.CutPower(1);
  EXPECT_EQ(ReadWithoutNode1(), "value");
}

TEST_P(RollbackTest, PlannedRebootsNeedNoThirdVoter) {
  cluster_.StopGracefully(2);
  Put(cluster_, "key", "value");
  cluster_.StopGracefully(0);
  cluster_.CutPower(1);
  EXPECT_EQ(ReadWithoutNode1(), "value");
}

TEST_P(RollbackTest, VoterThatHasCaughtUpSinceItsPowerCutIsTrusted) {
  cluster_.CutPower(2);
  Put(cluster_, "key", "value");
  cluster_.Restart(2);
  cluster_.RunFor(100ms);
  for (NodeId node = 0; node < 3; ++node) cluster_.Crash(node);
  EXPECT_EQ(ReadWithoutNode1(), "value");
}

TEST_P(RollbackTest, VoterWhoseNodeHasAnotherStoreIsAwaited) {
  MemoryImage old_disk = WriteWithoutNode2();
  cluster_.CutPower(0);
  cluster_.CutPower(1);
  cluster_.RollBack(0, std::move(old_disk));
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  ExpectToWaitForNode1();
}

TEST_P(RollbackTest, VoterWhoseStoreIsGivenUpIsNotAwaited) {
  WriteWithoutNode2();
  cluster_.CutPower(0);
  cluster_.CutPower(1);
  cluster_.GiveUpStore(1);
  EXPECT_EQ(ReadWithoutNode1(), "value");
}

INSTANTIATE_TEST_SUITE_P(Primaries, RollbackTest, testing::Values(0, 2));

// Node 2 held an entry that a pair read may have returned, although the primary has not committed it.
TEST(CatchUpTrustTest, NeedsTheUncommittedEntriesOfThePrimaryDurably) {
  ScriptedCluster cluster;
  MemoryImage old_disk = cluster.GetStore(2).GetDurableImage();
  cluster.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& message) {
    const auto* reply = std::get_if<AppendReply>(&message);
    return reply != nullptr && (sender == 1 || reply->durable_index > 1);
  });
  cluster.SendRequest(0, cluster.MakePut("key", "value"));
  cluster.RunFor(50ms);
  cluster.CutPower(2);
  cluster.RollBack(2, std::move(old_disk));
  cluster.Restart(2);
  for (int step = 0; step < 1000 && !cluster.IsTrusted(2); ++step) cluster.RunFor(ScriptedCluster::kNetworkDelay);
  ASSERT_TRUE(cluster.IsTrusted(2));
  const auto& tail = cluster.GetStore(2).GetDurableImage().groups.at(0).tail;
  ASSERT_FALSE(tail.empty());
  EXPECT_EQ(tail.back().record.key, "key");
}

}  // namespace
}  // namespace kaskade
