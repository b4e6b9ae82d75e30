#include "map/leaf_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "map/hash_range.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

using Ids = std::vector<GroupId>;

GroupRow MakeRow() {
  return {.version = 1, .term = 1, .primary = {0, 1}, .voters = {{0, 1}, {1, 1}}, .targets = {0, 1, 2}};
}

ClusterMap MakeMap(size_t root_count) {
  ClusterMap map{.epoch = 1, .groups = LeafTable(std::vector(root_count, MakeRow()))};
  map.settings.SetVersion(ClusterVersion::kUpgradedClients);
  return map;
}

MapDelta MakeDelta(const ClusterMap& map, const Ids& groups) {
  MapDelta delta{.base_epoch = map.epoch, .epoch = map.epoch + 1, .settings = map.settings};
  delta.settings->SetRootGroupCount(map.groups.GetTree().root_count);
  for (const GroupId group : groups) delta.rows.push_back({group, MakeRow()});
  return delta;
}

TEST(LeafTableTest, DeltaWithDescendantsRetiresLeaf) {
  ClusterMap map = MakeMap(3);
  const MapDelta delta = MakeDelta(map, {0, 6, 13, 14});
  EXPECT_EQ(ListRetiredGroups(map, delta), Ids{1});
  ASSERT_TRUE(map.ApplyDelta(delta));
  EXPECT_EQ(map.groups.GetIds(), (Ids{0, 2, 6, 13, 14}));
  EXPECT_EQ(map.groups.ListLeaves(1), (Ids{13, 14, 6}));
  EXPECT_EQ(map.groups.ListLeaves(2), Ids{2});
  EXPECT_EQ(ListGroupsInRange(map, {}), (Ids{0, 13, 14, 6, 2}));
  EXPECT_TRUE(map.groups.IsRetired(1) && map.groups.IsRetired(5));
  EXPECT_EQ(map.groups.FindCoveringLeaf(3), 0);
  for (const GroupId group : {3U, 100U, UINT32_MAX}) {
    EXPECT_FALSE(map.groups.IsRetired(group) || map.groups.Contains(group));
    EXPECT_TRUE(map.groups.ListLeaves(group).empty());
  }
}

TEST(LeafTableTest, LeavesStayInRangeOfTheirRoot) {
  ClusterMap map = MakeMap(3);
  map.SplitGroup(1);
  std::vector<Ids> nonempty_lists;
  for (uint64_t index = 0; index < 256; ++index) {
    const Ids groups = ListLeavesOfRootsInRange(map, MakeEqualRange(index, 256));
    if (!groups.empty()) nonempty_lists.push_back(groups);
  }
  EXPECT_EQ(nonempty_lists, (std::vector<Ids>{{0}, {5, 6}, {2}}));
}

TEST(LeafTableTest, FormerGroupsAreReplacedByLeavesWithTheirHashes) {
  ClusterMap map = MakeMap(3);
  map.SplitGroup(1);
  Ids groups = {1, 7, 8};
  EXPECT_TRUE(ReplaceFormerGroups(map, groups));
  EXPECT_EQ(groups, (Ids{2, 5, 6}));
  EXPECT_FALSE(ReplaceFormerGroups(map, groups));
}

TEST(LeafTableTest, RejectsDeltaThatLeavesGapOrOverlap) {
  ClusterMap map = MakeMap(3);
  map.SplitGroup(0);
  for (const Ids& groups : {Ids{0}, Ids{5}, Ids{5, 5}, Ids{1, 5, 6}, Ids{5, 7}, Ids{5, 13, 14}, Ids{UINT32_MAX}}) {
    EXPECT_FALSE(IsValidDelta(map, MakeDelta(map, groups))) << testing::PrintToString(groups);
  }
  EXPECT_TRUE(IsValidDelta(map, MakeDelta(map, {5, 6})));
}

TEST(LeafTableTest, SplitNeedsClusterVersion3AndRootCount) {
  ClusterMap map = MakeMap(3);
  MapDelta delta = MakeDelta(map, {3, 4});
  delta.settings->SetVersion(ClusterVersion::kUpgradedServers);
  EXPECT_FALSE(IsValidDelta(map, delta));
  delta.settings.reset();
  EXPECT_FALSE(IsValidDelta(map, delta));
}

TEST(LeafTableTest, SnapshotMayNotUndoSplitOrChangeRootCount) {
  ClusterMap map = MakeMap(3);
  ClusterMap other = map;
  map.SplitGroup(0);
  EXPECT_FALSE(IsValidDelta(map, other.MakeSnapshot()));
  other.SplitGroup(1);
  EXPECT_FALSE(IsValidDelta(map, other.MakeSnapshot()));
  other.SplitGroup(0);
  EXPECT_TRUE(IsValidDelta(map, other.MakeSnapshot()));
  EXPECT_FALSE(IsValidDelta(MakeMap(3), MakeMap(4).MakeSnapshot()));
}

TEST(LeafTableTest, SettingsWithSplitDoNotFitFieldOfLastRelease) {
  ClusterMap map = MakeMap(3);
  EXPECT_TRUE(Decode<uint32_t>(Encode(map.settings.encoded_version)));
  map.SplitGroup(0);
  EXPECT_FALSE(Decode<uint32_t>(Encode(map.settings.encoded_version)));
}

TEST(LeafTableTest, RandomSplitsPartitionHashesAndSurviveSnapshot) {
  std::mt19937_64 random(1);
  for (const size_t root_count : {1, 3, 256, 20'400}) {
    ClusterMap map = MakeMap(root_count);
    for (int count = 0; count < 300; ++count) {
      // Most splits descend towards one hash, until its group has the greatest depth.
      const GroupId group = map.GetGroupOfHash(count % 4 == 0 ? random() : UINT64_MAX);
      if (map.groups.GetTree().CanSplit(group)) map.SplitGroup(group);
    }
    uint64_t next_hash = 0;
    for (const GroupId group : ListGroupsInRange(map, {})) {
      const HashRange range = GetGroupRange(map, group);
      ASSERT_EQ(range.first, next_hash);
      ASSERT_EQ(map.GetGroupOfHash(uint64_t{range.last} << 32), group);
      next_hash = uint64_t{range.last} + 1;
    }
    EXPECT_EQ(next_hash, uint64_t{1} << 32);
    EXPECT_EQ(ListGroupsInRange(map, {}).size(), map.groups.GetCount());
    ClusterMap copy;
    ASSERT_TRUE(copy.ApplyDelta(*Decode<MapDelta>(Encode(map.MakeSnapshot()))));
    EXPECT_TRUE(copy == map);
  }
}

}  // namespace
}  // namespace kaskade
