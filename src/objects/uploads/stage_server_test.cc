#include <gtest/gtest.h>

#include "store/chunk.h"
#include "support/node/scripted_cluster.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

class StageServerTest : public testing::Test {
 protected:
  static constexpr RequestId kBlob = {1, 1};

  StageRequest MakeRequest(uint64_t tag, uint64_t offset = 0) const {
    return {.header = {.tag = tag}, .blob = kBlob, .offset = offset, .chunk = chunk_};
  }
  void Send(NodeId node, Message request) {
    cluster_.SendRequest(node, std::move(request));
    cluster_.RunFor(10ms);
  }
  uint64_t GetStagedSize(NodeId node) { return cluster_.GetStore(node).GetStagedSize(0, kBlob); }
  uint64_t GetForwardedSize(NodeId node) { return cluster_.GetCounter(node, "forwarded_bytes"); }
  void WaitForRelease() { cluster_.RunFor(options_.abandoned_blob_timeout + 2 * options_.sweep_interval); }

  const Chunk chunk_ = MakeChunk(Bytes::Copy("chunk"));
  const GroupOptions options_;
  ScriptedCluster cluster_;
};

TEST_F(StageServerTest, EachNodeOfAChainForwardsOnceAndAnswersTheClient) {
  cluster_.SendRequest(0, ForwardedStageRequest{MakeRequest(10), {{1, 11}, {2, 12}}});
  for (NodeId node = 0; node < 3; ++node) {
    const StageReply reply = cluster_.AwaitReply<StageReply>().value();
    EXPECT_EQ(reply.header.tag, 10 + node);
    EXPECT_EQ(reply.staged_size, chunk_.size());
    EXPECT_EQ(GetForwardedSize(node), node < 2 ? chunk_.size() : 0);
  }
}

TEST_F(StageServerTest, FirstNodeOfAStarSendsToAllAndStagesNothingWithoutATag) {
  Send(0, ForwardedStageRequest{.stage = MakeRequest(0), .hops = {{1, 11}, {2, 12}}, .is_star = true});
  EXPECT_EQ(GetForwardedSize(0), 2 * chunk_.size());
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(GetStagedSize(node), node == 0 ? 0 : chunk_.size());
}

TEST_F(StageServerTest, DamagedChunksAndUnknownNodesAreRefusedUnderTheTagOfTheHop) {
  ForwardedStageRequest damaged{MakeRequest(0), {{1, 11}}};
  damaged.stage.chunk.crc32c ^= 1;
  for (const auto& request : {damaged, {MakeRequest(0), {{0, 11}}}, {MakeRequest(0), {{1000, 11}}}}) {
    cluster_.SendRequest(0, request);
    const ReplyHeader header = cluster_.AwaitReply<StageReply>().value().header;
    EXPECT_EQ(header.tag, 11);
    EXPECT_EQ(header.code, ReplyCode::kInterrupted);
  }
  EXPECT_EQ(GetForwardedSize(0), 0);
}

TEST_F(StageServerTest, ChunksThatWaitForOnePeerAreBounded) {
  cluster_.SetExtraDelay(
      [](const Message& message) { return std::holds_alternative<ForwardedStageRequest>(message) ? 1s : 0s; });
  ForwardedStageRequest request{MakeRequest(0), {{1, 0}}};
  request.stage.chunk = MakeChunk(Bytes::FromString(std::string(kMaxChunkSize, 'x')));
  for (const size_t expected_count : {24, 48}) {
    for (int count = 0; count < 30; ++count) Send(0, request);
    EXPECT_EQ(GetForwardedSize(0), expected_count * kMaxChunkSize);
    cluster_.RunFor(1s);
  }
}

TEST_F(StageServerTest, CopiesStagedBytesOrReportsThatTheyAreMissing) {
  const ForwardedStageRequest copy{.stage = MakeSizeQuery({}, kBlob), .hops = {{1, 11}}, .copy_length = 3};
  cluster_.SendRequest(0, copy);
  EXPECT_EQ(cluster_.AwaitReply<PayloadReply>().value().header.code, ReplyCode::kPayloadMissing);
  Send(0, MakeRequest(10));
  Send(0, copy);
  EXPECT_EQ(GetStagedSize(1), 3);
}

TEST_F(StageServerTest, BlobOfAClosedClientIsDeletedEvenIfItsChunkArrivesLater) {
  cluster_.DisconnectClient(1, StatusCode::kIoError);
  Send(0, ForwardedStageRequest{MakeRequest(10), {{1, 11}}});
  cluster_.DisconnectClient(0, StatusCode::kIoError);
  ASSERT_EQ(GetStagedSize(1), chunk_.size());
  WaitForRelease();
  EXPECT_EQ(GetStagedSize(0), 0);
  EXPECT_EQ(GetStagedSize(1), 0);
}

TEST_F(StageServerTest, BlobOutlivesATimeoutAndAReconnection) {
  Send(0, ForwardedStageRequest{MakeRequest(10), {{1, 11}}});
  cluster_.DisconnectClient(0, StatusCode::kUnavailable);
  cluster_.DisconnectClient(1, StatusCode::kIoError);
  Send(1, MakeSizeQuery({}, kBlob));
  WaitForRelease();
  EXPECT_EQ(GetStagedSize(0), chunk_.size());
  EXPECT_EQ(GetStagedSize(1), chunk_.size());
}

TEST_F(StageServerTest, ChunkThatArrivesAfterTheDiscardIsNotStaged) {
  Send(1, MakeDiscardRequest({}, kBlob));
  Send(0, ForwardedStageRequest{MakeRequest(10), {{1, 11}}});
  EXPECT_EQ(GetStagedSize(1), 0);
}

TEST_F(StageServerTest, DiscardDeletesACompleteBlobWithoutAQuorum) {
  StageRequest request = MakeRequest(10);
  request.digest = {chunk_.size(), chunk_.crc32c};
  Send(1, request);
  ASSERT_TRUE(cluster_.GetStore(1).HasCompleteBlob(0, kBlob));
  for (const NodeId node : {0, 2}) cluster_.Crash(node);
  Send(1, MakeDiscardRequest({}, kBlob));
  cluster_.GetStore(1).RunBackgroundWork();
  EXPECT_FALSE(cluster_.GetStore(1).HasCompleteBlob(0, kBlob));
}

}  // namespace
}  // namespace kaskade
