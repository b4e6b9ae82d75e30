#pragma once

// Chooses the targets of groups (journal/balancing-bytes.md).

#include "map/placement.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/options.h"
#include "monitor/report_table.h"

namespace kaskade {

// Creates the groups, if there are none and enough nodes have booted.
void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options);

// Moves some targets toward the placement that the sizes of groups and disks and the nodes' weights and flags ask for.
PlacementStep RebalanceTargets(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                               bool expects_splits);

}  // namespace kaskade
