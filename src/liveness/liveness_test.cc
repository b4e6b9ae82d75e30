#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "liveness/observers.h"
#include "support/liveness/test_cluster.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kVictim = 1;
constexpr PeerId kVictimPeer = {Role::kNode, kVictim};
constexpr PeerId kMonitor = LivenessTestCluster::kMonitor;

auto IsBetween(Duration min, Duration max) { return testing::AllOf(testing::Ge(min), testing::Le(max)); }

struct Shape {
  NodeId node_count = 0;
  uint32_t rack_count = 0;
};

// All durations in these tests are simulated time.
class LivenessTest : public testing::TestWithParam<Shape> {
 protected:
  // Stands for traffic: some nodes keep receiving hints about `suspect`.
  void SendHintsAbout(NodeId suspect) {
    cluster_.before_step = [this, suspect] {
      for (NodeId node = 0; node < std::min<NodeId>(GetParam().node_count, 8); ++node) cluster_.SendHint(node, suspect);
    };
  }

  void Heal() {
    cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  }

  // Checks that the victim, and no other node, stays down until the network heals.
  void ExpectOneOutage() {
    cluster_.RunFor(20s);
    EXPECT_FALSE(cluster_.map.nodes[kVictim].up);
    Heal();
    EXPECT_LE(cluster_.RunUntilMarked(kVictim, true), 1500ms);
    cluster_.RunFor(5s);
    EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
  }

  LivenessTestCluster cluster_{GetParam().node_count, GetParam().rack_count};
};

TEST_P(LivenessTest, IdleClusterSendsAlmostOnlyDatagrams) {
  cluster_.message_count = 0;
  cluster_.RunFor(10s);
  EXPECT_LE(cluster_.message_count, 2 * 10 * (GetParam().node_count / 10));  // Few nodes observe nobody.
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, CrashIsMarkedAfterTheShortTimeout) {
  cluster_.Crash(kVictim);
  EXPECT_THAT(cluster_.RunUntilMarked(kVictim, false), IsBetween(200ms, 230ms));
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST_P(LivenessTest, CrashOfOneOfTwoVotersNeedsNoTimeout) {
  cluster_.AddTwoVoterGroups();
  cluster_.Crash(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 6ms);
}

TEST_P(LivenessTest, SilenceOfOneOfTwoVotersHasTheShortTimeout) {
  cluster_.AddTwoVoterGroups();
  cluster_.GetNode(kVictim).suspended_until = kNever;
  SendHintsAbout(kVictim);
  EXPECT_THAT(cluster_.RunUntilMarked(kVictim, false), IsBetween(250ms, 300ms));
}

TEST_P(LivenessTest, ResetsOfLiveNodeAtDifferentTimesAreNoCrash) {
  for (const NodeId reporter : {0, 2}) {
    cluster_.GetNode(reporter).Send(kMonitor, FailureReport{{{kVictim, 1, 0, true}}});
    cluster_.RunFor(10ms);
  }
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, CrashOfAllNodesIsDetectedWithoutWitnesses) {
  for (NodeId node = 0; node < GetParam().node_count; ++node) cluster_.Crash(node);
  cluster_.RunFor(4s);
  EXPECT_EQ(cluster_.down_mark_counts.size(), GetParam().node_count);
}

TEST_P(LivenessTest, ObserversDetectPausedIdleNode) {
  cluster_.GetNode(kVictim).suspended_until = cluster_.clock.now + 10s;
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1800ms);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, true), 11s);
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST_P(LivenessTest, TrafficShortensDetectionOfPausedNode) {
  cluster_.GetNode(kVictim).suspended_until = kNever;
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1100ms);
}

TEST_P(LivenessTest, LostProbesAreRepeatedWithinTheTimeout) {
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != kVictimPeer; };
  SendHintsAbout(kVictim);
  cluster_.RunFor(cluster_.options.failure_timeout - cluster_.options.heartbeat_interval);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, HintsAboutHealthyNodeAreNotBelieved) {
  SendHintsAbout(kVictim);
  cluster_.RunFor(10s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, NodeThatCannotReceiveIsMarkedDownInsteadOfThoseItReports) {
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != kVictimPeer; };
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 8500ms);
  ExpectOneOutage();
}

TEST_P(LivenessTest, NodeThatCannotSendIsMarkedDownOnce) {
  cluster_.is_reachable = [](PeerId from, PeerId) { return from != kVictimPeer; };
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1100ms);
  ExpectOneOutage();
}

TEST_P(LivenessTest, NodeThatReachesOnlyTheMonitorIsMarkedDownOnce) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return to != kVictimPeer || from == kMonitor; };
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 6100ms);
  ExpectOneOutage();
}

TEST_P(LivenessTest, ShortLossOfAllTrafficBetweenNodesMarksNobodyDown) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from == kMonitor || to == kMonitor; };
  cluster_.before_step = [this] {
    for (NodeId node = 0; node < std::min<NodeId>(GetParam().node_count, 8); ++node) {
      for (NodeId suspect = 0; suspect < std::min<NodeId>(GetParam().node_count, 5); ++suspect) {
        cluster_.SendHint(node, suspect);
        cluster_.SendHint(suspect, node);
      }
    }
  };
  cluster_.RunFor(4500ms);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, NodeThatOnlyTheMonitorCannotReachStaysUp) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return std::set{from, to} != std::set{kMonitor, kVictimPeer}; };
  cluster_.RunFor(20s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, OneReporterCannotMarkHealthyNodesDown) {
  FailureReport report;
  for (NodeId node = 0; node < GetParam().node_count; ++node) report.suspicions.push_back({node, 1, 0, true});
  cluster_.before_step = [&] { cluster_.GetNode(kVictim).Send(kMonitor, report); };
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, IsolatedMonitorMarksNobodyDown) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from != kMonitor && to != kMonitor; };
  cluster_.RunFor(10s);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, SuspendedMonitorMarksNobodyDown) {
  cluster_.GetNode(kVictim).suspended_until = cluster_.clock.now + 900ms;
  SendHintsAbout(kVictim);
  cluster_.RunFor(800ms);
  cluster_.GetProcess(kMonitor).suspended_until = cluster_.clock.now + 10s;
  cluster_.RunFor(15s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, TimeoutsGrowUnderOverloadAndStillDetectFailure) {
  // Every process is repeatedly descheduled, for up to four times the timeout.
  cluster_.AddTwoVoterGroups();
  std::mt19937 random(1);
  const TimePoint start = cluster_.clock.now;
  cluster_.before_step = [&] {
    const TimePoint now = cluster_.clock.now;
    const Duration max_delay = std::min<Duration>((now - start) / 4, 4 * cluster_.options.short_failure_timeout);
    for (NodeId node = 0; node <= GetParam().node_count; ++node) {
      auto& process = cluster_.GetProcess(node < GetParam().node_count ? MakeNodePeer(node) : kMonitor);
      if (now > process.suspended_until) process.suspended_until = now + max_delay * (random() % 100) / 100;
    }
    cluster_.SendHint(random() % GetParam().node_count, random() % GetParam().node_count);
  };
  cluster_.RunFor(60s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
  cluster_.GetNode(kVictim).suspended_until = kNever;
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 20s);
}

TEST_P(LivenessTest, ObserversPassOnSequenceThatMonitorMissed) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from != kVictimPeer || to != kMonitor; };
  cluster_.GetNode(kVictim).durable_sequence = 42;
  cluster_.RunFor(cluster_.options.heartbeat_interval + 1ms);
  EXPECT_EQ(cluster_.arbiter->GetDurableSequence(kVictim), 0);
  cluster_.Crash(kVictim);
  cluster_.RunFor(5ms);
  EXPECT_EQ(cluster_.arbiter->GetDurableSequence(kVictim), 42);

  cluster_.map.nodes[kVictim].incarnation = 5;
  cluster_.PublishMap();
  EXPECT_EQ(cluster_.arbiter->GetDurableSequence(kVictim), 42);
  ++cluster_.map.nodes[kVictim].generation;
  cluster_.PublishMap();
  EXPECT_EQ(cluster_.arbiter->GetDurableSequence(kVictim), 0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, LivenessTest, testing::Values(Shape{3, 1}, Shape{3, 3}, Shape{6, 2}, Shape{60, 6}),
                         [](const auto& shape) {
                           return fmt::format("Nodes{}Racks{}", shape.param.node_count, shape.param.rack_count);
                         });

TEST(IdleNodeTest, EveryNodeThatCannotReceiveIsDetected) {
  LivenessTestCluster cluster(60, 6);
  for (NodeId node = 0; node < 60; ++node) {
    cluster.is_reachable = [node](PeerId, PeerId to) { return to != MakeNodePeer(node); };
    EXPECT_LE(cluster.RunUntilMarked(node, false), 8500ms) << node;
    cluster.is_reachable = [](PeerId, PeerId) { return true; };
    cluster.RunUntilMarked(node, true);
  }
}

TEST(TwoRacksTest, SilenceOfOneOfTwoVotersHasTheShortestTimeout) {
  LivenessTestCluster cluster(3, 3);
  cluster.AddTwoVoterGroups();
  const NodeId survivor = (kVictim + 1) % 3;
  const NodeId crashed_node = (kVictim + 2) % 3;
  cluster.Crash(crashed_node);
  cluster.RunUntilMarked(crashed_node, false);
  cluster.RunFor(1s);
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.SendHint(survivor, kVictim);
  EXPECT_THAT(cluster.RunUntilMarked(kVictim, false), IsBetween(100ms, 150ms));
}

TEST(RepeatedPauseTest, ResumedNodesDoNotExtendTimeoutsOfOthers) {
  LivenessTestCluster cluster(24, 4);
  cluster.AddTwoVoterGroups();
  for (NodeId node = 0; node < 12; ++node) {
    cluster.GetNode(node).suspended_until = cluster.clock.now + 400ms;
    for (NodeId receiver = 20; receiver < 24; ++receiver) cluster.SendHint(receiver, node);
    EXPECT_LE(cluster.RunUntilMarked(node, false), 300ms) << node;
    cluster.RunFor(1s);
  }
}

TEST(HealedPartitionTest, ResetsOfStaleConnectionsAreNoCrash) {
  LivenessTestCluster cluster(24, 4);
  cluster.AddTwoVoterGroups();
  cluster.GetNode(kVictim).suspended_until = cluster.clock.now + 3s;
  cluster.RunUntilMarked(kVictim, false);
  cluster.RunUntilMarked(kVictim, true);
  cluster.RunFor(1s);
  cluster.ResetPeerConnections(kVictim);
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST(RebootedMachineTest, ResetsOfConnectionsToTheOldProcessAreNoCrash) {
  LivenessTestCluster cluster(24, 4);
  cluster.AddTwoVoterGroups();
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.RunUntilMarked(kVictim, false);
  cluster.Reboot(kVictim);
  cluster.RunFor(500ms);
  cluster.ResetPeerConnections(kVictim);
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
  cluster.Crash(kVictim);
  EXPECT_LE(cluster.RunUntilMarked(kVictim, false), 6ms);
}

TEST(RebootedMachineTest, ResetsOfLongIdleConnectionsAreNoCrash) {
  LivenessTestCluster cluster(24, 4);
  cluster.AddTwoVoterGroups();
  cluster.Reboot(kVictim);
  cluster.RunFor(30s);
  const std::vector<NodeId> observers = ChooseObservers(cluster.map, kVictim, cluster.options.observer_count);
  for (NodeId node = 0; node < 24; ++node) {
    if (Contains(observers, node)) continue;
    cluster.SendHint(node, kVictim);
    cluster.ResetConnection(MakeNodePeer(node), kVictimPeer);
  }
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

// Stands for traffic among all nodes, in which every request is overdue.
void SendRandomHints(LivenessTestCluster& cluster) {
  cluster.before_step = [&cluster, random = std::mt19937(1)]() mutable {
    for (int hint = 0; hint < 4; ++hint) {
      const NodeId receiver = random() % cluster.map.nodes.size();
      cluster.SendHint(receiver, random() % cluster.map.nodes.size());
    }
  };
}

// The parameter is the one-way delay of all messages from and to rack 0.
class DelayedRackTest : public testing::TestWithParam<Duration> {
 protected:
  DelayedRackTest() {
    SendRandomHints(cluster_);
    cluster_.get_delay = [](PeerId from, PeerId to) {
      const auto is_delayed = [](PeerId peer) { return peer != kMonitor && peer.id % 6 == 0; };
      return is_delayed(from) || is_delayed(to) ? GetParam() : 1ms;
    };
  }

  LivenessTestCluster cluster_{24, 6};
};
INSTANTIATE_TEST_SUITE_P(Delays, DelayedRackTest, testing::Values(20ms, 50ms, 100ms, 200ms, 400ms));

TEST_P(DelayedRackTest, StaysUpAndDelaysNoOtherMark) {
  cluster_.RunFor(15s);
  cluster_.GetNode(kVictim).suspended_until = kNever;
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1500ms);
  EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST_P(DelayedRackTest, IsMarkedDownAtMostOnceWithTheShortTimeout) {
  cluster_.AddTwoVoterGroups();
  cluster_.RunFor(30s);
  for (const auto& [node, count] : cluster_.down_mark_counts) EXPECT_TRUE(node % 6 == 0 && count == 1) << node;
}

TEST(DelayedMonitorTest, MarksOnlyTheFailedNodeDown) {
  LivenessTestCluster cluster(24, 6);
  SendRandomHints(cluster);
  cluster.get_delay = [](PeerId from, PeerId to) { return from == kMonitor || to == kMonitor ? 400ms : 1ms; };
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST(RackFailureTest, MonitorThatIsBrieflyCutOffWithItsRackMarksNobodyDown) {
  LivenessTestCluster cluster(60, 6);
  const auto is_inside = [](PeerId peer) { return peer == kMonitor || peer.id % 6 == 0; };
  cluster.is_reachable = [&](PeerId from, PeerId to) { return is_inside(from) == is_inside(to); };
  for (NodeId node = 1; node < 6; ++node) cluster.SendHint(0, node);
  cluster.RunFor(2500ms);
  cluster.is_reachable = [](PeerId, PeerId) { return true; };
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

TEST(RackFailureTest, MonitorDropsTheVerdictsThatItReachedWhileCutOffWithItsRack) {
  LivenessTestCluster cluster(60, 6);
  const auto is_inside = [](PeerId peer) { return peer == kMonitor || peer.id % 6 == 0; };
  cluster.is_reachable = [&](PeerId from, PeerId to) { return is_inside(from) == is_inside(to); };
  cluster.can_commit = false;
  cluster.RunFor(8s);
  ASSERT_GT(cluster.arbiter->GetFailedNodes().size(), 10);
  // It reads the epochs of another monitor while its connections to the other racks are still stalled.
  for (const bool up : {false, true}) {
    for (NodeId node = 0; node < 60; node += 6) cluster.map.nodes[node].up = up;
    cluster.PublishMap();
    for (NodeId node = 0; node < 60; node += 6) cluster.SendHint(node, node + 1);
    for (int step = 0; step < 2000; ++step) {
      ASSERT_THAT(cluster.arbiter->GetFailedNodes(), IsEmpty());
      cluster.RunFor(1ms);
    }
  }
}

TEST(RackFailureTest, TwoSilentRacksOfThreeAreDetected) {
  LivenessTestCluster cluster(12, 3);
  for (NodeId node = 0; node < 12; ++node) {
    if (node % 3 != 0) cluster.GetNode(node).suspended_until = kNever;
  }
  cluster.RunFor(7s);
  EXPECT_EQ(cluster.down_mark_counts.size(), 8);
}

TEST(PacketLossTest, RetransmissionTimeoutsMarkNobodyDown) {
  LivenessTestCluster cluster(24, 4);
  SendRandomHints(cluster);
  // Each transmission is lost with a probability of 10%, and TCP doubles its timeout of 200 ms.
  cluster.get_delay = [random = std::mt19937(2)](PeerId, PeerId) mutable {
    Duration delay = 1ms;
    for (Duration timeout = 200ms; random() % 10 == 0; timeout *= 2) delay += timeout;
    return delay;
  };
  cluster.RunFor(120s);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

TEST(RackFailureTest, OneWitnessSufficesWhileOnlyTwoRacksAreUp) {
  LivenessTestCluster cluster(12, 3);
  cluster.AddTwoVoterGroups();
  for (NodeId node = 0; node < 12; node += 3) cluster.Crash(node);
  cluster.RunFor(2s);
  cluster.Crash(kVictim);
  EXPECT_LE(cluster.RunUntilMarked(kVictim, false), 6ms);
}

TEST(IdleNodeTest, NodeThatFailsWithItsObserversIsDetected) {
  LivenessTestCluster cluster(60, 6);
  for (const NodeId observer : ChooseObservers(cluster.map, kVictim, 3)) cluster.Crash(observer);
  cluster.GetNode(kVictim).suspended_until = kNever;
  EXPECT_LE(cluster.RunUntilMarked(kVictim, false), 4s);
}

TEST(RackFailureTest, CrashedRackIsOneEpoch) {
  LivenessTestCluster cluster(1200, 30);
  for (NodeId node = 0; node < 1200; node += 30) cluster.Crash(node);
  cluster.message_count = 0;
  cluster.RunFor(230ms);
  EXPECT_EQ(cluster.down_mark_counts.size(), 40);
  EXPECT_EQ(cluster.map.epoch, 2);
  EXPECT_LE(cluster.message_count, 40 * 30);
}

TEST(RackFailureTest, SilentIdleRackIsDetected) {
  LivenessTestCluster cluster(240, 6);
  for (NodeId node = 0; node < 240; node += 6) cluster.GetNode(node).suspended_until = kNever;
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.down_mark_counts.size(), 40);
}

TEST(RackFailureTest, SmallerSideOfPartitionIsMarkedDown) {
  LivenessTestCluster cluster(80, 8);
  const auto is_inside = [](PeerId peer) { return peer.id % 8 < 2; };
  cluster.is_reachable = [&](PeerId from, PeerId to) {
    return from == kMonitor || to == kMonitor || is_inside(from) == is_inside(to);
  };
  SendRandomHints(cluster);
  cluster.RunFor(20s);
  for (NodeId node = 0; node < 80; ++node) EXPECT_NE(cluster.map.nodes[node].up, is_inside(MakeNodePeer(node))) << node;
}

TEST(ObserversTest, AreInDistinctOtherRacksAndEvenlySpread) {
  ClusterMap map;
  for (NodeId node = 0; node < 1200; ++node) map.nodes.push_back({.rack = std::to_string(node % 30), .up = node != 7});
  std::vector<int> subject_counts(1200);
  for (NodeId node = 0; node < 1200; ++node) {
    std::set<NodeId> racks = {node % 30};
    for (const NodeId observer : ChooseObservers(map, node, 3)) {
      racks.insert(observer % 30);
      ++subject_counts[observer];
    }
    EXPECT_EQ(racks.size(), 4);
  }
  EXPECT_EQ(subject_counts[7], 0);
  EXPECT_LE(std::ranges::max(subject_counts), 15);
}

}  // namespace
}  // namespace kaskade
