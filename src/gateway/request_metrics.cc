#include "gateway/request_metrics.h"

namespace kaskade::gateway {

void RequestMetrics::RecordRequest(std::string_view operation, int status, double seconds) {
  const std::scoped_lock lock(mutex_);
  ++counts_[{operation, status}];
  durations_[operation].AddObservation(seconds);
}

void RequestMetrics::Write(MetricsWriter& writer) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, count] : counts_) {
    writer.AddCounter("kaskade_s3_requests_total", "S3 requests answered", static_cast<double>(count),
                      {{"operation", std::string(key.first)}, {"status", std::to_string(key.second)}});
  }
  for (const auto& [operation, histogram] : durations_) {
    writer.AddHistogram("kaskade_s3_response_seconds", "Time from a request's header to the start of its response",
                        histogram, {{"operation", std::string(operation)}});
  }
}

}  // namespace kaskade::gateway
