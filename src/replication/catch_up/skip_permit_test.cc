// Rule C: a voter without space for the records that it has missed becomes log-only, and so still forms a pair.

#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr uint64_t kReserveBytes = 64 << 10;
constexpr int kKeyCount = 300;  // Their records take four reserves.
constexpr NodeId kSmallNode = 2;

std::string MakeKey(int index) { return std::string(200, 'k') + std::to_string(index); }

class SkipPermitTest : public testing::Test {
 protected:
  SkipPermitTest() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kServersAfter030); });
    for (const char* key : {"replaced", "deleted"}) Put(cluster_, key, "old");
    FillNode(kSmallNode, 0);
    Put(cluster_, "replaced", "new");
    Put(cluster_, "last", "value");
    cluster_.RunFor(3s);
  }

  void FillNode(NodeId node, int first_index) {
    cluster_.GetStore(node).LimitFreeBytes(kReserveBytes, kReserveBytes);
    for (int index = 0; index < kKeyCount; ++index) Put(cluster_, MakeKey(first_index + index), "");
  }

  void RemoveLimit(NodeId node) { cluster_.GetStore(node).LimitFreeBytes(std::nullopt, 0); }
  ReplyCode Delete(const std::string& key) {
    return cluster_.Write(cluster_.row().primary.node, cluster_.MakeDelete(key)).header.code;
  }
  bool IsLogOnly(NodeId node) {
    return cluster_.Inspect(node, {.groups = {0}}).groups.at(0).description.find("log-only") != std::string::npos;
  }
  bool HasPut(NodeId node, const std::string& key) {
    const std::optional<StoredObject> stored = cluster_.GetStore(node).Lookup(0, key);
    return stored && stored->record.kind == EntryKind::kPut;
  }
  void CrashAndWait(NodeId node) {
    cluster_.Crash(node);
    cluster_.RunFor(3s);
  }

  ScriptedCluster cluster_{{.max_retained_bytes = 1}};
};

TEST_F(SkipPermitTest, GroupOutlivesItsOtherFollower) {
  ASSERT_FALSE(IsLogOnly(kSmallNode));
  CrashAndWait(1);
  EXPECT_EQ(Delete("deleted"), ReplyCode::kOk);
  EXPECT_EQ(cluster_.Read(0, "replaced"), "new");
  EXPECT_EQ(cluster_.GetHealth().current_voters, TargetSet({0}));
  EXPECT_GT(cluster_.GetStore(kSmallNode).CountFreeBytes(), 0);
}

TEST_F(SkipPermitTest, GroupOutlivesItsPrimary) {
  cluster_.Crash(0);
  cluster_.Appoint(1);
  cluster_.RunFor(3s);
  EXPECT_EQ(Delete("deleted"), ReplyCode::kOk);
  EXPECT_EQ(cluster_.Read(1, "replaced"), "new");
}

TEST_F(SkipPermitTest, GroupOutlivesASilentFollowerWithoutMonitors) {
  cluster_.SetMonitored(false);
  cluster_.Isolate(1);
  Delete("deleted");
  cluster_.RunFor(4s);
  EXPECT_EQ(Delete("last"), ReplyCode::kOk);
}

TEST_F(SkipPermitTest, VoterAnswersNoPairReadFromItsOutdatedRecords) {
  CrashAndWait(1);
  ASSERT_TRUE(IsLogOnly(kSmallNode));
  cluster_.SendRequest(kSmallNode, ReadRequest{{1000, 0, cluster_.row().version}, ReadPath::kPair, "replaced"});
  EXPECT_EQ(cluster_.AwaitReply<ReadReply>().value().header.code, ReplyCode::kNotServing);
}

TEST_F(SkipPermitTest, VoterBecomesWholeOnceItHasSpace) {
  cluster_.RunFor(35s);
  ASSERT_TRUE(IsLogOnly(kSmallNode));
  Put(cluster_, MakeKey(0), "");
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  cluster_.Crash(kSmallNode);
  cluster_.Restart(kSmallNode);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
  cluster_.Appoint(kSmallNode);
  EXPECT_EQ(cluster_.Read(kSmallNode, "replaced"), "new");
  EXPECT_EQ(cluster_.Read(kSmallNode, "deleted"), "absent");
  EXPECT_EQ(cluster_.GetStore(kSmallNode).ScanByKey(0, "k", "", 1000).size(), kKeyCount);
}

TEST_F(SkipPermitTest, StuckVoterDelaysNoPurgeUnderLoad) {
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  const LogIndex delete_index = cluster_.Inspect(0, {.groups = {0}}).groups.at(0).commit_index;
  for (int index = 0; index < 700; ++index) {
    Put(cluster_, MakeKey(kKeyCount + index), "");
    cluster_.RunFor(40ms);
  }
  EXPECT_GE(cluster_.GetStore(0).GetImage().FindGroup(0)->snapshot.purge_horizon, delete_index);
}

TEST_F(SkipPermitTest, DeletesAloneMakeTheVoterWhole) {
  cluster_.RunFor(35s);
  ASSERT_TRUE(IsLogOnly(kSmallNode));
  for (int index = 0; index < kKeyCount; ++index) ASSERT_EQ(Delete(MakeKey(index)), ReplyCode::kOk);
  for (int step = 0; step < 20; ++step) {
    Delete("absent");
    cluster_.RunFor(1s);
    cluster_.GetStore(kSmallNode).RunBackgroundWork();
  }
  EXPECT_FALSE(IsLogOnly(kSmallNode));
}

// Node 1 is the only whole copy after the second crash, and node 2 supplies no entry before its start.
TEST_F(SkipPermitTest, OtherVoterNeedsNoSkippedRecord) {
  CrashAndWait(1);
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  cluster_.Crash(0);
  cluster_.Restart(1);
  cluster_.Appoint(1);
  cluster_.RunFor(3s);
  EXPECT_EQ(cluster_.Read(1, "deleted"), "absent");
  EXPECT_TRUE(HasPut(1, "last"));
}

TEST_F(SkipPermitTest, EvictedVoterKeepsItsVote) {
  cluster_.Crash(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].evicted = true; });
  cluster_.Appoint(0);
  cluster_.RunFor(10s);
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  const Epoch epoch = cluster_.map().epoch;
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.map().epoch, epoch);
  EXPECT_EQ(cluster_.row().voters.size(), 3);
}

TEST_F(SkipPermitTest, NoRecordIsSkippedThatAnotherVoterHasNotApplied) {
  cluster_.SetEditor([](Message& message) {
    if (auto* reply = std::get_if<AppendReply>(&message)) reply->durable_commit_index = 0;
  });
  Put(cluster_, "later", "value");
  Put(cluster_, "latest", "value");
  cluster_.RunFor(40s);
  EXPECT_FALSE(IsLogOnly(kSmallNode));
}

TEST_F(SkipPermitTest, SecondVoterStaysWhole) {
  cluster_.RunFor(35s);
  ASSERT_TRUE(IsLogOnly(kSmallNode));
  cluster_.SetFilter([](NodeId sender, NodeId, const Message& message) {
    return sender == kSmallNode && std::holds_alternative<CatchUpRequest>(message);
  });
  RemoveLimit(kSmallNode);
  cluster_.RunFor(2s);
  FillNode(1, kKeyCount);
  cluster_.RunFor(40s);
  EXPECT_TRUE(IsLogOnly(kSmallNode));
  EXPECT_FALSE(IsLogOnly(1));
}

TEST_F(SkipPermitTest, LogOnlyPrimaryHandsItsTermToAFullVoter) {
  CrashAndWait(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[0].full = true; });
  cluster_.Appoint(kSmallNode);
  cluster_.RunFor(100ms);
  ASSERT_FALSE(cluster_.GetTermRequests().empty());
  EXPECT_EQ(cluster_.GetTermRequests().back().primary, 0);
}

}  // namespace
}  // namespace kaskade
