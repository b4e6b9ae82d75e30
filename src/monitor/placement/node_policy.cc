#include "monitor/placement/node_policy.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "monitor/boot_registry.h"
#include "monitor/former_stores.h"
#include "monitor/placement/mass_failure.h"

namespace kaskade {
namespace {

constexpr uint32_t kLoadPercentAfterFull = 80;

void MarkUp(EpochBuilder& builder, NodeId node) {
  NodeRecord& record = builder.EditNode(node);
  record.up = true;
  record.evicted = false;
  if (std::exchange(builder.EditLedger(node).out_while_down, false)) record.in = true;
}

}  // namespace

NodePolicy::NodePolicy(const MonitorOptions& options, const Clock& clock, const ReportTable& reports,
                       const FailureArbiter& arbiter, const SequenceTable& sequences)
    : options_(options), clock_(clock), reports_(reports), arbiter_(arbiter), sequences_(sequences) {}

bool NodePolicy::IsStable(NodeId node) const {
  return clock_.now >= reports_.GetObservation(node).recovered_time + options_.flap_memory &&
         !reports_.IsOnProbation(node);
}

void NodePolicy::CountFlap(EpochBuilder& builder, NodeId node) const {
  // A graceful stop starts a probation, but does not lengthen it.
  const NodeStatus* status = reports_.FindStatus(node);
  const uint32_t increment = status != nullptr && status->stopping ? 0 : 1;
  const uint32_t previous_count = IsStable(node) ? 0 : builder.GetBase().GetLedger(node).flap_count;
  builder.EditLedger(node).flap_count = std::max<uint32_t>(previous_count + increment, 1);
}

void NodePolicy::ApplyFailures(EpochBuilder& builder) const {
  const auto mark_down = [&](NodeId node) {
    builder.EditNode(node).up = false;
    CountFlap(builder, node);
  };
  for (const NodeId node : arbiter_.GetFailedNodes()) mark_down(node);
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const auto up_count = std::ranges::count_if(nodes, [](const NodeRecord& record) { return record.up; });
  auto slow_count = std::ranges::count_if(nodes, [](const NodeRecord& record) { return record.up && record.slow; });
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const NodeStatus* status = reports_.FindStatus(node);
    NodeRecord& record = builder.EditNode(node);
    if (status == nullptr || !record.up) continue;
    if (status->stopping) {
      mark_down(node);
      continue;
    }
    // If over a third of the disks are slow, the cause is load, and moving primaries would add to it.
    if (status->slow && !record.slow && slow_count * 3 < up_count) {
      record.slow = true;
      ++slow_count;
      CountFlap(builder, node);
    }
    if (status->space != SpaceState::kNormal && !record.full) {
      record.full = true;
      uint32_t& load_percent = builder.EditLedger(node).load_percent;
      load_percent = std::max<uint32_t>(1, load_percent * kLoadPercentAfterFull / 100);
    }
  }
}

void NodePolicy::ApplyBoots(EpochBuilder& builder, const std::vector<BootRequest>& requests, bool is_cold_start) const {
  for (const BootRequest& request : requests) {
    builder.AddNode(request.node);
    if (builder.GetBase().map.GetNode(request.node).up) CountFlap(builder, request.node);
    NodeRecord& record = builder.EditNode(request.node);
    NodeLedger& ledger = builder.EditLedger(request.node);
    RecordStoreReturn(builder, request);
    if (NeedsNewGeneration(record, ledger, request.store_id)) {
      RecordFormerStore(builder, request.node, sequences_.GetSequence(request.node));
      if (IsFirstBootOfReplacement(request, ledger)) FlagReplacedStores(ledger);
      FlagStoreRenewedBy030(builder, request);
      ++record.generation;
      ledger.load_percent = 100;
      record.slow = record.full = false;
    }
    if (record.address.empty()) (builder.GetGroupCount() == 0 ? record.in : ledger.is_joining) = true;
    record.address = request.address;
    record.rack = request.rack;
    record.weight = request.weight;
    record.incarnation = Incarnation(builder.GetEpoch());
    ledger.store_id = request.store_id;
    ledger.boot_count = request.boot_count;
    ledger.boot_nonce = request.boot_nonce;
    if (is_cold_start) ledger.flap_count = 0;
    MarkUp(builder, request.node);
  }
}

void NodePolicy::ApplyReturns(EpochBuilder& builder) const {
  const std::vector<NodeRecord>& base_nodes = builder.GetBase().map.nodes;
  for (NodeId node = 0; node < base_nodes.size(); ++node) {
    const NodeStatus* status = reports_.FindStatus(node);
    if (base_nodes[node].up || status == nullptr || status->stopping) continue;
    if (status->map_epoch < reports_.GetObservation(node).changed_epoch || !arbiter_.MayMarkUp(node)) continue;
    KASKADE_COVER("monitor: node marked up again");
    MarkUp(builder, node);
  }
}

void NodePolicy::ApplyTimers(EpochBuilder& builder) const {
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    const NodeStatus* status = reports_.FindStatus(node);
    if (status == nullptr) continue;
    const NodeObservation& observation = reports_.GetObservation(node);
    NodeRecord& record = builder.EditNode(node);
    // This is stored, since the monitors' timers restart with them.
    if (record.up && !record.slow && record == builder.GetBase().map.GetNode(node) && IsStable(node)) {
      builder.EditLedger(node).flap_count = 0;
    }
    if (!status->slow && clock_.now >= observation.slow_time + options_.flag_clear_delay) record.slow = false;
    if (status->space == SpaceState::kNormal && clock_.now >= observation.full_time + options_.flag_clear_delay) {
      record.full = false;
    }
  }
  if (!builder.GetSettings().maintenance) AdmitJoiningNodes(builder);
  if (!IsStarting()) ApplyDownTimers(builder);
}

void NodePolicy::AdmitJoiningNodes(EpochBuilder& builder) const {
  std::vector<NodeId> joining_nodes;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    if (!builder.GetLedger(node).is_joining || !builder.GetNode(node).up) continue;
    const bool is_recent = builder.GetNode(node) != builder.GetBase().map.GetNode(node) ||
                           clock_.now < reports_.GetObservation(node).changed_time + options_.join_delay;
    // Only its first boot makes the others wait, since it may restart for ever.
    if (is_recent && builder.GetLedger(node).flap_count == 0) return;
    if (!is_recent) joining_nodes.push_back(node);
  }
  for (const NodeId node : joining_nodes) {
    builder.EditLedger(node).is_joining = false;
    builder.EditNode(node).in = true;
  }
}

void NodePolicy::ApplyDownTimers(EpochBuilder& builder) const {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const size_t in_count = std::ranges::count_if(nodes, &NodeRecord::in);
  const bool may_move_data =
      !builder.GetSettings().maintenance && in_count > kReplicaCount && !AreTooManyNodesDown(options_, nodes);
  const std::set<std::string_view> failed_racks = FindFailedRacks(nodes);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    NodeRecord& record = builder.EditNode(node);
    if (record.address.empty() || record.up || builder.GetBase().map.GetNode(node).up) continue;
    const Duration down_time = clock_.now - std::max(reports_.GetObservation(node).changed_time, majority_time_);
    if (down_time >= options_.eviction_delay) record.evicted = true;
    if (record.in && may_move_data && !failed_racks.contains(record.rack) && down_time >= options_.retarget_delay) {
      KASKADE_COVER("monitor: down node marked out");
      record.in = false;
      builder.EditLedger(node).out_while_down = true;
    }
  }
}

void NodePolicy::HandleMapChange(const ClusterMap& map) {
  const auto in_count = std::ranges::count_if(map.nodes, [](const NodeRecord& record) { return record.in; });
  const auto up_count =
      std::ranges::count_if(map.nodes, [](const NodeRecord& record) { return record.in && record.up; });
  const bool is_mostly_down = up_count * 2 < in_count || up_count < 2;
  if (is_mostly_down_ && !is_mostly_down) majority_time_ = clock_.now;
  is_mostly_down_ = is_mostly_down;
}

}  // namespace kaskade
