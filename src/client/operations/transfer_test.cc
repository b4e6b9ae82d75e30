#include <array>
#include <deque>
#include <map>

#include "map/ballot.h"
#include "support/client/transfer_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each test runs with and without forwarding.
class UploadTest : public UploadFixture, public testing::WithParamInterface<bool> {
 protected:
  UploadTest() { options_.forwards_uploads = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, UploadTest, testing::Bool());

class FanOutTest : public UploadFixture {
 protected:
  FanOutTest() { options_.forwards_uploads = false; }
};

TEST_P(UploadTest, StreamsAnySplitOfAnySize) {
  for (const size_t size : {0U, kInlineLimit, kInlineLimit + 1, kChunkSize, kChunkSize + 1, 5 * kChunkSize}) {
    for (const size_t piece_size : {1U, kChunkSize, 3 * kChunkSize - 1}) {
      staged_.clear();
      const std::string payload = MakePayload(size);
      const std::shared_ptr<Upload> upload = client_->StartUpload("key");
      for (size_t offset = 0; offset < size; offset += piece_size) {
        std::optional<Status> written;
        upload->Write(Bytes::Copy(payload.substr(offset, piece_size)), StoreIn(written));
        while (!written) StageChunks();
        ASSERT_TRUE(written->ok());
      }
      result_.reset();
      upload->Finish({}, StoreIn(result_));
      const WriteRequest write = StageUntilWrite();
      EXPECT_EQ(write.digest, (BlobDigest{size, ComputeCrc32c(payload)}));
      EXPECT_EQ(size <= kInlineLimit ? write.payload.value().view() : staged_[2], payload);
      Deliver(0, WriteReply{.header = MakeHeader(write.header.tag)});
      EXPECT_TRUE(result_.value().ok());
    }
  }
}

TEST_P(UploadTest, PrepareStagesEverythingButOnlyFinishWrites) {
  for (const size_t size : {kInlineLimit, kInlineLimit + 1, kChunkSize}) {
    staged_.clear();
    const std::string payload = MakePayload(size);
    const std::shared_ptr<Upload> upload = client_->StartUpload("key");
    std::optional<Status> status;
    upload->Write(Bytes::Copy(payload), StoreIn(status));
    while (!status) StageChunks();
    status.reset();
    upload->Prepare(StoreIn(status));
    while (!status) StageChunks();
    ASSERT_TRUE(status->ok());
    EXPECT_EQ(staged_[2], size <= kInlineLimit ? "" : payload);
    AdvanceTime(1s);
    EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());

    result_.reset();
    upload->Finish({}, StoreIn(result_));
    EXPECT_THAT(TakeRequests<StageRequest>(), IsEmpty());
    const WriteRequest write = StageUntilWrite();
    EXPECT_EQ(write.digest, (BlobDigest{size, ComputeCrc32c(payload)}));
    Deliver(0, WriteReply{.header = MakeHeader(write.header.tag)});
    EXPECT_TRUE(result_.value().ok());
  }
}

TEST_P(UploadTest, WriteOfUnknownOutcomeWaitsForAHolderThatIsDown) {
  StartPut();
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag, ReplyCode::kInterrupted)});
  NodeChange holder{2, map_.nodes[2]};
  holder.record.up = false;
  Deliver(4, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch + 1, .nodes = {holder}}));
  const TimePoint return_time = clock_.now + 5 * options_.refusal_timeout;
  while (!result_) {
    AdvanceTime(10ms);
    const ReplyCode code = clock_.now < return_time ? ReplyCode::kPayloadMissing : ReplyCode::kOk;
    for (const auto& [node, write] : TakeRequests<WriteRequest>()) {
      Deliver(node, WriteReply{.header = MakeHeader(write.header.tag, code)});
    }
  }
  EXPECT_TRUE(result_->ok());
}

TEST_P(UploadTest, WriteOfUnknownOutcomeIsAbandonedIfItsHoldersAreUp) {
  StartPut();
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag, ReplyCode::kInterrupted)});
  bool is_abandoned = false;
  for (const TimePoint end_time = clock_.now + 2 * options_.refusal_timeout; clock_.now < end_time && !is_abandoned;) {
    AdvanceTime(10ms);
    for (const auto& [node, write] : TakeRequests<WriteRequest>()) {
      is_abandoned |= write.abandon;
      Deliver(node, WriteReply{.header = MakeHeader(write.header.tag, ReplyCode::kPayloadMissing)});
    }
  }
  EXPECT_TRUE(is_abandoned);
}

TEST_P(UploadTest, GroupSettlesInterruptedWriteOnFullDisks) {
  map_.settings.SetVersion(ClusterVersion::kServersAfter030);
  StartClient();
  StartPut();
  const TimePoint start_time = clock_.now;
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag, ReplyCode::kInterrupted)});
  while (!result_) {
    AdvanceTime(10ms);
    for (const auto& [node, write] : TakeRequests<WriteRequest>()) {
      EXPECT_EQ(write.lacks_space.has_value(), write.abandon);
      const ReplyCode code = write.abandon ? ReplyCode::kOk : ReplyCode::kNoSpace;
      Deliver(node, WriteReply{MakeHeader(write.header.tag, code), StatusCode::kUnavailable});
    }
  }
  EXPECT_EQ(result_->code(), StatusCode::kNoSpace);
  EXPECT_LT(clock_.now - start_time, 2 * options_.refusal_timeout);
}

TEST_P(UploadTest, PutUploadsAgainUnderANewIdIfItsBlobHasExpired) {
  StartPut();
  const WriteRequest expired = StageUntilWrite();
  staged_.clear();
  Deliver(0, WriteReply{.header = MakeHeader(expired.header.tag), .result = StatusCode::kCancelled});
  ASSERT_FALSE(result_);
  EXPECT_NE(StageUntilWrite().request, expired.request);
  EXPECT_EQ(staged_[0], payload_);
}

TEST_F(FanOutTest, DropsTheLastSpareAtOnceIfItHasLeftTheGroup) {
  map_.nodes[1].up = false;
  StartClient();
  payload_ = MakePayload(kChunkSize);
  StartPut();
  GroupRow row = MakeRow(kEpoch, 0);
  row.version = RowVersion(kEpoch + 1);
  row.voters = {MakeMember(0)};  // The write would wait for the copy to a new voter.
  const auto requests = TakeRequests<StageRequest>();
  ASSERT_THAT(GetNodes(requests), ElementsAre(0, 2));
  Deliver(0, StageReply{MakeHeader(requests[0].request.header.tag), kChunkSize});
  Deliver(2, StageReply{MakeHeader(requests[1].request.header.tag, ReplyCode::kNotServing, row)});
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0));
}

TEST_F(FanOutTest, AwaitsTheLastSpareAfterAChunkThatWasSlowForBothHolders) {
  map_.nodes[1].up = false;
  StartClient();
  payload_ = MakePayload(kChunkSize);
  StartPut();
  const auto requests = TakeRequests<StageRequest>();
  ASSERT_THAT(GetNodes(requests), ElementsAre(0, 2));
  for (const TimePoint end_time = clock_.now + 10s; clock_.now < end_time; AdvanceTime(10ms)) {
    network_.bulk_progress.send_time = clock_.now;
    for (const NodeId node : {0, 2}) AnswerPings(node);
  }
  Deliver(0, StageReply{MakeHeader(requests[0].request.header.tag), kChunkSize});
  EXPECT_THAT(TakeRequests<WriteRequest>(), testing::IsEmpty());
  Deliver(2, StageReply{MakeHeader(requests[1].request.header.tag), kChunkSize});
  EXPECT_THAT(TakeRequests<WriteRequest>().at(0).request.blob_holders, testing::UnorderedElementsAre(0, 2));
}

TEST_F(FanOutTest, FailedCopiesDoNotPostponeTheChunksOfTheirSource) {
  options_.min_backoff = options_.max_backoff = 4s;
  map_.nodes[1].up = map_.nodes[2].up = false;
  StartClient();
  payload_ = MakePayload(100 * kChunkSize);
  StartPut();
  StageFor(5ms);
  for (const NodeId node : {1, 2}) SetNodeUp(node, true);
  TakeRequests<StageRequest>();
  // Node 0 has lost the staged bytes, and only its reply to a chunk can tell the upload so.
  bool has_repeated_chunk = false;
  for (const TimePoint end_time = clock_.now + 9s; clock_.now < end_time; AdvanceTime(1ms)) {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      Deliver(node, PayloadReply{MakeHeader(request.header.tag, ReplyCode::kPayloadMissing)});
    }
    for (const auto& [node, request] : TakeRequests<StageRequest>()) {
      has_repeated_chunk |= node == 0 && request.chunk.size() != 0;
      if (node != 0) Deliver(node, StageReply{MakeHeader(request.header.tag), 0});
    }
  }
  EXPECT_TRUE(has_repeated_chunk);
}

TEST_P(UploadTest, WindowBoundsUnacknowledgedBytes) {
  silent_nodes_ = {0, 1, 2};
  const std::shared_ptr<Upload> upload = client_->StartUpload("key");
  std::optional<Status> written;
  upload->Write(Bytes::Copy(payload_), StoreIn(written));
  StageChunks();
  EXPECT_FALSE(written);
  EXPECT_EQ(sent_sizes_[0], options_.window_chunks * kChunkSize);
}

TEST_F(FanOutTest, EachReplyReleasesOneChunk) {
  StartPut();
  const auto first = TakeRequests<StageRequest>();
  for (const auto& [node, request] : first) {
    if (request.offset == 0) Deliver(node, StageReply{MakeHeader(request.header.tag), 2 * uint64_t{kChunkSize}});
  }
  EXPECT_THAT(GetNodes(TakeRequests<StageRequest>()), ElementsAre(0, 1, 2));
}

TEST_P(UploadTest, DropsSilentHolderWithoutRestarting) {
  StartPut();
  StageChunks();
  silent_nodes_ = {0};
  const TimePoint start_time = clock_.now;
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(1, 2));
  EXPECT_LT(clock_.now - start_time, 2 * options_.lag_timeout);
  EXPECT_EQ(staged_[1], payload_);
  EXPECT_EQ(sent_sizes_[1], payload_.size());
}

TEST_P(UploadTest, DropsDisconnectedHolderAtOnce) {
  StartPut();
  StageChunks();
  silent_nodes_ = {1};
  Disconnect(1);
  const TimePoint start_time = clock_.now;
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 2));
  EXPECT_LT(clock_.now - start_time, 20ms);
}

TEST_P(UploadTest, GoesOnWithOneHolder) {
  StartPut();
  silent_nodes_ = {0, 1};
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(2));
}

TEST_P(UploadTest, PutStagesItsBytesAgainIfItsOnlyHolderFailsDuringTheWrite) {
  StartPut();
  silent_nodes_ = {0, 1};
  const WriteRequest first = StageUntilWrite();
  ASSERT_THAT(first.blob_holders, ElementsAre(2));
  silent_nodes_ = {2};
  StageFor(8s);
  EXPECT_EQ(staged_[0], payload_);
  EXPECT_EQ(staged_[1], payload_);
  TakeRequests<WriteRequest>();
  const WriteRequest retry = StageUntilWrite();
  EXPECT_EQ(retry.request, first.request);
  EXPECT_EQ(retry.issued_unix_us, first.issued_unix_us);
  EXPECT_THAT(retry.blob_holders, testing::IsSupersetOf({0, 1}));
}

TEST_P(UploadTest, WriteWaitsForASecondVoterThatAnswersPings) {
  SetNodeUp(0, false);
  hung_nodes_ = {1};
  StartPut();
  StageFor(5s);
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  hung_nodes_.clear();
  EXPECT_THAT(StageUntilWrite().blob_holders, testing::UnorderedElementsAre(1, 2));
}

TEST_P(UploadTest, WriteStartsOnceTwoNewVotersHoldTheBlob) {
  ASSERT_TRUE(WritePayload().ok());
  std::optional<Status> prepared;
  upload_->Prepare(StoreIn(prepared));
  while (!prepared) StageChunks();
  GroupRow row = MakeRow(kEpoch + 1, 3);
  row.primary = MakeMember(3);
  row.voters = {MakeMember(3), MakeMember(4), MakeMember(5)};
  Deliver(5, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch + 1, .rows = {{0, row}}}));
  upload_->Finish({}, StoreIn(result_));
  const TargetSet holders = StageUntilWrite().blob_holders;
  EXPECT_GE(std::ranges::count_if(holders, [&](NodeId node) { return node >= 3 && staged_[node] == written_; }), 2);
}

TEST_P(UploadTest, ResumesAfterAllConnectionsAreReset) {
  StartPut();
  StageChunks();
  StageChunks();
  TakeRequests<StageRequest>();
  TakeRequests<ForwardedStageRequest>();
  network_.unconnected_peers = {MakeNodePeer(0), MakeNodePeer(1), MakeNodePeer(2)};
  for (const NodeId node : {0, 1, 2}) Disconnect(node);
  network_.unconnected_peers.clear();
  StageUntilWrite();
  EXPECT_EQ(staged_[0], payload_);
  EXPECT_EQ(sent_sizes_[0], payload_.size());
}

TEST_P(UploadTest, PutRestartsIfEveryHolderLosesItsBytes) {
  StartPut();
  StageChunks();
  StageChunks();
  staged_.clear();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
  EXPECT_EQ(staged_[0], payload_);
}

TEST_P(UploadTest, PutRestartsAfterProgressForLongerThanItsTimeout) {
  options_.client.timeout = 50ms;
  StartClient();
  payload_ = MakePayload(300 * kChunkSize);
  StartPut();
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    StageFor(2 * options_.client.timeout);
    ASSERT_THAT(staged_[0], testing::SizeIs(testing::Gt(kChunkSize)));
    staged_.clear();
  }
  StageUntilWrite();
  EXPECT_EQ(staged_[0], payload_);
}

TEST_P(UploadTest, PutWithoutProgressEndsAtItsTimeout) {
  options_.client.timeout = 1s;
  StartClient();
  silent_nodes_ = {0, 1, 2};
  StartPut();
  StageFor(options_.client.timeout + 10ms);
  EXPECT_EQ(result_.value().code(), StatusCode::kUnavailable);
}

TEST_P(UploadTest, NeitherRepeatsNorTimesOutWhileBytesMove) {
  silent_nodes_ = {0, 1, 2};
  StartPut();
  StageChunks();
  const size_t first_window_size = client_sent_size_;
  for (const TimePoint end_time = clock_.now + 2 * options_.client.timeout; clock_.now < end_time;) {
    network_.bulk_progress = {.send_time = clock_.now, .unacknowledged_size = 1};
    AdvanceTime(100ms);
  }
  StageChunks();
  EXPECT_EQ(client_sent_size_, first_window_size);
  ASSERT_FALSE(result_);
  AdvanceTime(options_.client.timeout + 1s);
  EXPECT_EQ(result_.value().code(), StatusCode::kUnavailable);
}

TEST_F(UploadFixture, PausedUploadRefillsEachHolderSoonAfterItsCrash) {
  ASSERT_TRUE(WritePayload().ok());
  StageFor(100ms);
  for (NodeId node = 0; node < 3; ++node) {
    staged_[node].clear();
    Disconnect(node);
    StageFor(options_.blob_keep_alive_interval / 4);
    EXPECT_FALSE(staged_[node].empty());
  }
  ExpectCompleteUpload(2);
}

TEST_F(UploadFixture, GoesAroundASlowForwarderWithoutCredit) {
  options_.hedge_percent = 0;
  StartClient();
  const auto put_while_slow = [&](NodeId slow_node) {
    staged_.clear();
    result_.reset();
    silent_nodes_ = {slow_node};
    StartPut();
    std::vector<SentRequest<WriteRequest>> writes;
    for (int step = 0; step < 1000 && writes.empty(); ++step) {
      network_.bulk_progress.send_time = clock_.now;
      StageChunks();
      writes = TakeRequests<WriteRequest>();
    }
    ASSERT_FALSE(writes.empty());
    Deliver(0, WriteReply{.header = MakeHeader(writes[0].request.header.tag)});
    silent_nodes_.clear();
    StageFor(2s);
  };
  // The first put spends all credit.
  for (int count = 0; count < 3; ++count) put_while_slow(0);
}

TEST_F(FanOutTest, CountsRepliesThatArriveAfterARepetition) {
  payload_ = MakePayload(kChunkSize);
  StartPut();
  const auto requests = TakeRequests<StageRequest>();
  AdvanceTime(10s);
  for (const auto& [node, request] : requests) Deliver(node, StageReply{MakeHeader(request.header.tag), kChunkSize});
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), testing::Contains(0));
}

TEST_P(UploadTest, OneFullDiskIsSkipped) {
  full_nodes_ = {2};
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1));
}

TEST_P(UploadTest, FullDisksFailThePut) {
  full_nodes_ = {0, 1, 2};
  StartPut();
  for (int step = 0; step < 5000; ++step) StageChunks();
  EXPECT_EQ(result_.value().code(), StatusCode::kNoSpace);
}

TEST_P(UploadTest, TwoFullDisksFailThePutBeforeItsWrite) {
  full_nodes_ = {1, 2};
  StartPut();
  StageFor(options_.refusal_timeout + 1s);
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  EXPECT_EQ(result_.value().code(), StatusCode::kNoSpace);
}

TEST_P(UploadTest, IdleUploadOutlivesTimeoutAndAbandonedUploadWritesNothing) {
  for (int index = 0; index < 2; ++index) {
    const TimePoint start_time = clock_.now;
    EXPECT_TRUE(WritePayload().ok());
    EXPECT_LE(clock_.now - start_time, 20ms);
    StageFor(10ms);
    AdvanceTime(2 * options_.client.timeout);
  }
  upload_.reset();
  StageChunks();
  EXPECT_THAT(staged_, testing::Each(testing::Pair(testing::_, IsEmpty())));
  AdvanceTime(10s);
  EXPECT_THAT(network_.messages, IsEmpty());
}

TEST_P(UploadTest, SurvivesWhenEachVoterInTurnLosesItsBytes) {
  ASSERT_TRUE(WritePayload().ok());
  for (const NodeId node : {0, 1, 2, 0}) {
    SetNodeUp(node, false);
    staged_.erase(node);
    const Status status = WritePayload();
    ASSERT_TRUE(status.ok()) << node << ": " << status.message();
    SetNodeUp(node, true);
  }
  StageFor(1s);
  ExpectCompleteUpload(0);
}

TEST_P(UploadTest, IdleUploadFindsAndReplacesLostBytes) {
  ASSERT_TRUE(WritePayload().ok());
  for (const NodeId node : {0, 1, 2}) {
    StageFor(10ms);
    staged_.erase(node);
    StageFor(options_.blob_keep_alive_interval + 100ms);
  }
  ExpectCompleteUpload(0);
}

TEST_P(UploadTest, CopiesOnlyTheBytesThatARestartedVoterMissed) {
  ASSERT_TRUE(WritePayload().ok());
  StageFor(10ms);
  SetNodeUp(1, false);
  ASSERT_TRUE(WritePayload().ok());
  sent_sizes_.clear();
  SetNodeUp(1, true);
  StageFor(1s);
  EXPECT_LE(sent_sizes_[1], payload_.size());
  ExpectCompleteUpload(1);
}

TEST_P(UploadTest, WaitsForARestartingVoterIfTheOthersLoseTheirBytes) {
  ASSERT_TRUE(WritePayload().ok());
  StageFor(10ms);
  SetNodeUp(0, false);
  staged_.erase(1);
  staged_.erase(2);
  StageFor(2 * options_.blob_keep_alive_interval);
  SetNodeUp(0, true);
  ASSERT_TRUE(WritePayload().ok());
  ExpectCompleteUpload(0);
}

TEST_P(UploadTest, SurvivesTheDeathOfItsOnlyHolderWhileAnotherRestarts) {
  for (const bool is_finishing : {false, true}) {
    SCOPED_TRACE(is_finishing);
    upload_.reset();
    written_.clear();
    StageFor(10ms);
    staged_.clear();
    SetNodeUp(0, false);
    ASSERT_TRUE(WritePayload().ok());
    SetNodeUp(1, false);
    std::optional<Status> written;
    upload_->Write(Bytes::Copy(payload_), StoreIn(written));
    written_ += payload_;
    if (is_finishing) upload_->Finish({}, StoreIn(result_));
    StageFor(2s);
    SetNodeUp(2, false);
    staged_.erase(2);
    for (const NodeId node : {2, 0, 1}) {
      StageFor(1s);
      SetNodeUp(node, true);
    }
    StageFor(2s);
    ASSERT_TRUE(written.value().ok()) << written->message();
    if (!is_finishing) upload_->Finish({}, StoreIn(result_));
    Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag)});
    EXPECT_TRUE(std::exchange(result_, {}).value().ok());
    EXPECT_TRUE(staged_[1] == written_);
  }
}

TEST_P(UploadTest, GoesOnWithTheOnlyReachableHolderBeforeItsTimeout) {
  silent_nodes_ = {0, 1};
  ASSERT_TRUE(WritePayload().ok());
  ExpectCompleteUpload(2);
}

TEST_P(UploadTest, FailsIfOnlyOneDiskHasSpace) {
  ASSERT_TRUE(WritePayload().ok());
  full_nodes_ = {0, 2};
  const TimePoint start_time = clock_.now;
  EXPECT_EQ(WritePayload().code(), StatusCode::kNoSpace);
  EXPECT_LT(clock_.now - start_time, 2 * options_.refusal_timeout);
}

TEST_P(UploadTest, FailsIfEveryVoterLosesItsBytes) {
  ASSERT_TRUE(WritePayload().ok());
  StageFor(10ms);
  staged_.clear();
  const TimePoint start_time = clock_.now;
  EXPECT_EQ(WritePayload().code(), StatusCode::kUnavailable);
  EXPECT_LT(clock_.now - start_time, 1s);
}

TEST_F(FanOutTest, SilentPrimaryCostsOnePingAndIsReplacedBeforeTheWrite) {
  map_.epoch = kFirstBallotEpoch;
  map_.groups = {MakeRow(kFirstBallotEpoch, 0)};
  StartClient();
  payload_ = MakePayload(100 * kChunkSize);
  silent_nodes_ = {0};
  StartPut();
  StageFor(GetProbeTime());
  EXPECT_GT(staged_[1].size(), options_.window_chunks * kChunkSize);
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  const auto hints = TakeRequests<SuspicionHint>();
  ASSERT_EQ(hints.size(), 1);
  EXPECT_EQ(hints[0].request.node, 0);
}

TEST_F(FanOutTest, WaitsForALateHolderThatAnswersPings) {
  silent_nodes_ = {0};
  StartPut();
  for (int step = 0; step < 50; ++step) {
    StageChunks();
    AnswerPings(0);
  }
  EXPECT_EQ(staged_[1].size(), options_.window_chunks * kChunkSize);
  EXPECT_THAT(TakeRequests<SuspicionHint>(), IsEmpty());
}

class DownloadTest : public TransferFixture {
 protected:
  DownloadTest() {
    record_.blob = RequestId{1, 1};
    options_.read_hedge_delay.min = options_.read_hedge_delay.initial;  // The scripted replies take no time.
  }

  // Answers the pending PayloadRequests from `copies_`, and lets a millisecond pass.
  void ServeChunks() {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      if (!copies_.contains(node)) continue;
      served_size_ += request.length;
      Deliver(node, PayloadReply{MakeHeader(request.header.tag),
                                 MakeChunk(copies_[node].substr(request.offset, request.length))});
    }
    for (const auto& [node, copy] : copies_) AnswerPings(node);
    AdvanceTime(1ms);
  }

  // Refuses the pending PayloadRequests with the code of their node, and answers reads with `record`.
  void RefuseChunks(const std::array<ReplyCode, 3>& codes, const ObjectRecord& record) {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      Deliver(node, PayloadReply{MakeHeader(request.header.tag, codes.at(node))});
    }
    AnswerReads(record);
    AdvanceTime(1ms);
  }

  void StartGet() {
    client_->Get("key", {}, StoreIn(result_));
    AnswerReads(record_, payload_.substr(0, kChunkSize));
  }

  std::string payload_ = MakePayload(10 * kChunkSize + 3);
  ObjectRecord record_ = MakeRecord(5, payload_);
  std::map<NodeId, std::string> copies_ = {{0, payload_}, {1, payload_}, {2, payload_}};
  size_t served_size_ = kChunkSize;
  std::optional<Result<Object>> result_;
};

TEST_F(DownloadTest, FailsOverAtTheCurrentOffset) {
  StartGet();
  ServeChunks();
  copies_.erase(0);
  Disconnect(0);
  ServeChunks();
  copies_.erase(1);
  while (!result_) ServeChunks();
  EXPECT_EQ((*result_)->data.view(), payload_);
  EXPECT_EQ(served_size_, payload_.size());
}

TEST_F(DownloadTest, StaysWithASourceThatIsBusyWithOtherTransfers) {
  StartGet();
  TakeRequests<PayloadRequest>();
  const auto answer_pings_for = [&](Duration duration) {
    for (const TimePoint end_time = clock_.now + duration; clock_.now < end_time; AdvanceTime(1ms)) AnswerPings(0);
  };
  for (int step = 0; step < 8; ++step) {
    answer_pings_for(options_.lag_timeout / 2);
    Deliver(0, PayloadReply{MakeHeader(/*tag=*/1)});
  }
  EXPECT_THAT(TakeRequests<PayloadRequest>(), IsEmpty());
  answer_pings_for(options_.lag_timeout / 2);
  Deliver(0, PayloadReply{});  // A reply to a keep-alive request is no progress.
  answer_pings_for(options_.lag_timeout / 2 + 1ms);
  EXPECT_THAT(GetNodes(TakeRequests<PayloadRequest>()), ElementsAre(1, 1));
}

TEST_F(DownloadTest, LeavesASilentSourceAfterOnePing) {
  StartGet();
  TakeRequests<PayloadRequest>();
  AdvanceTime(GetProbeTime());
  AnswerPings(1);
  AdvanceTime(GetProbeTime());
  EXPECT_THAT(GetNodes(TakeRequests<PayloadRequest>()), ElementsAre(1, 1));
}

TEST_F(DownloadTest, StaysWithItsSourceWhileAllPingsAreLate) {
  StartGet();
  TakeRequests<PayloadRequest>();
  AdvanceTime(options_.lag_timeout - 1ms);
  EXPECT_THAT(TakeRequests<PayloadRequest>(), IsEmpty());
}

TEST_F(DownloadTest, SlowLinkCarriesLittleMoreThanTheObject) {
  payload_ = MakePayload(100 * kChunkSize);
  record_ = MakeRecord(5, payload_);
  record_.blob = RequestId{1, 1};
  StartGet();
  std::deque<SentRequest<PayloadRequest>> link;
  while (!result_) {
    AdvanceTime(3 * options_.lag_timeout);
    std::ranges::copy(TakeRequests<PayloadRequest>(), std::back_inserter(link));
    std::erase_if(link, [](const auto& sent) { return sent.request.header.tag == 0; });
    const auto [node, request] = link.at(0);
    link.pop_front();
    served_size_ += request.length;
    Deliver(node,
            PayloadReply{MakeHeader(request.header.tag), MakeChunk(payload_.substr(request.offset, request.length))});
  }
  EXPECT_EQ((*result_)->data.view(), payload_);
  EXPECT_LE(served_size_, payload_.size() * 11 / 10);
}

TEST_F(DownloadTest, ReturnsToTheLastHolderOfAReplacedBlobAfterItsPingWasLate) {
  StartGet();
  for (const TimePoint end_time = clock_.now + 3s; clock_.now < end_time; AdvanceTime(1ms)) {
    for (const NodeId node : {1, 2}) AnswerPings(node);
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      if (node != 0) Deliver(node, PayloadReply{MakeHeader(request.header.tag, ReplyCode::kPayloadMissing)});
    }
    AnswerReads(MakeRecord(6, "newer"));
  }
  copies_ = {{0, payload_}};
  while (!result_) ServeChunks();
  ASSERT_TRUE(result_->ok());
  EXPECT_EQ((*result_)->data.view(), payload_);
}

TEST_F(DownloadTest, KeepsItsBlobAliveOnAllHoldersWhileTheReaderPauses) {
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerReads(record_, payload_.substr(0, kChunkSize));
  ServeChunks();
  for (int step = 0; step < 5; ++step) {
    AdvanceTime(options_.blob_keep_alive_interval + 10ms);
    const auto requests = TakeRequests<PayloadRequest>();
    ASSERT_THAT(GetNodes(requests), ElementsAre(0, 1, 2));
    EXPECT_EQ(requests[2].request.blob, record_.blob);
  }
  download.reset();
  AdvanceTime(2 * options_.blob_keep_alive_interval);
  EXPECT_THAT(TakeRequests<PayloadRequest>(), IsEmpty());
}

TEST_F(DownloadTest, LostReplyAfterManyRefusedRoundsCostsSeconds) {
  StartGet();
  for (const TimePoint end_time = clock_.now + 10s; clock_.now < end_time; AdvanceTime(1ms)) {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      Deliver(node, PayloadReply{MakeHeader(request.header.tag, ReplyCode::kPayloadMissing)});
    }
  }
  while (!result_ && TakeRequests<PayloadRequest>().empty()) AdvanceTime(1ms);
  const TimePoint loss_time = clock_.now;
  while (!result_) ServeChunks();
  ASSERT_TRUE(result_->ok());
  EXPECT_LT(clock_.now - loss_time, 6s);
}

TEST_F(DownloadTest, GetRestartsAfterProgressForLongerThanItsTimeout) {
  options_.client.timeout = 50ms;
  StartClient();
  payload_ = MakePayload(300 * kChunkSize);
  record_.size = payload_.size();
  copies_ = {{0, payload_}};
  StartGet();
  for (int step = 0; step < 100; ++step) ServeChunks();
  while (!result_) {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      Deliver(node, PayloadReply{MakeHeader(request.header.tag, ReplyCode::kPayloadMissing)});
    }
    AdvanceTime(1ms);
    AnswerReads(MakeRecord(6, "newer"), "newer");
  }
  ASSERT_TRUE(result_->ok()) << result_->status().message();
  EXPECT_EQ((*result_)->data.view(), "newer");
}

TEST_F(DownloadTest, AcceptsTheLateReplyToAnyRequest) {
  payload_ = MakePayload(2 * kChunkSize);
  record_.size = payload_.size();
  record_.crc32c = ComputeCrc32c(payload_);
  StartGet();
  AdvanceTime(10s);
  auto requests = TakeRequests<PayloadRequest>();
  std::erase_if(requests, [](const auto& sent) { return sent.request.header.tag == 0 || sent.node != 1; });
  ASSERT_GT(requests.size(), 1);
  Deliver(1, PayloadReply{MakeHeader(requests[0].request.header.tag), MakeChunk(payload_.substr(kChunkSize))});
  EXPECT_EQ(result_.value()->data.view(), payload_);
}

TEST_F(DownloadTest, RepeatsOnlyWithinItsBudgetWhileBytesMove) {
  StartGet();
  size_t request_count = 0;
  for (const TimePoint end_time = clock_.now + 2 * options_.client.timeout; clock_.now < end_time;) {
    network_.bulk_progress.receive_time = clock_.now;
    AdvanceTime(100ms);
    for (const auto& sent : TakeRequests<PayloadRequest>()) request_count += sent.request.header.tag != 0 ? 1 : 0;
  }
  EXPECT_LE(request_count, 2 * options_.window_chunks);
  EXPECT_FALSE(result_);
}

TEST_F(DownloadTest, ReportsALostPayloadOnlyIfEveryHolderLacksIt) {
  using enum ReplyCode;
  for (const ReplyCode code : {kPayloadMissing, kOverloaded}) {
    result_.reset();
    StartGet();
    while (!result_) RefuseChunks({kPayloadMissing, code, kPayloadMissing}, record_);
    EXPECT_EQ(result_->code(), code == kOverloaded ? StatusCode::kUnavailable : StatusCode::kCorrupted);
  }
  map_.nodes[2].up = false;
  StartClient();
  result_.reset();
  StartGet();
  while (!result_) RefuseChunks({kPayloadMissing, kPayloadMissing, kPayloadMissing}, record_);
  EXPECT_EQ(result_->code(), StatusCode::kUnavailable);
}

TEST_F(DownloadTest, ReplacedVersionIsGoneOnlyAfterADelayWhileAHolderBoots) {
  using enum ReplyCode;
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerReads(record_, payload_.substr(0, kChunkSize));
  const TimePoint start_time = clock_.now;
  std::optional<Result<Bytes>> data;
  while (!data || data->ok()) {
    data.reset();
    (*download.value())->Read(StoreIn(data));
    while (!data) RefuseChunks({kPayloadMissing, kNotServing, kPayloadMissing}, MakeRecord(6, "newer"));
  }
  EXPECT_EQ(data->code(), StatusCode::kObjectChanged);
  EXPECT_GE(clock_.now, start_time + 10s);
}

TEST_F(DownloadTest, ReplacedVersionIsNotGoneWhileAHolderIsOverloaded) {
  using enum ReplyCode;
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerReads(record_, payload_.substr(0, kChunkSize));
  std::optional<Result<Bytes>> data;
  for (int index = 0; index < 2; ++index) {
    data.reset();
    (*download.value())->Read(StoreIn(data));
    Poll();
  }
  for (const TimePoint end_time = clock_.now + 20s; clock_.now < end_time;) {
    RefuseChunks({kPayloadMissing, kOverloaded, kPayloadMissing}, MakeRecord(6, "newer"));
  }
  while (!data) ServeChunks();
  EXPECT_TRUE(data->ok());
}

TEST_F(DownloadTest, FindsPayloadOnPastMember) {
  map_.groups[0].past_members = {MakeMember(5)};
  StartClient();
  copies_ = {{5, payload_}};
  StartGet();
  while (!result_) ServeChunks();
  EXPECT_EQ((*result_)->data.view(), payload_);
}

TEST_F(DownloadTest, DamagedChunksAreReportedToTheirSourceAndNeverReturned) {
  StartGet();
  const auto [node, request] = TakeRequests<PayloadRequest>().at(0);
  Chunk chunk = MakeChunk(payload_.substr(request.offset, request.length));
  chunk.data = Bytes::FromString(std::string(request.length, 'x'));
  Deliver(node, PayloadReply{MakeHeader(request.header.tag), chunk});
  const auto reports = TakeRequests<DamageReport>();
  ASSERT_THAT(GetNodes(reports), ElementsAre(node));
  EXPECT_EQ(reports[0].request.blob, record_.blob);
  EXPECT_EQ(reports[0].request.offset, request.offset);
  while (!result_) ServeChunks();
  EXPECT_EQ((*result_)->data.view(), payload_);
}

TEST_F(DownloadTest, WrongWholeChecksumIsRetriedElsewhereAndNeverReturned) {
  copies_[0][100] ^= 1;
  StartGet();
  while (!result_) ServeChunks();
  EXPECT_EQ((*result_)->data.view(), payload_);

  copies_[1] = copies_[2] = copies_[0];
  result_.reset();
  StartGet();
  while (!result_) ServeChunks();
  EXPECT_EQ(result_->code(), StatusCode::kCorrupted);
}

TEST_F(DownloadTest, ReadsAheadByOneWindowAndReportsReplacement) {
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerReads(record_, payload_.substr(0, kChunkSize));
  for (int step = 0; step < 20; ++step) ServeChunks();
  EXPECT_EQ(served_size_, options_.window_chunks * kChunkSize);

  std::optional<Result<Bytes>> data;
  while (!data || data->ok()) {
    data.reset();
    (*download.value())->Read(StoreIn(data));
    while (!data) {
      for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
        Deliver(node, PayloadReply{MakeHeader(request.header.tag, ReplyCode::kPayloadMissing)});
      }
      AnswerReads(MakeRecord(6, "newer"));
    }
  }
  EXPECT_EQ(data->code(), StatusCode::kObjectChanged);
}

}  // namespace
}  // namespace kaskade
