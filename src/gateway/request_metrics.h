#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string_view>

#include "net/metrics/metrics.h"

namespace kaskade::gateway {

// Thread-safe.
class RequestMetrics {
 public:
  // `operation` must be a string literal.
  void RecordRequest(std::string_view operation, int status, double seconds);
  void Write(MetricsWriter& writer) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<std::string_view, int>, uint64_t> counts_;
  std::map<std::string_view, MetricHistogram> durations_;
};

}  // namespace kaskade::gateway
