#include "net/bulk_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

namespace kaskade {
namespace {

// Connections that always have output, in front of a model of a link: FIFO, then a fixed delay.
class BulkWindowTest : public testing::Test {
 protected:
  struct Summary {
    double utilization = 0;
    Duration max_queueing_delay{};
  };

  struct Segment {
    size_t size = 0;
    TimePoint send_time;
    TimePoint acknowledgement_time;
  };

  struct Sender {
    BulkWindow window;
    TcpSample sample{.min_round_trip = 100us};
    std::deque<Segment> segments;
    TimePoint check_time;
  };

  Summary Run(Duration duration) {
    Summary summary;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 50us) {
      for (Sender& sender : senders_) {
        if (now_ < sender.check_time) continue;
        summary.utilization += static_cast<double>(Acknowledge(sender)) / bytes_per_second_ / ToSeconds(duration);
        while (sender.sample.queued_size < BulkWindow::kMaxSize && Write(sender)) continue;
        sender.check_time = std::max(sender.window.GetCheckTime(now_), now_ + iteration_time_);
      }
      summary.max_queueing_delay = std::max(summary.max_queueing_delay, idle_time_ - now_);
    }
    return summary;
  }

  size_t Acknowledge(Sender& sender) const {
    TcpSample& sample = sender.sample;
    size_t size = 0;
    for (; !sender.segments.empty() && sender.segments.front().acknowledgement_time <= now_;
         sender.segments.pop_front()) {
      const Segment& segment = sender.segments.front();
      sample.round_trip += (segment.acknowledgement_time - segment.send_time - sample.round_trip) / 8;
      size += segment.size;
    }
    sample.acknowledged_size += size;
    sample.queued_size -= size;
    sample.bytes_per_second = static_cast<uint64_t>(bytes_per_second_) / senders_.size();
    return size;
  }

  bool Write(Sender& sender) {
    const size_t size = std::min<size_t>(sender.window.ComputeWriteSize(sender.sample, now_), 1 << 20);
    for (size_t offset = 0; offset < size; offset += BulkWindow::kMinWriteSize) {
      idle_time_ = std::max(idle_time_, now_) +
                   Duration(static_cast<int64_t>(1e9 * BulkWindow::kMinWriteSize / bytes_per_second_));
      sender.segments.push_back({BulkWindow::kMinWriteSize, now_, idle_time_ + delay_});
    }
    sender.sample.queued_size += size;
    return size > 0;
  }

  std::vector<Sender> senders_{1};
  double bytes_per_second_ = 50e6;
  Duration delay_ = 100us;
  Duration iteration_time_{};  // Of the senders' event loop.
  TimePoint now_{1h};
  TimePoint idle_time_;
};

TEST_F(BulkWindowTest, FillsASlowLinkWithAShortQueue) {
  for (const size_t sender_count : {1, 4}) {
    senders_.resize(sender_count);
    Run(200ms);
    const Summary summary = Run(5s);
    EXPECT_GT(summary.utilization, 0.98);
    EXPECT_LT(summary.max_queueing_delay, 3ms);
  }
}

TEST_F(BulkWindowTest, FollowsALinkThatBecomesFastAndSlowAgain) {
  Run(200ms);
  bytes_per_second_ = 10e9;
  Run(100ms);
  EXPECT_GT(Run(50ms).utilization, 0.95);
  bytes_per_second_ = 50e6;
  Run(2s);
  EXPECT_LT(Run(1s).max_queueing_delay, 3ms);
}

TEST_F(BulkWindowTest, FillsALinkWhoseUsualRoundTripIsFarAboveItsMinimum) {
  senders_[0].sample.min_round_trip = 800us;
  delay_ = 5ms;
  Run(1s);
  EXPECT_GT(Run(1s).utilization, 0.95);
}

TEST_F(BulkWindowTest, SlowEventLoopDoesNotLimitTheRate) {
  iteration_time_ = 10ms;
  Run(2s);
  EXPECT_GT(Run(5s).utilization, 0.9);
}

TEST_F(BulkWindowTest, RecoversFromADelayThatItDoesNotCause) {
  Run(200ms);
  delay_ = 20ms;
  Run(5s);
  EXPECT_GT(Run(30s).utilization, 0.9);
}

TEST_F(BulkWindowTest, SendsMoreIfTheAcknowledgementIsDelayed) {
  Sender& sender = senders_[0];
  while (Write(sender)) continue;
  now_ += 5ms;
  EXPECT_TRUE(Write(sender));
  EXPECT_FALSE(Write(sender));
}

}  // namespace
}  // namespace kaskade
