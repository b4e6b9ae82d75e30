#pragma once

// Chooses the targets of groups.

#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "map/placement.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/options.h"
#include "monitor/report_table.h"

namespace kaskade {

// Creates the groups, if there are none and enough nodes have booted.
void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options);

// Moves some targets toward the placement that the nodes' weights and flags ask for. Returns whether it moved any.
bool RebalanceTargets(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options);

// Returns a node that can take the place of the target `replaced`, or kNoNode. It prefers a rack of no other target,
// then a node that is not slow, and then a low entry in `loads`, which is empty or has one for each node.
NodeId ChooseSubstitute(const EpochBuilder& builder, GroupId group, NodeId replaced,
                        std::span<const uint32_t> loads = {});

// Returns the racks in which ChooseSubstitute may find a node.
std::set<std::string_view> ListReceivingRacks(const EpochBuilder& builder);
// Whether a node in one of `receiving_racks` could take the place of `replaced` within the rack limit of `row`.
bool HasRackForSubstitute(const EpochBuilder& builder, const GroupRow& row, NodeId replaced,
                          const std::set<std::string_view>& receiving_racks);

// Gives a live target, within the rack limit, to each group that can peer but has no second live member, and so cannot
// serve. `may_replace_voter` gets the node of its other voter.
void RetargetLoneVoters(EpochBuilder& builder, const std::function<bool(NodeId)>& may_replace_voter);

}  // namespace kaskade
