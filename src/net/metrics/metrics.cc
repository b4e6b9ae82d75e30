#include "net/metrics/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

namespace kaskade {

MetricHistogram::MetricHistogram(const std::vector<double>& upper_bounds) {
  for (const double bound : upper_bounds) state_.bucket.push_back({.upper_bound = bound});
  state_.bucket.push_back({.upper_bound = std::numeric_limits<double>::infinity()});
}

void MetricHistogram::AddObservation(double value) {
  ++state_.sample_count;
  state_.sample_sum += value;
  for (auto& bucket : state_.bucket) bucket.cumulative_count += value <= bucket.upper_bound ? 1 : 0;
}

void MetricsWriter::AddCounter(const std::string& name, const std::string& help, double value,
                               const MetricLabels& labels) {
  AddSample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsWriter::AddGauge(const std::string& name, const std::string& help, double value,
                             const MetricLabels& labels) {
  AddSample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void MetricsWriter::AddHistogram(const std::string& name, const std::string& help, const MetricHistogram& histogram,
                                 const MetricLabels& labels) {
  AddSample(name, help, prometheus::MetricType::Histogram, labels).histogram = histogram.GetState();
}

std::string MetricsWriter::FormatText() const { return prometheus::TextSerializer().Serialize(families_); }

prometheus::ClientMetric& MetricsWriter::AddSample(const std::string& name, const std::string& help,
                                                   prometheus::MetricType type, const MetricLabels& labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {.name = name, .help = help, .type = type});
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  for (const auto& [label, value] : labels) sample.label.push_back({label, value});
  return sample;
}

}  // namespace kaskade
