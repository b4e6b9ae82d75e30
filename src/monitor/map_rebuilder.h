#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "monitor/boot_history.h"
#include "monitor/candidate_states.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/log_comparison.h"
#include "monitor/map_verifier.h"
#include "monitor/payload_survey.h"
#include "monitor/report_table.h"
#include "monitor/sequence_table.h"

namespace kaskade {

struct RebuildPlan {
  MonitorState state;
  std::vector<NodeId> destroyed_nodes;  // Their stores are given up.
  std::set<GroupId> at_risk_groups;     // They may lose acknowledged writes.
  // If the map has forked: the epoch from which `state` continues, and the source of each epoch of another history.
  Epoch continued_epoch = 0;
  std::map<Epoch, std::string> abandoned_epochs;
};

// Refills a store that has lost epochs, from the newest map of the history that the nodes are in
// (journal/map-rebuild.md).
class MapRebuilder {
 public:
  MapRebuilder(const Clock& clock, EpochLog& log, CandidateStates& candidates, MapVerifier& verifier,
               const BootHistory& history, const ReportTable& reports, const SequenceTable& sequences,
               Network& network);

  // Handles a node's answer to the MapRequest that PlanRebuild sends.
  void HandleUpdate(NodeId node, const MapUpdate& update);
  void HandleBootRequest(const BootRequest& request);
  void HandleKnownNodes(NodeId node, KnownNodes&& known);
  void HandleInspection(NodeId node, const InspectReply& reply) {
    survey_.HandleReply(node, reply);
    comparison_.HandleReply(node, reply);
  }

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

  // The monitors' state from which the rebuild starts, and how the nodes relate to it.
  struct Base {
    const MonitorState& state;
    std::map<NodeId, Epoch> lost_epoch_claims;  // The nodes that have seen an epoch which `state` has skipped.
    Epoch newest_node_epoch = 0;                // The highest that a node reports now.
    Epoch newest_epoch = 0;                     // The highest that anyone has claimed, but for `abandoned_epochs`.
    std::map<Epoch, std::string> abandoned_epochs;
  };

  // Returns the epochs that the latest report of `node` shows it to have seen.
  std::vector<Epoch> ListSeenEpochs(NodeId node) const;
  Base ChooseBase(const std::vector<CandidateState>& candidates) const;
  // Returns the running node with the highest epoch of the run that most running nodes are in, or kNoNode.
  NodeId ChooseMapSource() const;
  // Returns the booting nodes whose store is not the one that `state` knows and holds no group, or is an older copy.
  std::set<NodeId> ListRegressedNodes(const MonitorState& state) const;
  // Whether `map` is that of every monitor, and no silent node may know a later one.
  bool HasAllBoots(const ClusterMap& map) const;
  // Returns the booting nodes whose store may be an older copy, for all that the monitors still know.
  std::set<NodeId> ListUnprovenNodes(const ClusterMap& map, bool is_map_outdated, bool has_destroyed_node) const;
  // Returns the booting nodes of release 0244dab, other than `lost_nodes`. They cannot be made untrusted.
  std::vector<NodeId> ListOldBootingNodes(const std::set<NodeId>& lost_nodes) const;
  // Makes each booting store that `state` has not registered untrusted (rule O), so that its groups hear all voters.
  void RevokeDiskProofs(MonitorState& state) const;
  // Returns the groups that each surviving node may hold. One of `lost_nodes` may be a former member of any.
  PayloadSurvey::GroupsByNode ListSurvivingCopies(const ClusterMap& map, const std::set<NodeId>& lost_nodes) const;
  bool IsAnyNodeRunning() const;
  bool IsBooting(NodeId node) const;
  bool IsRunning(NodeId node) const;
  // Returns the newest map, once each booting node has sent its KnownNodes.
  Result<const ClusterMap*> CollectMap(const MonitorState& base_state);
  // Returns `map` without its groups, and with a record for each node that only a newer store knows.
  ClusterMap AddUnmappedNodes(const Base& base, const ClusterMap& map) const;
  Status CheckEveryNodeIsAccountedFor(const MonitorState& state, const ClusterMap& extended_map,
                                      const std::vector<NodeId>& destroyed_nodes) const;
  // Asks the nodes whose latest report is older than `request_time` for another.
  Status ConfirmReports(TimePoint request_time, const std::vector<NodeId>& destroyed_nodes);
  Status CheckRunningNodesAgree(const Base& base, const ClusterMap& map,
                                const std::vector<NodeId>& destroyed_nodes) const;
  // Counts the nodes that have reported an epoch which is not known to be in the history of `map`, or which shows that
  // they may have run on without it.
  size_t CountUnawareNodes(const Base& base, const ClusterMap& map, const std::vector<NodeId>& destroyed_nodes) const;
  MonitorState AddLedgers(const MonitorState& known, const ClusterMap& map) const;

  const Clock& clock_;
  EpochLog& log_;
  CandidateStates& candidates_;
  MapVerifier& verifier_;
  const BootHistory& history_;
  const ReportTable& reports_;
  const SequenceTable& sequences_;
  Network& network_;
  PayloadSurvey survey_;
  LogComparison comparison_;
  NodeId map_source_ = kNoNode;  // The node that was last asked for its map.
  ClusterMap fetched_map_;
  std::map<NodeId, ReceivedBoot> boots_;  // The latest of each node while a rebuild is needed.
};

}  // namespace kaskade
