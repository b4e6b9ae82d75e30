#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr size_t kObjectCount = 40;
constexpr size_t kObjectSize = 16384;

void RestartAfterMissedWrites(ScriptedCluster& cluster) {
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  for (size_t index = 0; index < kObjectCount; ++index) {
    Put(cluster, std::to_string(index), std::string(kObjectSize, 'x'));
  }
  cluster.RunFor(1s);
  cluster.Restart(2);
}

// Returns how long a returning node 2 takes to pull the objects one by one. `prepare` runs before its return.
// Successive replies cycle through the extra `reply_delays`.
template <typename Prepare>
Duration MeasureRecovery(GroupOptions options, Prepare prepare, bool has_clients = false,
                         const std::vector<Duration>& reply_delays = {0ms}) {
  options.recovery_batch_objects = 1;
  options.min_rack_share_bytes_per_s = 1;
  options.sweep_interval = 50ms;
  ScriptedCluster cluster(options);
  cluster.SetExtraDelay([&, count = size_t{0}](const Message& message) mutable {
    return std::holds_alternative<RecoveryReply>(message) ? reply_delays[count++ % reply_delays.size()] : 0ms;
  });
  RestartAfterMissedWrites(cluster);
  cluster.CommitEpoch(prepare);
  const TimePoint start = cluster.now();
  while (cluster.GetCounter(2, "recovered_payload_bytes") < kObjectCount * kObjectSize &&
         cluster.now() < start + 1min) {
    has_clients ? Put(cluster, "other", "") : cluster.RunFor(10ms);
  }
  return cluster.now() - start;
}

void SeparateRacks(ClusterMap& map) {
  for (NodeId node = 0; node < map.nodes.size(); ++node) map.nodes[node].rack = std::to_string(node);
}

TEST(RecoveryPacerTest, RackLimitIsSharedByTheNodesThatTakePart) {
  const GroupOptions options{.rack_recovery_bytes_per_s = 20 * kObjectSize};
  EXPECT_LT(MeasureRecovery({}, SeparateRacks), 200ms);
  EXPECT_NEAR(MeasureRecovery(options, SeparateRacks) / 1ms, 2000, 200);
  const auto add_idle_node_to_rack = [](ClusterMap& map) {
    SeparateRacks(map);
    map.nodes[3].rack = map.nodes[2].rack;
  };
  EXPECT_NEAR(MeasureRecovery(options, add_idle_node_to_rack) / 1ms, 2000, 200);
  const auto add_source_to_rack = [](ClusterMap& map) {
    SeparateRacks(map);
    map.nodes[1].rack = map.nodes[2].rack;
  };
  EXPECT_NEAR(MeasureRecovery(options, add_source_to_rack) / 1ms, 4000, 400);
}

TEST(RecoveryPacerTest, SourcesYieldOnlyToClientTraffic) {
  // Each of two sources serves 10 objects a second, and the receiver would pull 50.
  const GroupOptions options{.recovery_queueing_delay = 1h, .busy_source_bytes_per_s = 10 * (kObjectSize + 4096)};
  EXPECT_LT(MeasureRecovery(options, SeparateRacks), 500ms);
  EXPECT_NEAR(MeasureRecovery(options, SeparateRacks, /*has_clients=*/true) / 1ms, 2000, 300);
}

constexpr GroupOptions kUnpacedOptions{.recovery_queueing_delay = 1h};

TEST(RecoveryPacerTest, PullsYieldAfterSlowRepliesOnlyToClientTraffic) {
  const std::vector<Duration> delays = {0ms, 6ms, 6ms, 6ms, 6ms, 6ms, 6ms, 6ms};
  const GroupOptions paced{.min_recovery_request_bytes = kObjectSize};
  const GroupOptions unpaced{.min_recovery_request_bytes = kObjectSize, .recovery_queueing_delay = 1h};
  EXPECT_LT(MeasureRecovery(paced, SeparateRacks, /*has_clients=*/false, delays),
            MeasureRecovery(unpaced, SeparateRacks, /*has_clients=*/false, delays) * 3 / 2);
  EXPECT_GT(MeasureRecovery(paced, SeparateRacks, /*has_clients=*/true, delays),
            MeasureRecovery(unpaced, SeparateRacks, /*has_clients=*/true, delays) * 3 / 2);
}

TEST(RecoveryPacerTest, LongRoundTripWithJitterIsNoQueue) {
  const std::vector<Duration> delays = {40ms, 60ms, 50ms};
  EXPECT_LT(MeasureRecovery({}, SeparateRacks, /*has_clients=*/true, delays),
            MeasureRecovery(kUnpacedOptions, SeparateRacks, /*has_clients=*/true, delays) * 5 / 4);
}

TEST(RecoveryPacerTest, RackLimitIsSharedWithANodeThatOnlyItsNoticeShows) {
  ScriptedCluster cluster({.recovery_batch_objects = 1,
                           .rack_recovery_bytes_per_s = 20 * kObjectSize,
                           .min_rack_share_bytes_per_s = 1,
                           .sweep_interval = 50ms});
  // Node 3 pulls as much as node 2 does.
  cluster.SetFilter([&](NodeId sender, NodeId receiver, const Message& message) {
    if (sender == 2 && receiver == 3 && std::holds_alternative<RecoveryRequest>(message))
      cluster.SendRequest(2, message, MakeNodePeer(3));
    return false;
  });
  RestartAfterMissedWrites(cluster);
  cluster.CommitEpoch([](ClusterMap& map) {
    SeparateRacks(map);
    map.nodes[3].rack = map.nodes[2].rack;
  });
  cluster.RunFor(2s);
  EXPECT_NEAR(cluster.GetCounter(2, "recovered_payload_bytes"), 20 * kObjectSize, 3 * kObjectSize);
}

TEST(RecoveryPacerTest, RefusedRequestsAreRepeatedUntilNothingIsMissing) {
  // One object a second is less than the window needs, so most requests wait too long.
  const GroupOptions options{.busy_source_bytes_per_s = kObjectSize + 4096};
  EXPECT_NEAR(MeasureRecovery(options, SeparateRacks, /*has_clients=*/true) / 1s, 20, 4);
}

// Returns the most recovery requests that a returning node 2 with `available_bytes` has in flight.
size_t MeasureMaxRequestsInFlight(uint64_t available_bytes) {
  ScriptedCluster cluster(GroupOptions{.recovery_batch_objects = 1});
  size_t pending_count = 0;
  size_t max_count = 0;
  cluster.SetFilter([&](auto /*sender*/, auto /*receiver*/, const Message& message) {
    if (std::holds_alternative<RecoveryRequest>(message)) max_count = std::max(max_count, ++pending_count);
    if (std::holds_alternative<RecoveryReply>(message)) --pending_count;
    return std::holds_alternative<RefillRequest>(message);  // A refill would carry the payloads itself.
  });
  RestartAfterMissedWrites(cluster);
  cluster.GetStore(2).SetAvailableBytes(available_bytes);
  cluster.CommitEpoch(SeparateRacks);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.GetCounter(2, "recovered_payload_bytes"), kObjectCount * kObjectSize);
  return max_count;
}

TEST(RecoveryPacerTest, FreeSpaceLimitsRequestsInFlight) {
  EXPECT_EQ(MeasureMaxRequestsInFlight(512 << 10), 1);
  EXPECT_EQ(MeasureMaxRequestsInFlight(3 << 20), 3);
  EXPECT_GT(MeasureMaxRequestsInFlight(32 << 20), 16);
  EXPECT_LE(MeasureMaxRequestsInFlight(32 << 20), 32);
}

}  // namespace
}  // namespace kaskade
