// Rule O: a node restarts with a damaged payload in an entry that it has not applied.

#include <gtest/gtest.h>

#include <array>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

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

TEST_P(DamagedTailTest, EntriesBehindAStallMarkAreDroppedAlthoughAVoterIsDestroyed) {
  cluster_.Isolate(0);
  for (const char* value : {"new", "newer"}) {
    cluster_.SendRequest(0, cluster_.MakePut("key", value));
    cluster_.RunFor(300ms);
  }
  cluster_.Crash(0);
  cluster_.DamageTail(0);
  cluster_.Restart(0);
  RestartWithDamage();
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "old");
}

TEST_P(DamagedTailTest, TrustedStallMarkOutweighsAnUntrustedVoter) {
  cluster_.RunFor(20ms);
  cluster_.Isolate(0);
  cluster_.SendRequest(0, cluster_.MakePut("key", "new"));
  cluster_.RunFor(300ms);
  const MemoryImage image = cluster_.GetStore(2).GetDurableImage();
  cluster_.Crash(2);
  cluster_.RollBack(2, image);  // The same data, without its proof.
  cluster_.Restart(2);
  RestartWithDamage();
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "old");
}

TEST_P(DamagedTailTest, EntryThatIsAcknowledgedAfterAStallIsKept) {
  cluster_.Isolate(2);
  cluster_.PauseSyncs(1, 300ms);
  cluster_.SendRequest(0, cluster_.MakePut("key", "new"));
  ASSERT_TRUE(AwaitAcknowledgement(cluster_));
  RestartWithDamage();
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
}

TEST_P(DamagedTailTest, RolledBackHolderCostsOnlyThatObject) {
  cluster_.RunFor(20ms);
  const MemoryImage snapshot = cluster_.GetStore(1).GetDurableImage();
  cluster_.Isolate(2);
  Put(cluster_, "key", "new");
  RestartWithDamage();
  cluster_.RollBack(1, snapshot);
  cluster_.Restart(1);
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
  Put(cluster_, "key", "newer");
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "newer");
}

TEST_P(DamagedTailTest, StallMarkOfARolledBackDiskProvesNothing) {
  cluster_.Isolate(2);
  cluster_.PauseSyncs(1, 300ms);
  cluster_.SendRequest(0, cluster_.MakePut("key", "new"));
  cluster_.RunFor(280ms);
  const MemoryImage marked = cluster_.GetStore(0).GetDurableImage();
  ASSERT_TRUE(AwaitAcknowledgement(cluster_));
  cluster_.Crash(0);
  cluster_.RollBack(0, marked);
  cluster_.Restart(0);
  RestartWithDamage();
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
}

INSTANTIATE_TEST_SUITE_P(Primaries, DamagedTailTest, testing::Values(0, 2));

// Only node 0 ever holds `write_`, but no survivor can tell that once the disk of node 1 is replaced.
class DestroyedPayloadTest : public DamagedTailTest {
 protected:
  DestroyedPayloadTest() {
    cluster_.Isolate(0);
    cluster_.SendRequest(0, write_);
    cluster_.RunFor(20ms);
    RestartWithDamage();
  }

  void ReplaceDiskOfNode1() {
    cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  }

  void ExpectRetryToRepairBothSurvivors(const WriteReply& reply) {
    EXPECT_EQ(reply.header.code, ReplyCode::kOk);
    EXPECT_EQ(reply.result, StatusCode::kOutcomeUnknown);
    cluster_.RunFor(2s);
    EXPECT_EQ(cluster_.Read(cluster_.row().primary.node, "key"), "new");
    for (const NodeId node : {0, 2}) EXPECT_EQ(cluster_.GetStore(node).GetMissingCount(0), 0);
  }

  const WriteRequest write_ = cluster_.MakePut("key", "new");
};

TEST_P(DestroyedPayloadTest, RetryDuringPeeringIsNotAcknowledged) {
  cluster_.SendRequest(GetParam(), write_);
  cluster_.RunFor(20ms);
  ReplaceDiskOfNode1();
  ExpectRetryToRepairBothSurvivors(cluster_.AwaitReply<WriteReply>().value_or(WriteReply{}));
}

TEST_P(DestroyedPayloadTest, RetryAtALaterPrimaryIsNotAcknowledged) {
  ReplaceDiskOfNode1();
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "unavailable");
  const NodeId next_primary = 2 - GetParam();
  cluster_.Crash(next_primary);
  cluster_.Restart(next_primary);
  cluster_.Appoint(next_primary);
  ExpectRetryToRepairBothSurvivors(cluster_.Write(next_primary, write_));
}

INSTANTIATE_TEST_SUITE_P(Primaries, DestroyedPayloadTest, testing::Values(0, 2));

TEST(UnknownOutcomeTest, PrimaryThatFailsBetweenTwoOutcomesLeavesBothUnknown) {
  ScriptedCluster cluster({.max_message_bytes = 1});
  cluster.Isolate(2);
  cluster.SetFilter(
      [](NodeId, NodeId, const Message& message) { return std::holds_alternative<AppendReply>(message); });
  const std::array writes{cluster.MakePut("first", "value"), cluster.MakePut("second", "value")};
  for (const WriteRequest& write : writes) cluster.SendRequest(0, write);
  cluster.RunFor(20ms);
  for (const NodeId node : {0, 1}) {
    cluster.Crash(node);
    for (size_t count = 0; count < writes.size(); ++count) cluster.DamageTail(node);
    cluster.Restart(node);
  }
  cluster.Heal();
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    return append != nullptr && std::ranges::any_of(append->entries, [&](const LogEntry& entry) {
             return entry.request == writes[1].request && entry.result == StatusCode::kOutcomeUnknown;
           });
  });
  cluster.Appoint(0);
  cluster.RunFor(2s);
  cluster.Crash(0);
  cluster.SetFilter({});
  cluster.Appoint(1);
  cluster.RunFor(1s);
  cluster.Restart(0);
  cluster.RunFor(2s);
  for (const WriteRequest& write : writes) EXPECT_EQ(cluster.Write(1, write).result, StatusCode::kOutcomeUnknown);
}

TEST(LineageTest, RetryOfAWriteThatOnlyTheSourceHeldIsNotAcknowledged) {
  ScriptedCluster cluster;
  const WriteRequest write = cluster.MakePut("key", "value");
  cluster.Isolate(0);
  cluster.SendRequest(0, write);
  cluster.RunFor(20ms);
  for (const NodeId node : {0, 1, 2}) cluster.Crash(node);
  cluster.DamageTail(0);
  cluster.Heal();
  cluster.Restart(0);
  cluster.CommitEpoch([](ClusterMap& map) {
    GroupRow& row = map.groups[0];
    row.lineage = map.epoch;
    row.term = Term(map.epoch);
    row.lineage_source = row.primary;
    row.voters = {row.primary, map.GetMember(3)};
    row.targets = {0, 3};
  });
  EXPECT_EQ(cluster.Write(0, write).result, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(cluster.Read(0, "key"), "value");
}

TEST(DamagedFollowerTest, AcknowledgesOnlyOnceThePayloadIsDurableAgain) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  cluster.RunFor(200ms);  // Node 1 confirms the down mark, which later admits it.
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
