#include "base/cancellation.h"

#include "support/client/client_fixture.h"
#include "support/client/transfer_fixture.h"

namespace kaskade {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class CancellationTest : public ClientFixture {
 protected:
  void PutInScope(std::string_view data, std::optional<Result<Version>>& result) {
    const CancellationScope::Activation activation(scope_.get());
    client_->Put("key", Bytes::Copy(data), {}, StoreIn(result));
  }

  void ExpectSilence() {
    Poll();
    network_.messages.clear();
    AdvanceTime(10s);
    EXPECT_THAT(TakeRequests<ReadRequest>(), IsEmpty());
    EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
    EXPECT_THAT(TakeRequests<StageRequest>(), IsEmpty());
  }

  const std::shared_ptr<CancellationScope> scope_ = std::make_shared<CancellationScope>();
  std::optional<Result<Version>> result_;
};

TEST_F(CancellationTest, EndsOnlyTheRequestsOfItsScope) {
  std::optional<Result<ObjectInfo>> inside;
  std::optional<Result<ObjectInfo>> outside;
  {
    const CancellationScope::Activation activation(scope_.get());
    client_->Head("key", StoreIn(inside));
  }
  client_->Head("key", StoreIn(outside));
  scope_->Cancel("test");
  EXPECT_EQ(inside.value().code(), StatusCode::kCancelled);
  AnswerReads(MakeRecord(1, ""));
  EXPECT_TRUE(outside.value().ok());
  ExpectSilence();
}

TEST_F(CancellationTest, SentWriteHasAnUnknownOutcome) {
  PutInScope("value", result_);
  ASSERT_THAT(TakeRequests<WriteRequest>(), SizeIs(1));
  scope_->Cancel("test");
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
  ExpectSilence();
}

TEST_F(CancellationTest, WriteInACancelledScopeIsNotSent) {
  scope_->Cancel("test");
  for (const std::string_view data : {"inline", "a payload of several chunks"}) {
    std::optional<Result<Version>> result;
    PutInScope(data, result);
    EXPECT_FALSE(result);
    Poll();
    EXPECT_EQ(result.value().code(), StatusCode::kCancelled);
    EXPECT_THAT(network_.messages, IsEmpty());
  }
}

TEST_F(CancellationTest, QueuedWriteIsNeverSent) {
  options_.max_running_requests = 1;
  StartClient();
  client_->Head("key", [](const Result<ObjectInfo>&) {});
  PutInScope("value", result_);
  scope_->Cancel("test");
  EXPECT_EQ(result_.value().code(), StatusCode::kCancelled);
  AnswerReads(MakeRecord(1, ""));
  EXPECT_THAT(TakeRequests<WriteRequest>(), IsEmpty());
}

TEST_F(CancellationTest, ReachesTheWriteThatFollowsAnUpload) {
  PutInScope("one chunk", result_);
  const auto [node, request] = TakeRequests<ForwardedStageRequest>().at(0);
  for (const StageHop hop : {{node, request.stage.header.tag}, request.hops.at(0), request.hops.at(1)}) {
    Deliver(hop.node, StageReply{MakeHeader(hop.tag), request.stage.chunk.size()});
  }
  ASSERT_THAT(TakeRequests<WriteRequest>(), SizeIs(1));
  scope_->Cancel("test");
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
  ExpectSilence();
}

using UnavailableGroupTest = ClientFixture;

TEST_F(UnavailableGroupTest, TrafficDoesNotGrowWithTheWaitingRequests) {
  constexpr size_t kWriteCount = 5000;
  std::vector<Status> statuses;
  client_->Put("key", Bytes::Copy("value"), {}, [](const Result<Version>&) {});
  AdvanceTime(1s);
  for (size_t count = 0; count < kWriteCount; ++count) {
    client_->Put("key", Bytes::Copy("value"), {},
                 [&](const Result<Version>& put) { statuses.push_back(put.status()); });
  }
  AdvanceTime(options_.client.timeout - 1s);
  EXPECT_THAT(statuses, IsEmpty());
  EXPECT_LT(TakeRequests<WriteRequest>().size(), 40 * 60);
  AdvanceTime(1s + options_.timer_resolution);
  ASSERT_THAT(statuses, SizeIs(kWriteCount));
  EXPECT_EQ(statuses.front().code(), StatusCode::kUnavailable);
  EXPECT_THAT(statuses.front().message(), HasSubstr("group 0 is unavailable"));
}

class BlobCommitTest : public UploadFixture {
 protected:
  void StartCommit() {
    {
      const CancellationScope::Activation activation(scope_.get());
      StartPut();
    }
    StageUntilWrite();
  }

  const std::shared_ptr<CancellationScope> scope_ = std::make_shared<CancellationScope>();
};

TEST_F(BlobCommitTest, IsServedBeyondItsLeaseButNotIndefinitely) {
  StartCommit();
  StageFor(3s);
  EXPECT_TRUE(scope_->IsBeingServed());
  StageFor(1s);
  EXPECT_FALSE(scope_->IsBeingServed());
  EXPECT_FALSE(result_.has_value());
}

TEST_F(BlobCommitTest, IsServedOnlyWhileItsCopiesProgress) {
  silent_nodes_ = {1, 2};
  payload_ = MakePayload(100 * kChunkSize);
  StartCommit();
  silent_nodes_.clear();
  for (const TimePoint end_time = clock_.now + 10s; clock_.now < end_time; AdvanceTime(200ms)) StageChunks();
  ASSERT_LT(staged_[1].size(), payload_.size());
  hung_nodes_ = {1, 2};
  EXPECT_TRUE(scope_->IsBeingServed());
  StageFor(4s);
  EXPECT_FALSE(scope_->IsBeingServed());
}

TEST_F(BlobCommitTest, ExtendsItsDeadlineOnlyUntilTheBacklogEnds) {
  StartCommit();
  const auto acknowledge_for = [&](Duration duration, size_t unacknowledged_size) {
    for (const TimePoint end_time = clock_.now + duration; clock_.now < end_time; AdvanceTime(100ms)) {
      network_.bulk_progress = {.send_time = clock_.now, .unacknowledged_size = unacknowledged_size};
    }
  };
  acknowledge_for(2 * options_.client.timeout, 1 << 20);
  acknowledge_for(1s, 100);
  EXPECT_FALSE(result_.has_value());
  acknowledge_for(options_.client.timeout, 1 << 20);
  EXPECT_EQ(result_.value().code(), StatusCode::kOutcomeUnknown);
}

TEST_F(BlobCommitTest, IsNotServedWithoutAQuorum) {
  StartCommit();
  SetNodeUp(1, false);
  SetNodeUp(2, false);
  StageFor(1s);
  EXPECT_FALSE(scope_->IsBeingServed());
}

}  // namespace
}  // namespace kaskade
