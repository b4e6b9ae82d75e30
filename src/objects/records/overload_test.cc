// Floods of valid messages while the store's callbacks wait, as they do behind a slow disk.

#include <gtest/gtest.h>

#include "memory_store/memory_store.h"
#include "objects/records/read.h"
#include "objects/uploads/stage_server.h"
#include "replication/catch_up/payload_server.h"
#include "store/chunk.h"
#include "support/replication/volatile_proof_memory.h"

namespace kaskade {
namespace {

class OverloadTest : public testing::Test, private Network, private GroupHost {
 protected:
  static constexpr PeerId kClient = {Role::kClient, 1};
  static constexpr RequestId kBlob = {1, 1};
  static constexpr size_t kFloodSize = 70000;

  OverloadTest() {
    groups_.Add({}, map_.groups[0]);
    stage_server_.HandleRequest(
        kClient, StageRequest{.blob = kBlob, .chunk = chunk_, .digest = BlobDigest{chunk_.size(), chunk_.crc32c}});
    RunCallbacks();
    replies_.clear();
  }

  void RunCallbacks() {
    while (store_.RunNextCallback()) {
    }
  }

  template <typename Reply>
  size_t CountReplies(ReplyCode code) const {
    return std::ranges::count_if(replies_,
                                 [&](const Message& reply) { return std::get<Reply>(reply).header.code == code; });
  }

  const Chunk chunk_ = MakeChunk(Bytes::Copy("value"));
  Clock clock_{TimePoint(1h)};
  ClusterMap map_{.epoch = 1, .groups = {{.version = 1, .term = 1, .primary = {1, 1}, .voters = {{0, 1}, {1, 1}}}}};
  MemoryStore store_{{}, {.late_callback_probability = 1}};
  VolatileProofMemory proof_memory_;
  DiskTrust disk_trust_{store_, proof_memory_};
  NodeContext context_{{}, {0, 1}, 1, clock_, map_, store_, disk_trust_, *this, *this};
  GroupTable groups_{context_};
  RecoveryPacer pacer_{context_};
  PayloadServer server_{context_, groups_, pacer_};
  StageServer stage_server_{context_, groups_};
  std::vector<Message> replies_;
  bool is_congested_ = false;

 private:
  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId /*peer*/) override {}
  void Send(PeerId /*peer*/, Message message) override { replies_.push_back(std::move(message)); }
  bool IsCongested(PeerId /*peer*/) const override { return is_congested_; }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }
  void SuspectNode(NodeId /*node*/) override {}
  void SuspectPrimary(NodeId /*node*/) override {}
  bool IsMonitored() const override { return true; }
  void RequestTerm(const TermRequest& /*request*/) override {}
  void RequestRowChange(const RowChangeRequest& /*request*/) override {}
  void SendToNode(NodeId /*node*/, Message /*message*/) override {}
  void QueueBackgroundMessage(PeerId /*sender*/, Message /*message*/) override {}
  void FetchBlob(BlobSource /*source*/, std::function<void(bool)> /*done*/) override {}
  void RecoverPayloads(GroupId /*group*/, const ObjectRecord* /*urgent_record*/) override {}
  void PullPayload(GroupId /*group*/, const ObjectRecord& /*record*/, std::function<void(bool)> /*done*/) override {}
  std::shared_ptr<Verification> VerifyPayloads(const Verification& /*range*/) override { return nullptr; }
  RecoveryPacer& GetRecoveryPacer() override { return pacer_; }
};

TEST_F(OverloadTest, FewDamageReportsAreVerifiedAtOnce) {
  for (int round = 0; round < 2; ++round) {
    for (size_t count = 0; count < kFloodSize; ++count) server_.HandleDamageReport({.blob = kBlob, .length = 5});
    EXPECT_EQ(store_.GetLateCallbackCount(), 4);
    RunCallbacks();
  }
}

TEST_F(OverloadTest, PayloadReadsAreRefusedUntilTheStoreHasAnswered) {
  for (size_t count = 0; count < kFloodSize; ++count)
    server_.HandlePayloadRequest(kClient, {.blob = kBlob, .length = 5});
  EXPECT_EQ(CountReplies<PayloadReply>(ReplyCode::kOverloaded), kFloodSize - 16384);
  RunCallbacks();
  EXPECT_EQ(CountReplies<PayloadReply>(ReplyCode::kOk), 16384);
  EXPECT_EQ(context_.pending_reads, 0);
}

TEST_F(OverloadTest, LargeReadsOfACongestedClientAreRefused) {
  const ObjectRecord record{.position = {1, 1}, .kind = EntryKind::kPut, .key = "key", .size = 1 << 20, .blob = kBlob};
  store_.InstallRecord(0, record, false);
  const auto read = [&](uint32_t length) {
    AnswerRead(groups_.Find(0)->replica(), kClient, {.key = "key", .length = length}, /*from_primary=*/true);
    RunCallbacks();
    return std::get<ReadReply>(replies_.back()).header.code;
  };
  EXPECT_EQ(read(kMaxChunkSize), ReplyCode::kOk);
  is_congested_ = true;
  EXPECT_EQ(read(kMaxChunkSize), ReplyCode::kOverloaded);
  EXPECT_EQ(read(4096), ReplyCode::kOk);
}

TEST_F(OverloadTest, AllOrNothingReadGetsNoPartOfABlob) {
  const uint32_t length = context_.map.settings.inline_limit + kAllOrNothingLengthStep + 1;
  const auto has_chunk = [&](uint64_t size, uint32_t requested_length) {
    store_.InstallRecord(0, {.position = {1, size}, .kind = EntryKind::kPut, .key = "key", .size = size, .blob = kBlob},
                         false);
    const size_t callback_count = store_.GetLateCallbackCount();
    AnswerRead(groups_.Find(0)->replica(), kClient, {.key = "key", .length = requested_length}, /*from_primary=*/true);
    return store_.GetLateCallbackCount() > callback_count;
  };
  EXPECT_TRUE(has_chunk(length, length));
  EXPECT_FALSE(has_chunk(length + 1, length));
  EXPECT_TRUE(has_chunk(length + 2, length - 1));
}

TEST_F(OverloadTest, EmptyChunksCountAgainstTheStagingLimit) {
  stage_server_.HandleRequest(kClient, StageRequest{.blob = {2, 2}, .chunk = chunk_});
  RunCallbacks();
  for (size_t count = 0; count < kFloodSize; ++count)
    stage_server_.HandleRequest(kClient, StageRequest{.blob = {2, 2}});
  EXPECT_EQ(CountReplies<StageReply>(ReplyCode::kOverloaded), kFloodSize - 65536);
}

TEST_F(OverloadTest, EmptyChunksOfAnUnknownBlobQueueNothing) {
  for (size_t count = 0; count < kFloodSize; ++count)
    stage_server_.HandleRequest(kClient, StageRequest{.blob = {2, 2}});
  EXPECT_EQ(CountReplies<StageReply>(ReplyCode::kOk), kFloodSize);
  EXPECT_EQ(store_.GetLateCallbackCount(), 0);
}

TEST_F(OverloadTest, TheRecoveryQueueIsBounded) {
  for (size_t count = 0; count < kFloodSize; ++count)
    server_.HandleRecoveryRequest(MakeNodePeer(1), {.objects = {{"key"}}});
  EXPECT_EQ(replies_.size(), kFloodSize - 4096);
}

TEST(FirstTagTest, IncarnationsOfAnySizeStartFarApart) {
  for (int base_bit = 0; base_bit < 60; ++base_bit) {
    for (int step_bit = 0; step_bit < 60; ++step_bit) {
      const Epoch epoch = Epoch{1} << base_bit;
      const auto [low, high] = std::minmax(
          {ComputeFirstTag(Incarnation(epoch)), ComputeFirstTag(Incarnation(epoch + (Epoch{1} << step_bit)))});
      EXPECT_GT(high - low, uint64_t{1} << 40);
    }
  }
}

}  // namespace
}  // namespace kaskade
