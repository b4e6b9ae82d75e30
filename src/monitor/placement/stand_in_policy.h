#pragma once

#include "monitor/epochs/epoch_builder.h"
#include "monitor/options.h"
#include "monitor/report_table.h"

namespace kaskade {

// Sets GroupRow::stand_in of groups with an evicted target, if `may_move_data` and few nodes are down apart from one
// rack. Clears it once it is of no use (journal/third-voter.md).
void UpdateStandIns(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                    bool may_move_data);

}  // namespace kaskade
