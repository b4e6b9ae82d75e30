#include "client/feed/change_cursor.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(ChangeCursorTest, StartThatNoVoterCanProveIsALossOnlyInAnotherLineage) {
  const LogPosition start{1, 5};
  for (const Epoch lineage : {0, 2}) {
    ChangeCursor::Group group{.feed = {.position = 5, .source = start, .last_request = start}, .skips_existing = true};
    const FeedPage page{
        .lineage = lineage, .applied = {2, 9}, .after_index = 5, .checked_source = start, .has_forked = true};
    std::vector<Change> changes;
    ChangeCursor().HandlePage(group, page, changes);
    ASSERT_EQ(changes.size(), 1);
    EXPECT_EQ(changes[0].kind, lineage == 0 ? Change::Kind::kRescan : Change::Kind::kLoss);
    EXPECT_EQ(group.feed.position, 0);
    EXPECT_FALSE(group.skips_existing);
  }
}

// Returns a cursor that has taken a page through index 9.
ChangeCursor MakeCompleteCursor() {
  return {.groups = {{.feed = {.position = 9, .start_index = 4, .source = {1, 9}, .last_request = {1, 9}}}}};
}

Change MakePut(LogIndex index) { return {Change::Kind::kPut, {"key", {1, index}}}; }

TEST(ChangeCursorTest, RewoundCursorRepeatsTheChangesAndReportsTheirLoss) {
  ChangeCursor cursor = MakeCompleteCursor();
  EXPECT_TRUE(cursor.RewindBefore({MakePut(7), MakePut(9)}).empty());
  EXPECT_EQ(cursor.groups[0].feed.position, 6);
  EXPECT_FALSE(cursor.groups[0].is_rescanning);
  std::vector<Change> changes;
  cursor.HandlePage(cursor.groups[0], {.applied = {2, 8}, .after_index = 6, .through_index = 8}, changes);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].kind, Change::Kind::kLoss);
}

TEST(ChangeCursorTest, RewindToTheStartNeedsOneReset) {
  const Change loss{.kind = Change::Kind::kLoss, .last_hash = UINT32_MAX};
  for (const bool has_loss : {false, true}) {
    ChangeCursor cursor = MakeCompleteCursor();
    const std::vector<Change> resets = cursor.RewindBefore({has_loss ? loss : MakePut(1), MakePut(1), MakePut(9)});
    ASSERT_EQ(resets.size(), 1);
    EXPECT_EQ(resets[0].kind, has_loss ? Change::Kind::kLoss : Change::Kind::kRescan);
    EXPECT_EQ(cursor.groups[0].feed.position, 0);
    EXPECT_TRUE(cursor.groups[0].is_rescanning);
  }
}

TEST(ChangeCursorTest, RewoundCursorRepeatsTheEndOfARescan) {
  ChangeCursor cursor = MakeCompleteCursor();
  EXPECT_TRUE(cursor.RewindBefore({{.kind = Change::Kind::kRescanEnd, .last_hash = UINT32_MAX}}).empty());
  std::vector<Change> changes;
  const FeedPage page{.applied = {1, 9}, .after_index = 8, .through_index = 9, .last_request = {1, 9}};
  cursor.HandlePage(cursor.groups[0], page, changes);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].kind, Change::Kind::kRescanEnd);
}

}  // namespace
}  // namespace kaskade
