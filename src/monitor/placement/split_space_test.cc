// Rule Y1: the group-local records of the children must fit.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

TEST(SplitSpaceTest, ForcedSplitsEndAtHalfOfTheFreeSpaceUntilTheRecordsAreDeleted) {
  MonitorTestCluster cluster(3, 3, 1);
  // The root has 1 MB of them, and no child is reported.
  cluster.count_group = [](GroupId group) {
    return group == 0 ? std::optional(GroupUsage{.group = 0, .fork_bytes = uint64_t{1'000'000}}) : std::nullopt;
  };
  cluster.StartAll();
  for (ScriptedNode& node : cluster.nodes) node.status.available_bytes = 1'000'000'000;
  cluster.nodes[2].status.available_bytes = 10'000'000;
  cluster.RunFor(10s);
  const auto split_all = [&] {
    const std::vector<GroupId> groups = cluster.map.groups.GetIds();
    return cluster.CallMonitor({{"command", "split"}, {"group_ids", groups}, {"force", true}}).code;
  };
  EXPECT_EQ(split_all(), StatusCode::kOk);
  EXPECT_EQ(split_all(), StatusCode::kOk);
  EXPECT_EQ(split_all(), StatusCode::kNoSpace);
  EXPECT_EQ(cluster.map.groups.GetCount(), 4);
  cluster.count_group = [](GroupId group) { return GroupUsage{.group = group, .fork_bytes = uint64_t{40}}; };
  cluster.RunFor(10s);
  EXPECT_EQ(split_all(), StatusCode::kOk);
}

}  // namespace
}  // namespace kaskade
