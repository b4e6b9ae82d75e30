#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

using MapCacheTest = ClientFixture;

TEST_F(MapCacheTest, AsksOneMonitorThenAllAndHoldsRequestsUntilTheMapArrives) {
  CreateClient();
  std::optional<Result<Version>> result;
  client_->Put("key", Bytes::Copy("value"), {}, StoreIn(result));
  std::vector<NodeId> asked = GetNodes(TakeRequests<MapRequest>(Role::kMonitor));
  ASSERT_EQ(asked.size(), 1);
  AdvanceTime(25ms);
  for (const NodeId monitor : GetNodes(TakeRequests<MapRequest>(Role::kMonitor))) asked.push_back(monitor);
  EXPECT_THAT(asked, testing::UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(network_.messages, IsEmpty());
  client_->HandleMessage(MakeMonitorPeer(2), MakeMapUpdate(map_.MakeSnapshot()));
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0));
}

TEST_F(MapCacheTest, RejectionByMostMonitorsFailsAtOnce) {
  CreateClient();
  std::optional<Status> status;
  client_->WaitForMap(10s, StoreIn(status));
  for (const uint32_t monitor : {0, 1}) {
    EXPECT_FALSE(status);
    client_->HandleDisconnect(MakeMonitorPeer(monitor), {StatusCode::kPermissionDenied, "wrong key"});
    Poll();
  }
  EXPECT_EQ(status.value().code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(status->message(), HasSubstr("wrong key"));
}

TEST_F(MapCacheTest, RejectionByOneMonitorCountsIfNoOtherAnswers) {
  for (const bool is_accepted : {false, true}) {
    CreateClient();
    std::optional<Status> status;
    client_->WaitForMap(1s, StoreIn(status));
    client_->HandleDisconnect(MakeMonitorPeer(0), {StatusCode::kPermissionDenied, "wrong key"});
    if (is_accepted) client_->HandleMessage(MakeMonitorPeer(1), MapUpdate{});
    AdvanceTime(900ms);
    EXPECT_FALSE(status);
    AdvanceTime(200ms);
    EXPECT_EQ(status.value().code(), is_accepted ? StatusCode::kUnavailable : StatusCode::kPermissionDenied);
  }
}

TEST_F(MapCacheTest, TimeoutNamesTheCause) {
  CreateClient();
  std::optional<Status> status;
  client_->WaitForMap(1s, StoreIn(status));
  client_->HandleDisconnect(MakeMonitorPeer(0), {StatusCode::kIoError, "connection refused"});
  client_->HandleDisconnect(MakeMonitorPeer(1), {StatusCode::kInvalidArgument, "unknown host"});
  AdvanceTime(2s);
  EXPECT_EQ(status.value().code(), StatusCode::kUnavailable);
  EXPECT_THAT(status->message(), HasSubstr("connection refused; unknown host; monitor 2: no reply"));
}

TEST_F(MapCacheTest, FetchesDeltaFromOneNodeThatHasIt) {
  for (const NodeId node : {3, 4}) Deliver(node, ReadReply{.header = {.map_epoch = kEpoch + 1}});
  EXPECT_THAT(GetNodes(TakeRequests<MapRequest>()), ElementsAre(3));
  Disconnect(3);
  Deliver(4, ReadReply{.header = {.map_epoch = kEpoch + 1}});
  EXPECT_THAT(GetNodes(TakeRequests<MapRequest>()), ElementsAre(4));
}

TEST_F(MapCacheTest, StuckRequestAsksNodesAndThenMonitors) {
  client_->Head("key", [](const Result<ObjectInfo>&) {});
  AdvanceTime(50ms);
  network_.messages.clear();
  AdvanceTime(options_.map_refresh_interval);
  EXPECT_THAT(TakeRequests<MapRequest>(), Not(IsEmpty()));
  EXPECT_THAT(TakeRequests<MapRequest>(Role::kMonitor), IsEmpty());
  AdvanceTime(5 * options_.map_refresh_interval);
  EXPECT_THAT(TakeRequests<MapRequest>(Role::kMonitor), Not(IsEmpty()));
}

// The parameter says whether the map itself is of the lost epoch, or only a row that a reply has carried.
class LostEpochTest : public ClientFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Maps, LostEpochTest, testing::Bool());

TEST_P(LostEpochTest, SnapshotOfAMonitorThatWasAskedReplacesIt) {
  constexpr Epoch kLostEpoch = kEpoch + 1000;
  const GroupRow lost_row = MakeRow(kLostEpoch, 1);
  std::optional<Result<ObjectInfo>> result;
  client_->Head("key", StoreIn(result));
  if (GetParam()) {
    Deliver(1, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kLostEpoch, .rows = {{0, lost_row}}}));
  } else {
    const SentRequest<ReadRequest> sent = TakeRequests<ReadRequest>().at(0);
    Deliver(sent.node, ReadReply{.header = MakeHeader(sent.request.header.tag, ReplyCode::kNotServing, lost_row)});
  }
  AdvanceTime(6 * options_.map_refresh_interval);
  const SentRequest<MapRequest> question = TakeRequests<MapRequest>(Role::kMonitor).back();
  EXPECT_EQ(question.request.known_epoch, kLostEpoch);
  client_->HandleMessage(MakeMonitorPeer(question.node), MakeMapUpdate(map_.MakeSnapshot()));
  for (int round = 0; round < 20 && !result; ++round) {
    AnswerReads(MakeRecord(1, "value"));
    AdvanceTime(100ms);
  }
  ASSERT_TRUE(result.has_value());
  EXPECT_TRUE(result->ok());
}

}  // namespace
}  // namespace kaskade
