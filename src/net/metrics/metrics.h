#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace kaskade {

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// Counts observations in fixed buckets. Not thread-safe.
class MetricHistogram {
 public:
  // The default bounds suit durations in seconds. Requires: `upper_bounds` is in ascending order.
  explicit MetricHistogram(const std::vector<double>& upper_bounds = {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1,
                                                                      0.25, 0.5, 1, 2.5, 10});

  void AddObservation(double value);
  const prometheus::ClientMetric::Histogram& GetState() const { return state_; }

 private:
  prometheus::ClientMetric::Histogram state_;
};

// Collects the values of one scrape. Names are used as given: start them with "kaskade_", end counters with "_total",
// and use base units (seconds, bytes). Samples with one name and different labels form one family.
class MetricsWriter {
 public:
  void AddCounter(const std::string& name, const std::string& help, double value, const MetricLabels& labels = {});
  void AddGauge(const std::string& name, const std::string& help, double value, const MetricLabels& labels = {});
  void AddHistogram(const std::string& name, const std::string& help, const MetricHistogram& histogram,
                    const MetricLabels& labels = {});

  // Returns all samples in Prometheus's text format.
  std::string FormatText() const;

 private:
  prometheus::ClientMetric& AddSample(const std::string& name, const std::string& help, prometheus::MetricType type,
                                      const MetricLabels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace kaskade
