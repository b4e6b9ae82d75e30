// Rule G: a put that takes over the payload of a record that its batch replaces.

#include <gtest/gtest.h>

#include "base/codec.h"
#include "map/retained_key.h"
#include "support/node/scripted_blobs.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

class MoveTest : public testing::Test {
 protected:
  MoveTest() { SetVersion(ClusterVersion::kServersAfter030); }

  void SetVersion(ClusterVersion version) {
    cluster_.CommitEpoch([&](ClusterMap& map) { map.settings.SetVersion(version); });
  }

  // Writes kBlobValue to "key".
  Version PutSource(bool is_blob, const TargetSet& holders = {0, 1, 2}) {
    const WriteRequest put = is_blob ? MakeBlobPut(cluster_, holders) : cluster_.MakePut("key", kBlobValue);
    if (is_blob) StageBlob(cluster_, put, holders);
    const WriteReply reply = cluster_.Write(0, put);
    EXPECT_EQ(reply.header.code, ReplyCode::kOk);
    Put(cluster_, "other", "value");
    cluster_.RunFor(20ms);
    return reply.position;
  }

  WriteRequest MakeMove(const std::string& source, Version version, const std::string& target,
                        const std::string& payload = {}) {
    WriteRequest request = cluster_.MakePut(target, payload);
    request.metadata = Encode(std::string(kMoveSourceMetadataName)) + Encode(source);
    request.batch = WriteBatch{{{source, KeyCondition::Kind::kVersionEquals, version}}, {{EntryKind::kDelete, source}}};
    return request;
  }

  WriteReply Send(const WriteRequest& move) { return cluster_.Write(0, move, kAnyGateway); }

  void ExpectTargetOnVoters(const TargetSet& nodes) {
    Put(cluster_, "other", "value");
    cluster_.RunFor(1s);
    EXPECT_EQ(cluster_.Read(cluster_.row().primary.node, target_), kBlobValue);
    for (const NodeId node : nodes) {
      EXPECT_FALSE(cluster_.GetStore(node).Lookup(0, target_).value().missing);
      EXPECT_TRUE(cluster_.GetStore(node).ScanByKey(0, kRetainedKeyPrefix, "", 1).empty());
      EXPECT_TRUE(cluster_.GetStore(node).ScanByKey(0, "key", "", 1).empty());
    }
  }

  void ForbidTransfers() {
    cluster_.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& message) {
      EXPECT_FALSE(std::holds_alternative<PayloadRequest>(message)) << "node " << sender << " requests a payload";
      return false;
    });
  }

  ScriptedCluster cluster_{{.max_retained_bytes = 1}};
  const std::string target_ = MakeRoutedKey("target", GetKeyHash("key"));
};

TEST_F(MoveTest, BlobMovesOnceWithoutATransfer) {
  const WriteRequest move = MakeMove("key", PutSource(/*is_blob=*/true), target_);
  ForbidTransfers();
  const WriteReply reply = Send(move);
  EXPECT_EQ(reply.result, StatusCode::kOk);
  EXPECT_EQ(Send(move).position, reply.position);
  EXPECT_EQ(Send(MakeMove(target_, reply.position, "key")).result, StatusCode::kConditionFailed);
  ExpectTargetOnVoters({0, 1, 2});
}

TEST_F(MoveTest, InlinePayloadMustBeThatOfTheSource) {
  const Version version = PutSource(/*is_blob=*/false);
  for (const std::string payload : {"", "another value"})
    EXPECT_EQ(Send(MakeMove("key", version, target_, payload)).result, StatusCode::kConditionFailed);
  EXPECT_EQ(Send(MakeMove("key", version, target_, kBlobValue)).result, StatusCode::kOk);
  ExpectTargetOnVoters({0, 1, 2});
}

TEST_F(MoveTest, IsRefusedBelowClusterVersion4) {
  SetVersion(ClusterVersion::kUpgradedClients);
  const WriteRequest move = MakeMove("key", PutSource(/*is_blob=*/true), target_);
  EXPECT_EQ(Send(move).header.code, ReplyCode::kNotServing);
}

TEST_F(MoveTest, IsDeniedToANativeClient) {
  const WriteRequest move = MakeMove("key", PutSource(/*is_blob=*/true), target_);
  EXPECT_EQ(cluster_.Write(0, move).header.code, ReplyCode::kDenied);
}

TEST_F(MoveTest, LostBlobDoesNotMove) {
  const Version version = PutSource(/*is_blob=*/true);
  for (const NodeId node : {0, 1, 2}) ASSERT_TRUE(cluster_.GetStore(node).CorruptPayload(0, "key"));
  for (const NodeId node : {0, 1, 2}) {
    MemoryStore& store = cluster_.GetStore(node);
    store.ReadPayload(0, store.Lookup(0, "key").value(), 0, UINT32_MAX, [](const Result<Chunk>& /*chunk*/) {});
  }
  EXPECT_EQ(Send(MakeMove("key", version, target_)).result, StatusCode::kConditionFailed);
  EXPECT_EQ(cluster_.GetStore(0).Lookup(0, "key").value().record.position, version);
}

TEST_F(MoveTest, CatchUpKeepsTheBlob) {
  const WriteRequest move = MakeMove("key", PutSource(/*is_blob=*/true), target_);
  Put(cluster_, "other", "value");
  cluster_.RunFor(1s);
  cluster_.StopGracefully(2);
  cluster_.RunFor(1s);
  cluster_.SendRequest(0, move, kAnyGateway);
  EXPECT_TRUE(AwaitAcknowledgement(cluster_, 5s));
  for (int count = 0; count < 5; ++count) Put(cluster_, "other", "value");
  cluster_.RunFor(1s);
  ForbidTransfers();
  cluster_.Restart(2);
  cluster_.RunFor(3s);
  ExpectTargetOnVoters({0, 1, 2});
}

// Rule O. No survivor can tell that the entry had one copy, so it commits with its side records.
TEST_F(MoveTest, SourceRepairsAMoveThatHasLostItsPayload) {
  const WriteRequest move = MakeMove("key", PutSource(/*is_blob=*/false), target_, kBlobValue);
  cluster_.Isolate(0);
  cluster_.SendRequest(0, move, kAnyGateway);
  cluster_.RunFor(20ms);
  cluster_.Crash(0);
  cluster_.Crash(1);
  cluster_.DamageTail(0);
  cluster_.Heal();
  cluster_.Restart(0);
  cluster_.CommitEpoch([](ClusterMap& map) { ++map.nodes[1].generation; });
  cluster_.Appoint(2);
  cluster_.RunFor(3s);
  ExpectTargetOnVoters({0, 2});
}

}  // namespace
}  // namespace kaskade
