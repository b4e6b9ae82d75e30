#pragma once

// Rule E (docs/protocol.md): a node of release 0244dab follows any higher term, also from a delayed message of a
// process that has exited. So a held group that has lost its primary gets its next term only above every lost one.
//
// The monitors enter an era only after a pair of each group's voters has recorded an epoch of the preceding one. A lost
// term that no reporting voter reveals is therefore at most one era ahead of the stored map, and two eras exceed it.
// A voter for which the group is held counts too, since it must record that epoch before the row changes.
//
// A status shows an epoch before it is durable. The monitors therefore count the node's later syncs, and commit empty
// epochs so that an idle node makes some.

#include <map>
#include <vector>

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"
#include "wire/network.h"

namespace kaskade {

class EraPolicy {
 public:
  EraPolicy(const MonitorOptions& options, const Clock& clock, const MonitorState& state, const ReportTable& reports,
            Network& network)
      : options_(options), clock_(clock), state_(state), reports_(reports), network_(network) {}

  // Call after ReportTable::HandleStatus.
  void HandleStatus(NodeId node);

  // Whether the holds for `node` must outlast `epoch`, the next one, although `node` has reported.
  bool KeepsHolds(NodeId node, Epoch epoch) const;
  // Returns the nodes that have reported, and whose holds last until the monitors have entered more eras.
  std::vector<NodeId> ListWaitingNodes(Epoch epoch) const;

  // Returns whether the leader must commit an epoch of the next era instead of `epoch`. Requests a status from each
  // node whose epoch mark delays that.
  bool CheckNextEraIsDue(Epoch epoch);
  // Whether a hold waits for `epoch`, the next one, even if that changes nothing.
  bool NeedsEpoch(Epoch epoch) const;

  // Whether the skip of a new leader takes `epoch`, the next one, into an era that needs a record. It must then hold
  // all groups, and change nothing else.
  bool SkipsIntoNextEra(Epoch epoch) const;
  // Call after an operator's change. Keeps each group held that `builder` releases, unless a pair of its voters has
  // recorded the preceding era. Fails with kUnavailable while voters that report may yet do so.
  Status KeepUnrecordedHolds(EpochBuilder& builder);

 private:
  struct MarkProgress {
    Incarnation incarnation = 0;
    Epoch durable_era_start = 0;
    Epoch pending_era_start = 0;  // If it is higher, `sync_count` syncs have ended since a status showed it.
    size_t sync_count = 0;
    Sequence durable_sequence = 0;
    Epoch map_epoch = 0;  // When the status with `durable_sequence` arrived.
  };

  // Returns null without a current status.
  const MarkProgress* FindProgress(NodeId node) const;
  bool KeepsAnyHold(Epoch epoch) const;
  bool AwaitsEra(NodeId node, Epoch epoch) const;
  bool IsHeldOldNode(NodeId node) const;
  bool ExceedsLostTerms(Epoch epoch) const;
  bool HasRecordedEra(NodeId node) const;
  bool HasRecordedPrecedingEra(NodeId node) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const ReportTable& reports_;
  Network& network_;
  TimePoint next_check_time_;
  TimePoint command_expiry_;  // Until then an operator's command waits for nodes to record the era.
  std::map<NodeId, MarkProgress> progress_by_node_;
  Epoch synced_epoch_ = 0;  // A node that must sync again has nothing to sync until this epoch has a successor.
};

}  // namespace kaskade
