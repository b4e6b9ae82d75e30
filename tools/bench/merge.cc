#include "bench/merge.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr uint64_t kUnboundedEndNs = uint64_t{1} << 62;

// Relates the clock of another generator to that of generator 0.
class ClockTranslator {
 public:
  ClockTranslator(const RunRecord& reference, const RunRecord& other) : lower_bounds_(other.clock_observations) {
    std::ranges::copy_if(reference.clock_observations, std::back_inserter(upper_bounds_),
                         [&](const ClockObservation& bound) { return bound.peer == other.generator_index; });
  }

  // Returns the middle between the tightest bounds of the offset, modulo 2^64.
  uint64_t EstimateOffset() const {
    auto lowest = static_cast<int64_t>(lower_bounds_[0].peer_ns - lower_bounds_[0].own_ns);
    auto highest = static_cast<int64_t>(upper_bounds_[0].own_ns - upper_bounds_[0].peer_ns);
    for (const auto& bound : lower_bounds_) lowest = std::max<int64_t>(lowest, bound.peer_ns - bound.own_ns);
    for (const auto& bound : upper_bounds_) highest = std::min<int64_t>(highest, bound.own_ns - bound.peer_ns);
    return lowest + (highest - lowest) / 2;
  }

  bool HasBounds() const { return !lower_bounds_.empty() && !upper_bounds_.empty(); }

  Operation Widen(Operation operation) const {
    const auto after = std::ranges::lower_bound(lower_bounds_, operation.start_ns, {}, &ClockObservation::own_ns);
    operation.start_ns = after == lower_bounds_.begin() ? 0 : (after - 1)->peer_ns;
    const auto following = std::ranges::upper_bound(upper_bounds_, operation.end_ns, {}, &ClockObservation::peer_ns);
    operation.end_ns = following == upper_bounds_.end() ? kUnboundedEndNs : following->own_ns;
    return operation;
  }

 private:
  // In both, both times ascend.
  std::vector<ClockObservation> lower_bounds_;
  std::vector<ClockObservation> upper_bounds_;
};

Status CheckRecordSet(const std::vector<RunRecord>& records) {
  for (size_t index = 0; index < records.size(); ++index) {
    const RunRecord& record = records[index];
    if (record.run_id != records[0].run_id || record.workload_text != records[0].workload_text ||
        record.native_key_prefix != records[0].native_key_prefix) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the records of generators {} and {} differ in run ID, workload or interface",
                       records[0].generator_index, record.generator_index);
    }
    if (record.generator_index != index || record.generator_count != records.size()) {
      return MakeError(StatusCode::kInvalidArgument, "expected one record for each of the run's {} generators",
                       record.generator_count);
    }
  }
  return {};
}

}  // namespace

Result<MergedRun> MergeRecords(std::vector<RunRecord> records) {
  std::ranges::sort(records, {}, &RunRecord::generator_index);
  KASKADE_RETURN_IF_ERROR(CheckRecordSet(records));
  size_t sample_count = 0;
  size_t listed_count = 0;
  for (const RunRecord& record : records) {
    sample_count += record.samples.size();
    listed_count += record.listed_keys.size();
  }
  MergedRun run{.record = std::move(records[0])};
  RunRecord& merged = run.record;
  merged.samples.reserve(sample_count);
  run.history = std::move(merged.listed_keys);
  run.history.reserve(sample_count + listed_count);
  for (const Sample& sample : merged.samples) {
    if (!sample.IsListing()) run.history.push_back(sample.operation);
  }

  for (size_t index = 1; index < records.size(); ++index) {
    const RunRecord other = std::move(records[index]);
    const ClockTranslator translator(merged, other);
    if (!translator.HasBounds()) {
      return MakeError(StatusCode::kInvalidArgument, "generators 0 and {} never saw each other's clock", index);
    }
    const uint64_t offset_ns = translator.EstimateOffset();
    for (const Operation& operation : other.listed_keys) run.history.push_back(translator.Widen(operation));
    for (Sample sample : other.samples) {
      if (!sample.IsListing()) run.history.push_back(translator.Widen(sample.operation));
      if (sample.IsMeasured() || sample.IsListing()) {
        sample.operation.start_ns += offset_ns;
        sample.operation.end_ns += offset_ns;
      } else {  // A preload may precede the origin of generator 0's clock.
        sample.operation = run.history.back();
      }
      sample.generator = index;
      merged.samples.push_back(sample);
    }
    merged.restarted_transfer_count += other.restarted_transfer_count;
    merged.client_count += other.client_count;
    merged.usage.client_cpu_us += other.usage.client_cpu_us;
    merged.errors.insert(merged.errors.end(), other.errors.begin(), other.errors.end());
  }
  return run;
}

}  // namespace kaskade
