// Rule O: a node restarts with a damaged payload in an entry that it has not applied.

#include <gtest/gtest.h>

#include "data/scripted_cluster.h"

namespace kaskade {
namespace {

// The parameter is the next primary: node 0, which has the damaged entry, or node 2, which has never had the entry.
class DamagedTailTest : public testing::TestWithParam<NodeId> {
 protected:
  DamagedTailTest() { Put(cluster_, "key", "old"); }

  // Leaves node 1 down.
  void RestartWithDamage() {
    cluster_.Crash(0);
    cluster_.Crash(1);
    cluster_.DamageTail(0);
    cluster_.Heal();
    cluster_.Restart(0);
    cluster_.Appoint(GetParam());
  }

  void ExpectValueOnceNode1Returns(const std::string& value) {
    EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
    cluster_.Appoint(2 - GetParam());
    EXPECT_EQ(cluster_.Read(2 - GetParam(), "key"), "unavailable");
    cluster_.Restart(1);
    cluster_.RunFor(2s);
    EXPECT_EQ(cluster_.Read(2 - GetParam(), "key"), value);
    EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
  }

  ScriptedCluster cluster_;
};

TEST_P(DamagedTailTest, SecondLiveVoterSuppliesThePayload) {
  Put(cluster_, "key", "new");
  RestartWithDamage();
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "new");
  Put(cluster_, "other", "value");
  Put(cluster_, "other", "value");
  EXPECT_EQ(cluster_.GetStore(0).GetDurableImage().groups.at(0).objects.at("key").payload.data.view(), "new");
}

TEST_P(DamagedTailTest, AcknowledgedEntryWaitsForItsOtherHolder) {
  cluster_.Isolate(2);
  Put(cluster_, "key", "new");
  RestartWithDamage();
  ExpectValueOnceNode1Returns("new");
}

TEST_P(DamagedTailTest, EntryThatNoOtherVoterHoldsIsDropped) {
  cluster_.Isolate(0);
  cluster_.SendRequest(0, cluster_.MakePut("key", "new"));
  cluster_.RunFor(20ms);
  RestartWithDamage();
  ExpectValueOnceNode1Returns("old");
}

TEST_P(DamagedTailTest, DestroyedOtherHolderCostsOnlyThatObject) {
  Put(cluster_, "other", "value");
  cluster_.RunFor(20ms);
  cluster_.Isolate(2);
  Put(cluster_, "key", "new");
  RestartWithDamage();
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  EXPECT_EQ(cluster_.Read(GetParam(), "other"), "value");
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
  Put(cluster_, "key", "newer");
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "newer");
}

INSTANTIATE_TEST_SUITE_P(Primaries, DamagedTailTest, testing::Values(0, 2));

TEST(DamagedFollowerTest, AcknowledgesOnlyOnceThePayloadIsDurableAgain) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  cluster.SendRequest(0, cluster.MakePut("key", "value"));
  cluster.RunFor(2 * ScriptedCluster::kNetworkDelay);
  cluster.Isolate(1);  // Drops its acknowledgement.
  cluster.RunFor(20ms);
  cluster.Crash(1);
  cluster.DamageTail(1);
  cluster.Heal();
  cluster.Restart(1);
  ASSERT_EQ(cluster.AwaitReply<WriteReply>().value_or(WriteReply{{.code = ReplyCode::kInterrupted}}).header.code,
            ReplyCode::kOk);
  EXPECT_FALSE(cluster.GetStore(1).GetDurableImage().groups.at(0).tail.back().LacksPayload());
}

}  // namespace
}  // namespace kaskade
