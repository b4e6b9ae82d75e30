#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WriteTest : public ClientFixture {
 protected:
  SentRequest<WriteRequest> StartPut() {
    result_.reset();
    client_->Put("key", Bytes::Copy("value"), {}, StoreIn(result_));
    return TakeRequests<WriteRequest>().at(0);
  }

  void Reply(const SentRequest<WriteRequest>& sent, ReplyCode code, std::optional<GroupRow> row = {}) {
    Deliver(sent.node, WriteReply{.header = MakeHeader(sent.request.header.tag, code, std::move(row)),
                                  .position = {kEpoch, 5},
                                  .suggested_unix_us = 5'000'000'000});
  }

  // Refuses every attempt with `code` until the write completes, and returns how long that took.
  Duration RefuseUntilDone(ReplyCode code) {
    const TimePoint start_time = clock_.now;
    while (!result_) {
      AdvanceTime(1ms);
      for (const auto& sent : TakeRequests<WriteRequest>()) {
        EXPECT_FALSE(sent.request.abandon);
        Reply(sent, code);
      }
      for (const auto& ping : TakeRequests<MapRequest>()) Deliver(ping.node, MapUpdate());
    }
    return clock_.now - start_time;
  }

  // Interrupts a put and refuses its retries with `code`. Returns the attempt that abandons it, if one comes in time.
  std::optional<SentRequest<WriteRequest>> RefuseUntilAbandoned(ReplyCode code = ReplyCode::kPayloadMissing) {
    const auto first = StartPut();
    Reply(first, ReplyCode::kInterrupted);
    for (const TimePoint end_time = clock_.now + 2 * options_.refusal_timeout; clock_.now < end_time && !result_;) {
      AdvanceTime(1ms);
      for (const auto& sent : TakeRequests<WriteRequest>()) {
        EXPECT_EQ(sent.request.request, first.request.request);
        if (sent.request.abandon) return sent;
        Reply(sent, code);
      }
    }
    return std::nullopt;
  }

  std::optional<Result<Version>> result_;
};

TEST_F(WriteTest, GoesThroughAnotherVoterWhileOnlyThePrimaryIsSilent) {
  network_.unconnected_peers = {MakeNodePeer(1)};
  const auto first = StartPut();
  std::vector<SentRequest<RelayRequest>> relayed;
  while (relayed.empty() && !result_) {
    AdvanceTime(1ms);
    for (const auto& ping : TakeRequests<MapRequest>()) {
      if (ping.node != 0) Deliver(ping.node, MapUpdate());
    }
    relayed = TakeRequests<RelayRequest>();
  }
  ASSERT_THAT(GetNodes(relayed), ElementsAre(2));
  EXPECT_EQ(relayed[0].request.primary, 0);
  EXPECT_EQ(relayed[0].request.write->request, first.request.request);
  Reply({2, *relayed[0].request.write}, ReplyCode::kOk);
  EXPECT_TRUE(result_.value().ok());
}

TEST_F(WriteTest, CongestionBoundsResends) {
  constexpr size_t kWriteCount = 1000;
  Reply(StartPut(), ReplyCode::kOk);
  AdvanceTime(options_.window_update_interval);
  for (size_t count = 0; count < kWriteCount; ++count) {
    client_->Put("key", Bytes::Copy("value"), {}, [](const Result<Version>&) {});
  }
  // A few late replies show congestion, and not a failure.
  const auto attempts = TakeRequests<WriteRequest>();
  size_t replied_count = 0;
  const auto count_resends = [&](Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end;) {
      AdvanceTime(options_.window_update_interval);
      Reply(attempts.at(replied_count++), ReplyCode::kOk);
    }
    return TakeRequests<WriteRequest>().size();
  };
  count_resends(1s);
  const size_t resend_count = count_resends(5s);
  EXPECT_GT(resend_count, 0);
  EXPECT_LE(resend_count, 5 * 50 + options_.min_running_requests);
}

TEST_F(WriteTest, DeferredResendsDoNotProlongCongestion) {
  constexpr size_t kWriteCount = 2000;
  Reply(StartPut(), ReplyCode::kOk);
  AdvanceTime(options_.window_update_interval);
  size_t success_count = 0;
  for (size_t count = 0; count < kWriteCount; ++count) {
    client_->Put("key", Bytes::Copy("value"), {}, [&](const Result<Version>& result) { success_count += result.ok(); });
  }
  const auto attempts = TakeRequests<WriteRequest>();
  for (const auto& late_attempt : std::span(attempts).first(20)) {
    AdvanceTime(options_.window_update_interval);
    Reply(late_attempt, ReplyCode::kOk);
  }
  network_.messages.clear();
  // The cluster now answers at once. At the rate for congestion, the resends would take 40 s.
  for (const TimePoint end = clock_.now + 8s; clock_.now < end; AdvanceTime(1ms)) {
    for (const auto& resend : TakeRequests<WriteRequest>()) Reply(resend, ReplyCode::kOk);
  }
  EXPECT_EQ(success_count, kWriteCount);
}

TEST_F(WriteTest, GoesToThePrimaryOnly) {
  const auto sent = StartPut();
  EXPECT_EQ(sent.node, 0);
  EXPECT_FALSE(sent.request.hold);
  EXPECT_EQ(sent.request.digest, (BlobDigest{5, ComputeCrc32c("value")}));
  AdvanceTime(19ms);
  Reply(sent, ReplyCode::kOk);
  EXPECT_EQ(*result_.value(), (Version{kEpoch, 5}));
  EXPECT_THAT(network_.messages, IsEmpty());
}

TEST_F(WriteTest, OverdueWriteIsHeldBySuccessorsInOrder) {
  const auto first = StartPut();
  AdvanceTime(options_.write_hedge_delay.initial + 1ms);
  const auto second = TakeRequests<WriteRequest>();
  ASSERT_THAT(GetNodes(second), ElementsAre(1));
  EXPECT_TRUE(second[0].request.hold);
  EXPECT_EQ(second[0].request.request, first.request.request);
  EXPECT_EQ(second[0].request.issued_unix_us, first.request.issued_unix_us);
  AdvanceTime(3 * options_.write_hedge_delay.initial + 1ms);
  const auto third = TakeRequests<WriteRequest>();
  ASSERT_THAT(GetNodes(third), ElementsAre(2));

  // The new primary already holds the write, so it gets no second copy.
  Reply(third[0], ReplyCode::kNotServing, MakeRow(kEpoch + 1, 1));
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  Reply(second[0], ReplyCode::kOk);
  EXPECT_TRUE(result_.value().ok());
}

TEST_F(WriteTest, DisconnectHedgesAtOnce) {
  StartPut();
  Disconnect(0);
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(1));
}

TEST_F(WriteTest, HedgeDelayFollowsLatency) {
  for (int index = 0; index < 100; ++index) {
    const auto sent = StartPut();
    AdvanceTime(100ms);
    const size_t hedge_count = TakeRequests<WriteRequest>().size();
    EXPECT_TRUE(index < 30 || hedge_count == 0) << index;
    Reply(sent, ReplyCode::kOk);
  }
}

TEST_F(WriteTest, FollowsNewerRowWithoutBackoff) {
  Reply(StartPut(), ReplyCode::kInterrupted, MakeRow(kEpoch + 1, 2));
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(2));
}

TEST_F(WriteTest, FollowsMapDelta) {
  StartPut();
  Deliver(4, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch + 1, .rows = {{0, MakeRow(kEpoch + 1, 2)}}}));
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(2));
}

TEST_F(WriteTest, OlderDeltaDoesNotReplaceNewerRow) {
  Reply(StartPut(), ReplyCode::kOk, MakeRow(kEpoch + 2, 2));
  Deliver(4, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch + 1, .rows = {{0, MakeRow(kEpoch + 1, 1)}}}));
  EXPECT_EQ(StartPut().node, 2);
}

TEST_F(WriteTest, RefusedWriteIsNotApplied) {
  Reply(StartPut(), ReplyCode::kNoSpace);
  const Duration elapsed = RefuseUntilDone(ReplyCode::kNoSpace);
  EXPECT_EQ(result_.value().code(), StatusCode::kNoSpace);
  EXPECT_GE(elapsed, options_.refusal_timeout);
  EXPECT_LT(elapsed, 2 * options_.refusal_timeout);

  Reply(StartPut(), ReplyCode::kOverloaded);
  RefuseUntilDone(ReplyCode::kOverloaded);
  EXPECT_EQ(result_.value().code(), StatusCode::kUnavailable);
}

TEST_F(WriteTest, InterruptedAttemptMakesOutcomeUnknown) {
  Reply(StartPut(), ReplyCode::kInterrupted);
  RefuseUntilDone(ReplyCode::kOverloaded);
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

TEST_F(WriteTest, GroupSettlesInterruptedWriteOnFullDisks) {
  for (const StatusCode committed_result : {StatusCode::kUnavailable, StatusCode::kOk}) {
    const auto abandoning = RefuseUntilAbandoned(ReplyCode::kNoSpace);
    ASSERT_TRUE(abandoning && !result_);
    EXPECT_TRUE(abandoning->request.payload);
    Deliver(abandoning->node, WriteReply{MakeHeader(abandoning->request.header.tag), committed_result});
    EXPECT_EQ(result_.value().code(), committed_result == StatusCode::kOk ? StatusCode::kOk : StatusCode::kNoSpace);
  }
}

TEST_F(WriteTest, RefusalIsNotFinalOnceAMemberHasLeft) {
  const auto abandoning = RefuseUntilAbandoned(ReplyCode::kNoSpace);
  ASSERT_TRUE(abandoning);
  GroupRow row = MakeRow(kEpoch + 1, 0);
  row.voters.back() = MakeMember(3);
  row.targets.back() = 3;
  const ReplyHeader header = MakeHeader(abandoning->request.header.tag, ReplyCode::kOk, row);
  Deliver(abandoning->node, WriteReply{header, StatusCode::kUnavailable});
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

// A primary refuses an abandoning attempt that has a payload while a member does not follow.
TEST_F(WriteTest, UnsettledWriteOnFullDisksHasUnknownOutcome) {
  const TimePoint start_time = clock_.now;
  const auto abandoning = RefuseUntilAbandoned(ReplyCode::kNoSpace);
  ASSERT_TRUE(abandoning);
  Reply(*abandoning, ReplyCode::kNoSpace);
  while (!result_) {
    AdvanceTime(1ms);
    for (const auto& sent : TakeRequests<WriteRequest>()) Reply(sent, ReplyCode::kNoSpace);
  }
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
  EXPECT_GT(clock_.now - start_time, 5 * options_.refusal_timeout);
}

TEST_F(WriteTest, WriteWhosePayloadIsGoneFailsEarly) {
  Reply(StartPut(), ReplyCode::kPayloadMissing);
  EXPECT_LT(RefuseUntilDone(ReplyCode::kPayloadMissing), 2 * options_.refusal_timeout);
  EXPECT_EQ(result_.value().code(), StatusCode::kUnavailable);
}

TEST_F(WriteTest, AbandonedWriteHasTheOutcomeThatTheGroupCommitted) {
  for (const StatusCode committed_result : {StatusCode::kUnavailable, StatusCode::kOk}) {
    const auto abandoning = RefuseUntilAbandoned();
    ASSERT_TRUE(abandoning && !result_);
    Deliver(abandoning->node, WriteReply{MakeHeader(abandoning->request.header.tag), committed_result});
    EXPECT_EQ(result_.value().code(), committed_result);
  }
}

TEST_F(WriteTest, AbandonedWriteWithoutReplyHasUnknownOutcome) {
  ASSERT_TRUE(RefuseUntilAbandoned());
  while (!result_) AdvanceTime(100ms);
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

TEST_F(WriteTest, LostAttemptMakesOutcomeUnknown) {
  StartPut();
  Disconnect(0);
  RefuseUntilDone(ReplyCode::kNotServing);
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

TEST_F(WriteTest, LearnsClockOffsetFromStaleRequest) {
  Reply(StartPut(), ReplyCode::kStaleRequest);
  AdvanceTime(4ms);
  const auto retry = TakeRequests<WriteRequest>().at(0);
  EXPECT_EQ(retry.request.issued_unix_us, 5'000'000'000);
  Reply(retry, ReplyCode::kOk);
  EXPECT_EQ(StartPut().request.issued_unix_us, 5'000'004'000);
}

TEST_F(WriteTest, NeverRenewsTimestampAfterPossibleEffect) {
  StartPut();
  Disconnect(0);
  Reply(TakeRequests<WriteRequest>().at(0), ReplyCode::kStaleRequest);
  AdvanceTime(5s);
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

TEST_F(WriteTest, CancellationOfSentWriteLeavesOutcomeUnknown) {
  StartPut();
  client_->CancelAll();
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
  result_.reset();
  client_->Delete("key", {}, {}, StoreIn(result_));
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
  EXPECT_EQ(result_.value().code(), StatusCode::kCancelled);
}

TEST_F(WriteTest, RefusesInputPastLimitsOutsideTheCall) {
  const PutOptions large_metadata{.metadata = {{"name", std::string(kMaxMetadataSize - 7, 'v')}}};
  for (const auto& [key, options] : std::vector<std::pair<std::string, PutOptions>>{
           {"", {}}, {std::string(kMaxKeySize + 1, 'k'), {}}, {"key", large_metadata}}) {
    for (const size_t size : {1, 100}) {
      result_.reset();
      client_->Put(key, Bytes::FromString(std::string(size, 'x')), options, StoreIn(result_));
      EXPECT_FALSE(result_);
      Poll();
      EXPECT_EQ(result_.value().code(), StatusCode::kInvalidArgument);
    }
  }
  EXPECT_THAT(network_.messages, IsEmpty());
}

}  // namespace
}  // namespace kaskade
