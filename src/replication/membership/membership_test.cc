// Rule V: the promotion of learners and the release of past members.

#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

void WriteObject(ScriptedCluster& cluster, bool is_blob) {
  const WriteRequest request = is_blob ? MakeBlobPut(cluster, {0, 1, 2}) : cluster.MakePut("key", kBlobValue);
  if (is_blob) StageBlob(cluster, request, {0, 1, 2});
  ASSERT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  cluster.RunFor(2 * GroupOptions().commit_notice_delay);
}

TEST(VoterChangeTest, KeepsAFollowingVoterWhileAnotherIsSilentButUp) {
  ScriptedCluster cluster;
  cluster.Isolate(0);
  cluster.Appoint(1);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetCounter(1, "voter_changes"), 0);
  cluster.Heal();
  cluster.RunFor(500ms);
  EXPECT_TRUE(Contains(cluster.row().voters, Member{3, 1}));
}

void UpgradeServers(ScriptedCluster& cluster) {
  cluster.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedServers); });
}

uint64_t CountVerifiedBytes(ScriptedCluster& cluster, std::initializer_list<NodeId> nodes = {0, 1, 2, 3}) {
  uint64_t byte_count = 0;
  for (const NodeId node : nodes) byte_count += cluster.GetCounter(node, "verified_payload_bytes");
  return byte_count;
}

// The parameters say whether the payload is a blob, and whether the servers are upgraded.
class PastMemberTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(PastMemberTest, SuppliesAPayloadThatIsDamagedOnEveryVoter) {
  ScriptedCluster cluster;
  if (std::get<1>(GetParam())) UpgradeServers(cluster);
  WriteObject(cluster, std::get<0>(GetParam()));
  // Node 3 copies the payload before it becomes a voter.
  cluster.SetExtraDelay(
      [](const Message& message) -> Duration { return std::holds_alternative<RowChangeBatch>(message) ? 100ms : 0ms; });
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(80ms);
  for (const NodeId node : {0, 1, 3}) ASSERT_TRUE(cluster.GetStore(node).CorruptPayload(0, "key"));
  const auto is_released = [&] {
    return Contains(cluster.row().voters, Member{3, 1}) && cluster.row().past_members.empty();
  };
  for (Duration elapsed = 0ms; elapsed < 5s && !is_released(); elapsed += 1ms) cluster.RunFor(1ms);
  ASSERT_TRUE(is_released());
  cluster.Crash(2);  // `safe-to-destroy` approves it now.
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.Read(0, "key"), kBlobValue);
}

TEST_P(PastMemberTest, SuppliesItOnItsReturnIfItWasDownAtItsRelease) {
  ScriptedCluster cluster;
  if (std::get<1>(GetParam())) UpgradeServers(cluster);
  WriteObject(cluster, std::get<0>(GetParam()));
  Put(cluster, "other", "value");
  cluster.RunFor(100ms);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(3s);
  ASSERT_TRUE(cluster.row().past_members.empty());
  EXPECT_EQ(CountVerifiedBytes(cluster, {0, 1, 3}), 0);
  for (const NodeId node : {0, 1, 3}) ASSERT_TRUE(cluster.GetStore(node).CorruptPayload(0, "key"));
  cluster.Restart(2);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.Read(0, "key"), kBlobValue);
  EXPECT_FALSE(cluster.GetStore(2).Lookup(0, "key"));
}

INSTANTIATE_TEST_SUITE_P(Payloads, PastMemberTest, testing::Combine(testing::Bool(), testing::Bool()));

// Node 3 is a past member, and one read of the group takes 10 s.
class VerificationProgressTest : public testing::Test {
 protected:
  static constexpr uint64_t kObjectCount = 100;
  static constexpr uint64_t kObjectSize = 100'000;

  VerificationProgressTest() {
    UpgradeServers(cluster_);
    for (size_t index = 0; index < kObjectCount; ++index)
      Put(cluster_, std::to_string(index), std::string(kObjectSize, 'x'));
  }

  void AddPastMember() {
    cluster_.CommitEpoch([](ClusterMap& map) {
      map.settings.SetRecoveryLimit(1'000'000);
      map.groups[0].past_members = {map.GetMember(3)};
    });
  }

  ScriptedCluster cluster_{{.recovery_batch_objects = 1}};
};

TEST_F(VerificationProgressTest, OutlivesTerms) {
  AddPastMember();
  for (NodeId round = 1; round <= 12; ++round) {
    cluster_.RunFor(1s);
    cluster_.Appoint(round % 3);
  }
  EXPECT_TRUE(cluster_.row().past_members.empty());
  EXPECT_LE(CountVerifiedBytes(cluster_), kObjectCount * kObjectSize * 11 / 10);
  EXPECT_GE(CountVerifiedBytes(cluster_), kObjectCount * kObjectSize);
}

TEST_F(VerificationProgressTest, OutlivesARestart) {
  AddPastMember();
  cluster_.RunFor(8s);
  cluster_.Crash(2);
  cluster_.Restart(2);
  cluster_.RunFor(6s);
  EXPECT_TRUE(cluster_.row().past_members.empty());
  EXPECT_GE(CountVerifiedBytes(cluster_), kObjectCount * kObjectSize / 10);
}

TEST_F(VerificationProgressTest, StartsAfterTheScrubbedRecords) {
  cluster_.GetStore(0).SetScrubbedIndex(cluster_.GetStore(0).Lookup(0, "89")->record.position.index);
  AddPastMember();
  cluster_.RunFor(3s);
  EXPECT_TRUE(cluster_.row().past_members.empty());
  EXPECT_EQ(CountVerifiedBytes(cluster_), 10 * kObjectSize);
}

TEST(PastMemberReadingTest, ObeysTheRecoveryLimitAndReadsEachPayloadOnce) {
  constexpr size_t kObjectCount = 20;
  const std::string value(100'000, 'x');
  ScriptedCluster cluster({.recovery_batch_objects = 1});
  for (size_t index = 0; index < kObjectCount; ++index) Put(cluster, std::to_string(index), value);
  cluster.CommitEpoch([](ClusterMap& map) {
    map.settings.SetRecoveryLimit(1'000'000);
    map.groups[0].past_members = {map.GetMember(3)};
  });
  cluster.RunFor(1s);
  EXPECT_FALSE(cluster.row().past_members.empty());
  EXPECT_LE(cluster.GetCounter(0, "verified_payload_bytes"), 1'000'000 + 2 * value.size());
  cluster.RunFor(2s);
  EXPECT_TRUE(cluster.row().past_members.empty());
  EXPECT_EQ(cluster.GetCounter(0, "verified_payload_bytes"), kObjectCount * value.size());
  EXPECT_EQ(cluster.GetCounter(1, "verified_payload_bytes"), 0);
}

TEST(PastMemberReadingTest, CoversOnlyTheWritesThatAStandInHasTaken) {
  ScriptedCluster cluster;
  UpgradeServers(cluster);
  Put(cluster, "old", std::string(1000, 'x'));
  cluster.RunFor(1s);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) {
    map.nodes[2].evicted = true;
    map.groups[0].stand_in = 3;
  });
  cluster.RunFor(1s);
  Put(cluster, "new", "value");
  // The monitor does this when node 2 becomes a voter again.
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].past_members.clear(); });
  cluster.Appoint(1);
  cluster.Restart(2);
  cluster.RunFor(1s);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].stand_in = kNoNode; });
  cluster.RunFor(1s);
  EXPECT_TRUE(cluster.row().past_members.empty());
  EXPECT_EQ(CountVerifiedBytes(cluster), 5);
}

// The parameter says whether node 2 misses a put while it is evicted.
class FullLearnerTest : public testing::TestWithParam<bool> {};

TEST_P(FullLearnerTest, VotesAgainAfterAnEviction) {
  ScriptedCluster cluster;
  WriteObject(cluster, /*is_blob=*/false);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  if (GetParam()) Put(cluster, "other", "value");
  cluster.RunFor(1s);
  ASSERT_EQ(cluster.row().voters.size(), 2);
  cluster.Restart(2);
  for (const NodeId node : {0, 1, 2}) cluster.GetStore(node).SetSpaceState(SpaceState::kFull);
  cluster.RunFor(2s);
  cluster.Crash(1);
  EXPECT_EQ(cluster.Read(0, "key"), kBlobValue);
  cluster.SendRequest(0, cluster.MakeDelete("key"));
  EXPECT_TRUE(AwaitAcknowledgement(cluster));
}

INSTANTIATE_TEST_SUITE_P(MissedPuts, FullLearnerTest, testing::Bool());

// The group moves from node 2 to node 3, which needs 5 s for the payloads.
class PlannedMoveTest : public testing::Test {
 protected:
  PlannedMoveTest() {
    for (int index = 0; index < 50; ++index) Put(cluster_, std::to_string(index), std::string(100'000, 'x'));
    cluster_.CommitEpoch([](ClusterMap& map) {
      map.settings.SetRecoveryLimit(1'000'000);
      map.groups[0].targets = {0, 1, 3};
    });
    cluster_.RunFor(1s);
  }

  bool IsPromoted() const { return cluster_.map().IsVoter(cluster_.row(), 3); }

  ScriptedCluster cluster_{{.max_retained_bytes = 1, .recovery_batch_objects = 1, .payload_copy_timeout = 1s}};
};

TEST_F(PlannedMoveTest, KeepsTheCompleteVoterUntilItsSuccessorIsComplete) {
  cluster_.Appoint(1);
  ASSERT_NE(cluster_.GetStore(3).GetMissingCount(0), 0);
  for (const TimePoint end = cluster_.now() + 10s; cluster_.now() < end; cluster_.RunFor(10ms))
    ASSERT_TRUE(!IsPromoted() || cluster_.GetStore(3).GetMissingCount(0) == 0);
  EXPECT_TRUE(IsPromoted());
}

TEST_F(PlannedMoveTest, PromotesTheSuccessorAtOnceWhenThatVoterFails) {
  cluster_.Crash(2);
  cluster_.RunFor(100ms);
  EXPECT_TRUE(IsPromoted());
  EXPECT_NE(cluster_.GetStore(3).GetMissingCount(0), 0);
}

TEST_F(PlannedMoveTest, PromotesASuccessorThatNewBlobsOutrun) {
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetRecoveryLimit(1); });
  cluster_.RunFor(5s);
  ASSERT_FALSE(IsPromoted());
  WriteObject(cluster_, /*is_blob=*/true);
  EXPECT_TRUE(IsPromoted());
}

TEST(FullTargetTest, ReplacesNoLiveVoterWhileItLacksPayloads) {
  ScriptedCluster cluster;
  WriteObject(cluster, /*is_blob=*/false);
  cluster.GetStore(3).SetSpaceState(SpaceState::kFull);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(3s);
  EXPECT_TRUE(Contains(cluster.row().voters, Member{2, 1}));
}

}  // namespace
}  // namespace kaskade
