// Rule O: node 0 returns with kDamagedLineage, and lacks a record.

#include <gtest/gtest.h>

#include "store/reserved_groups.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// The parameter is the next primary.
class DamagedCopyTest : public testing::TestWithParam<NodeId> {
 protected:
  void RestartNode0WithoutRecord(const std::string& key) {
    cluster_.RunFor(100ms);
    MemoryStore& store = cluster_.GetStore(0);
    store.EraseRecord(0, key);
    MemoryImage image = store.GetImage();
    image.groups.at(0).snapshot.lineage = kDamagedLineage;
    RestartNode0From(std::move(image));
  }

  void RestartNode0WithoutGroup() {
    cluster_.RunFor(100ms);
    MemoryImage image = cluster_.GetStore(0).GetImage();
    image.groups = {{kLossMarkGroup, {}}};
    RestartNode0From(std::move(image));
  }

  void StartLineageFromNode0() {
    cluster_.CommitEpoch([](ClusterMap& map) {
      map.groups[0].lineage = map.epoch;
      map.groups[0].term = Term(map.epoch);
      map.groups[0].lineage_source = map.GetMember(0);
      map.groups[0].voters = {map.GetMember(0), map.GetMember(2)};
    });
  }

  void RestartNode0From(MemoryImage image) {
    image.identity.boot_count = cluster_.GetStore(0).GetIdentity().boot_count + 1;
    cluster_.Crash(0);
    cluster_.RollBack(0, std::move(image));
    cluster_.Restart(0);
  }

  void DestroyNode1() {
    cluster_.Crash(1);
    cluster_.GiveUpStore(1);
  }

  std::string ReadFromNextPrimary() {
    cluster_.Appoint(GetParam());
    return cluster_.Read(GetParam(), "key");
  }

  ScriptedCluster cluster_;
};

TEST_P(DamagedCopyTest, CountsBesideAnIntactCopyThatIsAsNew) {
  Put(cluster_, "key", "value");
  DestroyNode1();
  RestartNode0WithoutRecord("key");
  cluster_.Appoint(GetParam());
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "value");
  EXPECT_TRUE(cluster_.GetStore(0).Lookup(0, "key"));
}

// With kQueryMissing the primary asks every voter that is behind for a second report.
TEST(DamagedReportTest, ReplacesTheReportOfTheEarlierIncarnation) {
  ScriptedCluster cluster(GroupOptions(), kQueryMissing);
  cluster.Isolate(2);
  Put(cluster, "key", "value");
  cluster.SetFilter([](NodeId, NodeId, const Message& message) { return !std::holds_alternative<Report>(message); });
  cluster.Heal();
  cluster.Appoint(1);
  cluster.RunFor(10ms);
  cluster.HoldMaps(1);
  MemoryImage image = cluster.GetStore(2).GetImage();
  image.groups.at(0).snapshot.lineage = kDamagedLineage;
  cluster.Crash(2);
  cluster.RollBack(2, std::move(image));
  cluster.Restart(2);
  cluster.ReleaseMaps(1);
  cluster.SetFilter({});
  EXPECT_EQ(cluster.Read(1, "key"), "value");
}

TEST_P(DamagedCopyTest, DoesNotCountBesideAnOlderCopy) {
  cluster_.Crash(2);
  Put(cluster_, "key", "value");
  Put(cluster_, "other", "value");
  DestroyNode1();
  RestartNode0WithoutRecord("key");
  cluster_.Restart(2);
  EXPECT_EQ(ReadFromNextPrimary(), "unavailable");
  EXPECT_TRUE(cluster_.GetStore(0).Lookup(0, "other"));
}

TEST_P(DamagedCopyTest, NewerCopyIsAwaitedBesideAnUntrustedVoter) {
  cluster_.Crash(2);
  MemoryImage old_disk = cluster_.GetStore(1).GetDurableImage();
  Put(cluster_, "key", "value");
  cluster_.CutPower(1);
  cluster_.RollBack(1, std::move(old_disk));
  RestartNode0WithoutRecord("key");
  cluster_.Restart(1);
  cluster_.Restart(2);
  EXPECT_EQ(ReadFromNextPrimary(), "unavailable");
  EXPECT_EQ(cluster_.ListAwaitedNodes(), TargetSet{0});
}

// Its position may lack its last entries.
TEST_P(DamagedCopyTest, DoesNotCountWhileAVoterMayReturn) {
  Put(cluster_, "key", "value");
  cluster_.Crash(1);
  RestartNode0WithoutRecord("key");
  EXPECT_EQ(ReadFromNextPrimary(), "unavailable");
}

TEST_P(DamagedCopyTest, SourceOfTheLineageDoesNotStartItAgain) {
  StartLineageFromNode0();
  cluster_.RunFor(1s);
  Put(cluster_, "key", "value");
  RestartNode0WithoutRecord("key");
  cluster_.Appoint(GetParam());
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.Read(GetParam(), "key"), "value");
  EXPECT_TRUE(cluster_.GetStore(0).Lookup(0, "key"));
}

TEST_P(DamagedCopyTest, StillCountsAfterItsRebuildWasInterrupted) {
  Put(cluster_, "key", "value");
  cluster_.SetFilter([](NodeId, NodeId, const Message& message) {
    return std::holds_alternative<CatchUpRequest>(message) || std::holds_alternative<RefillRequest>(message);
  });
  RestartNode0WithoutRecord("key");
  cluster_.Appoint(1);
  cluster_.RunFor(1s);
  DestroyNode1();
  cluster_.SetFilter({});
  EXPECT_EQ(ReadFromNextPrimary(), "value");
}

TEST_P(DamagedCopyTest, LostGroupDoesNotCountBesideAnOlderCopy) {
  cluster_.Crash(2);
  Put(cluster_, "key", "value");
  DestroyNode1();
  RestartNode0WithoutGroup();
  cluster_.Restart(2);
  EXPECT_EQ(ReadFromNextPrimary(), "unavailable");
}

TEST_P(DamagedCopyTest, LostGroupMayHaveHeldADamagedEntry) {
  Put(cluster_, "other", "value");
  cluster_.RunFor(100ms);
  cluster_.Isolate(1);
  Put(cluster_, "other", "newer");
  cluster_.Crash(2);
  cluster_.DamageTail(2);
  RestartNode0WithoutGroup();
  cluster_.Restart(2);
  cluster_.Appoint(GetParam());
  cluster_.Heal();
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.Read(GetParam(), "other"), "unavailable");
  Put(cluster_, "key", "value");
}

TEST_P(DamagedCopyTest, GroupThatAnEarlierPeeringRebuiltMayHaveHeldADamagedEntry) {
  Put(cluster_, "other", "value");
  cluster_.RunFor(100ms);
  cluster_.Isolate(1);
  Put(cluster_, "other", "newer");
  cluster_.Crash(2);
  cluster_.DamageTail(2);
  RestartNode0WithoutGroup();
  cluster_.Restart(2);
  // Node 0 rebuilds its copy as the primary, and the term ends before it has the tail of node 2.
  cluster_.SetFilter([&](NodeId, NodeId receiver, const Message&) {
    return receiver == 0 && cluster_.GetStore(0).Lookup(0, "other");
  });
  cluster_.SetEditor([](Message& message) {
    if (auto* report = std::get_if<Report>(&message)) report->tail.clear();
  });
  cluster_.Appoint(0);
  cluster_.Heal();
  cluster_.RunFor(2s);
  ASSERT_TRUE(cluster_.GetStore(0).Lookup(0, "other"));
  cluster_.SetFilter({});
  cluster_.SetEditor({});
  cluster_.Appoint(GetParam());
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.Read(GetParam(), "other"), "unavailable");
  Put(cluster_, "key", "value");
}

TEST_P(DamagedCopyTest, LostGroupIsRebuilt) {
  Put(cluster_, "key", "value");
  RestartNode0WithoutGroup();
  EXPECT_EQ(ReadFromNextPrimary(), "value");
  cluster_.RunFor(1s);
  EXPECT_TRUE(cluster_.GetStore(0).Lookup(0, "key"));
  EXPECT_EQ(cluster_.GetStore(0).GetImage().FindGroup(kLossMarkGroup), nullptr);
}

TEST_P(DamagedCopyTest, SourceThatLostItsGroupDoesNotStartTheLineageFromNothing) {
  Put(cluster_, "key", "value");
  Put(cluster_, "other", "value");  // Its append tells node 2 that "key" is committed.
  cluster_.Crash(1);
  cluster_.Isolate(2);
  StartLineageFromNode0();
  RestartNode0WithoutGroup();
  cluster_.Heal();
  EXPECT_EQ(ReadFromNextPrimary(), "unavailable");
  EXPECT_TRUE(cluster_.GetStore(2).Lookup(0, "key"));
}

// The second start would end at the index of the put, and so skip its record in a catch-up.
TEST_P(DamagedCopyTest, RolledBackSourceDoesNotStartTheLineageAgain) {
  MemoryImage image = cluster_.GetStore(0).GetImage();
  Put(cluster_, "key", "value");
  cluster_.Crash(1);
  StartLineageFromNode0();
  cluster_.RunFor(1s);
  RestartNode0From(std::move(image));
  EXPECT_EQ(ReadFromNextPrimary(), "value");
  cluster_.RunFor(1s);
  EXPECT_TRUE(cluster_.GetStore(0).Lookup(0, "key"));
}

TEST_P(DamagedCopyTest, UntrustedSourceStartsALineageThatNobodyHasCopied) {
  Put(cluster_, "key", "value");
  cluster_.Crash(1);
  cluster_.CutPower(0);
  StartLineageFromNode0();
  cluster_.Restart(0);
  EXPECT_EQ(ReadFromNextPrimary(), "value");
}

INSTANTIATE_TEST_SUITE_P(Primaries, DamagedCopyTest, testing::Values(0, 2));

}  // namespace
}  // namespace kaskade
