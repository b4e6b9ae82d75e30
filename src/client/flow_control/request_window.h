#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "client/core_options.h"

namespace kaskade {

// Reads and writes have different normal latencies, and a group may serve one kind without the other.
enum class RequestKind : uint8_t { kRead, kWrite };

// The controller of AdmissionControl: from the completed requests, it computes how many may run, in units of cost, and
// how many may wait (journal/one-load-controller.md).
//
// The limit keeps the queueing delay in the cluster and the network near `max_queueing_delay`. That saturates the
// nodes, and is too short to cause a resend. Any queued request may fill it. The delay and the rate exclude the
// client's own pauses and long batches (see PauseMeter), so those do not lower the limit.
//
// A congested client cannot tell the queue of other clients from a slower network. So all of them drain the queue at
// the same instants of the wall clock, and take the latency that remains as normal.
class RequestWindow {
 public:
  RequestWindow(const ClientCoreOptions& options, size_t max_limit, TimePoint now);

  size_t GetLimit() const { return static_cast<size_t>(limit_); }
  // The number of queued requests beyond which some cannot start before their timeout, for lack of the thread's time.
  size_t GetMaxQueueLength() const { return max_queue_length_; }
  // Whether latency has been above its target for most of the recent time.
  bool IsCongested() const { return is_congested_; }
  // Whether it has been above its target for some of the recent time.
  bool IsSlow() const { return slow_time_ > Duration{}; }
  // How long a request that starts now may keep its part of the window, unless IsSlow.
  Duration GetLeaseTime() const { return lease_time_; }

  // Call often while IsCongested.
  void StartDrainIfDue(const Clock& clock);
  // During a drain only a few requests start, which measure it.
  bool MayStartRequest(TimePoint now) const { return now >= next_start_time_; }
  TimePoint GetNextStartTime() const { return next_start_time_; }
  void RecordStart(TimePoint now) {
    if (now < drain_end_time_)
      next_start_time_ = std::min(now + ((drain_end_time_ - drain_start_time_) / kDrainRequestCount), drain_end_time_);
  }

  // `paused_time` is the part of the latency that pauses of the client may have caused.
  void AddSample(RequestKind kind, size_t cost, TimePoint send_time, TimePoint now, Duration paused_time);
  void RecordCompletion() { ++completion_count_; }
  // Call after each batch of the client's thread, with its wall time.
  void RecordBusyTime(Duration busy_time, TimePoint now);

  // Recomputes the limit from the samples of the last `elapsed` time, which includes `paused_time`.
  void UpdateLimit(Duration elapsed, Duration paused_time, bool has_queue);

 private:
  static constexpr int kDrainRequestCount = 8;

  // Latencies are in seconds, and rates in units of cost a second. Sums are weighted by cost.
  struct KindState {
    double latency_sum = 0;
    double paused_time_sum = 0;
    double cost_sum = 0;
    double normal_latency = 0;     // The lowest recent mean of one interval; 0 before the first sample.
    double added_latency = 0;      // What neither of the latest two drains removed.
    double remaining_latency = 0;  // What the latest drain did not remove.
    double previous_remaining_latency = 0;
    double drain_latency = 0;  // The lowest of the requests that measure that drain, or 0.
  };

  struct Measurement {
    double rate = 0;
    double latency = 0;
    double normal_latency = 0;
    double queueing_delay = 0;  // See `queueing_delay_`.
  };

  Measurement TakeMeasurement(Duration running_time, bool has_queue);

  const ClientCoreOptions& options_;
  std::array<KindState, 2> kinds_;
  const double max_limit_;
  double limit_;
  Duration lease_time_;
  double smoothed_latency_ = 0;
  double queueing_delay_ = 0;  // The part of it above the normal latency without `added_latency`.
  Duration slow_time_{};       // Grows while latency is above its target, and shrinks half as fast otherwise.
  Duration silent_time_{};     // Since the last interval with a sample.
  bool is_congested_ = false;

  uint64_t drain_number_ = 0;  // Of the wall clock's period.
  TimePoint drain_start_time_;
  TimePoint drain_end_time_;
  TimePoint next_start_time_;

  TimePoint thread_sample_time_;  // The start of the two sums below.
  Duration busy_time_{};
  size_t completion_count_ = 0;
  double busy_share_ = 0;       // A moving average over an eighth of the timeout.
  double completion_rate_ = 0;  // Likewise, in requests a second.
  size_t max_queue_length_ = SIZE_MAX;
};

}  // namespace kaskade
