#pragma once

// Chooses the primaries of groups (journal/primary-policy.md).

#include "monitor/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Starts a new term in each group whose primary is down, has booted, or is slow or full while another voter is not.
// Every epoch must pass through it after its last change of a node.
void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports);

// Moves primaries off voters that are no longer targets, and back to preferred primaries that are past their probation.
void HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

}  // namespace kaskade
