// Rule Y in a node. Group 0 splits into 1 and 2, and group 1 into 3 and 4.

#include <gtest/gtest.h>

#include "kaskade/batch.h"
#include "store/group_mark.h"
#include "store/time_floor.h"
#include "store/unproven_versions.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr GroupTree kTree{1};

std::string MakeKeyOf(GroupId group) {
  for (int number = 0;; ++number) {
    std::string key = "k" + std::to_string(number);
    if (kTree.ContainsHash(group, GetKeyHash(key))) return key;
  }
}

bool HasRecord(Store& store, GroupId group, const std::string& key) { return store.Lookup(group, key).has_value(); }

TEST(ForkTest, ChildAcknowledgesAWriteAfterOneMessageAndOneWrite) {
  ScriptedCluster cluster;
  Put(cluster, MakeKeyOf(1), "lower");
  cluster.SplitGroup(0);
  const TimePoint start = cluster.now();
  Put(cluster, MakeKeyOf(2), "upper");
  EXPECT_EQ(cluster.now() - start, 4 * ScriptedCluster::kNetworkDelay + ScriptedCluster::kSyncDelay);
  EXPECT_EQ(cluster.Read(0, MakeKeyOf(1)), "lower");
  EXPECT_EQ(cluster.Read(0, MakeKeyOf(2)), "upper");
}

TEST(ForkTest, RetryInTheChildGetsTheResultOfTheInterruptedWrite) {
  ScriptedCluster cluster;
  WriteRequest request = cluster.MakePut(MakeKeyOf(2), "value");
  cluster.SendRequest(0, request);
  cluster.RunFor(3ms);
  cluster.SplitGroup(0);
  EXPECT_EQ(cluster.AwaitReply<WriteReply>().value().header.code, ReplyCode::kInterrupted);
  const WriteReply refusal = cluster.Write(0, request);
  EXPECT_EQ(refusal.header.code, ReplyCode::kSplit);
  EXPECT_EQ(refusal.header.map_epoch, cluster.map().epoch);

  request.header.group = 2;
  const WriteReply reply = cluster.Write(0, request);
  EXPECT_EQ(reply.header.code, ReplyCode::kOk);
  EXPECT_LT(reply.position.term, cluster.map().epoch);
  EXPECT_EQ(cluster.GetCounter(0, "writes"), 1U);
  EXPECT_FALSE(HasRecord(cluster.GetStore(0), 1, request.key));
}

TEST(ForkTest, NodeThatMissedSplitsGivesItsLeavesNoMoreResultsThanTwoChildren) {
  for (const bool restarts : {false, true}) {
    ScriptedCluster cluster({.max_results = 40});
    for (int count = 0; count < 40; ++count) Put(cluster, "key", "value");
    cluster.RunFor(2s);
    Put(cluster, "key", "value");
    restarts ? cluster.Crash(2) : cluster.HoldMaps(2);
    cluster.Isolate(2);
    cluster.CommitEpoch([](ClusterMap& map) {
      map.settings.SetVersion(ClusterVersion::kUpgradedClients);
      for (GroupId group = 0; group < 7; ++group) map.SplitGroup(group);
    });
    restarts ? cluster.Restart(2) : cluster.ReleaseMaps(2);
    for (GroupId leaf = 7; leaf < 15; ++leaf) {
      const GroupSnapshot& snapshot = cluster.GetStore(2).GetImage().groups.at(leaf).snapshot;
      EXPECT_EQ(snapshot.results.size(), 10) << restarts;
      EXPECT_NE(snapshot.result_horizon_unix_us, 0);
    }
  }
}

TEST(ForkTest, FullNodeKeepsOnlyTheResultsThatFit) {
  constexpr size_t kResultCount = 4000;
  ScriptedCluster cluster;
  for (size_t count = 0; count < kResultCount; ++count) Put(cluster, "key", "value");
  cluster.GetStore(0).SetAvailableBytes(1 << 20);
  cluster.SplitGroup(0);
  EXPECT_EQ(cluster.GetStore(0).GetImage().groups.at(1).snapshot.results.size(), (256 << 10) / 40 / 2);
  EXPECT_GE(cluster.GetStore(1).GetImage().groups.at(1).snapshot.results.size(), kResultCount - 1);
}

TEST(ForkTest, ReadOfAKeyOfAnotherGroupIsInvalid) {
  ScriptedCluster cluster;
  cluster.SplitGroup(0);
  cluster.SendRequest(0, ReadRequest{{1, 1}, ReadPath::kPrimary, MakeKeyOf(2)});
  EXPECT_EQ(cluster.AwaitReply<ReadReply>().value().header.code, ReplyCode::kInvalid);
}

TEST(ForkTest, RequestForAnUnknownChildWaitsForTheMap) {
  ScriptedCluster cluster;
  cluster.HoldMaps(0);
  cluster.SplitGroup(0);
  cluster.SendRequest(0, cluster.MakePut(MakeKeyOf(1), "value"));
  EXPECT_FALSE(cluster.AwaitReply<WriteReply>(100ms));
  cluster.ReleaseMaps(0);
  EXPECT_EQ(cluster.AwaitReply<WriteReply>().value().header.code, ReplyCode::kOk);
}

TEST(ForkTest, RequestForAChildThatNeverExistsIsRefused) {
  ScriptedCluster cluster;
  cluster.SendRequest(0, PayloadRequest{.header = {1, 2}, .blob = RequestId{1, 1}, .length = 1});
  EXPECT_EQ(cluster.AwaitReply<PayloadReply>(3s).value().header.code, ReplyCode::kNotServing);
}

TEST(ForkTest, MemberOfTheParentAsksAForkedOneForItsMap) {
  ScriptedCluster cluster;
  std::set<NodeId> requesting_nodes;
  cluster.SetFilter([&](NodeId sender, NodeId /*receiver*/, const Message& message) {
    if (std::holds_alternative<MapRequest>(message)) requesting_nodes.insert(sender);
    return std::holds_alternative<Report>(message);
  });
  const WriteRequest request = cluster.MakePut("key", "value");
  cluster.HoldMaps(0);
  cluster.HoldMaps(1);
  cluster.SplitGroup(0);
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  EXPECT_EQ(requesting_nodes, std::set<NodeId>{0});
}

TEST(ForkTest, RetiredGroupDeniesNoPayload) {
  ScriptedCluster cluster;
  Put(cluster, "key", "value");
  const LogPosition position = cluster.GetStore(0).Lookup(0, "key").value().record.position;
  cluster.SplitGroup(0);
  cluster.SendRequest(1, RecoveryRequest{1, 0, {{"key", position}}});
  EXPECT_TRUE(cluster.AwaitReply<RecoveryReply>().value().payloads.empty());
  cluster.SendRequest(1, PayloadRequest{.header = {2, 0}, .key = "key", .position = position, .length = 1});
  EXPECT_EQ(cluster.AwaitReply<PayloadReply>().value().header.code, ReplyCode::kSplit);
}

TEST(ForkTest, VoterThatMissedTwoSplitsCopiesOnlyTheNewRecords) {
  ScriptedCluster cluster;
  for (int number = 0; number < 50; ++number) Put(cluster, "old" + std::to_string(number), "value");
  cluster.Crash(2);
  cluster.SplitGroup(0);
  cluster.SplitGroup(1);
  Put(cluster, MakeKeyOf(4), "new");
  cluster.Restart(2);
  cluster.RunFor(3s);
  size_t record_count = 0;
  for (const GroupId leaf : {2, 3, 4}) record_count += cluster.GetStore(2).ScanByIndex(leaf, 0, 100).size();
  EXPECT_EQ(record_count, 51U);
  EXPECT_LT(cluster.GetCounter(2, "catch_up_records"), 5U);
}

TEST(ForkTest, ChildrenOfAnUntrustedCopyAreUntrusted) {
  ScriptedCluster cluster;
  cluster.CutPower(2);
  cluster.Isolate(2);
  cluster.Restart(2);
  cluster.SplitGroup(0);
  EXPECT_FALSE(cluster.IsTrusted(2, 1));
  EXPECT_FALSE(cluster.IsTrusted(2, 2));
  cluster.Heal();
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.IsTrusted(2, 1) && cluster.IsTrusted(2, 2));
}

TEST(ForkTest, ProofThatListsAGroupListsItsDescendants) {
  ScriptedCluster cluster;
  cluster.CutPower(2);
  cluster.Isolate(2);
  cluster.Restart(2);
  cluster.RunFor(100ms);
  cluster.Crash(2);
  cluster.SplitGroup(0);
  cluster.SplitGroup(1);
  cluster.Restart(2);
  for (const GroupId leaf : {2, 3, 4}) EXPECT_FALSE(cluster.IsTrusted(2, leaf));
}

void AddLocalRecords(Store& store) {
  RaiseTimeFloor(store, 0, 77, 77);
  kForkMarkKind.Write(store, 0, {});
  const ObjectRecord version{{1, 9}, EntryKind::kDelete, MakeKeyOf(2)};
  store.InstallRecord(kUnprovenGroup, MakeUnprovenRecord(0, version, 1), /*replace_newer=*/true);
}

void ExpectInheritedRecords(Store& store) {
  for (const GroupId group : {0, 1, 2}) {
    EXPECT_EQ(LoadTimeFloor(store, group, 77), group == 0 ? 0U : 77U);
    EXPECT_EQ(kForkMarkKind.Read(store, group).has_value(), group != 0);
    EXPECT_EQ(ScanUnprovenVersions(store, group, 0, 10).size(), group == 2 ? 1U : 0U);
  }
}

TEST(ForkTest, ChildrenInheritMarksAndUnprovenVersions) {
  ScriptedCluster cluster;
  AddLocalRecords(cluster.GetStore(2));
  cluster.SplitGroup(0);
  ExpectInheritedRecords(cluster.GetStore(2));
}

TEST(ForkTest, BootMovesTheMarksThatACrashLeftWithTheParent) {
  ScriptedCluster cluster;
  AddLocalRecords(cluster.GetStore(2));
  MemoryImage image = cluster.GetStore(2).GetImage();
  cluster.Crash(2);
  cluster.SplitGroup(0);
  image.ForkGroup(0, kTree);
  cluster.RollBack(2, image);
  cluster.Restart(2);
  ExpectInheritedRecords(cluster.GetStore(2));
}

TEST(ForkTest, CopyOfAnAbandonedSplitWaitsForAnotherSplit) {
  ScriptedCluster cluster;
  Put(cluster, MakeKeyOf(1), "value");
  MemoryImage image = cluster.GetStore(2).GetImage();
  cluster.Crash(2);
  image.ForkGroup(0, kTree);
  cluster.RollBack(2, image);
  cluster.Restart(2);
  Put(cluster, MakeKeyOf(2), "value");
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetStore(2).GetImage().FindGroup(0), nullptr);
  ASSERT_FALSE(cluster.GetTermRequests().empty());
  EXPECT_EQ(cluster.GetTermRequests().back().group, 1U);
  cluster.SplitGroup(0);
  cluster.RunFor(3s);
  EXPECT_TRUE(HasRecord(cluster.GetStore(2), 1, MakeKeyOf(1)));
  EXPECT_TRUE(HasRecord(cluster.GetStore(2), 2, MakeKeyOf(2)));
}

}  // namespace
}  // namespace kaskade
