#include "node/pause_reporter.h"

#include <algorithm>

namespace kaskade {
namespace {

// A pause shows only if a timer is due in it. So a busy node sets some, which add at most 3% to its wake-ups.
constexpr int kPollsPerSample = 32;
constexpr Duration kSampleDelay = 20ms;
constexpr Duration kCheckInterval = 500ms;

}  // namespace

TimePoint PauseReporter::Poll(TimePoint deadline) {
  const TimePoint now = clock_.now;
  if (now > deadline_) pauses_.Record(now - deadline_, now);
  if (now >= check_time_) SendReportIfDue();
  if (now >= sample_time_) sample_time_ = kNever;
  poll_count_ = std::min(poll_count_ + 1, kPollsPerSample);
  if (poll_count_ == kPollsPerSample && sample_time_ == kNever) {
    poll_count_ = 0;
    sample_time_ = now + kSampleDelay;
  }
  return deadline_ = std::max(now, std::min(deadline, sample_time_));
}

void PauseReporter::SendReportIfDue() {
  check_time_ = clock_.now + kCheckInterval;
  const Duration pause = pauses_.GetRecurringPause(clock_.now);
  const bool is_repetition_due = reported_pause_ != Duration() && clock_.now >= report_time_ + kPauseReportInterval;
  if (pause <= reported_pause_ && !is_repetition_due) return;
  reported_pause_ = pause;
  report_time_ = clock_.now;
  for (const PeerId receiver : list_receivers_()) {
    if (network_.IsConnected(receiver) && !network_.IsCongested(receiver))
      network_.Send(receiver, PauseReport{static_cast<uint32_t>(ToMicroseconds(pause))});
  }
}

}  // namespace kaskade
