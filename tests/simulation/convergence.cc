#include "simulation/convergence.h"

#include <algorithm>

#include "base/checksum.h"
#include "map/retained_key.h"
#include "simulation/describe.h"
#include "store/reserved_groups.h"

namespace kaskade::simulation {
namespace {

using Problem = std::optional<std::string>;

Problem FindCopyProblem(const MemoryGroup& copy, const std::vector<ObjectRecord>& expected_puts) {
  if (!copy.tail.empty()) return "unapplied entry: " + Describe(copy.tail.front());
  size_t put_count = 0;
  for (const auto& [key, object] : copy.objects) {
    const ObjectRecord& record = object.stored.record;
    if (record.kind != EntryKind::kPut) continue;
    ++put_count;
    if (IsRetainedKey(key)) return "leaked retained value: " + Describe(record);
    if (!Contains(expected_puts, record)) return "wrong record: " + Describe(record);
    if (object.stored.missing || !HoldsPayload(&copy, record)) return "missing payload: " + Describe(record);
    const Bytes& payload = record.blob ? copy.blobs.at(*record.blob).data : object.payload.data;
    if (ComputeCrc32c(payload.view()) != record.crc32c) return "wrong payload: " + Describe(record);
  }
  if (put_count != expected_puts.size())
    return fmt::format("missing record: {} of {}", put_count, expected_puts.size());
  for (const auto& [blob, payload] : copy.blobs) {
    if (copy.FindBlobUser(blob) == nullptr)
      return fmt::format("leaked blob: r{:04x}.{}", blob.client & 0xFFFF, blob.sequence);
  }
  return std::nullopt;
}

Problem FindGroupProblem(const Cluster& cluster, GroupId group, const CommittedLog& log) {
  const ClusterMap& map = cluster.GetMap();
  const GroupRow& row = map.groups[group];
  for (const NodeId target : row.targets) {
    if (!Contains(row.voters, map.GetMember(target))) return fmt::format("target is no voter: n{}", target);
  }
  const MemoryGroup* primary_copy = cluster.nodes[row.primary.node].GetImage().FindGroup(group);
  if (primary_copy == nullptr) return "no copy: the primary";

  const bool is_lost = cluster.lost_groups.contains(group);
  std::vector<ObjectRecord> expected_puts;
  if (is_lost) {
    for (const auto& [key, object] : primary_copy->objects) expected_puts.push_back(object.stored.record);
  } else {
    for (const auto& [key, record] : log.GetRecords()) expected_puts.push_back(*record);
  }
  std::erase_if(expected_puts, [](const ObjectRecord& record) { return record.kind != EntryKind::kPut; });
  const LogPosition last = is_lost ? primary_copy->snapshot.applied : log.GetLastPosition();
  if (GetTerm(last) != row.term) return "not peered: the log ends at " + Describe(last);

  for (const NodeId target : row.targets) {
    const MemoryGroup* copy = cluster.nodes[target].GetImage().FindGroup(group);
    if (copy == nullptr || copy->snapshot.applied != last) return fmt::format("lagging voter: n{}", target);
    if (const Problem problem = FindCopyProblem(*copy, expected_puts))
      return fmt::format("{} on n{}", *problem, target);
  }
  if (!row.past_members.empty()) return "past members remain:";
  for (const NodeProcess& node : cluster.nodes) {
    if (Contains(row.targets, node.GetNodeId()) || node.GetImage().FindGroup(group) == nullptr) continue;
    return fmt::format("leaked copy: n{}", node.GetNodeId());
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> FindUncleanState(const Cluster& cluster, const Invariants& invariants) {
  const ClusterMap& map = cluster.GetMap();
  if (map.groups.empty()) return "no groups:";
  if (!map.HasVersion(ClusterVersion::kUpgradedServers)) return "unfinished upgrade:";
  for (const NodeProcess& node : cluster.nodes) {
    const NodeRecord& record = map.GetNode(node.GetNodeId());
    const bool is_serving = node.IsRunning() && node.GetNode()->GetDataService() != nullptr;
    if (!is_serving || !record.up || !record.in || record.slow || record.full) {
      return fmt::format("unhealthy node: n{} {}", node.GetNodeId(), Describe(record));
    }
    for (const auto& [group, copy] : node.GetImage().groups) {
      if (IsPlacementGroup(group) && !map.groups.Contains(group))
        return fmt::format("unmapped copy: n{} holds G{}", node.GetNodeId(), group);
    }
  }
  for (const GroupId group : map.groups.GetIds()) {
    if (const Problem problem = FindGroupProblem(cluster, group, invariants.GetLog(group))) {
      return fmt::format("{} in G{} {}", *problem, group, Describe(map.groups[group]));
    }
  }
  const bool is_known = std::ranges::any_of(cluster.monitors, [&](const MonitorProcess& process) {
    const Monitor* monitor = process.GetMonitor();
    return monitor != nullptr && monitor->IsLeader() && monitor->CountGroups().clean == map.groups.GetCount();
  });
  return is_known ? Problem() : "unreported health: no leading monitor counts every group as clean";
}

}  // namespace kaskade::simulation
