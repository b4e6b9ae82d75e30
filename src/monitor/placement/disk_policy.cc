#include "monitor/placement/disk_policy.h"

#include <utility>

#include "base/status.h"

namespace kaskade {

void RecordDisks(EpochBuilder& builder, const ReportTable& reports) {
  const MonitorState& base = builder.GetBase();
  // The first epoch of a new cluster sets version 3 after this call.
  if (base.map.epoch != 0 && !base.map.HasVersion(ClusterVersion::kUpgradedClients)) return;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    NodeRecord& record = builder.EditNode(node);
    NodeLedger& ledger = builder.EditLedger(node);
    if (record.weight == 0) continue;
    const uint32_t base_weight = base.map.GetNode(node).weight;
    if (!ledger.disk) {
      ledger.disk = DiskProfile{.boot_weight = record.weight};
      // Before version 3 the weight stood for the disk's size, which would now count twice.
      if (base_weight != 0) record.weight = kDefaultWeight;
    } else if (record.incarnation == Incarnation(builder.GetEpoch())) {
      const uint32_t old_boot_weight = std::exchange(ledger.disk->boot_weight, record.weight);
      // Only a new `--weight` overrides `kaskade reweight`. Its removal does not.
      const bool keeps_reweight = record.weight == kDefaultWeight && base_weight != old_boot_weight;
      if (record.weight == old_boot_weight || keeps_reweight) record.weight = base_weight;
    }
    const StorageReport& report = reports.GetObservation(node).storage;
    if (report.boot_nonce != ledger.boot_nonce) continue;
    ledger.disk->capacity_bytes = report.capacity_bytes;
    if (record.GetHost() != report.host) record.host = report.host;
  }
}

Status ReweightNodes(EpochBuilder& builder, const std::vector<NodeId>& nodes, uint64_t weight) {
  if (!builder.GetBase().map.HasVersion(ClusterVersion::kUpgradedClients)) {
    return MakeError(StatusCode::kConditionFailed, "weights can be changed after `kaskade finish-upgrade`");
  }
  constexpr uint32_t kMaxWeight = 1'000'000;
  if (weight == 0 || weight > kMaxWeight) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the weight is {}; expected 1 to {} (`kaskade drain` empties a node)", weight, kMaxWeight);
  }
  for (const NodeId node : nodes) {
    NodeRecord& record = builder.EditNode(node);
    if (record.weight == 0) {
      return MakeError(StatusCode::kConditionFailed, "node {} has no store; start it first", node);
    }
    NodeLedger& ledger = builder.EditLedger(node);
    if (!ledger.disk) ledger.disk = DiskProfile{.boot_weight = record.weight};
    ledger.load_percent = 100;
    record.weight = static_cast<uint32_t>(weight);
  }
  return {};
}

}  // namespace kaskade
