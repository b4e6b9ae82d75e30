#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

namespace kaskade {
namespace {

// Each doubling of the duration in microseconds has this many buckets.
constexpr uint64_t kBucketsPerOctave = 128;

size_t GetBucket(uint64_t duration_ns) {
  const uint64_t microseconds = duration_ns / 1000;
  const uint64_t shift = std::bit_width(microseconds / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (microseconds >> shift);
}

uint64_t GetUpperBoundNs(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket / kBucketsPerOctave, 1) - 1;
  return ((bucket - shift * kBucketsPerOctave + 1) << shift) * 1000;
}

}  // namespace

double ToMilliseconds(uint64_t duration_ns) {
  return duration_ns == kNeverNs ? kInfiniteMs : std::round(static_cast<double>(duration_ns) / 1e3) / 1e3;
}

void Histogram::Add(uint64_t duration_ns) {
  ++count_;
  max_ns_ = std::max(max_ns_, duration_ns);
  if (duration_ns == kNeverNs) return;
  const size_t bucket = GetBucket(duration_ns);
  if (bucket >= bucket_counts_.size()) bucket_counts_.resize(bucket + 1);
  ++bucket_counts_[bucket];
}

uint64_t Histogram::GetQuantileNs(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  uint64_t seen_count = 0;
  for (size_t bucket = 0; bucket < bucket_counts_.size(); ++bucket) {
    seen_count += bucket_counts_[bucket];
    if (seen_count >= rank) return std::min(GetUpperBoundNs(bucket), max_ns_);
  }
  return max_ns_;
}

nlohmann::ordered_json Histogram::FormatQuantileMs(double quantile) const {
  if (count_ == 0) return nullptr;
  return ToMilliseconds(GetQuantileNs(quantile));
}

nlohmann::ordered_json Histogram::FormatSummary() const {
  if (count_ == 0) return nullptr;
  return {{"p50", FormatQuantileMs(0.5)},
          {"p90", FormatQuantileMs(0.9)},
          {"p99", FormatQuantileMs(0.99)},
          {"max", FormatQuantileMs(1)}};
}

}  // namespace kaskade
