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

}  // namespace
}  // namespace kaskade
