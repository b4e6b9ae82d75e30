#pragma once

// Rule Q: what the monitors know of the last copies on each node. A store holds what it last reported, also while
// its node is silent or runs on another store.

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Returns the counts of the stores that the node of `ledger` has left, and that nobody has given up.
QuarantineStatus SumFormerQuarantines(const NodeLedger& ledger);

// Counts the versions on all stores of `node`.
uint64_t CountQuarantinedVersions(const MonitorState& state, const ReportTable& reports, NodeId node);

// Records the counts that have changed. Call it before any boot is applied to `builder`.
void RecordQuarantines(EpochBuilder& builder, const ReportTable& reports);

// Call it after `requests` are applied to `builder`, and after RecordDisks.
void RecordBootedStores(EpochBuilder& builder, const std::vector<BootRequest>& requests);

// Call it when a group starts a lineage without the store of its voter or past member `member`, which cannot report
// that itself.
void RecordUncheckedCopy(EpochBuilder& builder, Member member);

// Fails if a store of `node` may hold a version that no group has.
Status CheckQuarantineIsEmpty(const MonitorState& state, const ReportTable& reports, NodeId node);

}  // namespace kaskade
