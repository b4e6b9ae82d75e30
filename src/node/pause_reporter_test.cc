#include "node/pause_reporter.h"

#include <gmock/gmock.h>

#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

class PauseReporterTest : public testing::Test {
 protected:
  // Polls each millisecond, except during a pause of length `pause` once in each `period`.
  void RunFor(Duration duration, Duration period, Duration pause) {
    for (const TimePoint end_time = clock_.now + duration; clock_.now < end_time; clock_.now += 1ms) {
      if (clock_.now.time_since_epoch() % period == Duration()) clock_.now += pause;
      reporter_.Poll(kNever);
    }
  }

  Duration GetReportedPause() const {
    return std::chrono::microseconds(
        std::get<PauseReport>(network_.messages.at(network_.messages.size() - 1).second).pause_us);
  }

  Clock clock_{TimePoint(1h), 0};
  RecordingNetwork network_;
  PauseReporter reporter_{clock_, network_, [] { return std::vector{MakeNodePeer(1)}; }};
};

TEST_F(PauseReporterTest, SendsNothingForShortOrRarePauses) {
  RunFor(60s, 100ms, 2ms);
  RunFor(120s, 20s, 500ms);
  EXPECT_THAT(network_.messages, testing::IsEmpty());
}

TEST_F(PauseReporterTest, RemembersLastingNoiseForAMinuteAtMost) {
  RunFor(5s, 250ms, 60ms);
  EXPECT_GE(GetReportedPause(), 32ms);
  RunFor(60s, 250ms, 60ms);
  RunFor(30s, 1s, {});
  EXPECT_EQ(GetReportedPause(), 48ms);
  RunFor(30s, 1s, {});
  EXPECT_EQ(GetReportedPause(), 0ms);
  network_.messages.clear();
  RunFor(30s, 1s, {});
  EXPECT_THAT(network_.messages, testing::IsEmpty());
}

TEST_F(PauseReporterTest, ForgetsABurstWithinSeconds) {
  RunFor(4s, 100ms, 60ms);
  EXPECT_GE(GetReportedPause(), 32ms);
  RunFor(12s, 1s, {});
  EXPECT_EQ(GetReportedPause(), 0ms);
}

TEST_F(PauseReporterTest, SetsNoTimerOnAnIdleNode) {
  int timer_count = 0;
  for (int count = 0; count < 320; ++count, clock_.now += 200ms)
    timer_count += reporter_.Poll(kNever) != kNever ? 1 : 0;
  EXPECT_LE(timer_count, 10);
}

}  // namespace
}  // namespace kaskade
