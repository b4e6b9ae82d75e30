// The changes that no failure makes urgent: they are neither starved nor larger than the free space.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class BackgroundPolicyTest : public testing::Test {
 protected:
  BackgroundPolicyTest() {
    cluster_.StartAll();
    cluster_.RunFor(30s);
  }

  size_t CountTargets(NodeId node) const {
    return std::ranges::count_if(cluster_.map.groups, [&](const GroupRow& row) { return Contains(row.targets, node); });
  }

  // Node 3 shares the rack of node 0, and reports `available_bytes`.
  void FillNode0(uint64_t available_bytes) {
    cluster_.nodes[3].status.available_bytes = available_bytes;
    cluster_.RunFor(1s);
    cluster_.nodes[0].status.used_bytes = 1000;
    cluster_.nodes[0].status.space = SpaceState::kFull;
    cluster_.RunFor(5s);
  }

  MonitorTestCluster cluster_{6, 3, 36};
};

TEST_F(BackgroundPolicyTest, FullNodeIsEmptiedIfItsRackHasSpace) {
  FillNode0(/*available_bytes=*/2000);
  EXPECT_EQ(CountTargets(0), 0);
}

TEST_F(BackgroundPolicyTest, FullNodeLosesOnlyItsExcessIfItsRackLacksSpace) {
  FillNode0(/*available_bytes=*/500);
  EXPECT_EQ(CountTargets(0), 16);  // 36 groups at the weights 80 and 100.
}

TEST_F(BackgroundPolicyTest, CrashLoopPostponesADrainOnlyBriefly) {
  // Each restart then causes an epoch within the interval.
  cluster_.options.background_epoch_interval = 1500ms;
  for (uint32_t index = 0; index < cluster_.options.monitor_count; ++index) cluster_.StartMonitor(index);
  cluster_.RunFor(5s);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {0}}}).code, StatusCode::kOk);
  for (int count = 0; count < 10; ++count) {
    cluster_.StartNode(1);
    cluster_.RunFor(600ms);
  }
  EXPECT_EQ(CountTargets(0), 0);
}

TEST_F(BackgroundPolicyTest, GroupInAFailoverIsUnreportedOnlyBriefly) {
  for (ScriptedNode& node : cluster_.nodes) node.reports_status = false;
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  GroupCounts counts = cluster_.GetMonitor(0).CountGroups();
  EXPECT_EQ(counts.unreported, 6);
  EXPECT_EQ(counts.serving, 30);
  cluster_.RunFor(8s);
  counts = cluster_.GetMonitor(0).CountGroups();
  EXPECT_EQ(counts.unreported, 0);
  EXPECT_EQ(counts.serving, 30);
}

}  // namespace
}  // namespace kaskade
