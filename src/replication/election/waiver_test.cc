// Rule T: without monitors, a primary releases its followers from the down marks that they have confirmed.
// Node 0 is the primary, node 1 its successor, and node 2 the third voter.

#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

class WaiverTest : public testing::Test {
 protected:
  void WaiveDownMark(NodeId node) {
    cluster_.CommitEpoch([&](ClusterMap& map) {
      map.settings.SetVersion(ClusterVersion::kServersAfter030);
      map.nodes[node].up = false;
    });
    cluster_.RunFor(200ms);
    cluster_.SetMonitored(false);
    cluster_.RunFor(2s);
  }

  // Returns whether node 1 wins the offer of node 2. None of its messages arrives.
  bool WinsUnnoticed() {
    cluster_.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& /*message*/) { return sender == 1; });
    cluster_.StartTakeover(2, 0, 1);
    cluster_.RunFor(20ms);
    return cluster_.GetCounter(1, "takeovers") == 1;
  }

  void RestoreMonitors() {
    cluster_.SetMonitored(true);
    cluster_.CommitEpoch([](ClusterMap& /*map*/) {});
    cluster_.RunFor(2s);
  }

  bool Commits(NodeId node) {
    return cluster_.Write(node, cluster_.MakePut("key", "value")).header.code == ReplyCode::kOk;
  }

  ScriptedCluster cluster_;
};

class WaivedVoterTest : public WaiverTest, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(Voters, WaivedVoterTest, testing::Values(1, 2));

TEST_P(WaivedVoterTest, TakesPartInATakeover) {
  WaiveDownMark(GetParam());
  cluster_.Isolate(0);
  cluster_.StartTakeover(2, 0, 1);
  cluster_.RunFor(2s);
  EXPECT_TRUE(Commits(1));
}

TEST_F(WaiverTest, WaivedConfirmationAdmitsNobody) {
  WaiveDownMark(1);
  ASSERT_TRUE(WinsUnnoticed());
  cluster_.Crash(2);
  cluster_.Restart(2);
  EXPECT_FALSE(Commits(0));
}

TEST_F(WaiverTest, LaterConfirmationBindsTheFollowerAgain) {
  WaiveDownMark(1);
  RestoreMonitors();
  EXPECT_FALSE(WinsUnnoticed());
}

TEST_F(WaiverTest, LaterConfirmationAdmitsARebootedFollower) {
  WaiveDownMark(1);
  cluster_.Isolate(1);
  RestoreMonitors();
  cluster_.CutPower(2);
  cluster_.Restart(2);
  cluster_.RunFor(50ms);
  EXPECT_TRUE(Commits(0));
}

}  // namespace
}  // namespace kaskade
