#pragma once

#include <functional>
#include <vector>

#include "liveness/pause_history.h"
#include "wire/network.h"

namespace kaskade {

// Measures how late this node is polled. While such pauses recur, it reports their length to its peers, which then wait
// longer before a takeover, and to the monitors, which move its primaries. A quiet node sends nothing.
class PauseReporter {
 public:
  PauseReporter(const Clock& clock, Network& network, std::function<std::vector<PeerId>()> list_receivers)
      : clock_(clock), network_(network), list_receivers_(std::move(list_receivers)) {}

  // Call at the end of each Poll of the node, with the time of the next one. Returns that or an earlier time.
  TimePoint Poll(TimePoint deadline);

 private:
  void SendReportIfDue();

  const Clock& clock_;
  Network& network_;
  const std::function<std::vector<PeerId>()> list_receivers_;
  PauseHistory pauses_;
  TimePoint deadline_ = kNever;
  TimePoint sample_time_ = kNever;
  int poll_count_ = 0;  // Since the last sample.
  TimePoint check_time_;
  TimePoint report_time_;
  Duration reported_pause_{};
};

}  // namespace kaskade
