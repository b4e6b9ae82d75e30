#pragma once

// The host, the size and the weight of each node's disk (journal/balancing-bytes.md).

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// From cluster version 3, records what the StorageReports of the current processes say. Call it once after the boots of
// an epoch are applied, so that they keep the weight that an operator has set.
void RecordDisks(EpochBuilder& builder, const ReportTable& reports);

// Sets the weight of `nodes`, until their `--weight` changes or their store is given up.
Status ReweightNodes(EpochBuilder& builder, const std::vector<NodeId>& nodes, uint64_t weight);

}  // namespace kaskade
