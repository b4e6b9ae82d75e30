#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "base/types.h"
#include "liveness/lag_meter.h"

namespace kaskade {

// Estimates how long TCP connections between healthy nodes stall because the network drops packets. Its samples are
// the failure reports that their senders retracted (journal/failure-detector.md).
class LossEstimator {
 public:
  explicit LossEstimator(Duration half_life) : half_life_(half_life), stall_time_(half_life) {}

  // `reporter` has reported `suspect` for `duration`, and has now received its answer.
  void RecordRetraction(NodeId reporter, NodeId suspect, Duration duration, TimePoint now) {
    if (duration < kMinStallTime) return;
    // Stalls that all involve one node are a fault of that node, and must not delay any verdict.
    const auto is_independent = [&](const Stall& other) {
      return now - other.end_time <= half_life_ && other.reporter != reporter && other.reporter != suspect &&
             other.suspect != reporter && other.suspect != suspect;
    };
    if (std::ranges::any_of(recent_stalls_, is_independent)) stall_time_.Record(duration, now);
    recent_stalls_.push_back({reporter, suspect, now});
  }

  // Returns the longest recent stall, or 0 on a network without loss.
  Duration GetStallTime(TimePoint now) const { return stall_time_.GetValue(now); }

 private:
  // TCP's minimum retransmission timeout of 200 ms, less the time that a node under load takes to report.
  static constexpr Duration kMinStallTime = 120ms;
  static constexpr size_t kRecentStallCount = 16;

  struct Stall {
    NodeId reporter = 0;
    NodeId suspect = 0;
    TimePoint end_time;
  };

  const Duration half_life_;
  boost::circular_buffer<Stall> recent_stalls_{kRecentStallCount};
  DecayingMaximum stall_time_;
};

}  // namespace kaskade
