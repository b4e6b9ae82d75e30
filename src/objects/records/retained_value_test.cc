// Rule O: the value that a write without a surviving payload replaces is retained for an operator.

#include <gtest/gtest.h>

#include "map/retained_key.h"
#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// The parameters are the next primary, and whether the acknowledged value is a blob.
class RetainedValueTest : public testing::TestWithParam<std::tuple<NodeId, bool>> {
 protected:
  RetainedValueTest() {
    const bool is_blob = std::get<bool>(GetParam());
    const WriteRequest first = is_blob ? MakeBlobPut(cluster_, {0, 1, 2}) : cluster_.MakePut("key", kBlobValue);
    if (is_blob) StageBlob(cluster_, first, {0, 1, 2});
    EXPECT_EQ(cluster_.Write(0, first).header.code, ReplyCode::kOk);
    Put(cluster_, "other", "value");
    cluster_.RunFor(20ms);
  }

  // Only node 0 ever holds `write_`. It restarts with a damaged payload, and node 1 stays down.
  void DamageOnlyCopy() {
    cluster_.Isolate(0);
    cluster_.SendRequest(0, write_);
    cluster_.RunFor(20ms);
    cluster_.Crash(0);
    cluster_.Crash(1);
    cluster_.DamageTail(0);
    cluster_.Heal();
    cluster_.Restart(0);
  }

  // No survivor can tell that `write_` had one copy once the disk of node 1 is replaced.
  void LoseWrite() {
    DamageOnlyCopy();
    DestroyNode1();
    cluster_.RunFor(3s);
  }

  void DestroyNode1() {
    cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
    cluster_.Appoint(primary_);
  }

  // Nodes 0 and 1 hold the blob, and only node 0 its entry. Node 1 stays down.
  WriteRequest AppendBlobWrite() {
    const WriteRequest write = MakeBlobPut(cluster_, {0, 1});
    StageBlob(cluster_, write, {0, 1});
    cluster_.Isolate(2);
    cluster_.SetFilter(IsOfType<Append>);
    cluster_.SendRequest(0, write);
    cluster_.RunFor(20ms);
    cluster_.Crash(1);
    return write;
  }

  void RestartNode0(MemoryImage image) {
    cluster_.Crash(0);
    cluster_.SetFilter({});
    cluster_.Heal();
    cluster_.RollBack(0, std::move(image));
    cluster_.Restart(0);
  }

  void StartLineageFromNode0() {
    cluster_.CommitEpoch([&](ClusterMap& map) {
      GroupRow& row = map.groups[0];
      row.lineage = map.epoch;
      row.term = Term(map.epoch);
      row.lineage_source = map.GetMember(0);
      row.primary = map.GetMember(primary_);
      row.voters = {map.GetMember(0), map.GetMember(2)};
      row.targets = {0, 2};
    });
    cluster_.RunFor(3s);
  }

  std::vector<std::string> ListKeys(std::string_view prefix, uint32_t limit = 10) {
    cluster_.SendRequest(primary_, ListRequest{.groups = {0}, .prefix = std::string(prefix), .limit = limit});
    std::vector<std::string> keys;
    for (const ObjectRecord& record : cluster_.AwaitReply<ListReply>().value_or(ListReply{}).records) {
      keys.push_back(record.key);
    }
    return keys;
  }

  void ExpectValueRetainedOnBothSurvivors() {
    EXPECT_EQ(cluster_.Read(primary_, "key"), "unavailable");
    const std::vector<std::string> keys = ListKeys(kRetainedKeyPrefix);
    ASSERT_EQ(keys.size(), 1);
    EXPECT_EQ(cluster_.Read(primary_, keys[0]), kBlobValue);
    for (const NodeId node : {0, 2}) EXPECT_EQ(cluster_.GetStore(node).GetMissingCount(0), 1);
  }

  ScriptedCluster cluster_;
  const NodeId primary_ = std::get<NodeId>(GetParam());
  const WriteRequest write_ = cluster_.MakePut("key", "unacknowledged");
};

TEST_P(RetainedValueTest, StaysUntilTheKeyIsOverwritten) {
  LoseWrite();
  ExpectValueRetainedOnBothSurvivors();
  Put(cluster_, "key", "newer");
  cluster_.RunFor(3s);
  EXPECT_TRUE(ListKeys(kRetainedKeyPrefix).empty());
}

TEST_P(RetainedValueTest, StaysUntilARetryRepairsTheKey) {
  LoseWrite();
  EXPECT_EQ(cluster_.Write(primary_, write_).result, StatusCode::kOutcomeUnknown);
  cluster_.RunFor(3s);
  EXPECT_TRUE(ListKeys(kRetainedKeyPrefix).empty());
}

TEST_P(RetainedValueTest, ComesFromAnotherVoterIfThePrimaryHasADamagedCopy) {
  ASSERT_TRUE(cluster_.GetStore(primary_).CorruptPayload(0, "key"));
  LoseWrite();
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, WaitsForSpaceOnAnExhaustedDisk) {
  DamageOnlyCopy();
  cluster_.GetStore(primary_).SetSpaceState(SpaceState::kExhausted);
  DestroyNode1();
  cluster_.RunFor(10s);
  cluster_.GetStore(primary_).SetSpaceState(SpaceState::kNormal);
  cluster_.RunFor(3s);
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, WaitsForSpaceOnADiskThatTakesNoDelete) {
  DamageOnlyCopy();
  cluster_.GetStore(primary_).DenyCredit(SpaceUse::kDelete);
  DestroyNode1();
  cluster_.RunFor(10s);
  cluster_.GetStore(primary_).DenyCredit(std::nullopt);
  cluster_.RunFor(3s);
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, IsCopiedOnExhaustedDisks) {
  DamageOnlyCopy();
  for (const NodeId node : {0, 2}) cluster_.GetStore(node).SetSpaceState(SpaceState::kExhausted);
  DestroyNode1();
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.Read(primary_, "other"), "value");
  for (const NodeId node : {0, 2}) cluster_.GetStore(node).SetSpaceState(SpaceState::kNormal);
  cluster_.RunFor(3s);
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, IsNotAwaitedIfAnotherVoterHoldsTheBlob) {
  AppendBlobWrite();
  cluster_.CutPower(0);
  cluster_.CutPower(2);
  cluster_.SetFilter({});
  cluster_.Heal();
  for (const NodeId node : {0, 1, 2}) cluster_.Restart(node);
  cluster_.GetStore(2).DenyCredit(SpaceUse::kDelete);
  cluster_.Appoint(2);
  cluster_.RunFor(3s);
  EXPECT_EQ(cluster_.Read(2, "other"), "value");
}

TEST_P(RetainedValueTest, WaitsForAHolderThatDoesNotAnswer) {
  ASSERT_TRUE(cluster_.GetStore(primary_).CorruptPayload(0, "key"));
  cluster_.SetFilter([](NodeId, NodeId, const Message& message) {
    return std::holds_alternative<RecoveryReply>(message) || std::holds_alternative<PayloadReply>(message);
  });
  LoseWrite();
  cluster_.RunFor(10s);
  cluster_.SetFilter({});
  cluster_.RunFor(5s);
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, IsOmittedOnceEveryVoterHasDeniedHoldingIt) {
  for (const NodeId node : {0, 2}) ASSERT_TRUE(cluster_.GetStore(node).CorruptPayload(0, "key"));
  LoseWrite();
  EXPECT_EQ(cluster_.Read(primary_, "other"), "value");
  EXPECT_TRUE(ListKeys(kRetainedKeyPrefix).empty());
}

TEST_P(RetainedValueTest, IsKeptForAWriteWhoseBlobIsLost) {
  const WriteRequest write = AppendBlobWrite();
  MemoryImage image = cluster_.GetStore(0).GetDurableImage();
  image.groups.at(0).blobs.at(write.request).is_corrupt = true;
  RestartNode0(std::move(image));
  DestroyNode1();
  cluster_.RunFor(5s);
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, IsNotLeftBesideAnIntactBlob) {
  AppendBlobWrite();
  RestartNode0(cluster_.GetStore(0).GetDurableImage());
  DestroyNode1();
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.Read(primary_, "key"), kBlobValue);
  EXPECT_TRUE(ListKeys(kRetainedKeyPrefix).empty());
}

TEST_P(RetainedValueTest, IsKeptByADamagedSourceOfALineage) {
  DamageOnlyCopy();
  MemoryImage image = cluster_.GetStore(0).GetDurableImage();
  image.groups.at(0).snapshot.lineage = kDamagedLineage;
  RestartNode0(std::move(image));
  StartLineageFromNode0();
  ExpectValueRetainedOnBothSurvivors();
}

TEST_P(RetainedValueTest, IsKeptByASourceOfALineageThatWasCatchingUp) {
  DamageOnlyCopy();
  const LogIndex index = cluster_.GetStore(0).GetImage().groups.at(0).tail.back().index() + 1;
  cluster_.GetStore(0).InstallRecord(
      0, {.position = MakePosition(cluster_.row().term, index), .kind = EntryKind::kPut, .key = "installed"}, false);
  StartLineageFromNode0();
  ExpectValueRetainedOnBothSurvivors();
  EXPECT_EQ(cluster_.Read(primary_, "installed"), "");
}

TEST_P(RetainedValueTest, IsKeptByTheSourceOfALineage) {
  DamageOnlyCopy();
  StartLineageFromNode0();
  ExpectValueRetainedOnBothSurvivors();
  Put(cluster_, "key", "newer");
  cluster_.RunFor(3s);
  EXPECT_TRUE(ListKeys(kRetainedKeyPrefix).empty());
}

TEST_P(RetainedValueTest, IsNeitherListedNorWritable) {
  const std::string last_key = "\xff\xff\xff";
  Put(cluster_, last_key, "value");
  LoseWrite();
  EXPECT_EQ(ListKeys(""), (std::vector<std::string>{"key", "other", last_key}));
  EXPECT_EQ(ListKeys("\xff", 1), std::vector{last_key});
  const WriteRequest put = cluster_.MakePut(std::string(kRetainedKeyPrefix) + "1", "value");
  EXPECT_EQ(cluster_.Write(primary_, put).header.code, ReplyCode::kInvalid);
}

INSTANTIATE_TEST_SUITE_P(PrimariesAndPayloads, RetainedValueTest,
                         testing::Combine(testing::Values(NodeId{0}, NodeId{2}), testing::Bool()));

}  // namespace
}  // namespace kaskade
