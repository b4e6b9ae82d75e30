#pragma once

// Finds a node for a group whose target is down.

#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

inline bool CanTakeGroups(const NodeRecord& record) { return record.up && record.in && !record.full; }

// See ExceedsFill.
bool IsFilledPast(const NodeObservation& observation, double fill);

// Returns the racks of the nodes that can take groups.
std::set<std::string_view> ListReceivingRacks(const EpochBuilder& builder);

// Returns a node that can take the place of the target `replaced`, or kNoNode. It prefers a rack of no other target,
// then such a host, then a node that is not slow, then one with space for copies, and then a low entry in `loads`,
// which is empty or has one for each node.
NodeId ChooseSubstitute(const EpochBuilder& builder, const ReportTable& reports, GroupId group, NodeId replaced,
                        std::span<const uint32_t> loads = {});

// Whether `node` could vote in place of `replaced`, within the limits of the domains.
bool FitsAsSubstitute(const EpochBuilder& builder, const GroupRow& row, NodeId replaced, NodeId node);

// Like ChooseSubstitute, but only a node that fits. It takes no pass over the nodes if none of `receiving_racks` does.
NodeId FindFittingSubstitute(const EpochBuilder& builder, const ReportTable& reports, GroupId group, NodeId replaced,
                             const std::set<std::string_view>& receiving_racks);

// Gives a live target that fits to each group that can peer but has no second live member, and so cannot serve.
// `may_replace_voter` gets the node of its other voter.
void RetargetLoneVoters(EpochBuilder& builder, const ReportTable& reports,
                        const std::function<bool(NodeId)>& may_replace_voter);

}  // namespace kaskade
