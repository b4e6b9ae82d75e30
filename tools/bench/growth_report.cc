#include "bench/growth_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "bench/histogram.h"
#include "bench/key_space.h"
#include "bench/payload.h"
#include "map/domain_tree.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

double Round(double value) { return std::round(value * 1000) / 1000; }
Json FormatRatio(double numerator, double denominator) {
  return denominator > 0 ? Json(Round(numerator / denominator)) : Json();
}

// The bytes that the acknowledged writes have left in each range of hashes at each time.
class SizeHistory {
 public:
  SizeHistory(const Load& load, const RunRecord& record) {
    const KeySpace keys(record.run_id, record.native_key_prefix);
    for (const Sample& sample : record.samples) {
      const Operation& operation = sample.operation;
      if (!operation.IsWrite() || operation.outcome != Operation::Outcome::kOk) continue;
      const uint64_t size = operation.type == Operation::Type::kPut ? load.sizes[GetSizeClass(operation.value)] : 0;
      changes_.push_back({static_cast<uint32_t>(keys.GetHash(operation.key) >> 32), operation.key, operation.end_ns,
                          static_cast<int64_t>(size)});
    }
    std::ranges::sort(changes_);
    for (size_t index = changes_.size(); index-- > 1;) {
      if (changes_[index].key == changes_[index - 1].key) changes_[index].bytes -= changes_[index - 1].bytes;
    }
  }

  double GetBytes(HashRange range, uint64_t time_ns) const {
    int64_t bytes = 0;
    for (auto change = std::ranges::lower_bound(changes_, range.first, {}, &Change::hash);
         change != changes_.end() && change->hash <= range.last; ++change) {
      bytes += change->time_ns <= time_ns ? change->bytes : 0;
    }
    return static_cast<double>(bytes);
  }

 private:
  struct Change {
    uint32_t hash = 0;
    uint32_t key = 0;
    uint64_t time_ns = 0;
    int64_t bytes = 0;  // By which the key's object grew.

    auto operator<=>(const Change&) const = default;
  };

  std::vector<Change> changes_;
};

// Returns the part of the data that each node should hold while the cluster has the first `node_count` of `disks`.
std::vector<double> ComputeShares(const std::vector<DiskRecord>& disks, size_t node_count) {
  std::vector<PlacementNode> nodes(disks.size());
  for (size_t node = 0; node < std::min(node_count, disks.size()); ++node) {
    const DiskRecord& disk = disks[node];
    nodes[node] = {.rack = disk.rack,
                   .weight = static_cast<double>(disk.weight) * static_cast<double>(disk.capacity_bytes),
                   .is_leaving = disk.weight == 0,
                   .host = disk.host};
  }
  return DomainTree(nodes).GetShares();
}

// Returns when the cluster was first clean after `last_move_ns`, or the time of an earlier fault that interrupted them.
uint64_t FindEndOfMoves(const ClusterRecord& cluster, uint64_t first_move_ns, uint64_t last_move_ns) {
  const auto clean = std::ranges::find_if(
      cluster.health, [&](const HealthSample& sample) { return sample.time_ns > last_move_ns && sample.clean; });
  const auto fault = std::ranges::find_if(cluster.faults, [&](const FaultRecord& record) {
    return record.injected_ns > first_move_ns && record.fault.action != FaultAction::kNone;
  });
  return std::min(clean == cluster.health.end() ? kNeverNs : clean->time_ns,
                  fault == cluster.faults.end() ? kNeverNs : fault->injected_ns);
}

// Covers the moves from `addition` until `end_ns`.
Json BuildStepReport(const RunRecord& record, const SizeHistory& sizes, const FaultRecord& addition, uint64_t end_ns) {
  const ClusterRecord& cluster = record.cluster;
  double moved_bytes = 0;
  double moved_width = 0;
  double weighted_delay_ns = 0;
  uint64_t first_ns = kNeverNs;
  uint64_t last_ns = addition.injected_ns;
  for (const auto& [time_ns, range, replica_count] : cluster.move_events) {
    if (time_ns < addition.injected_ns || time_ns >= end_ns) continue;
    const double width = (1.0 + range.last - range.first) * replica_count;
    moved_bytes += sizes.GetBytes(range, time_ns) * replica_count;
    moved_width += width;
    weighted_delay_ns += width * static_cast<double>(time_ns - addition.injected_ns);
    first_ns = std::min(first_ns, time_ns);
    last_ns = time_ns;
  }
  // The load changes the data meanwhile, so the minimum is of the data at the mean time of the moves.
  const auto delay_ns = static_cast<uint64_t>(weighted_delay_ns / std::max(moved_width, 1.0));
  const double total_bytes = sizes.GetBytes({}, addition.injected_ns + delay_ns);
  const std::vector<double> before = ComputeShares(cluster.final_disks, addition.nodes.front());
  const std::vector<double> after = ComputeShares(cluster.final_disks, addition.nodes.back() + 1);
  double minimum_bytes = 0;
  for (size_t node = 0; node < after.size(); ++node)
    minimum_bytes += std::max(after[node] - before[node], 0.0) * total_bytes;

  const uint64_t moves_end_ns = FindEndOfMoves(cluster, first_ns, last_ns);
  WaitHistograms waits;
  for (const Sample& sample : record.samples) {
    if (sample.IsLoad() && sample.GetScheduledNs() >= first_ns && sample.operation.end_ns < moves_end_ns)
      waits.Add(sample);
  }
  const bool has_ended = first_ns != kNeverNs && moves_end_ns != kNeverNs;
  return {{"at_s", ToMilliseconds(addition.planned_ns - record.load_start_ns) / 1000},
          {"nodes", addition.nodes.back() + 1},
          {"moved_bytes", std::llround(moved_bytes)},
          {"minimum_bytes", std::llround(minimum_bytes)},
          {"moved_ratio", FormatRatio(moved_bytes, minimum_bytes)},
          {"moving_s", has_ended ? Json(ToMilliseconds(moves_end_ns - first_ns) / 1000) : Json()},
          {"read_p99_ms", waits.reads.FormatQuantileMs(0.99)},
          {"write_p99_ms", waits.writes.FormatQuantileMs(0.99)}};
}

// Returns the most by which a disk's `bytes` over its capacity differ from those of all disks, in percent.
Json FormatFillDeviation(const std::vector<DiskRecord>& disks, const std::vector<double>& bytes) {
  double total_bytes = 0;
  double total_capacity = 0;
  std::vector<double> fills;
  for (size_t node = 0; node < disks.size(); ++node) {
    if (disks[node].weight == 0 || disks[node].capacity_bytes == 0) continue;
    const auto capacity = static_cast<double>(disks[node].capacity_bytes);
    total_bytes += bytes[node];
    total_capacity += capacity;
    fills.push_back(bytes[node] / capacity);
  }
  if (total_bytes == 0) return nullptr;
  const double mean = total_bytes / total_capacity;
  const auto [lowest, highest] = std::ranges::minmax(fills);
  return FormatRatio(100 * std::max(highest - mean, mean - lowest), mean);
}

}  // namespace

Json BuildGrowthReport(const Load& load, const RunRecord& record) {
  const ClusterRecord& cluster = record.cluster;
  if (cluster.final_disks.empty()) return nullptr;
  std::vector<const FaultRecord*> additions;
  for (const FaultRecord& fault : cluster.faults) {
    if (fault.fault.action == FaultAction::kAddNodes) additions.push_back(&fault);
  }
  const SizeHistory sizes(load, record);
  Json steps = Json::array();
  double moved_bytes = 0;
  double minimum_bytes = 0;
  for (size_t index = 0; index < additions.size(); ++index) {
    const uint64_t end_ns = index + 1 < additions.size() ? additions[index + 1]->injected_ns : kNeverNs;
    steps.push_back(BuildStepReport(record, sizes, *additions[index], end_ns));
    moved_bytes += steps.back().at("moved_bytes").get<double>();
    minimum_bytes += steps.back().at("minimum_bytes").get<double>();
  }
  std::vector<double> payload_bytes(cluster.final_disks.size());
  for (const auto& [range, targets] : cluster.final_ranges) {
    const double bytes = sizes.GetBytes(range, kNeverNs);
    for (const NodeId node : targets) payload_bytes.at(node) += bytes;
  }
  std::vector<double> used_bytes;
  for (const DiskRecord& disk : cluster.final_disks) used_bytes.push_back(static_cast<double>(disk.used_bytes));
  return {{"moved_bytes", std::llround(moved_bytes)},
          {"minimum_bytes", std::llround(minimum_bytes)},
          {"moved_ratio", FormatRatio(moved_bytes, minimum_bytes)},
          {"groups", cluster.final_ranges.size()},
          {"max_fill_deviation_percent", FormatFillDeviation(cluster.final_disks, payload_bytes)},
          {"max_used_deviation_percent", FormatFillDeviation(cluster.final_disks, used_bytes)},
          {"steps", steps}};
}

}  // namespace kaskade
