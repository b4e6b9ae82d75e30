#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "bench/run_record.h"

namespace kaskade {

// The report's value for the wait of a failed request, since JSON has no infinity.
inline constexpr double kInfiniteMs = 1e18;

// Returns the time from the scheduled start of `sample` to its end, or kNeverNs if it failed.
inline uint64_t GetWaitNs(const Sample& sample) {
  return sample.HasFailed() ? kNeverNs : sample.operation.end_ns - sample.GetScheduledNs();
}

// Rounds to microseconds. kNeverNs becomes kInfiniteMs.
double ToMilliseconds(uint64_t duration_ns);

// A distribution of durations. The maximum is exact, and a quantile is rounded up by less than 1%.
class Histogram {
 public:
  // `duration_ns` may be kNeverNs.
  void Add(uint64_t duration_ns);

  uint64_t GetCount() const { return count_; }
  // By the nearest-rank method; 0 if the histogram is empty.
  uint64_t GetQuantileNs(double quantile) const;

  // These return null if the histogram is empty.
  nlohmann::ordered_json FormatQuantileMs(double quantile) const;
  nlohmann::ordered_json FormatSummary() const;  // {"p50": ms, "p90": ms, "p99": ms, "max": ms}

 private:
  std::vector<uint32_t> bucket_counts_;  // Without infinite durations.
  uint64_t count_ = 0;
  uint64_t max_ns_ = 0;
};

// Of reads, and of writes.
struct WaitHistograms {
  void Add(const Sample& sample) { (sample.operation.IsWrite() ? writes : reads).Add(GetWaitNs(sample)); }

  Histogram reads;
  Histogram writes;
};

}  // namespace kaskade
