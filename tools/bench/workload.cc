#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/status.h"
#include "bench/json_reader.h"
#include "bench/payload.h"
#include "kaskade/object.h"

namespace kaskade {
namespace {

constexpr double kMaxSeconds = 1e6;
constexpr double kMinRate = 0.001;
constexpr double kMaxRate = 1e8;
constexpr double kMaxWeight = 1e12;
constexpr uint64_t kMaxPreloadCount = 200'000'000;
constexpr uint64_t kMaxConcurrency = 1'000'000;
constexpr uint64_t kMaxProbeSize = 1 << 20;
constexpr uint64_t kMaxRepeatCount = 100'000;
constexpr uint64_t kDefaultObjectSize = 4096;

// In the order of MixEntry.
constexpr auto kMixNames = std::to_array<const char*>(
    {"get", "head", "create", "overwrite", "delete", "list", "get_range", "create_multipart"});

std::optional<uint32_t> ReadDelay(JsonReader& reader, const std::string& name) {
  const std::optional<double> delay_ms = reader.ReadNumber(name, 0, kMaxDelayMs);
  return delay_ms ? std::optional(*ConvertDelayToMicroseconds(name, *delay_ms)) : std::nullopt;
}

void ReadCluster(JsonReader& reader, ClusterOptions& cluster) {
  cluster.node_count = reader.ReadInteger("nodes", 1, kMaxLocalNodeCount);
  cluster.rack_count = reader.ReadInteger("racks", 1, kMaxLocalNodeCount);
  cluster.group_count = reader.ReadInteger("groups", 1, UINT32_MAX);
  cluster.auto_split = reader.ReadBoolean("auto_split").value_or(cluster.auto_split);
  cluster.index_server_count = reader.ReadInteger("index_servers", 0, kMaxLocalIndexServerCount);
  cluster.index_memory_mb = reader.ReadInteger("index_memory_mb", 16, 1 << 20);
  cluster.sync_delay_us = ReadDelay(reader, "sync_delay_ms");
  cluster.network_delay_us = ReadDelay(reader, "network_delay_ms");
  cluster.capacity_bytes = reader.ReadInteger("capacity_bytes", 1, UINT64_MAX);
  for (const uint64_t ratio : reader.ReadIntegerArray("disk_ratios", 1, UINT32_MAX))
    cluster.disk_ratios.push_back(ratio);
  cluster.nodes_per_host = reader.ReadInteger("nodes_per_host", 1, kMaxLocalNodeCount);
  cluster.eviction_delay_ms = reader.ReadInteger("eviction_delay_ms", 1, 60'000).value_or(0);
}

void ReadColdStart(JsonReader& reader, DeviceOptions& device) {
  reader.Require({"device"});
  const Result<DeviceKind> kind = ParseDeviceKind(reader.ReadString("device").value_or(""));
  if (!kind.ok()) reader.Fail(kind.status().message());
  device.kind = *kind;
  const std::string age = reader.ReadString("age").value_or("old");
  if (age != "old" && age != "new") reader.Fail(fmt::format("unknown age {:?}; expected old or new", age));
  device.ages_stores = age == "old";
  device.page_cache_mb = reader.ReadInteger("page_cache_mb", 1, kMaxPageCacheMb).value_or(device.page_cache_mb);
}

void ReadSizes(JsonReader& reader, Load& load) {
  const bool present = reader.ReadObjectArray("sizes", [&](JsonReader& size) {
    size.Require({"bytes"});
    load.sizes.push_back(size.ReadInteger("bytes", 0, kMaxObjectSize).value_or(0));
    load.size_weights.push_back(size.ReadNumber("weight", 0, kMaxWeight).value_or(1));
  });
  if (!present) {
    load.sizes = {kDefaultObjectSize};
    load.size_weights = {1};
  }
  if (load.sizes.size() >= kMaxSizeClassCount || std::reduce(load.size_weights.begin(), load.size_weights.end()) == 0) {
    reader.Fail(fmt::format("sizes needs 1 to {} entries, one with a positive weight", kMaxSizeClassCount - 1));
  }
}

void ReadPhase(JsonReader& reader, Load& load) {
  if (load.concurrency != 0) reader.Fail("phases need an open loop (ops_per_s)");
  reader.Require({"at_s", "duration_s", "ops_per_s"});
  const double earliest_s = load.phases.empty() ? 0 : load.phases.back().at_s + load.phases.back().duration_s;
  LoadPhase& phase = load.phases.emplace_back();
  phase.at_s = reader.ReadNumber("at_s", earliest_s, load.duration_s).value_or(0);
  phase.duration_s = reader.ReadNumber("duration_s", 0.001, load.duration_s - phase.at_s).value_or(0);
  phase.ops_per_s = reader.ReadNumber("ops_per_s", kMinRate, kMaxRate).value_or(0);
}

void ReadLoad(JsonReader& reader, Load& load) {
  reader.Require({"duration_s", "mix"});
  load.duration_s = reader.ReadNumber("duration_s", 0.001, kMaxSeconds).value_or(0);
  load.ops_per_s = reader.ReadNumber("ops_per_s", kMinRate, kMaxRate).value_or(0);
  load.concurrency = reader.ReadInteger("concurrency", 1, kMaxConcurrency).value_or(0);
  load.preload_objects = reader.ReadInteger("preload_objects", 0, kMaxPreloadCount).value_or(0);
  load.seed = reader.ReadInteger("seed", 0, UINT64_MAX).value_or(0);
  reader.ReadObject("mix", [&](JsonReader& mix) {
    for (size_t index = 0; index < kMixNames.size(); ++index) {
      load.mix_weights[index] = mix.ReadNumber(kMixNames[index], 0, kMaxWeight).value_or(0);
    }
  });
  ReadSizes(reader, load);
  load.range_bytes = reader.ReadInteger("range_bytes", 1, kMaxObjectSize).value_or(load.range_bytes);
  load.part_bytes = reader.ReadInteger("part_bytes", kMinPartSize, kMaxObjectSize).value_or(load.part_bytes);
  reader.ReadObject("popularity", [&](JsonReader& popularity) {
    load.zipf_exponent = popularity.ReadNumber("zipf", 0, 10).value_or(0);
    load.recent_fraction = popularity.ReadNumber("recent_fraction", 0, 1).value_or(0);
  });
  reader.ReadObjectArray("phases", [&](JsonReader& phase) { ReadPhase(phase, load); });
}

void ReadFault(JsonReader& reader, Workload& workload) {
  reader.Require({"at_s", "action"});
  const std::string action = reader.ReadString("action").value_or("");
  const bool adds_nodes = action == GetActionName(FaultAction::kAddNodes);
  if (action != GetActionName(FaultAction::kSplit)) reader.Require({adds_nodes ? "count" : "target"});
  const double at_s = reader.ReadNumber("at_s", 0, kMaxSeconds).value_or(0);
  Result<Fault> fault =
      ParseFault(action, reader.ReadString("target").value_or("all"), reader.ReadString("direction").value_or(""));
  if (!fault.ok()) reader.Fail(fault.status().message());
  if (adds_nodes) {
    fault->added_node_count = reader.ReadInteger("count", 1, kMaxLocalNodeCount).value_or(1);
  } else if (fault->action == FaultAction::kSlowDisk) {
    fault->sync_delay_us = ReadDelay(reader, "sync_delay_ms").value_or(fault->sync_delay_us);
  } else if (fault->action == FaultAction::kSplit) {
    fault->split_count = reader.ReadInteger("count", 1, UINT32_MAX).value_or(fault->split_count);
  } else if (fault->action == FaultAction::kSlowNetwork) {
    fault->network_delay_us = ReadDelay(reader, "network_delay_ms").value_or(fault->network_delay_us);
  } else if (fault->action == FaultAction::kLimitLink) {
    const std::optional<double> mbit_per_s = reader.ReadNumber("mbit_per_s", 0, kMaxLinkMbitPerS);
    if (mbit_per_s) fault->link_kbit_per_s = *ConvertRateToKilobits("mbit_per_s", *mbit_per_s);
  } else if (fault->action == FaultAction::kStealCpu) {
    const std::optional<double> percent = reader.ReadNumber("steal_percent", 0, kMaxStealPercent);
    if (percent) fault->steal_permille = *ConvertStealToPermille("steal_percent", *percent);
    fault->mean_pause_us = ReadDelay(reader, "pause_ms").value_or(fault->mean_pause_us);
  }
  double every_s = 0;
  uint64_t count = 1;
  reader.ReadObject("repeat", [&](JsonReader& repeat) {
    repeat.Require({"every_s", "count"});
    every_s = repeat.ReadNumber("every_s", 0.001, kMaxSeconds).value_or(0);
    count = repeat.ReadInteger("count", 1, kMaxRepeatCount).value_or(1);
  });
  for (uint64_t index = 0; index < count; ++index) {
    // Rounded, so that repeats that coincide in decimal notation compare equal.
    const double time_s = std::round((at_s + every_s * static_cast<double>(index)) * 1e6) / 1e6;
    if (time_s > workload.load.duration_s) {
      reader.Fail(fmt::format("it is due at {} s, after load.duration_s ({})", time_s, workload.load.duration_s));
    }
    fault->seed = workload.load.seed * 1'000'003 + workload.faults.size() * kMaxLocalNodeCount;
    workload.faults.push_back({time_s, *fault});
  }
}

void ReadProbes(JsonReader& reader, ProbeSettings& probes) {
  probes.lead_s = reader.ReadNumber("lead_s", 0, kMaxSeconds).value_or(probes.lead_s);
  probes.duration_s = reader.ReadNumber("duration_s", 0, kMaxSeconds).value_or(probes.duration_s);
  probes.interval_ms = reader.ReadNumber("interval_ms", 1, kMaxDelayMs).value_or(probes.interval_ms);
  probes.bytes = reader.ReadInteger("bytes", 0, kMaxProbeSize).value_or(probes.bytes);
}

}  // namespace

double Load::GetRate(double time_s) const {
  for (const LoadPhase& phase : phases) {
    if (time_s >= phase.at_s && time_s < phase.at_s + phase.duration_s) return phase.ops_per_s;
  }
  return ops_per_s;
}

double Load::GetPeakRate() const {
  double rate = ops_per_s;
  for (const LoadPhase& phase : phases) rate = std::max(rate, phase.ops_per_s);
  return rate;
}

uint64_t Workload::CountAddedNodes() const {
  uint64_t count = 0;
  for (const ScheduledFault& scheduled : faults) count += GetAddedNodeCount(scheduled.fault);
  return count;
}

Result<Workload> ParseWorkload(std::string_view text) {
  Workload workload;
  KASKADE_RETURN_IF_ERROR(JsonReader::ReadJsonObject(text, [&](JsonReader& reader) {
    reader.Require({"load"});
    workload.name = reader.ReadString("name").value_or("workload");
    reader.ReadString("description");
    reader.ReadObject("cluster", [&](JsonReader& cluster) { ReadCluster(cluster, workload.cluster); });
    reader.ReadObject("cold_start", [&](JsonReader& start) { ReadColdStart(start, workload.cold_start.emplace()); });
    reader.ReadObject("load", [&](JsonReader& load) { ReadLoad(load, workload.load); });
    reader.ReadObject("probes", [&](JsonReader& probes) { ReadProbes(probes, workload.probes); });
    reader.ReadObjectArray("faults", [&](JsonReader& fault) { ReadFault(fault, workload); });
  }));
  Load& load = workload.load;
  load.sizes.push_back(workload.probes.bytes);
  if ((load.ops_per_s == 0) == (load.concurrency == 0)) {
    return MakeError(StatusCode::kInvalidArgument, "load needs exactly one of ops_per_s and concurrency");
  }
  if (std::ranges::max(load.mix_weights) == 0) {
    return MakeError(StatusCode::kInvalidArgument, "load.mix needs a positive weight");
  }
  std::ranges::stable_sort(workload.faults, {}, &ScheduledFault::at_s);
  return workload;
}

}  // namespace kaskade
