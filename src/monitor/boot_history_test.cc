#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class BootHistoryTest : public testing::Test {
 protected:
  static constexpr NodeId kNode = 4;

  BootHistoryTest() { cluster_.StartAll(); }

  void ReconnectToStore() { ++cluster_.store.connection_id; }
  void RestartMonitor(uint32_t index, bool has_backup) {
    const EpochRecord backup = cluster_.GetMonitor(index).GetState().MakeSnapshot();
    cluster_.StartMonitor(index);
    if (has_backup) cluster_.GetMonitor(index).SetBackup(backup);
  }
  void KillNode() {
    cluster_.KillNode(kNode);
    cluster_.RunFor(1s);
  }
  // Starts kNode with a proof file, and returns whether the monitors register it with that proof.
  bool BootWithProof() {
    ScriptedNode& node = cluster_.nodes[kNode];
    node.boot.logs = {{kEpochMarkGroup, 0, {node.map_epoch, static_cast<uint64_t>(DiskProofScope::kComplete)}}};
    cluster_.StartNode(kNode);
    cluster_.RunFor(6s);
    if (node.status.incarnation != 0) return true;
    EXPECT_EQ(node.last_reply.value_or(BootReply()).outcome, BootReply::Outcome::kDiscardProof);
    return false;
  }

  MonitorTestCluster cluster_{9, 3, 30};
};

TEST_F(BootHistoryTest, KeepsAProofOnOneConnectionWithoutAMonitor) {
  cluster_.StopMonitor(2);
  KillNode();
  EXPECT_TRUE(BootWithProof());
}

TEST_F(BootHistoryTest, KeepsAProofIfAllMonitorsReply) {
  KillNode();
  ReconnectToStore();
  EXPECT_TRUE(BootWithProof());
}

TEST_F(BootHistoryTest, KeepsAProofIfAllMonitorsRestartWithBackups) {
  KillNode();
  for (uint32_t index = 0; index < 3; ++index) RestartMonitor(index, /*has_backup=*/true);
  EXPECT_TRUE(BootWithProof());
}

TEST_F(BootHistoryTest, KeepsTheProofOfANodeThatWasHeardOnTheConnection) {
  cluster_.StopMonitor(2);
  ReconnectToStore();
  cluster_.RunFor(6s);
  KillNode();
  EXPECT_TRUE(BootWithProof());
}

// The request arrives before the read that shows the new connection.
TEST_F(BootHistoryTest, DiscardsAProofAfterANewConnectionWithoutAMonitor) {
  cluster_.StopMonitor(2);
  KillNode();
  ReconnectToStore();
  EXPECT_FALSE(BootWithProof());
}

TEST_F(BootHistoryTest, DiscardsAProofIfAMonitorHasLostItsBackup) {
  KillNode();
  RestartMonitor(2, /*has_backup=*/false);
  ReconnectToStore();
  EXPECT_FALSE(BootWithProof());
}

TEST_F(BootHistoryTest, OtherMonitorsRememberALostBackup) {
  KillNode();
  RestartMonitor(2, /*has_backup=*/false);
  ReconnectToStore();
  cluster_.RunFor(3s);
  RestartMonitor(2, /*has_backup=*/true);
  ReconnectToStore();
  EXPECT_FALSE(BootWithProof());
}

}  // namespace
}  // namespace kaskade
