#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "client/core_options.h"

namespace kaskade {

// Reads and writes have different normal latencies.
enum class RequestKind : uint8_t { kRead, kWrite };

// Sizes the two windows of the AdmissionQueue from the latencies of completed requests (journal/overload.md).
//
// The total limit keeps the queueing delay in the cluster and the network near `max_queueing_delay`. That saturates the
// nodes, and is too short to cause a resend. The backlog's limit has a much lower target, so that the backlog takes
// only the capacity that new requests do not need.
class ConcurrencyLimiter {
 public:
  // The state of the AdmissionQueue at the end of an interval.
  struct Demand {
    size_t running_count = 0;
    // The queued requests a second that must start so that none misses its deadline; 0 if the queue is empty.
    double required_backlog_rate = 0;
    bool is_overloaded = false;  // New requests had to queue during the interval.
  };

  explicit ConcurrencyLimiter(const ClientCoreOptions& options);

  size_t GetTotalLimit() const { return static_cast<size_t>(total_limit_); }
  // The part of the total limit that the backlog may use while new requests arrive.
  size_t GetBacklogLimit() const { return static_cast<size_t>(backlog_limit_); }

  // Whether latency has been above its target for most of the recent time.
  bool IsCongested() const { return is_congested_; }

  void AddSample(RequestKind kind, Duration latency);

  // Recomputes the limits from the samples of the last `elapsed` time.
  void UpdateLimits(Duration elapsed, const Demand& demand);

 private:
  // Latencies are in seconds.
  struct KindState {
    double latency_sum = 0;
    double sample_count = 0;
    double normal_latency = 0;  // The lowest recent mean of one interval; 0 before the first sample.
  };

  void UpdateTotalLimit(Duration elapsed, const Demand& demand, double sample_count, double latency,
                        double target_latency);

  const ClientCoreOptions& options_;
  std::array<KindState, 2> kinds_;
  double total_limit_;
  double backlog_limit_;
  Duration slow_time_{};  // Grows while latency is above its target, and shrinks half as fast otherwise.
  bool is_congested_ = false;
};

}  // namespace kaskade
