#include "monitor/report_table.h"

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

// A primary first reports from a history of the map that has higher epochs than the monitor's, and is abandoned.
class AbandonedReportTest : public testing::Test {
 protected:
  static constexpr Epoch kAbandonedEpoch = Epoch{11} << 58;

  AbandonedReportTest() {
    cluster_.StartAll();
    state_.ApplyRecord(cluster_.GetMonitor(0).GetState().MakeSnapshot());
    reports_.HandleDelta(state_.map.MakeSnapshot());
    node_ = state_.map.groups[0].primary.node;
    SendStatus(kAbandonedEpoch, kAbandonedEpoch, /*store_id=*/1, /*boot_count=*/5);
  }

  void SendStatus(Epoch incarnation, Epoch row_version, uint64_t store_id, uint64_t boot_count) {
    reports_.HandleStatus(node_, {.incarnation = Incarnation(incarnation),
                                  .map_epoch = row_version,
                                  .groups = {{0, RowVersion(row_version), GroupState::kDegraded}},
                                  .store_id = store_id,
                                  .boot_count = boot_count});
  }
  // Returns whether the status is accepted.
  bool SendCurrentStatus(uint64_t store_id, uint64_t boot_count) {
    SendStatus(state_.map.GetNode(node_).incarnation.value(), state_.map.groups[0].version.value(), store_id,
               boot_count);
    return reports_.FindStatus(node_) != nullptr;
  }

  MonitorTestCluster cluster_{3, 3, 1};
  MonitorState state_;
  ReportTable reports_{cluster_.options, cluster_.clock, state_};
  NodeId node_ = 0;
};

TEST_F(AbandonedReportTest, YieldsToALaterBootOfItsStore) {
  EXPECT_FALSE(SendCurrentStatus(/*store_id=*/1, /*boot_count=*/4));
  EXPECT_TRUE(SendCurrentStatus(/*store_id=*/1, /*boot_count=*/6));
}

TEST_F(AbandonedReportTest, YieldsToAnotherStoreOnceItHasExpired) {
  EXPECT_FALSE(SendCurrentStatus(/*store_id=*/2, /*boot_count=*/1));
  cluster_.RunFor(cluster_.options.status_expiry);
  EXPECT_TRUE(SendCurrentStatus(/*store_id=*/2, /*boot_count=*/1));
  EXPECT_EQ(reports_.GetGroupState(0), GroupState::kDegraded);
}

TEST(SilentNodesTest, GroupsStopCountingLongBeforeTheirReportsExpire) {
  MonitorTestCluster cluster(6, 3, 12);
  cluster.StartAll();
  ASSERT_EQ(cluster.GetMonitor(0).CountGroups().clean, 12);
  const Epoch epoch = cluster.map.epoch;
  cluster.is_reachable = [](PeerId from, PeerId to) { return from.role != Role::kNode && to.role != Role::kNode; };
  cluster.RunFor(5s);
  for (uint32_t index = 0; index < 3; ++index) EXPECT_EQ(cluster.GetMonitor(index).CountGroups().serving, 0);
  cluster.is_reachable = [](PeerId, PeerId) { return true; };
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetMonitor(0).CountGroups().clean, 12);
  EXPECT_EQ(cluster.map.epoch, epoch);
}

}  // namespace
}  // namespace kaskade
