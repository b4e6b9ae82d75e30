#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "liveness/observers.h"
#include "liveness/test_cluster.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kVictim = 1;
constexpr PeerId kVictimPeer = {Role::kNode, kVictim};
constexpr PeerId kMonitor = LivenessTestCluster::kMonitor;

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

TEST_P(LivenessTest, CrashNeedsNoTimeout) {
  cluster_.Crash(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 3ms);
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST_P(LivenessTest, CrashVerdictDoesNotWaitForResetOfMonitor) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return std::set{from, to} != std::set{kMonitor, kVictimPeer}; };
  cluster_.Crash(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 3ms);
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
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1s);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, true), 11s);
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
}

TEST_P(LivenessTest, TrafficShortensDetectionOfPausedNode) {
  cluster_.GetNode(kVictim).suspended_until = kNever;
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 110ms);
}

TEST_P(LivenessTest, LostProbesAreRepeatedWithinTheTimeout) {
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != kVictimPeer; };
  cluster_.SendHint(0, kVictim);
  cluster_.RunFor(cluster_.options.report_delay + cluster_.options.probe_timeout / 2);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, HintsAboutHealthyNodeAreNotBelieved) {
  SendHintsAbout(kVictim);
  cluster_.RunFor(10s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, NodeThatCannotReceiveIsMarkedDownInsteadOfThoseItAccuses) {
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != kVictimPeer; };
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 1500ms);
  ExpectOneOutage();
}

TEST_P(LivenessTest, NodeThatCannotSendIsMarkedDownOnce) {
  cluster_.is_reachable = [](PeerId from, PeerId) { return from != kVictimPeer; };
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 110ms);
  ExpectOneOutage();
}

TEST_P(LivenessTest, NodeThatReachesOnlyTheMonitorIsMarkedDownOnce) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return to != kVictimPeer || from == kMonitor; };
  SendHintsAbout(kVictim);
  EXPECT_LE(cluster_.RunUntilMarked(kVictim, false), 160ms);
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
  cluster_.RunFor(300ms);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, NodeThatOnlyTheMonitorCannotReachStaysUp) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return std::set{from, to} != std::set{kMonitor, kVictimPeer}; };
  cluster_.RunFor(20s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, OneAccuserCannotMarkHealthyNodesDown) {
  FailureReport report;
  for (NodeId node = 0; node < GetParam().node_count; ++node) report.suspicions.push_back({node, 1, 0, true});
  cluster_.before_step = [&] { cluster_.GetNode(kVictim).Send(kMonitor, report); };
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, IsolatedMonitorAccusesNobody) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from != kMonitor && to != kMonitor; };
  cluster_.RunFor(10s);
  Heal();
  cluster_.RunFor(5s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, SuspendedMonitorAccusesNobody) {
  cluster_.GetNode(kVictim).suspended_until = cluster_.clock.now + 60ms;
  SendHintsAbout(kVictim);
  cluster_.RunFor(40ms);
  cluster_.GetProcess(kMonitor).suspended_until = cluster_.clock.now + 10s;
  cluster_.RunFor(15s);
  EXPECT_THAT(cluster_.down_mark_counts, IsEmpty());
}

TEST_P(LivenessTest, TimeoutsStretchUnderOverloadAndStillDetectFailure) {
  // Every process is repeatedly descheduled, for up to four times the probe timeout.
  std::mt19937 random(1);
  const TimePoint start = cluster_.clock.now;
  cluster_.before_step = [&] {
    const TimePoint now = cluster_.clock.now;
    const Duration max_delay = std::min<Duration>((now - start) / 4, 4 * cluster_.options.probe_timeout);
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
    EXPECT_LE(cluster.RunUntilMarked(node, false), 2s) << node;
    cluster.is_reachable = [](PeerId, PeerId) { return true; };
    cluster.RunUntilMarked(node, true);
  }
}

TEST(RepeatedPauseTest, ResumedNodesDoNotStretchTimeoutsOfOthers) {
  LivenessTestCluster cluster(24, 4);
  for (NodeId node = 0; node < 12; ++node) {
    cluster.GetNode(node).suspended_until = cluster.clock.now + 400ms;
    for (NodeId receiver = 20; receiver < 24; ++receiver) cluster.SendHint(receiver, node);
    EXPECT_LE(cluster.RunUntilMarked(node, false), 110ms) << node;
    cluster.RunFor(1s);
  }
}

TEST(HealedPartitionTest, ResetsOfStaleConnectionsAreNoCrash) {
  LivenessTestCluster cluster(24, 4);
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
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.RunUntilMarked(kVictim, false);
  cluster.Reboot(kVictim);
  cluster.RunFor(500ms);
  cluster.ResetPeerConnections(kVictim);
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
  cluster.Crash(kVictim);
  EXPECT_LE(cluster.RunUntilMarked(kVictim, false), 5ms);
}

TEST(RebootedMachineTest, ResetsOfLongIdleConnectionsAreNoCrash) {
  LivenessTestCluster cluster(24, 4);
  cluster.Reboot(kVictim);
  cluster.RunFor(30s);
  const std::vector<NodeId> observers = ChooseObservers(cluster.map, kVictim, cluster.options.observer_count);
  for (NodeId node = 0; node < 24; ++node) {
    if (Contains(observers, node)) continue;
    cluster.SendHint(node, kVictim);
    cluster.ResetConnection(node, kVictim);
  }
  cluster.RunFor(2s);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

// Returns the time to detect a node that goes silent `quiet_time` after nodes of `slow_rack_count` other racks took 50
// ms to answer.
Duration MeasureDetectionBesideSlowRacks(NodeId slow_rack_count, Duration quiet_time = {}) {
  constexpr NodeId kRackCount = 30;
  LivenessTestCluster cluster(4 * kRackCount, kRackCount);
  for (NodeId node = 0; node < 2 * kRackCount; ++node) {
    if (node % kRackCount < kRackCount - slow_rack_count) continue;
    cluster.GetNode(node).suspended_until = cluster.clock.now + 50ms;
    cluster.GetNode(0).Send(kMonitor, FailureReport{{{node, 1, 0, false}}});
    cluster.RunFor(55ms);
  }
  cluster.RunFor(quiet_time);
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.SendHint(2, kVictim);
  const Duration time = cluster.RunUntilMarked(kVictim, false);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(Pair(kVictim, 1)));
  return time;
}

TEST(SlowRackTest, OnlyManySlowRacksStretchTimeoutsOfOthers) {
  EXPECT_LE(MeasureDetectionBesideSlowRacks(4), 110ms);
  EXPECT_GE(MeasureDetectionBesideSlowRacks(5), 180ms);
}

TEST(SlowRackTest, QuickWitnessesLimitTheStretchOfAPastOverload) {
  EXPECT_LE(MeasureDetectionBesideSlowRacks(10, 300ms), 210ms);
}

TEST(RackFailureTest, MonitorThatIsBrieflyCutOffWithItsRackAccusesNobody) {
  LivenessTestCluster cluster(60, 6);
  const auto is_inside = [](PeerId peer) { return peer == kMonitor || peer.id % 6 == 0; };
  cluster.is_reachable = [&](PeerId from, PeerId to) { return is_inside(from) == is_inside(to); };
  for (NodeId node = 1; node < 6; ++node) cluster.SendHint(0, node);
  cluster.RunFor(300ms);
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
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.down_mark_counts.size(), 8);
}

TEST(PacketLossTest, MonitorRepeatsLostProbesWithinItsTimeout) {
  LivenessTestCluster cluster(24, 4);
  int lost_count = 0;
  cluster.is_reachable = [&](PeerId from, PeerId to) {
    return to != kVictimPeer || (from == kMonitor && ++lost_count > 2);
  };
  for (const NodeId witness : {0, 2}) cluster.SendHint(witness, kVictim);
  cluster.RunFor(100ms);
  EXPECT_GT(lost_count, 2);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

// The connections of `reporters` to `suspect` stall for `duration`.
void StallConnections(LivenessTestCluster& cluster, const std::vector<NodeId>& reporters, NodeId suspect,
                      Duration duration) {
  for (Duration time{}; time < duration; time += 100ms) {
    for (const NodeId reporter : reporters) cluster.GetNode(reporter).Send(kMonitor, FailureReport{{{suspect, 1}}});
    cluster.RunFor(100ms);
  }
  for (const NodeId reporter : reporters) cluster.GetNode(reporter).Send(kMonitor, FailureReport{});
}

TEST(PacketLossTest, StallsOfUnrelatedConnectionsDelayThePartitionedVerdict) {
  LivenessTestCluster cluster(12, 3);
  StallConnections(cluster, {3}, 4, 200ms);
  StallConnections(cluster, {5}, 6, 600ms);
  StallConnections(cluster, {0, 2}, kVictim, 1400ms);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
  StallConnections(cluster, {0, 2}, kVictim, 5s);
  EXPECT_THAT(cluster.down_mark_counts, ElementsAre(testing::Key(kVictim)));
}

TEST(PacketLossTest, LongRoundTripsDelayThePartitionedVerdictBeforeAnyStallHasEnded) {
  LivenessTestCluster cluster(12, 3);
  for (const NodeId node : {4, 5}) {
    cluster.GetNode(node).suspended_until = cluster.clock.now + 60ms;
    StallConnections(cluster, {3}, node, 100ms);
  }
  StallConnections(cluster, {0, 2}, kVictim, 1100ms);
  EXPECT_THAT(cluster.down_mark_counts, IsEmpty());
}

TEST(PacketLossTest, StallsOfOneNodeDoNotStretchTimeoutsOfOthers) {
  LivenessTestCluster cluster(12, 3);
  for (const NodeId peer : {4, 5, 7}) {
    StallConnections(cluster, {3}, peer, 200ms);
    StallConnections(cluster, {peer}, 3, 200ms);
  }
  cluster.GetNode(kVictim).suspended_until = kNever;
  cluster.SendHint(0, kVictim);
  EXPECT_LE(cluster.RunUntilMarked(kVictim, false), 110ms);
}

TEST(RackFailureTest, CrashedRackIsOneEpoch) {
  LivenessTestCluster cluster(1200, 30);
  for (NodeId node = 0; node < 1200; node += 30) cluster.Crash(node);
  cluster.message_count = 0;
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.down_mark_counts.size(), 40);
  EXPECT_EQ(cluster.map.epoch, 2);
  EXPECT_LE(cluster.message_count, 40 * 10);
}

TEST(RackFailureTest, OneSuspectRevealsTheWholeSilentRack) {
  LivenessTestCluster cluster(240, 6);
  for (NodeId node = 0; node < 240; node += 6) cluster.GetNode(node).suspended_until = kNever;
  cluster.SendHint(1, 0);
  cluster.RunFor(200ms);
  EXPECT_EQ(cluster.down_mark_counts.size(), 40);
}

TEST(RackFailureTest, SmallerSideOfPartitionIsMarkedDown) {
  LivenessTestCluster cluster(80, 8);
  const auto is_inside = [](PeerId peer) { return peer.id % 8 < 2; };
  cluster.is_reachable = [&](PeerId from, PeerId to) {
    return from == kMonitor || to == kMonitor || is_inside(from) == is_inside(to);
  };
  std::mt19937 random(1);
  cluster.before_step = [&] {
    for (int hint = 0; hint < 4; ++hint) cluster.SendHint(random() % 80, random() % 80);
  };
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
