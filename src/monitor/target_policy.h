#pragma once

// Chooses the targets of groups.

#include <span>

#include "map/placement.h"
#include "monitor/epoch_builder.h"
#include "monitor/options.h"

namespace kaskade {

// Creates the groups, if there are none and enough nodes have booted.
void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options);

// Moves some targets toward the placement that the nodes' weights and flags ask for. Returns whether it moved any.
bool RebalanceTargets(EpochBuilder& builder, const MonitorOptions& options);

// Returns a node that can take the place of the target `replaced`, or kNoNode. It prefers a rack of no other target,
// then a node that is not slow, and then a low entry in `loads`, which is empty or has one for each node.
NodeId ChooseSubstitute(const EpochBuilder& builder, GroupId group, NodeId replaced,
                        std::span<const uint32_t> loads = {});

// Gives a live target to each group that can peer but has no second live member, and so cannot serve.
void RetargetLoneVoters(EpochBuilder& builder);

}  // namespace kaskade
