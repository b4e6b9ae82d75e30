#include <map>
#include <set>

#include "client/client_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string MakePayload(size_t size) {
  std::string payload;
  for (size_t index = 0; index < size; ++index) payload.push_back(static_cast<char>(index * 7));
  return payload;
}

class UploadTest : public ClientFixture {
 protected:
  // Answers the pending chunks as nodes do, except at `silent_nodes_`, and lets a millisecond pass.
  void StageChunks() {
    for (const auto& [node, request] : TakeRequests<StageRequest>()) {
      sent_sizes_[node] += request.chunk.data.size();
      if (silent_nodes_.contains(node)) continue;
      std::string& staged = staged_[node];
      ReplyCode code = full_nodes_.contains(node) ? ReplyCode::kNoSpace : ReplyCode::kOk;
      if (request.offset > staged.size()) code = code == ReplyCode::kOk ? ReplyCode::kPayloadMissing : code;
      if (code == ReplyCode::kOk && request.offset == staged.size()) staged += request.chunk.data.view();
      Deliver(node, StageReply{.header = MakeHeader(request.header.tag, code), .staged_size = staged.size()});
    }
    AdvanceTime(1ms);
  }

  WriteRequest StageUntilWrite() {
    for (int step = 0; step < 10000; ++step) {
      StageChunks();
      const auto writes = TakeRequests<WriteRequest>();
      if (!writes.empty()) return writes[0].request;
    }
    ADD_FAILURE() << "no WriteRequest";
    return {};
  }

  void StartPut() { client_->Put("key", Bytes::Copy(payload_), {}, StoreIn(result_)); }

  std::string payload_ = MakePayload(10 * kChunkSize + 3);
  std::map<NodeId, std::string> staged_;
  std::map<NodeId, size_t> sent_sizes_;
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> full_nodes_;
  std::optional<Result<Version>> result_;
};

TEST_F(UploadTest, StreamsAnySplitOfAnySize) {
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

TEST_F(UploadTest, WriteOfUnknownOutcomeWaitsForAHolderThatIsDown) {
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

TEST_F(UploadTest, WriteOfUnknownOutcomeIsAbandonedIfItsHoldersAreUp) {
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

TEST_F(UploadTest, PutUploadsAgainUnderANewIdIfItsBlobHasExpired) {
  StartPut();
  const WriteRequest expired = StageUntilWrite();
  staged_.clear();
  Deliver(0, WriteReply{.header = MakeHeader(expired.header.tag), .result = StatusCode::kCancelled});
  ASSERT_FALSE(result_);
  EXPECT_NE(StageUntilWrite().request, expired.request);
  EXPECT_EQ(staged_[0], payload_);
}

TEST_F(UploadTest, DropsTheLastSpareAtOnceIfItHasLeftTheGroup) {
  map_.nodes[1].up = false;
  StartClient();
  payload_ = MakePayload(kChunkSize);
  StartPut();
  GroupRow row = MakeRow(kEpoch, 0);
  row.version = kEpoch + 1;
  row.voters = {MakeMember(0), MakeMember(1), MakeMember(3)};
  const auto requests = TakeRequests<StageRequest>();
  ASSERT_THAT(GetNodes(requests), ElementsAre(0, 2));
  Deliver(0, StageReply{MakeHeader(requests[0].request.header.tag), kChunkSize});
  Deliver(2, StageReply{MakeHeader(requests[1].request.header.tag, ReplyCode::kNotServing, row)});
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0));
}

TEST_F(UploadTest, WindowBoundsUnacknowledgedBytes) {
  silent_nodes_ = {0, 1, 2};
  const std::shared_ptr<Upload> upload = client_->StartUpload("key");
  std::optional<Status> written;
  upload->Write(Bytes::Copy(payload_), StoreIn(written));
  StageChunks();
  EXPECT_FALSE(written);
  EXPECT_EQ(sent_sizes_[0], options_.window_chunks * kChunkSize);
}

TEST_F(UploadTest, EachReplyReleasesOneChunk) {
  StartPut();
  const auto first = TakeRequests<StageRequest>();
  for (const auto& [node, request] : first) {
    if (request.offset == 0) Deliver(node, StageReply{MakeHeader(request.header.tag), 2 * uint64_t{kChunkSize}});
  }
  EXPECT_THAT(GetNodes(TakeRequests<StageRequest>()), ElementsAre(0, 1, 2));
}

TEST_F(UploadTest, DropsSilentHolderWithoutRestarting) {
  StartPut();
  StageChunks();
  silent_nodes_ = {0};
  const TimePoint start_time = clock_.now;
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(1, 2));
  EXPECT_LT(clock_.now - start_time, 2 * options_.lag_timeout);
  EXPECT_EQ(staged_[1], payload_);
  EXPECT_EQ(sent_sizes_[1], payload_.size());
}

TEST_F(UploadTest, DropsDisconnectedHolderAtOnce) {
  StartPut();
  StageChunks();
  silent_nodes_ = {1};
  Disconnect(1);
  const TimePoint start_time = clock_.now;
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 2));
  EXPECT_LT(clock_.now - start_time, 20ms);
}

TEST_F(UploadTest, GoesOnWithOneHolder) {
  StartPut();
  silent_nodes_ = {0, 1};
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(2));
}

TEST_F(UploadTest, ResumesAfterAllConnectionsAreReset) {
  StartPut();
  StageChunks();
  StageChunks();
  TakeRequests<StageRequest>();
  for (const NodeId node : {0, 1, 2}) Disconnect(node);
  StageUntilWrite();
  EXPECT_EQ(staged_[0], payload_);
  EXPECT_EQ(sent_sizes_[0], payload_.size());
}

TEST_F(UploadTest, PutRestartsIfEveryHolderLosesItsBytes) {
  StartPut();
  StageChunks();
  StageChunks();
  staged_.clear();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1, 2));
  EXPECT_EQ(staged_[0], payload_);
}

TEST_F(UploadTest, OneFullDiskIsSkipped) {
  full_nodes_ = {2};
  StartPut();
  EXPECT_THAT(StageUntilWrite().blob_holders, ElementsAre(0, 1));
}

TEST_F(UploadTest, FullDisksFailThePut) {
  full_nodes_ = {0, 1, 2};
  StartPut();
  for (int step = 0; step < 5000; ++step) StageChunks();
  EXPECT_EQ(result_.value().code(), StatusCode::kNoSpace);
}

TEST_F(UploadTest, IdleUploadOutlivesTimeoutAndAbandonedUploadWritesNothing) {
  std::shared_ptr<Upload> upload = client_->StartUpload("key");
  for (int index = 0; index < 2; ++index) {
    std::optional<Status> written;
    upload->Write(Bytes::Copy(payload_), StoreIn(written));
    for (int step = 0; step < 20; ++step) StageChunks();
    EXPECT_TRUE(written.value().ok());
    AdvanceTime(2 * options_.client.timeout);
  }
  upload.reset();
  AdvanceTime(10s);
  EXPECT_THAT(network_.messages, IsEmpty());
}

class DownloadTest : public ClientFixture {
 protected:
  DownloadTest() { record_.blob = RequestId{1, 1}; }

  // Answers the pending PayloadRequests from `copies_`, and lets a millisecond pass.
  void ServeChunks() {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      if (!copies_.contains(node)) continue;
      served_size_ += request.length;
      Deliver(node, PayloadReply{MakeHeader(request.header.tag),
                                 MakeChunk(copies_[node].substr(request.offset, request.length))});
    }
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
  for (int step = 0; step < 8; ++step) {
    AdvanceTime(options_.lag_timeout / 2);
    Deliver(0, PayloadReply{});
  }
  EXPECT_THAT(TakeRequests<PayloadRequest>(), IsEmpty());
  AdvanceTime(options_.lag_timeout + 1ms);
  EXPECT_THAT(GetNodes(TakeRequests<PayloadRequest>()), ElementsAre(1, 1));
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
