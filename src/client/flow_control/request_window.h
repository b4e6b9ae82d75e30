#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "client/core_options.h"

namespace kaskade {

// Reads and writes have different normal latencies, and a group may serve one kind without the other.
enum class RequestKind : uint8_t { kRead, kWrite };

// Sizes the window of AdmissionControl, in units of cost, from the completed requests (journal/admission.md).
//
// The limit keeps the queueing delay in the cluster and the network near `max_queueing_delay`. That saturates the
// nodes, and is too short to cause a resend. A backlog may fill the window, unless a sustained overload has shown the
// cluster's capacity. Then it leaves a little of that unused, which keeps new requests fast.
//
// A congested client cannot tell the queue of other clients from a slower network. So all of them drain the queue at
// the same instants of the wall clock, and take the latency that remains as normal.
class RequestWindow {
 public:
  // The state of AdmissionControl at the end of an interval.
  struct Demand {
    size_t running_cost = 0;
    size_t arrived_cost = 0;      // Of the interval's new requests.
    Duration backlog_wait{};      // Of the oldest request that waits for the window; 0 if there is none.
    bool has_overflowed = false;  // New requests had to wait for the window during the interval.
    bool has_backlog_grown = false;
  };

  RequestWindow(const ClientCoreOptions& options, size_t max_limit);

  size_t GetLimit() const { return static_cast<size_t>(limit_); }
  // The part of the limit that the backlog of an overload may use.
  size_t GetBacklogLimit() const { return static_cast<size_t>(backlog_limit_); }
  // Beyond that part, the backlog may start one unit of cost in each such interval, unless it is Duration::max().
  Duration GetMaxBacklogInterval() const { return max_backlog_interval_; }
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

  void AddSample(RequestKind kind, size_t cost, TimePoint send_time, TimePoint now);

  // Recomputes the limits from the samples of the last `elapsed` time.
  void UpdateLimits(Duration elapsed, const Demand& demand);

 private:
  static constexpr int kDrainRequestCount = 8;

  // Latencies are in seconds, and rates in units of cost a second. Sums are weighted by cost.
  struct KindState {
    double latency_sum = 0;
    double cost_sum = 0;
    double normal_latency = 0;  // The lowest recent mean of one interval; 0 before the first sample.
    double added_latency = 0;   // What the latest drain did not remove.
    double drain_latency = 0;   // The lowest of the requests that measure that drain, or 0.
  };

  struct Measurement {
    double rate = 0;
    double latency = 0;
    double normal_latency = 0;
    double queueing_delay = 0;  // See `queueing_delay_`.
    double headroom = 0;        // The factor by which latency may rise and still count as normal.
  };

  Measurement TakeMeasurement(Duration elapsed, const Demand& demand);
  void UpdateLimit(Duration elapsed, const Demand& demand, const Measurement& measurement);
  void UpdateCapacity(Duration elapsed, const Demand& demand, const Measurement& measurement);
  void UpdateBacklogLimit(Duration elapsed, const Demand& demand, const Measurement& measurement);

  const ClientCoreOptions& options_;
  std::array<KindState, 2> kinds_;
  const double max_limit_;
  double limit_;
  double backlog_limit_;
  Duration max_backlog_interval_ = Duration::max();
  Duration lease_time_;
  double smoothed_latency_ = 0;
  double queueing_delay_ = 0;  // The part of it above the normal latency without `added_latency`.
  Duration slow_time_{};       // Grows while latency is above its target, and shrinks half as fast otherwise.
  bool is_congested_ = false;

  uint64_t drain_number_ = 0;  // Of the wall clock's period.
  TimePoint drain_start_time_;
  TimePoint drain_end_time_;
  TimePoint next_start_time_;

  double capacity_ = 0;             // The completion rate at saturation since the backlog began; 0 if unknown.
  Duration overload_time_{};        // For which the backlog has grown.
  Duration above_capacity_time_{};  // For which new requests have arrived at about `capacity_`, and were all served.
};

}  // namespace kaskade
