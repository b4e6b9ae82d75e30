#include "monitor/quarantine_ledger.h"

#include "base/status.h"

namespace kaskade {
namespace {

QuarantineStatus GetRecordedStatus(const NodeLedger& ledger) {
  return ledger.disk && ledger.disk->quarantine ? *ledger.disk->quarantine : QuarantineStatus();
}

}  // namespace

QuarantineStatus GetQuarantineStatus(const MonitorState& state, const ReportTable& reports, NodeId node) {
  const NodeRecord& record = state.map.GetNode(node);
  if (record.weight == 0) return {};  // Its store was declared lost, or removed.
  const QuarantineStatus recorded = GetRecordedStatus(state.GetLedger(node));
  const NodeObservation& observation = reports.GetObservation(node);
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

void RecordQuarantines(EpochBuilder& builder, const ReportTable& reports) {
  const MonitorState& base = builder.GetBase();
  if (!base.map.HasVersion(ClusterVersion::kServersAfter030)) return;
  for (NodeId node = 0; node < base.map.nodes.size(); ++node) {
    NodeLedger& ledger = builder.EditLedger(node);
    if (!ledger.disk || builder.GetNode(node).weight == 0) continue;
    QuarantineStatus status = GetQuarantineStatus(base, reports, node);
    // A store that was given up has booted, and may fail before its first status.
    if (base.map.nodes[node].weight == 0 && base.map.nodes[node].generation != 0)
      status = {.unchecked_copy_count = 1, .incarnation = builder.GetNode(node).incarnation};
    if (!status.HasSameCounts(GetRecordedStatus(ledger))) ledger.disk->quarantine = status;
  }
}

Status CheckQuarantineIsEmpty(const MonitorState& state, const ReportTable& reports, NodeId node) {
  const QuarantineStatus status = GetQuarantineStatus(state, reports, node);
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
