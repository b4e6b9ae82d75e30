#include "monitor/quarantine_ledger.h"

#include <algorithm>

#include "base/status.h"
#include "base/store_id.h"
#include "monitor/boot_registry.h"
#include "monitor/former_stores.h"

namespace kaskade {
namespace {

std::vector<StoreQuarantine> ListRecordedQuarantines(const NodeLedger& ledger) {
  return ledger.disk && ledger.disk->quarantines ? *ledger.disk->quarantines : std::vector<StoreQuarantine>();
}

StoreQuarantine GetRecordedQuarantine(const NodeLedger& ledger, uint64_t store_id) {
  const std::vector<StoreQuarantine> stores = ListRecordedQuarantines(ledger);
  const auto store = std::ranges::find(stores, GetStoreOrigin(store_id), &StoreQuarantine::store_origin);
  return store == stores.end() ? StoreQuarantine{GetStoreOrigin(store_id)} : *store;
}

// Also forgets the other stores that hold nothing. Requires: `ledger.disk`.
void SetRecordedQuarantine(NodeLedger& ledger, const StoreQuarantine& changed) {
  std::vector<StoreQuarantine> stores = ListRecordedQuarantines(ledger);
  std::erase_if(stores, [&](const StoreQuarantine& store) {
    return store.store_origin == changed.store_origin ||
           (store.store_origin != GetStoreOrigin(ledger.store_id) && store.status.HasSameCounts({}));
  });
  stores.push_back(changed);
  ledger.disk->quarantines = stores;
}

// Both are of the current store.
QuarantineStatus GetRecordedStatus(const NodeLedger& ledger) {
  return GetRecordedQuarantine(ledger, ledger.store_id).status;
}

void SetRecordedStatus(NodeLedger& ledger, const QuarantineStatus& status) {
  StoreQuarantine store = GetRecordedQuarantine(ledger, ledger.store_id);
  store.status = status;
  SetRecordedQuarantine(ledger, store);
}

// Returns the newer of the status that `reports` has of the current store of `node`, and the one that `state` records.
QuarantineStatus GetCurrentStatus(const MonitorState& state, const ReportTable& reports, NodeId node) {
  const NodeRecord& record = state.map.GetNode(node);
  if (record.weight == 0) return {};  // Its store was declared lost, or removed.
  const NodeLedger& ledger = state.GetLedger(node);
  const auto [origin, recorded, lineage] = GetRecordedQuarantine(ledger, ledger.store_id);
  const NodeObservation& observation = reports.GetObservation(node);
  if (GetStoreOrigin(observation.status.store_id) != origin || observation.status.map_epoch < lineage) return recorded;
  if (!observation.status.quarantine)
    return recorded.incarnation != 0 ? recorded
                                     : QuarantineStatus{observation.quarantined_count, 0, record.incarnation};
  const QuarantineStatus& reported = *observation.status.quarantine;
  // The status of an earlier process may be newer than the record too.
  const bool is_newer = reported.incarnation == recorded.incarnation
                            ? reported.clock_us > recorded.clock_us
                            : reported.incarnation > recorded.incarnation && reported.incarnation <= record.incarnation;
  return is_newer ? reported : recorded;
}

}  // namespace

QuarantineStatus SumFormerQuarantines(const NodeLedger& ledger) {
  QuarantineStatus sum;
  for (const auto& [origin, status, lineage] : ListRecordedQuarantines(ledger)) {
    if (origin == GetStoreOrigin(ledger.store_id)) continue;
    sum.version_count += status.version_count;
    sum.unchecked_copy_count += status.unchecked_copy_count;
  }
  return sum;
}

uint64_t CountQuarantinedVersions(const MonitorState& state, const ReportTable& reports, NodeId node) {
  return GetCurrentStatus(state, reports, node).version_count +
         SumFormerQuarantines(state.GetLedger(node)).version_count;
}

void RecordQuarantines(EpochBuilder& builder, const ReportTable& reports) {
  const MonitorState& base = builder.GetBase();
  if (!base.map.HasVersion(ClusterVersion::kServersAfter030)) return;
  for (NodeId node = 0; node < base.map.nodes.size(); ++node) {
    NodeLedger& ledger = builder.EditLedger(node);
    const QuarantineStatus status = GetCurrentStatus(base, reports, node);
    if (ledger.disk && !status.HasSameCounts(GetRecordedStatus(ledger))) SetRecordedStatus(ledger, status);
  }
}

void RecordBootedStores(EpochBuilder& builder, const std::vector<BootRequest>& requests) {
  const MonitorState& base = builder.GetBase();
  if (!base.map.HasVersion(ClusterVersion::kServersAfter030)) return;
  for (const BootRequest& request : requests) {
    NodeLedger& ledger = builder.EditLedger(request.node);
    if (IsFirstBootOfReplacement(request, base.GetLedger(request.node))) ledger.disk->quarantines.reset();
    // A store that was given up has booted, and may fail before its first status.
    if (const NodeRecord& old = base.map.GetNode(request.node); old.weight == 0 && old.generation != 0)
      SetRecordedStatus(ledger, {.unchecked_copy_count = 1, .incarnation = builder.GetNode(request.node).incarnation});
  }
}

void RecordUncheckedCopy(EpochBuilder& builder, Member member) {
  NodeLedger& ledger = builder.EditLedger(member.node);
  if (!builder.GetBase().map.HasVersion(ClusterVersion::kServersAfter030) || !ledger.disk) return;
  uint64_t store_id = ledger.store_id;
  if (!builder.IsCurrent(member)) {
    const auto former = std::ranges::find(ledger.former_stores, member.generation, &FormerStore::generation);
    if (former == ledger.former_stores.end() || IsSuperseded(*former, ledger)) return;
    store_id = former->store_id;
  }
  StoreQuarantine store = GetRecordedQuarantine(ledger, store_id);
  if (store.lineage != builder.GetEpoch()) store.status.unchecked_copy_count = 0;
  ++store.status.unchecked_copy_count;
  store.lineage = builder.GetEpoch();
  SetRecordedQuarantine(ledger, store);
}

Status CheckQuarantineIsEmpty(const MonitorState& state, const ReportTable& reports, NodeId node) {
  if (const QuarantineStatus former = SumFormerQuarantines(state.GetLedger(node)); !former.HasSameCounts({})) {
    return MakeError(StatusCode::kConditionFailed,
                     "node {} has started without a disk that holds {} quarantined versions, and {} copies that it "
                     "had yet to compare with their groups; start it on that disk, or if that is destroyed, stop the "
                     "node and see `kaskade declare-lost`",
                     node, former.version_count, former.unchecked_copy_count);
  }
  const QuarantineStatus status = GetCurrentStatus(state, reports, node);
  if (status.version_count != 0) {
    return MakeError(StatusCode::kConditionFailed,
                     "node {} holds {} quarantined versions; restore or discard them with `kaskade quarantine`{}", node,
                     status.version_count, reports.IsUp(node) ? "" : " once it runs, or see `kaskade declare-lost`");
  }
  if (reports.IsUp(node) && (status.unchecked_copy_count != 0 || reports.FindStatus(node) == nullptr)) {
    return MakeError(StatusCode::kUnavailable,
                     "node {} has yet to report that its copies hold no writes that their groups lack", node);
  }
  if (status.unchecked_copy_count == 0) return {};
  return MakeError(StatusCode::kConditionFailed,
                   "node {} stopped before it had compared its copies with their groups, and may hold writes that "
                   "those lack; start it, or see `kaskade declare-lost`",
                   node);
}

}  // namespace kaskade
