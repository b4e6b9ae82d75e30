// Rule L, and the schedules of the blob bugs in journal/bugs/simulator.md.

#include <gtest/gtest.h>

#include "store/reserved_groups.h"
#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

void SetTargets(ScriptedCluster& cluster, const TargetSet& targets) {
  cluster.CommitEpoch([&](ClusterMap& map) { map.groups[0].targets = targets; });
  cluster.RunFor(300ms);
}

TEST(BlobWriteTest, BlobOnOneVoterIsCopiedBeforeItsEntryIsAppended) {
  ScriptedCluster cluster;
  const WriteRequest request = MakeBlobPut(cluster, {2});
  StageBlob(cluster, request, {2});
  ASSERT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  cluster.Crash(2);
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.Read(0, "key"), kBlobValue);
}

TEST(BlobWriteTest, SilentHolderDelaysTheWriteByLessThanTheSuspicionDelay) {
  ScriptedCluster cluster;
  const WriteRequest request = MakeBlobPut(cluster, {1, 2});
  StageBlob(cluster, request, {1, 2});
  cluster.SetFilter([](NodeId sender, NodeId receiver, const Message&) { return sender == 1 || receiver == 1; });
  cluster.SendRequest(0, request);
  EXPECT_TRUE(AwaitAcknowledgement(cluster, GroupOptions().suspicion_delay * 3 / 4));
}

TEST(BlobWriteTest, CopyLeavesAHolderBehindACutLink) {
  ScriptedCluster cluster;
  const WriteRequest request = MakeBlobPut(cluster, {1, 2});
  StageBlob(cluster, request, {1, 2});
  // Node 2 confirms only after the primary has started to copy from node 1.
  cluster.SetExtraDelay([](const Message& message) { return std::holds_alternative<BlobReply>(message) ? 20ms : 0ms; });
  cluster.SetFilter([](NodeId sender, NodeId receiver, const Message&) { return sender + receiver == 1; });
  cluster.SendRequest(0, request);
  EXPECT_TRUE(AwaitAcknowledgement(cluster, 4 * GroupOptions().suspicion_delay));
}

TEST(BlobWriteTest, FailedCopyIsRepeatedWhileTheSecondHolderIsSilent) {
  ScriptedCluster cluster;
  const WriteRequest request = MakeBlobPut(cluster, {1, 2});
  StageBlob(cluster, request, {1, 2});
  cluster.SetFilter([](NodeId sender, NodeId, const Message& message) {
    return sender == 2 || std::holds_alternative<PayloadReply>(message);
  });
  cluster.SendRequest(0, request);
  ASSERT_FALSE(cluster.AwaitReply<WriteReply>(5s));
  cluster.SetFilter([](NodeId sender, NodeId, const Message&) { return sender == 2; });
  EXPECT_TRUE(AwaitAcknowledgement(cluster, 5s));
}

TEST(BlobWriteTest, HolderThatCrashesAfterConfirmingDoesNotApplyAnOldReleaseAgain) {
  ScriptedCluster cluster({.max_results = 1, .min_result_retention = {}});
  cluster.Crash(2);
  WriteRequest release = MakeBlobPut(cluster, {0, 1});
  release.abandon = true;
  // One sync covers these entries, so none covers their application. The puts make the primary forget the release.
  cluster.SendRequest(0, release);
  for (int count = 0; count < 3; ++count) cluster.SendRequest(0, cluster.MakePut("other", "value"));
  cluster.RunFor(2 * GroupOptions().commit_notice_delay);

  WriteRequest request = MakeBlobPut(cluster, {0, 1});
  request.request = release.request;
  StageBlob(cluster, request, {0, 1});
  bool has_confirmed = false;
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    has_confirmed |= std::holds_alternative<BlobReply>(message);
    return std::holds_alternative<PayloadReply>(message);
  });
  cluster.SendRequest(0, request);
  for (int step = 0; step < 500 && !has_confirmed; ++step) cluster.RunFor(1ms);
  cluster.Crash(1);
  cluster.Restart(1);
  ASSERT_TRUE(AwaitAcknowledgement(cluster));
  EXPECT_TRUE(cluster.GetStore(1).HasCompleteBlob(0, request.request));
}

TEST(BlobWriteTest, ConfirmationEndsWhenTheHolderLeavesTheGroup) {
  ScriptedCluster cluster;
  const WriteRequest request = MakeBlobPut(cluster, {2});
  StageBlob(cluster, request, {2});
  cluster.SetFilter(IsOfType<PayloadRequest>);
  cluster.SendRequest(0, request);
  cluster.RunFor(10ms);
  SetTargets(cluster, {0, 1, 3});
  SetTargets(cluster, {0, 1, 2});
  ASSERT_TRUE(Contains(cluster.row().voters, Member{2, 1}));
  ASSERT_FALSE(cluster.GetStore(2).HasCompleteBlob(0, request.request));
  StageBlob(cluster, request, {1});
  EXPECT_FALSE(AwaitAcknowledgement(cluster));
  EXPECT_EQ(cluster.Read(0, "key"), "absent");
  StageBlob(cluster, request, {0});
  EXPECT_TRUE(AwaitAcknowledgement(cluster));
}

TEST(BlobWriteTest, EachIncarnationUsesItsOwnTags) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  Put(cluster, "key", "value");
  cluster.RunFor(1s);
  std::vector<uint64_t> tags;
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    if (const auto* request = std::get_if<CatchUpRequest>(&message)) tags.push_back(request->tag);
    if (const auto* request = std::get_if<RefillRequest>(&message)) tags.push_back(request->page.tag);
    return std::holds_alternative<CatchUpRequest>(message) || std::holds_alternative<RefillRequest>(message);
  });
  for (int boot = 0; boot < 2; ++boot) {
    cluster.Restart(2);
    cluster.RunFor(100ms);
    cluster.Crash(2);
  }
  ASSERT_EQ(tags.size(), 2);
  EXPECT_NE(tags[0], tags[1]);
}

TEST(BlobWriteTest, RecoveryReplyWithTheTagOfABlobCopyIsIgnored) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  const WriteRequest request = MakeBlobPut(cluster, {0, 1});
  StageBlob(cluster, request, {0, 1});
  ASSERT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  cluster.RunFor(1s);
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    if (const auto* copy = std::get_if<PayloadRequest>(&message)) {
      for (uint64_t age = 1; age <= 4; ++age) {
        cluster.SendRequest(2, RecoveryReply{copy->header.tag - age}, MakeNodePeer(1));
      }
    }
    return false;
  });
  cluster.Restart(2);
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

TEST(BlobWriteTest, PastMemberRequestsNoExpiry) {
  ScriptedCluster cluster({.blob_expiry = 1s});
  Put(cluster, "other", "value");
  cluster.RunFor(1s);
  size_t expiry_count = 0;
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    expiry_count += std::holds_alternative<BlobExpiry>(message) ? 1 : 0;
    return std::holds_alternative<RecoveryRequest>(message) || std::holds_alternative<RefillRequest>(message);
  });
  StageBlob(cluster, MakeBlobPut(cluster, {2}), {2});
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].slow = true; });  // An incomplete learner then replaces it.
  SetTargets(cluster, {0, 1, 3});
  cluster.RunFor(5s);
  ASSERT_TRUE(Contains(cluster.row().past_members, Member{2, 1}));
  EXPECT_EQ(expiry_count, 0);
  SetTargets(cluster, {0, 1, 2});
  cluster.RunFor(5s);
  EXPECT_GT(expiry_count, 0);
}

TEST(BlobWriteTest, ExpiryThatAFullLogRefusesIsRepeatedBeforeASecondExpiryTime) {
  ScriptedCluster cluster({.max_uncommitted_bytes = 1, .blob_expiry = 16s});
  for (int count = 0; count < 4; ++count) StageBlob(cluster, MakeBlobPut(cluster, {2}), {2});
  cluster.RunFor(30s);
  EXPECT_TRUE(cluster.GetStore(2).ListUnusedBlobs(0).empty());
}

TEST(BlobWriteTest, BlobWhoseReleaseAVoterHasYetToApplyIsNotWritten) {
  ScriptedCluster cluster({.max_results = 1, .min_result_retention = {}, .blob_expiry = 1s});
  WriteRequest request = MakeBlobPut(cluster, {2});
  StageBlob(cluster, request, {2});
  cluster.SetFilter([](NodeId, NodeId receiver, const Message& message) {
    return receiver == 2 && std::holds_alternative<Append>(message);
  });
  cluster.RunFor(3s);
  cluster.SetFilter([](NodeId, NodeId receiver, const Message& message) {
    return std::holds_alternative<BlobExpiry>(message) || (receiver == 2 && std::holds_alternative<Append>(message));
  });
  for (int count = 0; count < 3; ++count) Put(cluster, "other", "value");
  cluster.Appoint(1);
  ASSERT_TRUE(cluster.GetStore(2).HasCompleteBlob(0, request.request));
  request.issued_unix_us = cluster.MakeDelete("key").issued_unix_us;
  EXPECT_EQ(cluster.Write(1, request).result, StatusCode::kCancelled);
  EXPECT_EQ(cluster.Read(1, "key"), "absent");
}

TEST(BlobWriteTest, ReleaseSparesABlobThatTheQuarantineHasYetToCopy) {
  ScriptedCluster cluster({.blob_expiry = 1s});
  const WriteRequest request = MakeBlobPut(cluster, {0, 1});
  StageBlob(cluster, request, {0, 1});
  cluster.SetFilter(IsOfType<Append>);
  cluster.SendRequest(0, request);
  cluster.RunFor(50ms);
  cluster.Isolate(0);
  cluster.SetFilter({});
  cluster.Appoint(1);
  cluster.RunFor(4s);
  ASSERT_FALSE(cluster.GetStore(1).HasCompleteBlob(0, request.request));
  // One append truncates the put on node 0, and commits the release that node 1 has requested.
  cluster.Heal();
  cluster.RunFor(5s);
  MemoryStore& store = cluster.GetStore(0);
  ASSERT_EQ(store.ScanByIndex(kExpiringQuarantineGroup, 0, 2).size(), 1);
  EXPECT_EQ(store.GetMissingCount(kExpiringQuarantineGroup), 0);
  EXPECT_FALSE(store.HasCompleteBlob(0, request.request));
}

TEST(BlobWriteTest, CopyEndsWhenItsStagedBytesAreDropped) {
  ScriptedCluster cluster({.max_message_bytes = 1});
  const WriteRequest request = MakeBlobPut(cluster, {2});
  StageBlob(cluster, request, {2});
  cluster.SetFilter([&](NodeId, NodeId receiver, const Message& message) {
    if (std::holds_alternative<PayloadReply>(message)) cluster.GetStore(receiver).DropIncompleteBlobs();
    return false;
  });
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOverloaded);
}

}  // namespace
}  // namespace kaskade
