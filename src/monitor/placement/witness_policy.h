#pragma once

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/report_table.h"

namespace kaskade {

struct WitnessCandidate {
  NodeId node = 0;
  std::string_view rack;
  bool is_witness = false;  // Of the base.
  bool is_running = false;
  bool is_failed = false;  // It has been down for so long that another node should replace it.
  std::string_view host;   // If it is empty, the node is a host of its own.
};

// Rule E1. Returns up to kMaxWitnessCount of `candidates`, in node order, taken from the racks in turn. With three or
// more racks, none holds over a third of them, or two of five. It keeps the present witnesses where it can.
// Of six with two failed ones it drops one, so that another may fail, unless `is_in_maintenance` announces their
// return.
std::vector<NodeId> SelectWitnesses(const std::vector<WitnessCandidate>& candidates, bool is_in_maintenance = false);

// Names the witnesses and the monitor processes of each epoch, and raises the cluster version with the first witnesses.
class WitnessPolicy {
 public:
  WitnessPolicy(const MonitorOptions& options, const EpochLog& log, const ReportTable& reports,
                const FailureArbiter& arbiter)
      : options_(options), log_(log), acceptors_(log.GetAcceptors()), reports_(reports), arbiter_(arbiter) {}

  // Whether the next epoch may have witnesses: the cluster has them or is new, or all its servers have acceptors.
  bool MayNameWitnesses() const;
  bool WouldNameAllMonitors() const { return ListMonitors().size() == options_.monitor_count; }
  // Call after the last change of a node.
  void UpdateWitnesses(EpochBuilder& builder) const;

 private:
  // Whether `node` has been down for the replacement delay.
  bool HasTimedOut(const EpochBuilder& builder, NodeId node) const;
  // Rule E1: whether the epoch names the witness `node` as absent.
  bool IsAbsent(const EpochBuilder& builder, NodeId node) const;
  std::vector<NodeId> ChooseNodes(const EpochBuilder& builder) const;
  std::vector<NamedMonitor> ListMonitors() const;

  const MonitorOptions& options_;
  const EpochLog& log_;
  const AcceptorTable& acceptors_;
  const ReportTable& reports_;
  const FailureArbiter& arbiter_;
};

}  // namespace kaskade
