#include "store/index/purged_tombstones.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

uint64_t FindTime(const PurgedTombstones& tombstones, GroupId group, std::string_view key) {
  return tombstones.FindTombstone(group, key).value_or(ObjectRecord()).modified_unix_us;
}

TEST(PurgedTombstonesTest, KeepsTheLatestTimeOfEachKeyForTwoGenerations) {
  PurgedTombstones tombstones(2);
  tombstones.AddTombstone(0, "a", 1, 10);
  tombstones.AddTombstone(0, "b", 2, 20);
  tombstones.AddTombstone(0, "a", 3, 30);
  tombstones.AddTombstone(0, "c", 4, 40);
  EXPECT_EQ(FindTime(tombstones, 0, "a"), 30);
  EXPECT_EQ(FindTime(tombstones, 0, "b"), 20);
  EXPECT_FALSE(tombstones.FindTombstone(1, "a"));
  tombstones.AddTombstone(0, "d", 5, 50);
  EXPECT_EQ(FindTime(tombstones, 0, "a"), 30);
  EXPECT_FALSE(tombstones.FindTombstone(0, "b"));
}

}  // namespace
}  // namespace kaskade
