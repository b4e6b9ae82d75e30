#pragma once

// Rule E (docs/protocol.md): a node of release 0244dab follows any higher term, also from a delayed message of a
// process that has exited. So a held group that has lost its primary gets its next term only above every lost one.
//
// The monitors enter an era only after a pair of each group's voters has recorded an epoch of the preceding one. A lost
// term that no reporting voter reveals is therefore at most one era ahead of the stored map, and two eras exceed it.
// A voter for which the group is held counts too, since it must record that epoch before the row changes.

#include <vector>

#include "monitor/report_table.h"
#include "wire/network.h"

namespace kaskade {

class EraPolicy {
 public:
  EraPolicy(const MonitorOptions& options, const Clock& clock, const MonitorState& state, const ReportTable& reports,
            Network& network)
      : options_(options), clock_(clock), state_(state), reports_(reports), network_(network) {}

  // Whether the holds for `node` must outlast `epoch`, the next one, although `node` has reported.
  bool KeepsHolds(NodeId node, Epoch epoch) const;
  // Returns the nodes that have reported, and whose holds last until the monitors have entered more eras.
  std::vector<NodeId> ListWaitingNodes(Epoch epoch) const;

  // Returns whether the leader must commit an epoch of the next era instead of `epoch`. Requests a status from each
  // node whose epoch mark delays that.
  bool CheckNextEraIsDue(Epoch epoch);

 private:
  bool AwaitsEra(NodeId node, Epoch epoch) const;
  bool IsHeldOldNode(NodeId node) const;
  bool ExceedsLostTerms(Epoch epoch) const;
  bool HasRecordedEra(NodeId node) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const ReportTable& reports_;
  Network& network_;
  TimePoint next_check_time_;
};

}  // namespace kaskade
