#include "client/feed/feed_cursor.h"

#include <gtest/gtest.h>

#include "client/feed/feed_watch.h"
#include "kaskade/batch.h"

namespace kaskade {
namespace {

// Returns a page with one put, at `through_index`.
FeedPage MakePage(LogIndex after_index, LogIndex through_index, LogIndex applied_index, LogIndex purge_horizon = 0) {
  return {.applied = {1, applied_index},
          .purge_horizon = purge_horizon,
          .after_index = after_index,
          .through_index = through_index,
          .records = {{{1, through_index}, EntryKind::kPut, "key"}}};
}

TEST(FeedCursorTest, IgnoresPagesAfterAGapOrOfALaggingVoter) {
  FeedCursor cursor;
  EXPECT_EQ(cursor.HandlePage(MakePage(0, 2, 9)).records.size(), 1);
  EXPECT_FALSE(cursor.HandlePage(MakePage(3, 9, 9)).has_changed);
  EXPECT_FALSE(cursor.HandlePage(MakePage(2, 5, 5)).has_changed);
  EXPECT_TRUE(cursor.HandlePage(MakePage(0, 2, 9)).records.empty());
  EXPECT_FALSE(cursor.IsComplete());
  cursor.HandlePage(MakePage(1, 9, 9));
  EXPECT_TRUE(cursor.IsComplete());
}

TEST(FeedCursorTest, ResetsOnlyIfTombstonesAfterItsStartWerePurged) {
  FeedCursor cursor;
  cursor.HandlePage(MakePage(0, 2, 9, 8));
  EXPECT_EQ(cursor.HandlePage(MakePage(2, 3, 12, 9)).reset, FeedReset::kNone);
  EXPECT_EQ(cursor.HandlePage(MakePage(3, 4, 12, 10)).reset, FeedReset::kPurge);
  EXPECT_EQ(cursor.position, 0);
}

TEST(FeedCursorTest, ResetsForAHigherLineageOrAForkAndIgnoresALowerLineage) {
  FeedCursor cursor;
  cursor.HandlePage(MakePage(0, 5, 5));
  FeedPage page = MakePage(5, 7, 7);
  page.lineage = 2;
  EXPECT_EQ(cursor.HandlePage(page).reset, FeedReset::kLoss);
  EXPECT_FALSE(cursor.HandlePage(MakePage(0, 9, 9)).has_changed);
  page.after_index = 0;
  EXPECT_EQ(cursor.HandlePage(page).records.size(), 1);
  page.applied = {2, 7};
  EXPECT_EQ(cursor.HandlePage(page).reset, FeedReset::kLoss);
}

TEST(FeedCursorTest, TakesRequestsOfALaterTermOnlyFromAVoterThatHasCheckedItsSource) {
  FeedCursor cursor;
  FeedPage page = MakePage(0, 5, 5);
  page.last_request = page.applied;
  cursor.HandlePage(page);
  page = MakePage(5, 9, 9);
  page.applied = page.last_request = {2, 9};
  EXPECT_FALSE(cursor.HandlePage(page).has_changed);
  page.checked_source = cursor.MakeQuery(0).source;
  EXPECT_EQ(FeedCursor(cursor).HandlePage(page).records.size(), 1);
  page.has_forked = true;
  EXPECT_EQ(cursor.HandlePage(page).reset, FeedReset::kLoss);
}

TEST(FeedCursorTest, ResetsIfALaterTermWithRequestsHasPurgedPastItsLastRequest) {
  const FeedCursor cursor{.position = 7, .source = {3, 7}, .last_request = {1, 5}};
  const auto get_reset = [&](LogPosition applied, LogPosition last_request, LogIndex purge_horizon) {
    FeedPage page = MakePage(7, applied.index, applied.index, purge_horizon);
    page.applied = applied;
    page.last_request = last_request;
    page.checked_source = cursor.source;
    return FeedCursor(cursor).HandlePage(page).reset;
  };
  EXPECT_EQ(get_reset({4, 9}, {4, 9}, 7), FeedReset::kPurge);
  EXPECT_EQ(get_reset({4, 9}, {4, 9}, 5), FeedReset::kNone);
  EXPECT_EQ(get_reset({4, 9}, {1, 5}, 7), FeedReset::kNone);
  EXPECT_EQ(get_reset({3, 9}, {3, 9}, 7), FeedReset::kNone);
}

TEST(FeedCursorTest, CoversNoLogOfItsLengthInAnotherTerm) {
  const FeedCursor cursor{.position = 5, .source = {2, 5}};
  for (const uint64_t term : {1, 2, 3}) {
    EXPECT_EQ(cursor.Covers({.applied_index = 5, .required_index = 5, .applied_term = term}), term == 2);
  }
}

TEST(FeedCursorTest, ChildContinuesAndTakesOnlyPagesOfItsOwnRange) {
  FeedCursor parent;
  parent.HandlePage(MakePage(0, 5, 5));
  FeedCursor child = parent.MakeChild(MakeEqualRange(0, 2));
  FeedPage page = MakePage(5, 7, 7);
  page.range = MakeEqualRange(1, 2);
  EXPECT_FALSE(child.HandlePage(page).has_changed);
  page.range = child.range;
  EXPECT_EQ(child.HandlePage(page).records.size(), 1);
}

TEST(FeedCursorTest, APairWithUnappliedEntriesAtItsSourceAndAnotherTermDecidesNothing) {
  const FeedCursor cursor{.position = 43, .source = {7, 43}};
  const FeedStatus lower_term{.applied_index = 42, .last_index = 43, .applied_term = 5};
  const FeedStatus same_term{.applied_index = 42, .last_index = 43, .applied_term = 7};
  const FeedStatus shorter{.applied_index = 42, .last_index = 42, .applied_term = 5};
  EXPECT_TRUE(cursor.IsUndecidedBy(lower_term, lower_term));
  EXPECT_TRUE(cursor.IsUndecidedBy(shorter, lower_term));
  EXPECT_FALSE(cursor.IsUndecidedBy(same_term, same_term));
  EXPECT_FALSE(cursor.IsUndecidedBy(shorter, shorter));
  // The site was restored from a backup of the cursor's term, and entry 43 is the no-op of the next.
  FeedStatus restored = same_term;
  restored.last_term.emplace() = 9;
  EXPECT_TRUE(cursor.IsUndecidedBy(restored, restored));
  FeedStatus lagging = lower_term;
  lagging.last_term.emplace() = 7;
  EXPECT_FALSE(cursor.IsUndecidedBy(lagging, same_term));
}

TEST(FeedWatchTest, KeepsOmittedStatusesAndIgnoresAnOlderReply) {
  FeedWatch watch;
  FeedPollReply snapshot{.token = {5, 1}, .is_snapshot = true, .statuses = {{1, true}, {2, true}}};
  FeedPollReply newer{.token = {5, 3}, .statuses = {{2, false}}};
  FeedPollReply older{.token = {5, 2}, .statuses = {{2, true}}};
  for (FeedPollReply* reply : {&snapshot, &newer, &older}) watch.HandleReply(*reply);
  EXPECT_NE(watch.FindStatus(1), nullptr);
  EXPECT_EQ(watch.FindStatus(2), nullptr);
  FeedPollReply after_restart{.token = {6, 1}, .is_snapshot = true};
  EXPECT_EQ(watch.HandleReply(after_restart), (std::vector<GroupId>{1, 2}));
  EXPECT_EQ(watch.FindStatus(1), nullptr);
}

TEST(FeedWatchTest, TakesALowerIncarnationOnlyFromTheReplyToALaterPoll) {
  FeedWatch watch;
  FeedPollReply abandoned{.header = {.tag = 2}, .token = {9, 1}, .is_snapshot = true};
  watch.HandleReply(abandoned);
  watch.MakeRequest(3);
  FeedPollReply restored{.header = {.tag = 1}, .token = {5, 1}, .is_snapshot = true, .statuses = {{1, true}}};
  EXPECT_TRUE(watch.IsFromEarlierProcess(restored));
  restored.header.tag = 3;
  ASSERT_FALSE(watch.IsFromEarlierProcess(restored));
  watch.HandleReply(restored);
  EXPECT_NE(watch.FindStatus(1), nullptr);
}

TEST(HashRangeTest, RangesOfAnyCountPartitionTheGroups) {
  for (const size_t group_count : {1, 48, 1000, 80'000}) {
    ClusterMap map;
    map.groups = LeafTable(std::vector<GroupRow>(group_count));
    GroupId next_group = 0;
    for (size_t index = 0; index < 256; ++index) {
      for (const GroupId group : ListGroupsInRange(map, MakeEqualRange(index, 256))) ASSERT_EQ(group, next_group++);
    }
    EXPECT_EQ(next_group, group_count);
    for (int number = 0; number < 1000; ++number) {
      const auto hash = static_cast<uint32_t>(GetKeyHash(std::to_string(number)) >> 32);
      ASSERT_TRUE(GetGroupRange(map, map.GetGroupOfKey(std::to_string(number))).Contains({hash, hash}));
    }
  }
}

}  // namespace
}  // namespace kaskade
