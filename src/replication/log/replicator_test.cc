// Rule W: retransmissions, and the members that a primary uses while no monitor answers.

#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

TEST(RetransmissionTest, OneLostAppendCostsOneRepetitionOfTheTail) {
  constexpr size_t kPutCount = 50;
  ScriptedCluster cluster({.max_message_bytes = 1});
  size_t entry_count = 0;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId receiver, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    return append != nullptr && receiver == 1 && !append->entries.empty() && ++entry_count == 1;
  });
  // The rejections arrive one at a time, so that each causes a poll.
  Duration delay{};
  cluster.SetExtraDelay([&](const Message& message) {
    const auto* reply = std::get_if<AppendReply>(&message);
    return reply != nullptr && reply->state == AppendReply::State::kMismatched ? delay += 100us : Duration();
  });
  for (size_t index = 0; index < kPutCount; ++index) cluster.SendRequest(0, cluster.MakePut("key", "value"));
  cluster.RunFor(1s);
  EXPECT_EQ(entry_count, 2 * kPutCount);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

void ExpectCatchUpBesideWrites(int puts_per_ms, size_t max_retained_bytes, Duration mismatch_delay = 20ms) {
  ScriptedCluster cluster(
      {.max_retained_bytes = max_retained_bytes, .catch_up_page_records = 4, .refill_page_records = 4});
  cluster.SetExtraDelay([&](const Message& message) -> Duration {
    const auto* reply = std::get_if<AppendReply>(&message);
    if (reply != nullptr && reply->state == AppendReply::State::kMismatched) return mismatch_delay;
    // Prefetches may reorder the pages of a series.
    const auto* page = std::get_if<CatchUpReply>(&message);
    if (puts_per_ms <= 2 || page == nullptr) return 0ms;
    return page->tag % 3 == 0 ? 15ms : 10ms;
  });
  size_t key_count = 0;
  const auto run_load = [&](Duration duration) {
    for (const TimePoint end = cluster.now() + duration; cluster.now() < end; cluster.RunFor(1ms)) {
      for (int count = 0; count < puts_per_ms; ++count)
        cluster.SendRequest(0, cluster.MakePut(std::to_string(++key_count), ""));
    }
  };
  cluster.Crash(2);
  run_load(200ms);
  cluster.Restart(2);
  run_load(600ms);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

TEST(BusyGroupTest, RestartedVoterOutrunsWritesOfMoreThanAPageInARoundTrip) {
  for (const Duration mismatch_delay : {0ms, 20ms}) ExpectCatchUpBesideWrites(2, 30'000, mismatch_delay);
}

TEST(BusyGroupTest, RestartedVoterOutrunsWritesOfMoreThanTheLargestPage) { ExpectCatchUpBesideWrites(4, 500'000); }

TEST(BusyGroupTest, LogKeepsTheEntriesAfterTheLastPage) { ExpectCatchUpBesideWrites(2, 2000); }

TEST(SlowLinkTest, CatchUpWaitsForAPageWhileBytesArrive) {
  ScriptedCluster cluster({.max_retained_bytes = 1});
  cluster.Crash(2);
  for (const char* key : {"first", "second"}) Put(cluster, key, "value");
  cluster.SaturateLinks();
  cluster.SetExtraDelay([](const Message& message) -> Duration {
    return std::holds_alternative<CatchUpReply>(message) || std::holds_alternative<RefillReply>(message) ? 20s : 0s;
  });
  cluster.Restart(2);
  cluster.RunFor(15s);
  ASSERT_NE(cluster.GetState(), GroupState::kClean);
  cluster.RunFor(15s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

TEST(SlowLinkTest, CatchUpRepeatsItsRequestAfterTheReplyToALaterOne) {
  ScriptedCluster cluster({.max_retained_bytes = 1});
  cluster.Crash(2);
  for (const char* key : {"first", "second"}) Put(cluster, key, "value");
  cluster.SaturateLinks();
  uint64_t lost_tag = 0;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    const auto* refill = std::get_if<RefillRequest>(&message);
    const auto* request = refill != nullptr ? &refill->page : std::get_if<CatchUpRequest>(&message);
    if (request != nullptr) lost_tag = request->tag;
    return request != nullptr;
  });
  cluster.Restart(2);
  cluster.RunFor(5s);
  ASSERT_NE(lost_tag, 0);
  cluster.SetFilter({});
  cluster.SendRequest(2, RecoveryReply{lost_tag + 1}, MakeNodePeer(0));
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
}

TEST(AbsentMonitorTest, VoterThatIsMarkedDownServesIfItAnswers) {
  ScriptedCluster cluster;
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].up = false; });
  Put(cluster, "old", "value");
  cluster.SetMonitored(false);
  cluster.Isolate(1);
  cluster.RunFor(2s);
  Put(cluster, "new", "value");
  EXPECT_EQ(cluster.Read(0, "old"), "value");
}

TEST(AbsentMonitorTest, VoterThatIsMarkedDownServesAfterItsOfferIsRefused) {
  ScriptedCluster cluster;
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].up = false; });
  Put(cluster, "old", "value");
  cluster.SetMonitored(false);
  cluster.StartTakeover(2, 0, 1);
  cluster.RunFor(20ms);
  ASSERT_EQ(cluster.GetCounter(1, "takeovers"), 0);
  cluster.Isolate(1);
  cluster.RunFor(3s);
  Put(cluster, "new", "value");
  EXPECT_EQ(cluster.Read(0, "old"), "value");
}

TEST(AbsentMonitorTest, MoveDoesNotStartAfterTheMonitorsHaveFailed) {
  ScriptedCluster cluster;
  // The primary still takes the monitors for alive.
  cluster.SetExtraDelay(
      [](const Message& message) -> Duration { return std::holds_alternative<RowChangeBatch>(message) ? 1h : 0h; });
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(1s);
  for (const NodeId node : {1, 3}) cluster.Isolate(node);
  Put(cluster, "key", "value");
}

}  // namespace
}  // namespace kaskade
