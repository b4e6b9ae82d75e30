#include <array>

#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ReadTest : public ClientFixture {
 protected:
  std::vector<SentRequest<ReadRequest>> StartGet(ByteRange range = {}) {
    result_.reset();
    client_->Get("key", range, StoreIn(result_));
    return TakeRequests<ReadRequest>();
  }

  std::string GetPayload() const { return result_ && result_->ok() ? std::string((*result_)->data.view()) : "(none)"; }

  std::optional<Result<Object>> result_;
  ObjectRecord record_ = MakeRecord(5, "value");
};

TEST_F(ReadTest, AsksPrimaryAndOneConfirmer) {
  const auto sent = StartGet();
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[0].node, 0);
  EXPECT_EQ(sent[0].request.path, ReadPath::kPair);
  EXPECT_EQ(sent[1].request.path, ReadPath::kConfirm);
  EXPECT_EQ(sent[1].request.length, 0);
  Deliver(0, MakeReadReply(sent[0], record_, "value"));
  EXPECT_FALSE(result_);
  Deliver(sent[1].node, MakeReadReply(sent[1]));
  EXPECT_EQ(GetPayload(), "value");
  AdvanceTime(2s);
  EXPECT_THAT(network_.messages, IsEmpty());
}

TEST_F(ReadTest, ReportsTombstoneAsNotFound) {
  client_->Get("key", {}, StoreIn(result_));
  AnswerReads({.kind = EntryKind::kDelete});
  EXPECT_EQ(result_.value().code(), StatusCode::kNotFound);
}

TEST_F(ReadTest, OnlyReplicaSendsThePayloadOnceWhileThePrimaryIsLate) {
  map_.nodes[2].up = false;
  StartClient();
  auto requests = StartGet();
  const auto primary_request = requests.at(0);
  size_t payload_count = 0;
  for (int step = 0; step < 300; ++step) {
    for (const auto& sent : requests) {
      if (sent.node != 1) continue;
      payload_count += sent.request.length > 0 ? 1 : 0;
      Deliver(1, sent.request.length > 0 ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent));
    }
    AdvanceTime(1ms);
    requests = TakeRequests<ReadRequest>();
  }
  EXPECT_EQ(payload_count, 1);
  Deliver(0, MakeReadReply(primary_request, record_, "value"));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, SilentPrimaryCostsOneHedgeDelayAndIsThenAvoided) {
  const auto first = StartGet();
  Deliver(first[1].node, MakeReadReply(first[1]));
  AdvanceTime(options_.read_hedge_delay.initial + 2 * options_.timer_resolution);
  const auto hedges = TakeRequests<ReadRequest>();
  ASSERT_THAT(GetNodes(hedges), ElementsAre(1, 2));
  EXPECT_NE(hedges[0].request.length == 0, hedges[1].request.length == 0);
  for (const auto& sent : hedges) {
    Deliver(sent.node, sent.request.length > 0 ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent, record_));
  }
  EXPECT_EQ(GetPayload(), "value");
  EXPECT_THAT(TakeRequests<SuspicionHint>(), IsEmpty());
  EXPECT_THAT(TakeRequests<MapRequest>(), IsEmpty());

  AdvanceTime(options_.hint_delay);
  EXPECT_THAT(GetNodes(StartGet()), ElementsAre(1, 2));
  EXPECT_THAT(GetNodes(TakeRequests<MapRequest>()), ElementsAre(0));
  EXPECT_THAT(GetNodes(TakeRequests<SuspicionHint>()), ElementsAre(2));
  EXPECT_THAT(GetNodes(StartGet()), ElementsAre(1, 2));
  EXPECT_THAT(TakeRequests<SuspicionHint>(), IsEmpty());
  Deliver(0, MapUpdate{});
  EXPECT_EQ(StartGet().at(0).node, 0);
}

TEST_F(ReadTest, DisconnectHedgesAtOnce) {
  StartGet();
  Disconnect(0);
  EXPECT_THAT(GetNodes(TakeRequests<ReadRequest>()), ElementsAre(1, 2));
}

TEST_F(ReadTest, DeadConfirmerIsReplacedByThirdVoter) {
  const auto first = StartGet();
  Deliver(0, MakeReadReply(first[0], record_, "value"));
  Disconnect(first[1].node);
  const auto hedges = TakeRequests<ReadRequest>();
  ASSERT_THAT(GetNodes(hedges), ElementsAre(3 - first[1].node));
  Deliver(hedges[0].node, MakeReadReply(hedges[0]));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, UnprovenEntryIsReadAgainShortly) {
  Disconnect(0);
  for (const auto& sent : StartGet()) {
    ReadReply reply = MakeReadReply(sent, record_, "value");
    reply.committed = false;
    Deliver(sent.node, reply);
  }
  EXPECT_FALSE(result_);
  AdvanceTime(4ms);
  const auto again = TakeRequests<ReadRequest>();
  ASSERT_THAT(GetNodes(again), ElementsAre(0, 1, 2));
  Deliver(1, MakeReadReply(again[1], record_, "value"));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, AsksTheReplicaThatIsAheadToRelayItsTail) {
  Disconnect(0);
  const auto first = StartGet();
  ReadReply newer = MakeReadReply(first[0], record_, "value");
  newer.committed = false;
  Deliver(1, newer);
  Deliver(2, MakeReadReply(first[1], MakeRecord(4, "older")));
  const auto again = TakeRequests<ReadRequest>();
  ASSERT_THAT(GetNodes(again), ElementsAre(0, 1));
  EXPECT_TRUE(again[1].request.relay_tail);
  EXPECT_FALSE(result_);
}

TEST_F(ReadTest, DeposedPrimaryIsNotBelieved) {
  const auto first = StartGet();
  Deliver(0, MakeReadReply(first[0], MakeRecord(4, "stale"), "stale"));
  const GroupRow row = MakeRow(kEpoch + 1, 1);
  ReadReply confirmation = MakeReadReply(first[1]);
  confirmation.header = MakeHeader(first[1].request.header.tag, ReplyCode::kOk, row);
  Deliver(first[1].node, confirmation);
  EXPECT_FALSE(result_);
  for (const auto& sent : TakeRequests<ReadRequest>()) {
    EXPECT_EQ(sent.request.header.row_version, row.version);
    ReadReply reply = MakeReadReply(sent, record_, "value");
    reply.header.row_version = row.version;
    reply.from_primary = sent.node == 1;
    if (sent.node != 0) Deliver(sent.node, reply);
  }
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, FallsBackToPrimaryReadIfNoPairIsAllowed) {
  Disconnect(2);
  for (const auto& sent : StartGet()) {
    ReadReply reply = MakeReadReply(sent, record_, "value");
    reply.pending_voters = {MakeMember(0), MakeMember(2), MakeMember(3)};
    Deliver(sent.node, reply);
  }
  AdvanceTime(4ms);
  const auto again = TakeRequests<ReadRequest>();
  ASSERT_EQ(again.at(0).request.path, ReadPath::kPrimary);
  Deliver(0, MakeReadReply(again[0], record_, "value"));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, PrimaryPolicyAsksOnlyThePrimary) {
  options_.client.read_policy = ReadPolicy::kPrimary;
  StartClient();
  const auto sent = StartGet();
  ASSERT_THAT(GetNodes(sent), ElementsAre(0));
  Deliver(0, MakeReadReply(sent[0], record_, "value"));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, PayloadThatDiffersFromTheRecordIsFetchedElsewhere) {
  client_->Get("key", {}, StoreIn(result_));
  AnswerReads(record_, "va1ue");
  for (const std::string_view payload : {"va1ue", "value"}) {
    EXPECT_FALSE(result_);
    const auto sent = TakeRequests<PayloadRequest>().at(0);
    EXPECT_EQ(sent.node, payload == "value" ? 1 : 0);
    Deliver(sent.node, PayloadReply{MakeHeader(sent.request.header.tag), MakeChunk(payload)});
  }
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, RestartsIfTheVersionIsGone) {
  client_->Get("key", {}, StoreIn(result_));
  AnswerReads(record_);
  for (int index = 0; index < 3; ++index) {
    const auto sent = TakeRequests<PayloadRequest>().at(0);
    Deliver(sent.node, PayloadReply{MakeHeader(sent.request.header.tag, ReplyCode::kPayloadMissing)});
  }
  AnswerReads(MakeRecord(6, "newer"));
  AnswerReads(MakeRecord(6, "newer"), "newer");
  EXPECT_EQ(GetPayload(), "newer");
}

TEST_F(ReadTest, ClipsRanges) {
  client_->Get("key", {.offset = 3, .length = 10}, StoreIn(result_));
  AnswerReads(record_, "ue");
  EXPECT_EQ(GetPayload(), "ue");
  result_.reset();
  client_->Get("key", {.offset = UINT64_MAX}, StoreIn(result_));
  AnswerReads(record_);
  EXPECT_EQ(GetPayload(), "");
}

TEST_F(ReadTest, HotGroupIsServedByAllVoters) {
  std::array<int, 3> payload_counts{};
  for (int index = 0; index < 3000; ++index) {
    for (const auto& sent : StartGet()) {
      const bool has_payload = sent.request.length > 0;
      payload_counts.at(sent.node) += has_payload ? 1 : 0;
      Deliver(sent.node, has_payload ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent, record_));
    }
    ASSERT_EQ(GetPayload(), "value");
  }
  EXPECT_THAT(payload_counts, testing::Each(testing::Gt(850)));
}

TEST_F(ReadTest, HotGroupThatIsBeingWrittenStaysWithThePrimary) {
  constexpr int kReadCount = 3000;
  int request_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    for (auto requests = StartGet(); !result_; requests = TakeRequests<ReadRequest>()) {
      for (const auto& sent : requests) {
        ++request_count;
        ReadReply reply =
            sent.node == 0 ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent, MakeRecord(6, "newer"));
        reply.committed = sent.node == 0;
        Deliver(sent.node, reply);
      }
    }
  }
  EXPECT_LT(request_count, kReadCount * 203 / 100);
}

TEST_F(ReadTest, PayloadThatAReplicaLacksIsReadFromThePrimaryWithoutADownload) {
  int miss_count = 0;
  for (int index = 0; index < 3000; ++index) {
    for (auto requests = StartGet(); !requests.empty(); requests = TakeRequests<ReadRequest>()) {
      for (const auto& sent : requests) {
        const bool asks_for_payload = sent.request.length > 0;
        miss_count += asks_for_payload && sent.node != 0 ? 1 : 0;
        Deliver(sent.node, asks_for_payload && sent.node == 0 ? MakeReadReply(sent, record_, "value")
                                                              : MakeReadReply(sent, record_));
      }
    }
    ASSERT_EQ(GetPayload(), "value");
  }
  EXPECT_GT(miss_count, 0);
}

TEST_F(ReadTest, PrimaryWaitsForACommitOnlyAfterSeveralPendingReplies) {
  std::vector<bool> allowed;
  for (auto requests = StartGet(); !requests.empty(); requests = TakeRequests<ReadRequest>()) {
    for (const auto& sent : requests) {
      ReadReply reply = sent.node == 0 ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent);
      reply.durable_index = 6;
      reply.pending_index = sent.node == 0 && sent.request.allow_pending ? 6 : 0;
      if (sent.node == 0) allowed.push_back(sent.request.allow_pending);
      Deliver(sent.node, reply);
    }
  }
  EXPECT_THAT(allowed, ElementsAre(true, true, true, true, true, false));
  EXPECT_EQ(GetPayload(), "value");
}

TEST_F(ReadTest, AvoidsReplicaThatLackedAPayloadForALimitedTime) {
  // Returns the number of requests for payloads that node 2 gets. It has none.
  const auto count_misses = [&] {
    int miss_count = 0;
    for (int index = 0; index < 3000; ++index) {
      for (auto requests = StartGet(); !requests.empty(); requests = TakeRequests<ReadRequest>()) {
        for (const auto& sent : requests) {
          const bool has_payload = sent.request.length > 0 && sent.node != 2;
          miss_count += sent.request.length > 0 && !has_payload ? 1 : 0;
          Deliver(sent.node, has_payload ? MakeReadReply(sent, record_, "value") : MakeReadReply(sent, record_));
        }
      }
      EXPECT_EQ(GetPayload(), "value");
    }
    return miss_count;
  };
  EXPECT_EQ(count_misses(), 1);
  AdvanceTime(options_.recovering_node_time);
  EXPECT_EQ(count_misses(), 1);
}

TEST_F(ReadTest, AvoidsVoterWithManyUnansweredReadsUntilItAnswers) {
  options_.hot_group_window = 1 << 20;
  for (const NodeId busy_node : {0, 2}) {
    StartClient();
    std::vector<SentRequest<ReadRequest>> unanswered;
    const auto run_read = [&] {
      client_->Head("key", [](const Result<ObjectInfo>&) {});
      const auto requests = TakeRequests<ReadRequest>();
      EXPECT_THAT(requests, SizeIs(2));
      for (const auto& sent : requests) {
        sent.node == busy_node ? unanswered.push_back(sent) : Deliver(sent.node, MakeReadReply(sent, record_));
      }
    };
    for (int index = 0; index < 100; ++index) run_read();
    EXPECT_THAT(unanswered, SizeIs(options_.busy_voter_margin));
    for (const auto& sent : std::exchange(unanswered, {})) Deliver(sent.node, MakeReadReply(sent, record_));
    for (int index = 0; index < 100; ++index) run_read();
    EXPECT_THAT(unanswered, SizeIs(options_.busy_voter_margin));
  }
}

TEST_F(ReadTest, FailedNodeSpendsNoHedgeBudgetButOverloadDoes) {
  constexpr size_t kReadCount = 1000;
  options_.hot_group_window = 1 << 20;
  for (const bool is_overload : {false, true}) {
    StartClient();
    for (size_t index = 0; index < kReadCount; ++index) client_->Head("key", [](const Result<ObjectInfo>&) {});
    const auto first = TakeRequests<ReadRequest>();
    AdvanceTime(1ms);
    for (const auto& sent : first) {
      if (!is_overload && sent.node != 0) Deliver(sent.node, MakeReadReply(sent));
    }
    AdvanceTime(50ms);
    const size_t hedge_count = TakeRequests<ReadRequest>().size() / 2;
    EXPECT_TRUE(is_overload ? hedge_count <= options_.hedge_burst + 5 : hedge_count == kReadCount) << hedge_count;
  }
}

TEST_F(ReadTest, RepeatedReplicaRequestsNeedHedgeBudgetWhilePrimaryIsPending) {
  options_.hedge_burst = 1;
  StartClient();
  const auto first = StartGet();
  AdvanceTime(1ms);
  Deliver(first[1].node, MakeReadReply(first[1]));
  Deliver(0, ReadReply{});  // Any message keeps the primary from becoming a suspect.
  AdvanceTime(15ms);
  const auto hedges = TakeRequests<ReadRequest>();
  ASSERT_THAT(GetNodes(hedges), ElementsAre(1, 2));
  for (const auto& sent : hedges) {
    ReadReply reply = MakeReadReply(sent, record_);
    reply.committed = false;
    Deliver(sent.node, reply);
  }
  AdvanceTime(options_.resend_interval / 2);
  EXPECT_THAT(TakeRequests<ReadRequest>(), IsEmpty());
  AdvanceTime(options_.resend_interval);
  EXPECT_THAT(GetNodes(TakeRequests<ReadRequest>()), ElementsAre(0, 1, 2));
}

TEST_F(ReadTest, TimesOutWithBoundedRetries) {
  StartGet();
  AdvanceTime(options_.client.timeout - 1ms);
  EXPECT_FALSE(result_);
  AdvanceTime(2ms);
  EXPECT_EQ(result_.value().code(), StatusCode::kUnavailable);
  EXPECT_LT(TakeRequests<ReadRequest>().size(), 100);
}

}  // namespace
}  // namespace kaskade
