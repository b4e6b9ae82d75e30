#include "map/ballot.h"
#include "support/client/transfer_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

bool IsForwarded(const std::pair<PeerId, Message>& sent) {
  return std::holds_alternative<ForwardedStageRequest>(sent.second);
}

class ForwardingTest : public UploadFixture {
 protected:
  ForwardingTest() { payload_ = MakePayload(20 * kChunkSize); }

  size_t GetWindowSize() const { return size_t{options_.window_chunks} * kChunkSize; }
};

TEST_F(ForwardingTest, ClientAndEachForwarderSendEachByteOnce) {
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
  EXPECT_EQ(client_sent_size_, payload_.size());
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(sent_sizes_[node], payload_.size());
}

TEST_F(ForwardingTest, OneChunkTakesOneHop) {
  payload_ = MakePayload(kChunkSize);
  cut_links_ = {{1, 2}};
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
  EXPECT_EQ(client_sent_size_, payload_.size());
}

TEST_F(ForwardingTest, LoneUploadSendsSmallChunksOnlyOnASlowLink) {
  options_.small_chunk_size = kChunkSize / 4;
  options_.window_chunks = 1;
  for (const Duration chunk_time : {1ms, 30ms}) {
    result_.reset();
    StartClient();
    client_->Put("first", Bytes::Copy(payload_), {}, [](const auto&) {});
    for (; TakeRequests<WriteRequest>().empty(); StageChunks()) AdvanceTime(chunk_time);
    staged_.clear();
    StartPut();
    const auto first = std::ranges::find_if(network_.messages, IsForwarded);
    EXPECT_EQ(std::get<ForwardedStageRequest>(first->second).stage.chunk.size(),
              chunk_time == 1ms ? kChunkSize : kChunkSize / 4);
    StageUntilWrite();
    EXPECT_EQ(std::exchange(staged_, {})[2], payload_);
  }
}

TEST_F(ForwardingTest, TimeOfTheLaterHopsDoesNotShrinkTheClientsWindow) {
  options_.window_chunks = 4;
  options_.min_transfer_window_size = kChunkSize;
  StartClient();
  StartPut();
  size_t request_count = 0;
  for (int round = 0; round < 4; ++round) {
    auto requests = TakeRequests<ForwardedStageRequest>();
    request_count = requests.size();
    for (const NodeId node : {0, 1, 2}) {
      for (int step = 0; step < 60; ++step, AdvanceTime(1ms)) {
        for (const NodeId pinged : {0, 1, 2}) AnswerPings(pinged);
      }
      for (const auto& [first_hop, request] : requests) {
        const uint64_t tag = node == 0 ? request.stage.header.tag : request.hops.at(node - 1).tag;
        Deliver(node, StageReply{MakeHeader(tag), request.stage.offset + kChunkSize});
      }
    }
  }
  EXPECT_GE(request_count, 3);
}

TEST_F(ForwardingTest, VoterWithASlowDiskGetsNoChunk) {
  map_.nodes[1].slow = true;
  StartClient();
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 2));
  EXPECT_EQ(sent_sizes_[1], 0);
}

TEST_F(ForwardingTest, VoterWithASlowDiskReplacesAHolderThatFails) {
  map_.nodes[1].slow = true;
  StartClient();
  StartPut();
  StageFor(3ms);
  silent_nodes_ = {2};
  EXPECT_THAT(StageUntilWrite().blob_holders, UnorderedElementsAre(0, 1));
  EXPECT_EQ(staged_[1], payload_);
}

TEST_F(ForwardingTest, NextUploadPrefersAVoterThatIsMarkedSlowToOneThatHasLagged) {
  map_.nodes[1].slow = true;
  StartClient();
  StartPut();
  StageFor(3ms);
  hung_nodes_ = {2};
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag)});
  result_.reset();
  staged_.clear();
  const TimePoint start_time = clock_.now;
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, UnorderedElementsAre(0, 1));
  EXPECT_LT(clock_.now - start_time, options_.lag_timeout);
}

TEST_F(ForwardingTest, TwoVotersWithSlowDisksGetAllChunks) {
  map_.nodes[1].slow = map_.nodes[2].slow = true;
  StartClient();
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
}

TEST_F(ForwardingTest, PutStartsAgainIfTheStoreOfItsOnlyHolderIsReplaced) {
  map_.nodes[1].up = map_.nodes[2].up = false;
  StartClient();
  StartPut();
  StageFor(3ms);
  ASSERT_GT(staged_[0].size(), GetWindowSize());
  silent_nodes_ = {0};
  map_.nodes[0].generation = 2;
  map_.nodes[1].up = map_.nodes[2].up = true;
  map_.groups = {MakeRow(++map_.epoch, 1)};
  map_.groups[0].voters = {MakeMember(1), MakeMember(2)};
  Deliver(5, MakeMapUpdate(map_.MakeSnapshot()));
  EXPECT_THAT(StageUntilWrite().blob_holders, UnorderedElementsAre(1, 2));
  EXPECT_EQ(staged_[1], payload_);
}

class SilentHopTest : public ForwardingTest, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(, SilentHopTest, testing::Values(0, 1, 2));

TEST_P(SilentHopTest, CostsOnePingAndOneWindow) {
  StartPut();
  StageFor(3ms);
  silent_nodes_ = {GetParam()};
  const TimePoint start_time = clock_.now;
  EXPECT_EQ(StageUntilWrite().blob_holders.size(), 2);
  EXPECT_LT(clock_.now - start_time, 2 * GetProbeTime() + 10ms);
  EXPECT_LE(client_sent_size_, payload_.size() + GetWindowSize());
  EXPECT_EQ(staged_[(GetParam() + 1) % 3], payload_);
}

TEST_P(SilentHopTest, NextUploadDoesNotWaitForIt) {
  silent_nodes_ = {GetParam()};
  StartPut();
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag)});
  result_.reset();
  staged_.clear();
  client_sent_size_ = 0;
  const TimePoint start_time = clock_.now;
  StartPut();
  EXPECT_EQ(StageUntilWrite().blob_holders.size(), 2);
  EXPECT_LE(clock_.now - start_time, 11ms);
  EXPECT_EQ(client_sent_size_, payload_.size());
}

TEST_F(ForwardingTest, SilentPrimaryIsReplacedBeforeTheWrite) {
  map_.epoch = kFirstBallotEpoch;
  map_.groups = {MakeRow(kFirstBallotEpoch, 0)};
  StartClient();
  silent_nodes_ = {0};
  StartPut();
  StageFor(2 * GetProbeTime());
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  EXPECT_EQ(TakeRequests<SuspicionHint>().at(0).request.node, 0);
}

TEST_F(ForwardingTest, NothingIsRepeatedWhileAllPingsAreLate) {
  StartPut();
  AdvanceTime(options_.resend_interval);
  EXPECT_EQ(TakeRequests<ForwardedStageRequest>().size(), options_.window_chunks);
  EXPECT_THAT(TakeRequests<StageRequest>(), IsEmpty());
}

TEST_F(ForwardingTest, ChunksBehindASlowLinkAreRepeatedAtMostOnce) {
  StartPut();
  size_t sent_size = 0;
  for (const TimePoint end_time = clock_.now + 20s; clock_.now < end_time; AdvanceTime(10ms)) {
    for (const auto& [node, request] : TakeRequests<ForwardedStageRequest>()) sent_size += request.stage.chunk.size();
    for (const auto& [node, request] : TakeRequests<StageRequest>()) sent_size += request.chunk.size();
    for (const NodeId node : {0, 1, 2}) AnswerPings(node);
  }
  EXPECT_LE(sent_size, 2 * options_.window_chunks * kChunkSize);
}

TEST_F(ForwardingTest, FalseAlarmsRepeatAtMostATenth) {
  payload_ = MakePayload(200 * kChunkSize);
  StartPut();
  // Each window takes long, and the first hop answers its pings only with it.
  while (TakeRequests<WriteRequest>().empty()) {
    const auto first = std::ranges::find_if(network_.messages, IsForwarded);
    const uint64_t first_hop = first != network_.messages.end() ? first->first.id : 0;
    for (int step = 0; step < 40; ++step, AdvanceTime(1ms)) {
      for (const NodeId node : {1, 2}) AnswerPings((first_hop + node) % 3);
    }
    StageChunks();
  }
  EXPECT_LE(client_sent_size_, payload_.size() * 11 / 10 + GetWindowSize());
}

TEST_F(ForwardingTest, ClientServesHoldersThatTheFirstHopDoesNotReach) {
  cut_links_ = {{0, 1}, {0, 2}};
  const TimePoint start_time = clock_.now;
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, UnorderedElementsAre(0, 1, 2));
  EXPECT_LT(clock_.now - start_time, 2 * options_.lag_timeout);
}

TEST_F(ForwardingTest, RefusalToForwardSendsDirectlyAtOnce) {
  StartPut();
  const ForwardedStageRequest request = TakeRequests<ForwardedStageRequest>().at(0).request;
  Deliver(1, StageReply{MakeHeader(request.hops[1].tag, ReplyCode::kInterrupted)});
  EXPECT_THAT(GetNodes(TakeRequests<StageRequest>()), ElementsAre(2, 2));
}

TEST_F(ForwardingTest, ReturningVoterIsFilledByTheOthers) {
  SetNodeUp(1, false);
  ASSERT_TRUE(WritePayload().ok());
  SetNodeUp(1, true);
  StageFor(1s);
  ExpectCompleteUpload(1);
  EXPECT_LE(client_sent_size_, payload_.size() + GetWindowSize());
}

TEST_F(ForwardingTest, VoterThatNoHolderReachesIsFilledThroughTheClient) {
  cut_links_ = {{0, 1}, {1, 2}};
  SetNodeUp(1, false);
  ASSERT_TRUE(WritePayload().ok());
  SetNodeUp(1, true);
  SetNodeUp(2, false);
  ASSERT_TRUE(WritePayload().ok());
  ExpectCompleteUpload(1);
}

TEST_F(ForwardingTest, FirstChunksWaitForTheConnections) {
  network_.unconnected_peers = {MakeNodePeer(1), MakeNodePeer(2)};
  StartPut();
  AdvanceTime(2ms);
  network_.unconnected_peers.clear();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
  EXPECT_EQ(client_sent_size_, payload_.size());
}

TEST_F(ForwardingTest, GoesOnWithoutANodeThatNeverConnects) {
  network_.unconnected_peers = {MakeNodePeer(0)};
  silent_nodes_ = {0};
  const TimePoint start_time = clock_.now;
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(1, 2));
  EXPECT_LT(clock_.now - start_time, 2 * GetProbeTime() + 10ms);
  EXPECT_EQ(client_sent_size_, payload_.size());
}

}  // namespace
}  // namespace kaskade
