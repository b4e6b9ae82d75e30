#include "bench/prober.h"

#include <algorithm>
#include <numeric>

namespace kaskade {
namespace {

constexpr size_t kMaxDenseGroupCount = 100;
constexpr double kDenseIntervalMs = 5;
constexpr size_t kSampledGroupCount = 300;
constexpr double kSampledIntervalMs = 20;
constexpr double kNewPrimaryIntervalMs = 12;
constexpr uint64_t kNewPrimaryProbeCount = 4;

}  // namespace

Prober::Prober(LoadGenerator& generator, Forwarder forward, const ProbeSettings& settings, const ClusterMap& map,
               uint64_t seed)
    : generator_(generator),
      forward_(std::move(forward)),
      settings_(settings),
      keys_(generator.GetKeys().FindProbeKeys(map)),
      random_(seed) {}

void Prober::ProbeFault(FaultRecord& fault, const ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  if (keys_.size() != map.groups.GetCount()) keys_ = generator_.GetKeys().FindProbeKeys(map);
  std::vector<AffectedGroup>& groups = fault.groups;
  const double standard_interval_ms =
      settings_.interval_factor * (groups.size() > kMaxDenseGroupCount ? kSampledIntervalMs : kDenseIntervalMs);
  const uint64_t interval_ns =
      ToNanoseconds((settings_.interval_ms != 0 ? settings_.interval_ms : standard_interval_ms) / 1000);
  const uint64_t end_ns = fault.planned_ns + ToNanoseconds(settings_.duration_s);
  const uint64_t now_ns = ReadClockNs();

  // Groups that are being probed come first, so that overlapping faults share their sample.
  std::vector<size_t> order(groups.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random_);
  std::ranges::stable_partition(order,
                                [&](size_t index) { return groups_[groups[index].group].probed_until_ns > now_ns; });
  for (const AffectedGroup& affected : groups) groups_[affected.group].affected_until_ns = end_ns;
  order.resize(std::min(order.size(), kSampledGroupCount));

  // The phases are evenly spaced. Those of one target node are adjacent, so that they share its wake-ups and syncs.
  std::ranges::stable_sort(
      order, {}, [&](size_t index) { return *std::ranges::find_first_of(groups[index].members, fault.nodes); });
  std::vector<ProbeOrder> forwarded;
  for (size_t rank = 0; rank < order.size(); ++rank) {
    AffectedGroup& affected = groups[order[rank]];
    affected.probed = true;
    groups_[affected.group].probed_until_ns = end_ns;
    const ProbeOrder probe{affected.group, keys_[affected.group],
                           now_ns + interval_ns + interval_ns * rank / order.size(), interval_ns, end_ns};
    generator_.IsOwnProbe(probe.group) ? generator_.ProbeGroup(probe) : forwarded.push_back(probe);
  }
  if (!forwarded.empty()) forward_(std::move(forwarded));
}

bool Prober::ProbeNewPrimary(GroupId group) {
  const std::lock_guard lock(mutex_);
  const uint64_t now_ns = ReadClockNs();
  if (now_ns >= generator_.GetLoadEndNs() || !keys_.contains(group)) return false;
  if (now_ns < groups_[group].affected_until_ns) {
    if (now_ns >= groups_[group].probed_until_ns) return false;
    // After a failover shorter than the probe interval, no write may be waiting for the new primary.
    generator_.ProbeWriteOnce(group, keys_[group]);
    return true;
  }
  // The first probe may overtake the map, and then the old primary acknowledges it.
  const uint64_t interval_ns = ToNanoseconds(kNewPrimaryIntervalMs / 1000);
  generator_.ProbeGroup({group, keys_[group], now_ns, interval_ns, now_ns + kNewPrimaryProbeCount * interval_ns});
  return true;
}

}  // namespace kaskade
