#include <gtest/gtest.h>

#include "store/time_floor.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr size_t kObjectCount = 20;
constexpr size_t kObjectSize = 1000;

// Node 2 has missed all objects, and is about to return.
class RefillTest : public testing::Test {
 protected:
  RefillTest() {
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
    for (size_t index = 0; index < kObjectCount; ++index) {
      Put(cluster_, std::to_string(index), std::string(kObjectSize, static_cast<char>('a' + index)));
    }
    cluster_.RunFor(2s);
    cluster_.SetFilter([this](NodeId /*sender*/, NodeId receiver, const Message& message) {
      if (const auto* reply = std::get_if<RecoveryReply>(&message); reply != nullptr && receiver == 2) {
        pulled_count_ +=
            std::ranges::count(reply->payloads, true, [](const auto& payload) { return payload.has_value(); });
      }
      const auto* reply = std::get_if<RefillReply>(&message);
      return reply != nullptr && is_dropped_(*reply);
    });
  }

  // The memory store aborts on a payload that does not match its record.
  void ExpectClean() {
    cluster_.RunFor(5s);
    EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
    EXPECT_EQ(cluster_.GetCounter(2, "recovered_payload_bytes"), kObjectCount * kObjectSize);
  }

  ScriptedCluster cluster_{{.max_retained_bytes = 1, .catch_up_page_records = 4}};
  std::function<bool(const RefillReply&)> is_dropped_ = [](const RefillReply& /*reply*/) { return false; };
  size_t pulled_count_ = 0;  // Payloads that did not come with their records.
};

TEST_F(RefillTest, IdleNodeGetsPayloadsWithTheirRecords) {
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(pulled_count_, 0);
}

TEST_F(RefillTest, ThrottledNodeGetsMetadataFirst) {
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetRecoveryLimit(10 * kObjectSize); });
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(pulled_count_, kObjectCount);
}

TEST_F(RefillTest, SourceWithClientsSendsMetadataFirst) {
  ASSERT_EQ(cluster_.Read(0, "other"), "absent");
  cluster_.Restart(2);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(cluster_.Read(0, "other"), "absent");
  ExpectClean();
  EXPECT_EQ(pulled_count_, kObjectCount);
}

TEST_F(RefillTest, TimeoutFallsBackToMetadata) {
  is_dropped_ = [](const RefillReply& /*reply*/) { return true; };
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(pulled_count_, kObjectCount);
}

TEST_F(RefillTest, PayloadDamagedAtTheSourceComesFromAnotherVoter) {
  ASSERT_TRUE(cluster_.GetStore(0).CorruptPayload(0, "5"));
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(pulled_count_, 1);
}

TEST_F(RefillTest, LastPageIsRequestedAgainIfItsTimeFloorWasLost) {
  constexpr uint64_t kFloorUnixUs = 1'000'000;
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedServers); });
  for (const NodeId node : {0, 1}) RaiseTimeFloor(cluster_.GetStore(node), 0, kFloorUnixUs, kFloorUnixUs);
  int notice_count = 0;
  cluster_.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    return std::holds_alternative<TimeFloorNotice>(message) && ++notice_count <= 2;
  });
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(LoadTimeFloor(cluster_.GetStore(2), 0, kFloorUnixUs), kFloorUnixUs);
  EXPECT_EQ(notice_count, 3);
}

// A voter swap with an uncommitted entry makes the primary require a sync.
TEST(CatchUpTest, NoRequestIsLostDuringAVoterSwap) {
  ScriptedCluster cluster({.max_retained_bytes = 1, .catch_up_page_records = 1, .refill_page_records = 1});
  // So many records that even series of pages do not end the catch-up before the swap.
  for (int index = 0; index < 1000; ++index) Put(cluster, std::to_string(index), "value");
  int unanswered_count = 0;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    unanswered_count +=
        std::holds_alternative<CatchUpRequest>(message) || std::holds_alternative<RefillRequest>(message);
    if (const auto* series = std::get_if<CatchUpSeriesRequest>(&message)) unanswered_count += series->page_count;
    unanswered_count -= std::holds_alternative<CatchUpReply>(message) || std::holds_alternative<RefillReply>(message);
    return false;
  });
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) {
    map.nodes[2].evicted = true;
    map.groups[0].targets = {0, 1, 3};
  });
  for (int count = 0; count < 100; ++count) {
    cluster.SendRequest(0, cluster.MakePut("other", "value"));
    cluster.RunFor(1ms);
  }
  ASSERT_EQ(cluster.row().voters.size(), 2);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
  EXPECT_EQ(unanswered_count, 0);
}

// No frame checksum covers an attachment.
TEST_F(RefillTest, PayloadsDamagedInTransitArePulledAgain) {
  is_dropped_ = [this, is_first = true](RefillReply reply) mutable {
    if (!std::exchange(is_first, false)) return false;
    std::string bytes(reply.payloads.chunk.data.view());
    bytes.front() = '!';
    bytes.pop_back();
    reply.payloads.chunk.data = Bytes::Copy(bytes);
    cluster_.SendRequest(2, std::move(reply), MakeNodePeer(0));
    return true;
  };
  cluster_.Restart(2);
  ExpectClean();
  EXPECT_EQ(pulled_count_, 2);
}

}  // namespace
}  // namespace kaskade
