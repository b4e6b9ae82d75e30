// Rule A: a write is acknowledged only while 2 voters hold it.

#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

bool IsRecoveryMessage(NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
  return std::holds_alternative<PayloadRequest>(message) || std::holds_alternative<RecoveryRequest>(message) ||
         std::holds_alternative<RefillRequest>(message);
}

TEST(AcknowledgementTest, WritesWithoutAFaultNeedNoFurtherMessage) {
  ScriptedCluster cluster;
  size_t query_count = 0;
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    query_count += std::holds_alternative<CopyRequest>(message) ? 1 : 0;
    return false;
  });
  const WriteRequest request = MakeBlobPut(cluster, {0, 1, 2});
  StageBlob(cluster, request, {0, 1, 2});
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  Put(cluster, "inline", "value");
  EXPECT_EQ(query_count, 0);
}

TEST(AcknowledgementTest, BlobWhoseHolderFailedBeforeTheCommitIsCopiedFirst) {
  // With ballots node 2 would need a new term, which interrupts the write.
  ScriptedCluster cluster({}, /*serial_steps=*/0, /*first_epoch=*/1);
  cluster.Crash(2);
  const WriteRequest request = MakeBlobPut(cluster, {0, 1});
  StageBlob(cluster, request, {0, 1});
  cluster.SetFilter(IsOfType<Append>);
  cluster.SendRequest(0, request);
  cluster.RunFor(20ms);
  cluster.Crash(1);
  cluster.RunFor(1s);
  cluster.SetFilter(IsRecoveryMessage);
  cluster.Restart(2);
  EXPECT_FALSE(AwaitAcknowledgement(cluster));
  cluster.SetFilter({});
  ASSERT_TRUE(AwaitAcknowledgement(cluster, 3s));
  EXPECT_TRUE(cluster.GetStore(2).HasCompleteBlob(0, request.request));
}

// The parameter says whether the write is a delete.
class LateCommitTest : public testing::TestWithParam<bool> {};

// Node 1 confirms the entry and falls silent, which the map does not show. Node 2 completes the pair much later.
TEST_P(LateCommitTest, OldConfirmationDoesNotCount) {
  ScriptedCluster cluster;
  Put(cluster, "key", "old");
  cluster.RunFor(100ms);
  cluster.PauseSyncs(0, 10s);
  cluster.PauseSyncs(2, 300ms);
  cluster.SendRequest(0, GetParam() ? cluster.MakeDelete("key") : cluster.MakePut("key", "new"));
  cluster.RunFor(20ms);
  cluster.Isolate(1);
  EXPECT_FALSE(AwaitAcknowledgement(cluster, 1s));
  cluster.Heal();
  EXPECT_TRUE(AwaitAcknowledgement(cluster));
}

INSTANTIATE_TEST_SUITE_P(Kinds, LateCommitTest, testing::Bool());

TEST(AcknowledgementTest, VotersWithLongAndUnequalDelaysConfirm) {
  ScriptedCluster cluster;
  cluster.PauseSyncs(0, 10s);
  cluster.SetExtraDelay([](const Message& message) -> Duration {
    const auto* reply = std::get_if<AppendReply>(&message);
    return reply != nullptr && reply->header.sender.node == 2 ? 430ms : 110ms;
  });
  cluster.SendRequest(0, cluster.MakePut("key", "value"));
  EXPECT_TRUE(AwaitAcknowledgement(cluster, 3s));
}

// The parameter says whether the payload is a blob. The write is committed on nodes 0 and 1, and node 2 is down.
class RetryTest : public testing::TestWithParam<bool> {
 protected:
  RetryTest() {
    cluster_.Crash(2);
    if (GetParam()) StageBlob(cluster_, request_, {0, 1});
    EXPECT_EQ(cluster_.Write(0, request_).header.code, ReplyCode::kOk);
    cluster_.RunFor(2 * GroupOptions().commit_notice_delay);
    cluster_.SetFilter(IsRecoveryMessage);
  }

  void ExpectAcknowledgementOnlyAfterRecoveryBy(NodeId node) {
    cluster_.SendRequest(0, request_);
    EXPECT_FALSE(AwaitAcknowledgement(cluster_));
    cluster_.SetFilter({});
    ASSERT_TRUE(AwaitAcknowledgement(cluster_, 3s));
    const MemoryGroup& copy = cluster_.GetStore(node).GetDurableImage().groups.at(0);
    const MemoryPayload& payload = GetParam() ? copy.blobs.at(request_.request) : copy.objects.at("key").payload;
    EXPECT_EQ(payload.data.view(), kBlobValue);
    EXPECT_FALSE(payload.is_corrupt);
  }

  ScriptedCluster cluster_;
  const WriteRequest request_ = GetParam() ? MakeBlobPut(cluster_, {0, 1}) : cluster_.MakePut("key", kBlobValue);
};

TEST_P(RetryTest, WaitsForTheReplacementOfALostCopy) {
  cluster_.Crash(1);
  cluster_.Restart(2);
  cluster_.Appoint(0);  // Node 1 cannot confirm the boot.
  ExpectAcknowledgementOnlyAfterRecoveryBy(2);
}

TEST_P(RetryTest, WaitsForTheRepairOfUnreadDamage) {
  ASSERT_TRUE(cluster_.GetStore(1).CorruptPayload(0, "key"));
  ExpectAcknowledgementOnlyAfterRecoveryBy(1);
}

TEST_P(RetryTest, IsAcknowledgedAfterAnOverwrite) {
  Put(cluster_, "key", "newer");
  cluster_.SendRequest(0, request_);
  EXPECT_TRUE(AwaitAcknowledgement(cluster_, 20ms));
}

INSTANTIATE_TEST_SUITE_P(Payloads, RetryTest, testing::Bool());

}  // namespace
}  // namespace kaskade
