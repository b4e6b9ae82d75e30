#include "node/data/peer_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Entry = PeerIndex::Entry;

TEST(PeerIndexTest, FollowsRowChanges) {
  PeerIndex index(0);
  EXPECT_TRUE(index.SetRow(7, {.voters = {{0, 1}, {1, 1}}, .targets = {0, 1, 2}}));
  EXPECT_FALSE(index.SetRow(3, {.targets = {2, 0}, .past_members = {{1, 1}}}));
  EXPECT_THAT(index.FindGroups(1), ElementsAre(Entry{1, 3}, Entry{1, 7}));
  EXPECT_THAT(index.FindGroups(0), IsEmpty());

  EXPECT_TRUE(index.SetRow(7, {.targets = {0, 2}, .stand_in = 4}));
  EXPECT_THAT(index.FindGroups(1), ElementsAre(Entry{1, 3}));
  EXPECT_THAT(index.ListPeers(), ElementsAre(1, 2, 4));
  index.RemoveGroup(3);
  EXPECT_THAT(index.ListPeers(), ElementsAre(2, 4));
}

}  // namespace
}  // namespace kaskade
