#pragma once

// Rule Y1: when the monitor splits a group.

#include <vector>

#include "kaskade/status.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Fails unless `group` is clean and has no voter with a full disk. Safety does not depend on that.
Status CheckReadyForSplit(const EpochBuilder& builder, const ReportTable& reports, GroupId group);

// The winner of a ballot stays the primary of the children.
void SplitGroup(EpochBuilder& builder, const ReportTable& reports, GroupId group);

// The operator's command. It skips retired groups, so it may be repeated. With `is_forced` the groups need not be
// ready. After an error the builder must be discarded.
Status SplitGroups(EpochBuilder& builder, const ReportTable& reports, const std::vector<uint64_t>& groups,
                   bool is_forced);

}  // namespace kaskade
