#include "bench/report.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "bench/fault_report.h"
#include "bench/growth_report.h"
#include "bench/histogram.h"
#include "bench/key_space.h"
#include "bench/payload.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kSecondNs = 1'000'000'000;
constexpr uint64_t kMaxValidLagNs = 10'000'000;
constexpr uint64_t kMinTimelineStepNs = 100'000'000;
constexpr uint64_t kMaxTimelineStepCount = 1000;
constexpr size_t kMaxListedViolationCount = 10;

Json FormatRatio(double numerator, double denominator) {
  if (denominator == 0) return nullptr;
  return std::round(numerator / denominator * 1000) / 1000;
}

// Returns null for a measurement that was not taken.
Json FormatUsage(uint64_t amount, double denominator) {
  return amount == 0 ? Json() : FormatRatio(static_cast<double>(amount), denominator);
}

// The load's requests that were scheduled, or for the rates completed, in one interval.
struct IntervalSummary {
  IntervalSummary(const Load& load, const RunRecord& record, uint64_t start_ns, uint64_t end_ns)
      : seconds(static_cast<double>(std::max(start_ns, end_ns) - start_ns) / kSecondNs),
        by_size(load.size_weights.size()) {
    for (const Sample& sample : record.samples) {
      if (!sample.IsLoad()) continue;
      const Operation& operation = sample.operation;
      const size_t size_class = GetSizeClass(operation.value);
      const bool has_payload =
          operation.value != kNoValue && operation.type != Operation::Type::kHead && size_class < by_size.size();
      if (sample.GetScheduledNs() >= start_ns && sample.GetScheduledNs() < end_ns) {
        waits.Add(sample);
        if (has_payload) by_size[size_class].Add(sample);
      }
      if (operation.end_ns < start_ns || operation.end_ns >= end_ns || sample.HasFailed()) continue;
      ++completed_count;
      if (!has_payload) continue;
      const bool is_range = sample.purpose == Sample::Purpose::kRangeRead;
      const ByteRange range = is_range ? ByteRange{sample.range_offset, load.range_bytes} : ByteRange{};
      (operation.IsWrite() ? written_bytes : read_bytes) +=
          static_cast<double>(ClipRangeLength(range, load.sizes[size_class]));
    }
  }

  double seconds;
  double completed_count = 0;
  double read_bytes = 0;
  double written_bytes = 0;
  WaitHistograms waits;
  std::vector<WaitHistograms> by_size;
};

// Returns the waits of the load and the probes that were scheduled in each step of the interval.
std::vector<WaitHistograms> SplitIntoSteps(const RunRecord& record, uint64_t start_ns, uint64_t end_ns,
                                           uint64_t step_ns) {
  std::vector<WaitHistograms> steps((std::max(start_ns, end_ns) - start_ns + step_ns - 1) / step_ns);
  for (const Sample& sample : record.samples) {
    const uint64_t time_ns = sample.GetScheduledNs();
    if (sample.IsMeasured() && time_ns >= start_ns && time_ns < end_ns)
      steps[(time_ns - start_ns) / step_ns].Add(sample);
  }
  return steps;
}

Json BuildTimeline(const RunRecord& record) {
  const uint64_t step_ns =
      std::max(kMinTimelineStepNs, (record.load_end_ns - record.load_start_ns) / kMaxTimelineStepCount);
  Json timeline = {{"step_s", static_cast<double>(step_ns) / kSecondNs}};
  for (const WaitHistograms& step : SplitIntoSteps(record, record.load_start_ns, record.load_end_ns, step_ns)) {
    timeline["requests"].push_back(step.reads.GetCount() + step.writes.GetCount());
    for (const auto& [name, quantile] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
      timeline[fmt::format("read_{}_ms", name)].push_back(step.reads.FormatQuantileMs(quantile));
      timeline[fmt::format("write_{}_ms", name)].push_back(step.writes.FormatQuantileMs(quantile));
    }
  }
  return timeline;
}

// Returns how many seconds after `start_ns` the first second begins whose p99 waits are within twice the normal ones.
Json FindTimeToNormal(const RunRecord& record, uint64_t start_ns, const WaitHistograms& normal) {
  const std::vector<WaitHistograms> seconds = SplitIntoSteps(record, start_ns, record.load_end_ns, kSecondNs);
  const auto first = std::ranges::find_if(seconds, [&](const WaitHistograms& second) {
    return second.reads.GetQuantileNs(0.99) / 2 <= normal.reads.GetQuantileNs(0.99) &&
           second.writes.GetQuantileNs(0.99) / 2 <= normal.writes.GetQuantileNs(0.99);
  });
  return first == seconds.end() ? Json() : Json(first - seconds.begin());
}

Json BuildPhaseReports(const Load& load, const RunRecord& record, const WaitHistograms& normal) {
  Json reports = Json::array();
  for (const LoadPhase& phase : load.phases) {
    const uint64_t start_ns = record.load_start_ns + ToNanoseconds(phase.at_s);
    const uint64_t end_ns = start_ns + ToNanoseconds(phase.duration_s);
    const IntervalSummary summary(load, record, start_ns, end_ns);
    reports.push_back({{"at_s", phase.at_s},
                       {"duration_s", phase.duration_s},
                       {"ops_per_s", phase.ops_per_s},
                       {"completed_ops_per_s", FormatRatio(summary.completed_count, summary.seconds)},
                       {"read_ms", summary.waits.reads.FormatSummary()},
                       {"write_ms", summary.waits.writes.FormatSummary()},
                       {"time_to_normal_s", FindTimeToNormal(record, end_ns, normal)}});
  }
  return reports;
}

Json BuildSizeReports(const Load& load, const IntervalSummary& summary) {
  Json reports = Json::array();
  for (size_t index = 0; index < summary.by_size.size(); ++index) {
    const auto& [reads, writes] = summary.by_size[index];
    reports.push_back({{"bytes", load.sizes[index]},
                       {"reads", reads.GetCount()},
                       {"writes", writes.GetCount()},
                       {"read_ms", reads.FormatSummary()},
                       {"write_ms", writes.FormatSummary()}});
  }
  return reports;
}

Json ListErrors(const RunRecord& record, const CheckReport& check) {
  Json errors = Json::array();
  const KeySpace keys(record.run_id);
  for (const Violation& violation :
       std::span(check.violations).first(std::min(check.violations.size(), kMaxListedViolationCount))) {
    errors.push_back(fmt::format("violation on {}: {}", keys.GetName(violation.key), violation.description));
  }
  for (const std::string& exit : record.cluster.unexpected_exits) errors.push_back(exit);
  for (const std::string& error : record.errors) errors.push_back(error);
  return errors;
}

std::string DescribePeering(uint8_t serial_steps) {
  if (serial_steps == 0) return "pipelined";
  return serial_steps == kAllSerialSteps ? "serial" : fmt::format("serial steps {:#09b}", serial_steps);
}

// Returns when the first fault's probes or the first phase began.
uint64_t FindFirstDisturbance(const Workload& workload, const RunRecord& record) {
  uint64_t time_ns = record.load_end_ns;
  if (!record.cluster.faults.empty()) {
    const uint64_t fault_ns = record.cluster.faults[0].injected_ns;
    time_ns = std::min(time_ns, fault_ns - std::min(fault_ns, ToNanoseconds(workload.probes.lead_s)));
  }
  if (!workload.load.phases.empty()) {
    time_ns = std::min(time_ns, record.load_start_ns + ToNanoseconds(workload.load.phases[0].at_s));
  }
  return time_ns;
}

uint64_t ComputeLagP99Ns(const RunRecord& record) {
  Histogram lag;
  for (const Sample& sample : record.samples) {
    if (sample.IsMeasured()) lag.Add(sample.operation.start_ns - sample.GetScheduledNs());
  }
  return lag.GetQuantileNs(0.99);
}

}  // namespace

void AssignGroups(RunRecord& record) {
  const KeySpace keys(record.run_id, record.native_key_prefix);
  const auto depth = static_cast<int>(record.cluster.max_group_depth);
  for (Sample& sample : record.samples)
    sample.group = record.cluster.tree.GetGroupAtDepth(keys.GetHash(sample.operation.key), depth);
}

Json BuildGeneratorReport(const Workload& workload, const RunRecord& record) {
  const IntervalSummary all(workload.load, record, record.load_start_ns, record.load_end_ns);
  return {{"failed_requests", std::ranges::count_if(record.samples, &Sample::HasFailed)},
          {"completed_ops_per_s", FormatRatio(all.completed_count, all.seconds)},
          {"generator_lag_p99_ms", ToMilliseconds(ComputeLagP99Ns(record))},
          {"read_ms", all.waits.reads.FormatSummary()},
          {"write_ms", all.waits.writes.FormatSummary()}};
}

Json BuildReport(const Workload& workload, const RunRecord& record, const CheckReport& check) {
  const IntervalSummary all(workload.load, record, record.load_start_ns, record.load_end_ns);
  const IntervalSummary normal(workload.load, record, record.load_start_ns, FindFirstDisturbance(workload, record));
  const uint64_t lag_p99_ns = ComputeLagP99Ns(record);
  uint64_t failed_count = 0;
  uint64_t failed_listing_count = 0;
  std::map<std::string, uint64_t> failure_counts;
  double served_count = 0;  // With the probes, since they cost CPU time too.
  WaitHistograms listings;
  for (const Sample& sample : record.samples) {
    if (sample.purpose == Sample::Purpose::kListing) listings.Add(sample);
    if (sample.HasFailed()) {
      ++failed_count;
      failed_listing_count += sample.purpose == Sample::Purpose::kListing ? 1 : 0;
      ++failure_counts[DescribeStatusCode(sample.code)];
    }
    served_count += sample.IsMeasured() && !sample.HasFailed() && sample.operation.end_ns < record.load_end_ns ? 1 : 0;
  }
  const ClusterRecord& cluster = record.cluster;
  const ResourceUsage& usage = record.usage;
  const CounterSums counters = SumCounters(cluster, 0, kNeverNs);
  return {
      {"name", workload.name},
      {"violations", check.violations.size()},
      {"failed_requests", failed_count},
      {"unexpected_exits", cluster.unexpected_exits.size()},
      {"void", lag_p99_ns > kMaxValidLagNs},
      {"completed_ops_per_s", FormatRatio(all.completed_count, all.seconds)},
      {"generator_lag_p99_ms", ToMilliseconds(lag_p99_ns)},
      {"node_cpu_us_per_op", FormatUsage(usage.node_cpu_us, served_count)},
      {"false_down_marks", cluster.faults_inferred ? Json() : Json(CountFalseDownMarks(cluster))},
      {"takeovers", counters.takeovers},
      {"false_takeovers", cluster.faults_inferred ? Json() : Json(counters.false_takeovers)},
      {"read_ms", all.waits.reads.FormatSummary()},
      {"write_ms", all.waits.writes.FormatSummary()},
      {"listings", listings.reads.GetCount()},
      {"failed_listings", failed_listing_count},
      {"list_ms", listings.reads.FormatSummary()},
      {"faults", BuildFaultReports(workload, record)},
      {"growth", BuildGrowthReport(workload.load, record)},
      {"failures_by_cause", failure_counts},
      {"restarted_transfers", record.restarted_transfer_count},
      {"errors", ListErrors(record, check)},
      {"clean_at_end", !cluster.health.empty() && cluster.health.back().clean},
      {"normal_read_ms", normal.waits.reads.FormatSummary()},
      {"normal_write_ms", normal.waits.writes.FormatSummary()},
      {"read_bytes_per_s", FormatRatio(all.read_bytes, all.seconds)},
      {"written_bytes_per_s", FormatRatio(all.written_bytes, all.seconds)},
      {"client_cpu_us_per_op", FormatUsage(usage.client_cpu_us, served_count)},
      {"gateway_cpu_us_per_op", FormatUsage(usage.gateway_cpu_us, served_count)},
      {"node_cores", FormatUsage(usage.node_cpu_us, all.seconds * 1e6)},
      {"monitor_cores", FormatUsage(usage.monitor_cpu_us, all.seconds * 1e6)},
      {"index_cores", FormatUsage(usage.index_cpu_us, all.seconds * 1e6)},
      {"etcd_cores", FormatUsage(usage.etcd_cpu_us, all.seconds * 1e6)},
      {"node_rss_mean_mb", FormatUsage(usage.mean_node_resident_bytes, 1e6)},
      {"node_rss_max_mb", FormatUsage(usage.max_node_resident_bytes, 1e6)},
      {"devices", FormatDeviceUsage(usage.devices)},
      {"epochs", cluster.epoch_times_ns.size()},
      {"duration_s", all.seconds},
      {"nodes", cluster.node_count},
      {"groups", cluster.group_count},
      {"peering", DescribePeering(cluster.serial_steps)},
      {"read_policy", record.primary_reads ? "primary" : "pair"},
      {"interface", record.native_key_prefix.empty() ? "native" : "s3"},
      {"generators", record.generator_count},
      {"clients", record.client_count},
      {"key_prefix", KeySpace(record.run_id).GetPrefix()},
      {"checked_keys", check.key_count},
      {"checked_requests", record.samples.size()},
      {"sizes", BuildSizeReports(workload.load, all)},
      {"phases", BuildPhaseReports(workload.load, record, normal.waits)},
      {"timeline", BuildTimeline(record)},
  };
}

}  // namespace kaskade
