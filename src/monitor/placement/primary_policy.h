#pragma once

// Chooses the primaries of groups (journal/primary-policy.md).

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Whether the voters of `row` are its 3 targets, and none is evicted or about to be replaced by a stand-in. The monitor
// changes the voters of no such row.
bool IsSettled(const EpochBuilder& builder, const GroupRow& row);

// Returns the voter that is best suited to be the primary, which may be down if all are.
Member FindBestVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group);

// Starts a new term in each group whose primary is down, has booted, or is slow or full while another voter is not.
// Every epoch must pass through it after its last change of a node.
void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

// The following make *routine* appointments, for which a false takeover is the only reason, only if `is_routine_due`.
// They return the number of those.

// Rule T. Appoints the winners of ballots, and the primaries whose terms have too few ballots. Call after the last
// change of a row's members.
size_t RatifyBallots(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                     bool is_routine_due);

// Moves primaries off voters that are no longer targets or that keep losing ballots, and back to preferred
// primaries that are past their probation.
size_t HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                        bool is_routine_due);

}  // namespace kaskade
