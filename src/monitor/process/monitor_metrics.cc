#include "monitor/process/monitor_metrics.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "map/domain_risks.h"

namespace kaskade {

void WriteMonitorMetrics(Monitor& monitor, const EtcdEpochStore& store, MetricsWriter& writer) {
  const ClusterHealth health = monitor.GetHealth();
  const auto add_gauge = [&](const char* name, const char* help, uint64_t value, const MetricLabels& labels = {}) {
    writer.AddGauge(fmt::format("kaskade_monitor_{}", name), help, static_cast<double>(value), labels);
  };
  add_gauge("leader", "1 if this monitor leads.", monitor.IsLeader() ? 1 : 0);
  add_gauge("isolated", "1 if this monitor does not hear another one, and lacks etcd, most nodes or a node that is up.",
            monitor.MayBeIsolated() ? 1 : 0);
  add_gauge("epoch", "The newest epoch of the cluster map that this monitor has.", health.epoch);
  add_gauge("map_store_ok", "1 if etcd accepts writes and holds the newest epoch.", health.is_map_store_ok ? 1 : 0);
  const MapStoreState store_state = monitor.GetMapStoreHealth().state;
  for (size_t index = 0; index < kMapStoreStateNames.size(); ++index) {
    add_gauge("map_store", "1 for the current state of etcd.", static_cast<size_t>(store_state) == index ? 1 : 0,
              {{"state", kMapStoreStateNames.at(index)}});
  }
  const auto add_nodes = [&](const char* state, size_t count) {
    add_gauge("nodes", "Nodes by state. Slow and full nodes are also up; out nodes are also up or down.", count,
              {{"state", state}});
  };
  const std::vector<NodeRecord>& nodes = monitor.GetMap().nodes;
  add_nodes("up", health.up_node_count);
  add_nodes("down", health.node_count - health.up_node_count);
  add_nodes("slow", std::ranges::count_if(nodes, [](const NodeRecord& node) { return node.up && node.slow; }));
  add_nodes("full", std::ranges::count_if(nodes, [](const NodeRecord& node) { return node.up && node.full; }));
  add_nodes("out", health.node_count - std::ranges::count_if(nodes, &NodeRecord::in));
  const auto add_groups = [&](const char* state, size_t count) {
    add_gauge("groups", "Groups by state.", count, {{"state", state}});
  };
  add_groups("clean", health.clean_group_count);
  add_groups("degraded", health.serving_group_count - health.clean_group_count);
  const GroupCounts counts = monitor.CountGroups();
  add_groups("unreported", counts.unreported);
  add_groups("unavailable", counts.total - counts.serving - counts.unreported);
  add_gauge("incomplete_groups", "Serving groups of which no live voter holds every object, while a member is down.",
            counts.incomplete);
  add_gauge("witnesses", "Nodes that certify the next epoch.", monitor.GetState().witnesses.nodes.size());
  std::map<NodeId, std::vector<GroupId>> waiting_groups = monitor.ListGroupsByAwaitedNode();
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].address.empty()) continue;
    add_gauge("waiting_groups", "Groups that wait until this node returns, or trust-disks runs.",
              waiting_groups[node].size(), {{"node", std::to_string(node)}});
  }
  for (const DomainRisk& risk : ListDomainRisks(monitor.GetMap())) {
    // Prometheus rejects the whole page if a label is not UTF-8.
    add_gauge("groups_at_risk", "Groups that the loss of this rack or host alone would stop.", risk.group_count,
              {{"kind", risk.kind}, {"name", EscapeText(risk.name)}});
  }
  add_gauge("missing_objects", "Payloads that live members lack.", health.missing_count);
  add_gauge("displaced_primaries", "Groups not led by their preferred primary.", health.handoff_count);
  writer.AddHistogram("kaskade_monitor_commit_seconds", "Time of a compare-and-swap in etcd.",
                      store.GetCommitSeconds());
  writer.AddCounter("kaskade_monitor_failed_commits_total", "Commits that failed or whose outcome was unknown.",
                    static_cast<double>(store.GetFailedCommitCount()));
}

}  // namespace kaskade
