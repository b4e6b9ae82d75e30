#include "client/flow_control/transfer_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

namespace kaskade {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

// Transfers without an end in front of a model of a link: FIFO, then a fixed delay.
class TransferWindowTest : public testing::Test {
 protected:
  struct Summary {
    size_t chunk_count = 0;
    Duration max_latency{};
  };

  void AddTransfers(size_t count) {
    for (; count > 0; --count) RequestChunks(tickets_.emplace_back(nullptr));
  }

  Summary Run(Duration duration) {
    Summary summary;
    for (const TimePoint end = clock_.now + duration; clock_.now < end; clock_.now += 1ms) {
      for (; !chunks_.empty() && chunks_.front().arrival_time <= clock_.now; chunks_.pop_front()) {
        ++summary.chunk_count;
        summary.max_latency = std::max(summary.max_latency, clock_.now - chunks_.front().send_time);
        window_.CompleteLease(std::move(chunks_.front().lease), delay_);
      }
      while (TransferTicket* ticket = window_.TakeNext()) RequestChunks(*ticket);
    }
    return summary;
  }

  void RequestChunks(TransferTicket& ticket) {
    while (std::unique_ptr<ChunkLease> lease = window_.TryAdmit(ticket, kMiB)) {
      idle_time_ = std::max(idle_time_, clock_.now) + chunk_time_;
      chunks_.push_back({std::move(lease), clock_.now, idle_time_ + delay_});
    }
  }

  struct SentChunk {
    std::unique_ptr<ChunkLease> lease;
    TimePoint send_time;
    TimePoint arrival_time;
  };

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_;
  TransferWindow window_{clock_, options_, SIZE_MAX};
  std::deque<TransferTicket> tickets_;
  std::deque<SentChunk> chunks_;
  Duration chunk_time_ = 4ms;
  Duration delay_ = 2ms;
  TimePoint idle_time_;
};

TEST_F(TransferWindowTest, FillsTheLinkAndNoChunkIsOverdue) {
  AddTransfers(4000);
  for (const Duration chunk_time : {4ms, 20ms}) {
    chunk_time_ = chunk_time;
    Run(5s);
    const Summary summary = Run(10s);
    EXPECT_GE(summary.chunk_count, 10s / chunk_time * 99 / 100);
    EXPECT_LT(summary.max_latency, 3 * options_.max_transfer_queueing_delay / 2);
    EXPECT_LT(summary.max_latency, 2 * window_.GetQueueingDelay());
  }
}

TEST_F(TransferWindowTest, GrowsToALongRoundTrip) {
  delay_ = 300ms;
  AddTransfers(100);
  Run(4s);
  EXPECT_GE(Run(10s).chunk_count, 10s / chunk_time_ * 99 / 100);
}

TEST_F(TransferWindowTest, VerySlowLinkGetsNoGrowingQueue) {
  chunk_time_ = 1s;
  AddTransfers(100);
  Run(60s);
  EXPECT_LE(Run(60s).max_latency, 5s);
}

TEST_F(TransferWindowTest, LeasesOfStuckTransfersExpire) {
  delay_ = 1h;
  AddTransfers(1);
  TransferTicket other(nullptr);
  EXPECT_EQ(window_.TryAdmit(other, kMiB), nullptr);
  tickets_.clear();
  EXPECT_EQ(window_.TakeNext(), nullptr);
  EXPECT_EQ(window_.GetNextTime(), clock_.now + options_.resend_interval);
  clock_.now = window_.GetNextTime();
  EXPECT_EQ(window_.TakeNext(), &other);
  EXPECT_NE(window_.TryAdmit(other, kMiB), nullptr);
}

TEST_F(TransferWindowTest, StalledGroupGetsOnlyProbesUntilAChunkArrivesOrItsTransfersEnd) {
  for (const bool is_delivered : {true, false}) {
    delay_ = 1h;
    AddTransfers(100);
    TransferTicket other(nullptr);
    other.group = 1;
    EXPECT_EQ(window_.TryAdmit(other, kMiB), nullptr);
    clock_.now = window_.GetNextTime();
    ASSERT_EQ(window_.TakeNext(), &other);
    for (const size_t index : {1, 2}) {
      clock_.now = window_.GetNextTime();
      EXPECT_EQ(window_.TakeNext(), &tickets_[index]);
      EXPECT_EQ(window_.TakeNext(), nullptr);
      EXPECT_GE(window_.GetNextTime(), clock_.now + options_.resend_interval);
    }
    clock_.now += 1min;
    EXPECT_EQ(window_.TakeNext(), &tickets_[3]);
    EXPECT_EQ(window_.TakeNext(), nullptr);
    is_delivered ? window_.CompleteLease(std::move(chunks_.back().lease), 1ms) : chunks_.clear();
    EXPECT_EQ(window_.TakeNext(), &tickets_.front());
    tickets_.clear();
    chunks_.clear();
    EXPECT_EQ(window_.TakeNext(), nullptr);
  }
}

TEST_F(TransferWindowTest, TransfersTakeTurnsUntilAStartedOneNearsItsTimeout) {
  AddTransfers(4);
  std::vector<TransferTicket*> order;
  const auto take_turn = [&] {
    chunks_.pop_front();
    order.push_back(window_.TakeNext());
    clock_.now += 1ms;
    RequestChunks(*order.back());
  };
  take_turn();
  take_turn();
  clock_.now += options_.client.timeout / 2;
  take_turn();
  EXPECT_EQ(order, (std::vector{&tickets_[0], &tickets_[1], &tickets_[0]}));
}

TEST_F(TransferWindowTest, OnlyShortPayloadsPassTheWindow) {
  const auto deliver_chunks = [&](Duration latency) {
    for (int count = 0; count < 50; ++count)
      window_.RecordDelivery(kMiB, std::exchange(clock_.now, clock_.now + latency));
  };
  deliver_chunks(22ms);
  EXPECT_LT(window_.GetMaxUnleasedSize(), kMiB / 6);
  deliver_chunks(3ms);
  EXPECT_GT(window_.GetMaxUnleasedSize(), kMiB);
  AddTransfers(1);
  EXPECT_EQ(window_.GetMaxUnleasedSize(), 0);
}

}  // namespace
}  // namespace kaskade
