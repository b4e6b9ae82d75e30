// Rule C: recovery beside clients on a link with one first-in, first-out queue, in simulated time.

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "replication/catch_up/pull_window.h"
#include "store/chunk.h"
#include "support/node/scripted_cluster.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr uint64_t kTotalBytes = uint64_t{16} << 20;
constexpr uint64_t kLinkBytesPerSecond = 50'000'000;

// Node 2 has missed objects whose size is the parameter.
class RecoveryLinkTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Arrival {
    TimePoint time;
    uint64_t size = 0;
    Duration queueing_delay{};
  };

  RecoveryLinkTest() {
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
    for (uint64_t index = 0; index < object_count_; ++index) {
      StartPut(std::to_string(index));
      if (index * GetParam() % (256 << 10) < GetParam()) cluster_.RunFor(10ms);
    }
    cluster_.RunFor(1s);
    cluster_.SetExtraDelay([this](const Message& message) { return EnqueueOnLink(message); });
  }

  void StartPut(const std::string& key) {
    WriteRequest request = cluster_.MakePut(key, value_);
    if (value_.size() > cluster_.map().settings.inline_limit) {
      const Bytes payload = *std::exchange(request.payload, std::nullopt);
      request.blob_holders = {0, 1};
      for (uint64_t offset = 0; offset < payload.size(); offset += kMaxChunkSize) {
        StageRequest stage{request.header, request.request, offset, SliceChunk(payload, offset, kMaxChunkSize)};
        if (offset + kMaxChunkSize >= payload.size()) stage.digest = request.digest;
        for (const NodeId node : request.blob_holders) cluster_.SendRequest(node, stage);
      }
    }
    cluster_.SendRequest(0, std::move(request));
  }

  Duration EnqueueOnLink(const Message& message) {
    if (!std::holds_alternative<RecoveryReply>(message) && !std::holds_alternative<PayloadReply>(message) &&
        !std::holds_alternative<RefillReply>(message)) {
      return {};
    }
    const uint64_t size = MeasureMessage(message);
    const TimePoint start_time = std::max(link_idle_time_, cluster_.now() - burst_time_);
    link_idle_time_ = start_time + std::chrono::microseconds(size * 1'000'000 / link_bytes_per_s_);
    arrivals_.push_back({link_idle_time_, size, start_time - cluster_.now()});
    const std::chrono::duration<double> jitter = mean_jitter_ * -std::log((random_() + 1.0) / (random_.max() + 1.0));
    return std::max<Duration>(link_idle_time_ - cluster_.now(), 0ms) + std::chrono::duration_cast<Duration>(jitter);
  }

  // Returns the payload bytes a second from the first reply to the last.
  double Recover(bool has_clients) {
    cluster_.Restart(2);
    const TimePoint deadline = cluster_.now() + 30s;
    while (cluster_.GetCounter(2, "recovered_payload_bytes") < object_count_ * GetParam() &&
           cluster_.now() < deadline) {
      if (has_clients) cluster_.SendRequest(0, cluster_.MakePut("other", ""));
      cluster_.RunFor(5ms);
    }
    return static_cast<double>(object_count_ * GetParam()) / ToSeconds(arrivals_.back().time - arrivals_.front().time);
  }

  Duration GetMaxQueueingDelay() const {
    return std::ranges::max(arrivals_, {}, &Arrival::queueing_delay).queueing_delay;
  }

  const uint64_t object_count_ = kTotalBytes / GetParam();
  const std::string value_ = std::string(GetParam(), 'x');
  ScriptedCluster cluster_{{.max_retained_bytes = 1}};
  uint64_t link_bytes_per_s_ = kLinkBytesPerSecond;
  Duration burst_time_{};   // Of a token bucket.
  Duration mean_jitter_{};  // Of an exponential distribution.
  std::mt19937 random_{1};
  TimePoint link_idle_time_;
  std::vector<Arrival> arrivals_;
};

TEST_P(RecoveryLinkTest, FillsTheLinkWithAShortQueue) {
  const double rate = Recover(/*has_clients=*/true);
  EXPECT_GT(rate, 0.7 * kLinkBytesPerSecond);
  EXPECT_LT(GetMaxQueueingDelay(), 10ms);
}

TEST_P(RecoveryLinkTest, BurstOfATokenBucketIsNoBaseDelay) {
  burst_time_ = 2ms;
  EXPECT_GT(Recover(/*has_clients=*/true), 0.7 * kLinkBytesPerSecond);
}

TEST_P(RecoveryLinkTest, JitterIsNoQueue) {
  mean_jitter_ = 3ms;
  // The pacer measures the jitter at the start of each interval.
  while (cluster_.MakeDelete("key").issued_unix_us % ToMicroseconds(BaseDelay::kInterval) > 1000) cluster_.RunFor(1ms);
  EXPECT_GT(Recover(/*has_clients=*/true), 0.6 * kLinkBytesPerSecond);
}

TEST_P(RecoveryLinkTest, QueueOfAnIdleNodeCausesNoSuspicion) {
  const double rate = Recover(/*has_clients=*/false);
  EXPECT_GT(rate, 0.7 * kLinkBytesPerSecond);
  EXPECT_LT(GetMaxQueueingDelay(), GroupOptions().suspicion_delay);
}

TEST_P(RecoveryLinkTest, LimitHoldsInEveryShortInterval) {
  constexpr uint64_t kLimit = 20'000'000;
  link_bytes_per_s_ = 100 * kLimit;
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetRecoveryLimit(kLimit); });
  EXPECT_GT(Recover(/*has_clients=*/true), 0.8 * kLimit);
  uint64_t interval_bytes = 0;
  auto first = arrivals_.begin();
  for (const Arrival& arrival : arrivals_) {
    for (interval_bytes += arrival.size; first->time <= arrival.time - 50ms; ++first) interval_bytes -= first->size;
    ASSERT_LE(interval_bytes, kLimit / 20 + (256 << 10));
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, RecoveryLinkTest, testing::Values(32 << 10, 128 << 10, 130 << 10, 4 << 20));

}  // namespace
}  // namespace kaskade
