#include "client/flow_control/transfer_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

namespace kaskade {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

// Transfers without an end in front of a model of a link: FIFO, then a fixed delay.
class TransferSchedulerTest : public testing::Test {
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
        scheduler_.CompleteLease(std::move(chunks_.front().lease), delay_);
      }
      while (TransferTicket* ticket = scheduler_.TakeNext()) RequestChunks(*ticket);
    }
    return summary;
  }

  void RequestChunks(TransferTicket& ticket) {
    while (std::unique_ptr<ChunkLease> lease = scheduler_.TryAdmit(ticket, kMiB, {})) {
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
  TransferScheduler scheduler_{clock_, options_, SIZE_MAX};
  std::deque<TransferTicket> tickets_;
  std::deque<SentChunk> chunks_;
  Duration chunk_time_ = 4ms;
  Duration delay_ = 2ms;
  TimePoint idle_time_;
};

TEST_F(TransferSchedulerTest, FillsTheLinkAndNoChunkIsOverdue) {
  AddTransfers(4000);
  for (const Duration chunk_time : {4ms, 20ms}) {
    chunk_time_ = chunk_time;
    Run(5s);
    const Summary summary = Run(10s);
    EXPECT_GE(summary.chunk_count, 10s / chunk_time * 99 / 100);
    EXPECT_LT(summary.max_latency, 3 * options_.max_transfer_queueing_delay / 2);
    EXPECT_LT(summary.max_latency, 2 * scheduler_.GetQueueingDelay());
  }
}

TEST_F(TransferSchedulerTest, GrowsToALongRoundTrip) {
  delay_ = 300ms;
  AddTransfers(100);
  Run(4s);
  EXPECT_GE(Run(10s).chunk_count, 10s / chunk_time_ * 99 / 100);
}

TEST_F(TransferSchedulerTest, VerySlowLinkGetsNoGrowingQueue) {
  chunk_time_ = 1s;
  AddTransfers(100);
  Run(60s);
  EXPECT_LE(Run(60s).max_latency, 5s);
}

TEST_F(TransferSchedulerTest, LeasesOfStuckTransfersExpire) {
  delay_ = 1h;
  AddTransfers(1);
  TransferTicket other(nullptr);
  EXPECT_EQ(scheduler_.TryAdmit(other, kMiB, {}), nullptr);
  tickets_.clear();
  EXPECT_EQ(scheduler_.TakeNext(), nullptr);
  EXPECT_EQ(scheduler_.GetNextTime(), clock_.now + options_.resend_interval);
  clock_.now = scheduler_.GetNextTime();
  EXPECT_EQ(scheduler_.TakeNext(), &other);
  EXPECT_NE(scheduler_.TryAdmit(other, kMiB, {}), nullptr);
}

TEST_F(TransferSchedulerTest, StalledGroupGetsOnlyProbesUntilAChunkArrivesOrItsTransfersEnd) {
  for (const bool is_delivered : {true, false}) {
    delay_ = 1h;
    AddTransfers(100);
    TransferTicket other(nullptr);
    other.group = 1;
    EXPECT_EQ(scheduler_.TryAdmit(other, kMiB, {}), nullptr);
    clock_.now = scheduler_.GetNextTime();
    ASSERT_EQ(scheduler_.TakeNext(), &other);
    for (const size_t index : {1, 2}) {
      clock_.now = scheduler_.GetNextTime();
      EXPECT_EQ(scheduler_.TakeNext(), &tickets_[index]);
      EXPECT_EQ(scheduler_.TakeNext(), nullptr);
      EXPECT_GE(scheduler_.GetNextTime(), clock_.now + options_.resend_interval);
    }
    clock_.now += 1min;
    EXPECT_EQ(scheduler_.TakeNext(), &tickets_[3]);
    EXPECT_EQ(scheduler_.TakeNext(), nullptr);
    is_delivered ? scheduler_.CompleteLease(std::move(chunks_.back().lease), 1ms) : chunks_.clear();
    EXPECT_EQ(scheduler_.TakeNext(), &tickets_.front());
    tickets_.clear();
    chunks_.clear();
    EXPECT_EQ(scheduler_.TakeNext(), nullptr);
  }
}

TEST_F(TransferSchedulerTest, TransfersTakeTurnsUntilAStartedOneNearsItsTimeout) {
  AddTransfers(4);
  std::vector<TransferTicket*> order;
  const auto take_turn = [&] {
    chunks_.pop_front();
    order.push_back(scheduler_.TakeNext());
    clock_.now += 1ms;
    RequestChunks(*order.back());
  };
  take_turn();
  take_turn();
  clock_.now += options_.client.timeout / 2;
  take_turn();
  EXPECT_EQ(order, (std::vector{&tickets_[0], &tickets_[1], &tickets_[0]}));
}

TEST_F(TransferSchedulerTest, OnlyShortPayloadsPassTheWindow) {
  const auto deliver_chunks = [&](Duration latency) {
    for (int count = 0; count < 50; ++count)
      scheduler_.RecordDelivery(kMiB, std::exchange(clock_.now, clock_.now + latency));
  };
  deliver_chunks(22ms);
  EXPECT_LT(scheduler_.GetMaxUnleasedSize(), kMiB / 6);
  deliver_chunks(3ms);
  EXPECT_GT(scheduler_.GetMaxUnleasedSize(), kMiB);
  AddTransfers(1);
  EXPECT_EQ(scheduler_.GetMaxUnleasedSize(), 0);
}

// Transfers in front of nodes that each have a FIFO link of their own.
class NodeWindowTest : public testing::Test {
 protected:
  struct Transfer {
    explicit Transfer(ChunkNodes chunk_nodes) : nodes(std::move(chunk_nodes)) { ticket.group = nodes.back(); }

    ChunkNodes nodes;
    TransferTicket ticket{nullptr};
    size_t running_count = 0;
    size_t completed_count = 0;
  };

  Transfer& AddTransfer(const ChunkNodes& nodes) {
    RequestChunks(transfers_.emplace_back(nodes));
    return transfers_.back();
  }

  void RequestChunks(Transfer& transfer) {
    for (; transfer.running_count < options_.window_chunks; ++transfer.running_count) {
      std::unique_ptr<ChunkLease> lease = scheduler_.TryAdmit(transfer.ticket, kMiB, transfer.nodes);
      if (!lease) return;
      TimePoint arrival_time;
      for (const NodeId node : transfer.nodes) {
        idle_times_.at(node) = std::max(idle_times_.at(node), clock_.now) + chunk_times_.at(node);
        arrival_time = std::max(arrival_time, idle_times_.at(node));
      }
      chunks_.emplace(arrival_time, std::pair(&transfer, std::move(lease)));
    }
  }

  void Run(Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end; clock_.now += 1ms) {
      while (!chunks_.empty() && chunks_.begin()->first <= clock_.now) {
        auto [transfer, lease] = std::move(chunks_.extract(chunks_.begin()).mapped());
        for (const NodeId node : transfer->nodes) scheduler_.CompleteNode(*lease, node, 2ms);
        scheduler_.CompleteLease(std::move(lease), 2ms);
        --transfer->running_count;
        ++transfer->completed_count;
        RequestChunks(*transfer);
      }
      while (const TransferTicket* ticket = scheduler_.TakeNext()) {
        RequestChunks(*std::ranges::find(transfers_, ticket, [](const Transfer& other) { return &other.ticket; }));
      }
      ASSERT_GT(scheduler_.GetNextTime(), clock_.now);
    }
  }

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_;
  TransferScheduler scheduler_{clock_, options_, SIZE_MAX};
  std::deque<Transfer> transfers_;
  std::multimap<TimePoint, std::pair<Transfer*, std::unique_ptr<ChunkLease>>> chunks_;
  std::array<Duration, 6> chunk_times_ = {8ms, 8ms, 8ms, 1ms, 1ms, 1ms};
  std::array<TimePoint, 6> idle_times_{};
};

TEST_F(NodeWindowTest, BusyNodesLeaveTheClientsWindowToOthers) {
  for (const auto& [busy_nodes, other_nodes] : {std::pair<ChunkNodes, ChunkNodes>{{0}, {3}}, {{0, 1, 2}, {3, 4, 5}}}) {
    for (int count = 0; count < 500; ++count) AddTransfer(busy_nodes);
    Run(5s);
    EXPECT_TRUE(scheduler_.HasQueue(0) || scheduler_.HasQueue(1) || scheduler_.HasQueue(2));
    const Transfer& other = AddTransfer(other_nodes);
    Run(1s);
    EXPECT_GE(other.completed_count, 990);
    EXPECT_GT(idle_times_[0], clock_.now + 50ms);
    EXPECT_LT(idle_times_[0], clock_.now + options_.max_transfer_queueing_delay);
    chunks_.clear();
    transfers_.clear();
  }
}

TEST_F(NodeWindowTest, UploadsDoNotStarveTheQueueOfTheirBusiestNode) {
  chunk_times_[0] = 10ms;
  for (int count = 0; count < 20; ++count) AddTransfer({0, 1, 2});
  Run(5s);
  const Transfer& other = AddTransfer({0});
  Run(5s);
  EXPECT_GE(other.completed_count, 10);
}

TEST_F(NodeWindowTest, TicketLeavesTheQueueOfANodeThatItNoLongerNeeds) {
  AddTransfer({0});
  Run(1s);
  for (int count = 0; count < 100; ++count) AddTransfer({0});
  Run(1s);
  Transfer& transfer = AddTransfer({0});
  EXPECT_GT(scheduler_.EstimateLoad(0), 2);
  EXPECT_EQ(scheduler_.EstimateLoad(1), 0);
  EXPECT_EQ(transfer.running_count, 0);
  transfer.nodes = {1};
  RequestChunks(transfer);
  EXPECT_EQ(transfer.running_count, options_.window_chunks);
}

}  // namespace
}  // namespace kaskade
