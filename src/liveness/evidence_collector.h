#pragma once

#include "liveness/arbiter_state.h"
#include "liveness/verdict_rules.h"
#include "map/cluster_map.h"

namespace kaskade::liveness {

// Records map changes, heartbeats, probe replies and failure reports in an ArbiterState. It sends nothing.
class EvidenceCollector {
 public:
  EvidenceCollector(ArbiterState& state, const VerdictRules& rules, const ClusterMap& map)
      : state_(state), rules_(rules), map_(map) {}

  // Call after the map has changed in any way.
  void UpdateNodes();
  // Returns false if `heartbeat` is not from the incarnation in the map.
  bool RecordHeartbeat(NodeId node, const Heartbeat& heartbeat);
  // Returns whether `reply` answers an outstanding probe of a node that is up.
  bool RecordProbeReply(NodeId node, const ProbeReply& reply);
  void RecordReport(NodeId reporter, const FailureReport& report);
  // Finds the nodes that only this monitor misses, and estimates the lag of the cluster.
  void SweepNodes();

 private:
  void UpdateNode(NodeId node, const NodeRecord& record);
  // Removes `reporter` as a witness of the nodes that are not in `report`.
  void WithdrawReports(NodeId reporter, const FailureReport& report);
  bool HasStayedUp(NodeId node) const;
  bool AddWitness(Evidence& evidence, NodeId reporter, bool disconnected);

  ArbiterState& state_;
  const VerdictRules& rules_;
  const ClusterMap& map_;
};

}  // namespace kaskade::liveness
