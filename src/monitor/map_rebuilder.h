#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "monitor/epoch_log.h"
#include "monitor/map_verifier.h"
#include "monitor/report_table.h"

namespace kaskade {

struct RebuildPlan {
  MonitorState state;
  std::vector<NodeId> destroyed_nodes;  // Their stores are given up.
  std::set<GroupId> at_risk_groups;     // They may lose acknowledged writes.
};

// Refills a store that has lost epochs, from the newest map that a node, this monitor or its backup holds
// (journal/map-rebuild.md).
class MapRebuilder {
 public:
  MapRebuilder(const Clock& clock, EpochLog& log, MapVerifier& verifier, const ReportTable& reports, Network& network);

  void SetBackup(const EpochRecord& snapshot);
  // The newer of the monitor's state and its backup.
  const MonitorState& GetNewestState() const;
  // Handles a node's answer to the MapRequest that PlanRebuild sends.
  void HandleUpdate(const MapUpdate& update);
  void HandleBootRequest(const BootRequest& request);
  void HandleKnownNodes(NodeId node, KnownNodes&& known);

  // Whether the store has lost epochs, or may have.
  bool IsRebuildNeeded() const { return log_.IsStoreBehind() || !verifier_.IsVerified(); }
  // Makes progress with the plan; kUnavailable means: call it again. Every node that any map or store knows must report
  // an intact store, or match one of `destroyed_selectors`. The plan rests only on reports that arrived after
  // `request_time`. Requires: IsRebuildNeeded.
  Result<RebuildPlan> PlanRebuild(const std::vector<std::string>& destroyed_selectors, TimePoint request_time);
  // Requires: PlanRebuild has just returned `plan`.
  void CommitPlan(const RebuildPlan& plan, EpochStore::DoneCallback done);

 private:
  struct ReceivedBoot {
    BootRequest request;
    TimePoint time;
    std::optional<KnownNodes> known;
  };

  // Like GetNewestState, but ignores a backup that does not descend from the monitor's state.
  const MonitorState& GetBaseState() const;
  bool IsAnyNodeRunning() const;
  bool IsBooting(NodeId node) const;
  bool IsRunning(NodeId node) const;
  // Returns the newest map, once no running node has a newer one and each booting node has sent its KnownNodes.
  Result<const ClusterMap*> CollectMap();
  // Returns `map` without its groups, and with a record for each node that only a newer store knows.
  ClusterMap AddUnmappedNodes(const ClusterMap& map) const;
  Status CheckEveryNodeIsAccountedFor(const MonitorState& state, const ClusterMap& extended_map,
                                      const std::vector<NodeId>& destroyed_nodes) const;
  // Asks the nodes whose latest report is older than `request_time` for another.
  Status ConfirmReports(TimePoint request_time, const std::vector<NodeId>& destroyed_nodes);
  Status CheckRunningNodesAgree(const ClusterMap& map, const std::vector<NodeId>& destroyed_nodes) const;
  // Counts the nodes that have reported an epoch, but none above that of GetBaseState.
  size_t CountNodesOnBaseState(const std::vector<NodeId>& destroyed_nodes) const;
  MonitorState AddLedgers(const ClusterMap& map) const;

  const Clock& clock_;
  EpochLog& log_;
  MapVerifier& verifier_;
  const ReportTable& reports_;
  Network& network_;
  MonitorState backup_;
  ClusterMap fetched_map_;
  std::map<NodeId, ReceivedBoot> boots_;  // The latest of each node while a rebuild is needed.
};

}  // namespace kaskade
