#include "gateway/lifecycle/range_state.h"

#include <gmock/gmock.h>

namespace kaskade::gateway {
namespace {

using testing::ElementsAre;

// Its cursor has passed the newest checkpoint.
RangeState::Group MakeGroup() { return {.positions = {{3, 40}, {5, 90}}, .cursor_indexes = {95}}; }

FeedPage MakePage(LogPosition last_request, bool has_forked) {
  return {.applied = {last_request.term, last_request.index + 1},
          .last_request = last_request,
          .checked_source = MakeGroup().MakeFeedCursor().source,
          .has_forked = has_forked};
}

TEST(RangeGroupTest, CursorKeepsOnlyItsProvenIndexes) {
  RangeState::Group group = MakeGroup();
  EXPECT_EQ(group.HandlePage(MakePage({7, 120}, /*has_forked=*/false)), (LogPosition{7, 120}));
  EXPECT_THAT(group.cursor_indexes, ElementsAre(90));
  EXPECT_EQ(group.positions, MakeGroup().positions);
}

TEST(RangeGroupTest, CursorStartsAgainInEachUnprovenHistory) {
  FeedPage other_lineage = MakePage({7, 120}, /*has_forked=*/false);
  other_lineage.lineage = 6;
  FeedPage unchecked = MakePage({7, 120}, /*has_forked=*/false);
  unchecked.checked_source = {};
  for (const FeedPage& page : {MakePage({7, 120}, true), MakePage({7, 50}, false), MakePage({4, 50}, false),
                               MakePage({4, 120}, false), other_lineage, unchecked}) {
    RangeState::Group group = MakeGroup();
    group.HandlePage(page);
    EXPECT_THAT(group.cursor_indexes, ElementsAre(0));
  }
}

TEST(RangeGroupTest, AbandonedCheckpointsDoNotCoverLaterWrites) {
  RangeState::Group group = MakeGroup();
  group.HandlePage(MakePage({4, 50}, /*has_forked=*/false));
  EXPECT_THAT(group.positions, ElementsAre(LogPosition{3, 40}, LogPosition{4, 50}));
}

TEST(RangeGroupTest, CheckpointCoversTheRecordsThatANewLineageHasKeptWithoutTheirRequests) {
  const FeedPage page{.lineage = 8, .applied = {8, 100}, .last_request = {5, 90}};
  EXPECT_EQ(MakeGroup().HandlePage(page), page.applied);
}

}  // namespace
}  // namespace kaskade::gateway
