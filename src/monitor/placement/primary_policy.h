#pragma once

// Chooses the primaries of groups (journal/primary-policy.md).

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Returns the voter that is best suited to be the primary, which may be down if all are.
Member FindBestVoter(const EpochBuilder& builder, const ReportTable& reports, GroupId group);

// Starts a new term in each group whose primary is down, has booted, or is slow or full while another voter is not.
// Every epoch must pass through it after its last change of a node.
void AppointPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

// Rule T. Appoints the winners of ballots, and the primaries whose terms are too old to have ballots.
void RatifyBallots(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

// Moves primaries off voters that are no longer targets, and back to preferred primaries that are past their probation.
void HandOffPrimaries(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

struct PrimaryReplacement {
  Member primary;
  TargetSet targets;  // Those of the row, perhaps in another order.
};

// A primary of release 0244dab ignores racks, so one that is no target may request `refused_voters` for ever: itself
// and its successor in the same rack. Returns a term in which the request will fit the rack limit, if there is one.
std::optional<PrimaryReplacement> FindReplacementOfRefusedPrimary(const EpochBuilder& builder,
                                                                  const ReportTable& reports, GroupId group,
                                                                  const VoterSet& refused_voters);

}  // namespace kaskade
