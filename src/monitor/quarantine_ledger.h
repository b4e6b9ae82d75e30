#pragma once

// Rule Q: what the monitors know of the last copies on each node. A node that is silent holds what it last reported.

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Returns the newer of the status that `reports` has of `node`, and the one that `state` records.
QuarantineStatus GetQuarantineStatus(const MonitorState& state, const ReportTable& reports, NodeId node);

// Records the counts that have changed. Call it after RecordDisks.
void RecordQuarantines(EpochBuilder& builder, const ReportTable& reports);

// Fails if the store of `node` may hold a version that no group has.
Status CheckQuarantineIsEmpty(const MonitorState& state, const ReportTable& reports, NodeId node);

}  // namespace kaskade
