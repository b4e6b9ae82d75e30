#include <fmt/format.h>
#include <gmock/gmock.h>

#include "replication/log/purge_deferral.h"
#include "replication/log/term_ends.h"
#include "support/node/scripted_cluster.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> ListKeys(const FeedPage& page) {
  std::vector<std::string> keys(page.records.size());
  std::ranges::transform(page.records, keys.begin(), &ObjectRecord::key);
  return keys;
}

class FeedTest : public testing::Test {
 protected:
  explicit FeedTest(const GroupOptions& options = {}) : cluster_(options) {}

  FeedPollReply Poll(NodeId node, FeedToken since = {}) {
    cluster_.SendRequest(node, FeedPollRequest{.tag = 1, .since = since});
    return cluster_.AwaitReply<FeedPollReply>(2 * ScriptedCluster::kNetworkDelay).value();
  }

  std::vector<FeedPage> ReadPages(NodeId node, FeedQuery query, uint32_t limit, FeedFilter filter = {}) {
    cluster_.SendRequest(node, FeedPageRequest{1, {query}, limit, std::move(filter)});
    return cluster_.AwaitReply<FeedPageReply>().value().pages;
  }

  ScriptedCluster cluster_;
};

TEST_F(FeedTest, PollOfAnUnchangedNodeIsSmallAndCausesNoSyncOrMessage) {
  Put(cluster_, "a", "1");
  cluster_.RunFor(10s);
  const FeedPollReply first = Poll(0);
  EXPECT_TRUE(first.is_snapshot);
  EXPECT_TRUE(first.statuses.at(0).is_eligible);
  const Sequence sequence = cluster_.GetStore(0).GetRequestedSequence();
  size_t message_count = 0;
  cluster_.SetEditor([&](const Message& /*message*/) { ++message_count; });
  cluster_.RunFor(2s);
  const FeedPollReply second = Poll(0, first.token);
  EXPECT_THAT(second.statuses, IsEmpty());
  EXPECT_LT(MeasureMessage(second), 32);
  EXPECT_EQ(message_count, 1);
  EXPECT_EQ(cluster_.GetStore(0).GetRequestedSequence(), sequence);
}

TEST_F(FeedTest, PrimaryPushesTheNewestRecordsAndAFollowerListsItsTail) {
  const FeedPollReply primary = Poll(0);
  const FeedPollReply follower = Poll(1);
  for (const char* key : {"a", "b", "a"}) Put(cluster_, key, "1");
  const FeedPage page = Poll(0, primary.token).pages.at(0);
  EXPECT_THAT(ListKeys(page), ElementsAre("b", "a"));
  EXPECT_EQ(page.after_index, primary.statuses.at(0).applied_index);
  const FeedPollReply reply = Poll(1, follower.token);
  EXPECT_THAT(reply.pages, IsEmpty());
  EXPECT_THAT(reply.statuses.at(0).tail, ElementsAre(TailKey{page.through_index, "a"}));
}

TEST_F(FeedTest, LongTailRaisesTheRequiredIndex) {
  cluster_.Crash(1);
  cluster_.Isolate(2);
  for (int index = 0; index < 300; ++index) cluster_.SendRequest(0, cluster_.MakePut(fmt::format("{}", index), "1"));
  cluster_.RunFor(5ms);
  const FeedStatus status = Poll(0).statuses.at(0);
  EXPECT_EQ(status.last_index, status.applied_index + 300);
  EXPECT_GT(status.required_index, status.applied_index);
  EXPECT_EQ(status.required_index + status.tail.size(), status.last_index);
}

TEST_F(FeedTest, PageEndsAtTheLimitOrTheQueriedPositionAndOmitsFilteredRecords) {
  for (const char* key : {"a/1", "b/1", "c/1", "a/2", "c/2"}) Put(cluster_, key, "1");
  ASSERT_EQ(cluster_.Write(0, cluster_.MakeDelete("a/1")).result, StatusCode::kOk);
  const FeedPage whole = ReadPages(0, {}, 100).at(0);
  EXPECT_THAT(ListKeys(whole), ElementsAre("b/1", "c/1", "a/2", "c/2", "a/1"));
  EXPECT_EQ(whole.through_index, whole.applied.index);
  EXPECT_FALSE(whole.is_truncated);

  const FeedPage truncated = ReadPages(0, {}, 2, {.prefixes = {"a/", "b/"}}).at(0);
  EXPECT_THAT(ListKeys(truncated), ElementsAre("b/1"));
  EXPECT_EQ(truncated.through_index, whole.records[1].position.index);
  EXPECT_TRUE(truncated.is_truncated);

  const FeedPage bounded = ReadPages(0, {.through = whole.records[2].position}, 100).at(0);
  EXPECT_THAT(ListKeys(bounded), ElementsAre("b/1", "c/1", "a/2"));
  EXPECT_FALSE(bounded.is_truncated);
  EXPECT_THAT(ListKeys(ReadPages(0, {}, 100, {.prefixes = {"a/"}, .omits_tombstones = true}).at(0)),
              ElementsAre("a/2"));
}

TEST_F(FeedTest, VoterTellsWhetherASourceOfAnEarlierTermIsOfItsHistory) {
  Put(cluster_, "a", "1");
  const LogPosition request = ReadPages(0, {}, 100).at(0).last_request;
  cluster_.Appoint(0);
  cluster_.RunFor(1s);
  Put(cluster_, "b", "1");
  const LogPosition applied = ReadPages(0, {}, 100).at(0).applied;
  ASSERT_GT(applied.term, request.term);
  const auto has_forked = [&](LogPosition source, LogPosition last_request) {
    const FeedQuery query{.after_index = source.index, .source = source, .last_request = last_request};
    const FeedPage page = ReadPages(0, query, 100).at(0);
    EXPECT_EQ(page.checked_source, source);
    return page.has_forked;
  };
  EXPECT_FALSE(has_forked(request, request));
  EXPECT_TRUE(has_forked({request.term, request.index + 1}, {request.term, request.index + 1}));
  EXPECT_TRUE(has_forked({request.term, applied.index}, request));
  // This history has a request of a lower term where the cursor's has only no-ops.
  EXPECT_TRUE(has_forked({request.term + 1, request.index}, {}));
}

TEST_F(FeedTest, StatusHasTheTermOfAnUnappliedEntryOfANewTerm) {
  Put(cluster_, "a", "1");
  cluster_.RunFor(10s);
  const FeedStatus previous = Poll(1).statuses.at(0);
  EXPECT_FALSE(previous.last_term.has_value());
  cluster_.SetEditor([&](Message& message) {
    if (auto* append = std::get_if<Append>(&message)) append->commit_index = previous.applied_index;
  });
  cluster_.Appoint(0);
  cluster_.RunFor(100ms);
  const FeedStatus status = Poll(1).statuses.at(0);
  EXPECT_EQ(status.applied_term, previous.applied_term);
  ASSERT_TRUE(status.last_term.has_value());
  EXPECT_EQ(*status.last_term, cluster_.row().term.value());
}

TEST_F(FeedTest, MemberWithoutAVoteOrWithRecordsPastItsLogGivesNoPage) {
  Put(cluster_, "a", "1");
  EXPECT_THAT(ReadPages(3, {}, 100), IsEmpty());
  cluster_.GetStore(1).InstallRecord(0, {{cluster_.row().term.value(), 100}, EntryKind::kDelete, "a"}, false);
  cluster_.StopGracefully(1);
  cluster_.Restart(1);
  cluster_.RunFor(1s);
  EXPECT_THAT(ReadPages(1, {}, 100), IsEmpty());
}

class FeedHistoryTest : public FeedTest {
 protected:
  FeedHistoryTest() : FeedTest({.max_results = 1, .min_result_retention = {}}) {}
};

// The followers get requests without a timestamp, like releases of blobs.
TEST_F(FeedHistoryTest, VoterThatHasLostItsTermEndsProvesNoContinuity) {
  cluster_.SetEditor([](Message& message) {
    if (auto* append = std::get_if<Append>(&message)) {
      for (LogEntry& entry : append->entries) entry.issued_unix_us = 0;
    }
  });
  Put(cluster_, "a", "1");
  const LogPosition request = ReadPages(0, {}, 100).at(0).last_request;
  cluster_.Appoint(0);
  for (const char* key : {"b", "c", "d"}) Put(cluster_, key, "1");
  cluster_.RunFor(10s);
  ASSERT_THAT(LoadTermEnds(cluster_.GetStore(1), 0, {UINT64_MAX, UINT64_MAX}), testing::Contains(request));
  // With a horizon of 0 the voter would take its remaining term ends for all.
  EXPECT_NE(cluster_.GetStore(1).GetImage().FindGroup(0)->snapshot.result_horizon_unix_us, 0);
  const auto has_forked = [&] {
    const FeedQuery query{.after_index = request.index, .source = request, .last_request = request};
    const FeedPage page = ReadPages(1, query, 9).at(0);
    EXPECT_EQ(page.checked_source, request);
    return page.has_forked;
  };
  EXPECT_FALSE(has_forked());
  SaveTermEnds(cluster_.GetStore(1), 0, {});
  EXPECT_TRUE(has_forked());
}

TEST_F(FeedHistoryTest, CursorWithoutARequestIsUnprovenOnceTermEndsAreDropped) {
  const LogPosition source = ReadPages(0, {}, 100).at(0).applied;
  const auto has_forked_after = [&](size_t term_count) {
    for (size_t count = 0; count < term_count; ++count) {
      cluster_.Appoint(0);
      for (const char* key : {"a", "b"}) Put(cluster_, key, "1");
    }
    return ReadPages(0, {.after_index = source.index, .source = source}, 9).at(0).has_forked;
  };
  EXPECT_FALSE(has_forked_after(kMaxTermEndCount - 2));
  EXPECT_TRUE(has_forked_after(4));
}

class FeedPurgeTest : public FeedTest, public testing::WithParamInterface<NodeId> {
 protected:
  FeedPurgeTest() : FeedTest({.tombstone_retention = 1}) { Put(cluster_, "first", "1"); }

  // Returns the purge horizon of a page that is not part of a scan, after two writes and `duration`.
  LogIndex WriteAndReadHorizon(Duration duration) {
    for (const char* key : {"a", "b"}) Put(cluster_, key, "1");
    cluster_.RunFor(duration);
    return ReadPages(GetParam(), {}, 100).at(0).purge_horizon;
  }
};

TEST_P(FeedPurgeTest, ScanDefersPurgesPastItsStartUntilItStops) {
  WriteAndReadHorizon(2s);
  const FeedPage first_page = ReadPages(GetParam(), {}, 1).at(0);
  ASSERT_TRUE(first_page.is_truncated);
  for (int count = 0; count < 5; ++count) {
    EXPECT_LE(WriteAndReadHorizon(2s), first_page.applied.index);
    ASSERT_TRUE(ReadPages(GetParam(), {.after_index = first_page.through_index}, 1).at(0).is_truncated);
  }
  cluster_.RunFor(PurgeDeferral::kPageTimeout);
  EXPECT_GT(WriteAndReadHorizon(2s), first_page.applied.index);
}

TEST_P(FeedPurgeTest, ScanOnANearlyFullStoreDefersOnlyHalfAReserveOfTombstones) {
  constexpr uint64_t kReserveBytes = 100'000;
  cluster_.GetStore(GetParam()).LimitFreeBytes(3 * kReserveBytes, kReserveBytes);
  WriteAndReadHorizon(2s);
  const FeedPage first_page = ReadPages(GetParam(), {}, 1).at(0);
  const auto delete_keys_and_read_horizon = [&] {
    const std::string key(1000, 'k');
    for (int count = 0; count < 10; ++count) {
      Put(cluster_, key, "");
      EXPECT_EQ(cluster_.Write(0, cluster_.MakeDelete(key)).result, StatusCode::kOk);
    }
    EXPECT_TRUE(ReadPages(GetParam(), {.after_index = first_page.through_index}, 1).at(0).is_truncated);
    return WriteAndReadHorizon(2s);
  };
  EXPECT_LE(delete_keys_and_read_horizon(), first_page.applied.index);
  EXPECT_GT(delete_keys_and_read_horizon(), first_page.applied.index);
}

TEST_P(FeedPurgeTest, EndlessScansDeferPurgesForALimitedTime) {
  WriteAndReadHorizon(2s);
  const LogIndex start_index = ReadPages(GetParam(), {}, 1).at(0).applied.index;
  LogIndex purge_horizon = 0;
  for (Duration time{}; time < PurgeDeferral::kMaxDuration + 10s; time += 2s) {
    purge_horizon = WriteAndReadHorizon(2s);
    ASSERT_TRUE(ReadPages(GetParam(), {}, 1).at(0).is_truncated);
  }
  EXPECT_GT(purge_horizon, start_index);
}

TEST_P(FeedPurgeTest, PushedPageKeepsPurgedDeletes) {
  Put(cluster_, "deleted", "1");
  const FeedPollReply first = Poll(0);
  const LogIndex delete_index = cluster_.Write(0, cluster_.MakeDelete("deleted")).position.index;
  WriteAndReadHorizon(3s);
  ASSERT_GE(ReadPages(0, {}, 100).at(0).purge_horizon, delete_index);
  const FeedPage page = Poll(0, first.token).pages.at(0);
  EXPECT_THAT(ListKeys(page), ElementsAre("deleted", "a", "b"));
  EXPECT_LE(page.purge_horizon, page.after_index);
}

INSTANTIATE_TEST_SUITE_P(PrimaryAndFollower, FeedPurgeTest, testing::Values(0, 1));

}  // namespace
}  // namespace kaskade
