#pragma once

// Recognizes failures that are too large for the monitor to move the data of their nodes by itself. Only nodes that
// are `in` count.

#include <set>
#include <string_view>
#include <vector>

#include "map/cluster_map.h"
#include "monitor/options.h"

namespace kaskade {

// Whether more than one node, and more than `options.max_down_percent`, are in that state.
bool AreTooManyNodesDown(const MonitorOptions& options, const std::vector<NodeRecord>& nodes);
bool AreTooManyNodesFull(const MonitorOptions& options, const std::vector<NodeRecord>& nodes);
// Like AreTooManyNodesDown, but the nodes of a failed rack do not count if it is the only one. It is also false if the
// nodes that are down are exactly those of one host.
bool AreTooManyNodesDownBesideOneDomain(const MonitorOptions& options, const std::vector<NodeRecord>& nodes);

// Returns the racks with several nodes of which none is up. The result refers to the strings in `nodes`.
std::set<std::string_view> FindFailedRacks(const std::vector<NodeRecord>& nodes);

// Whether the nodes of all racks but one are out.
bool HasOneRackLeft(const std::vector<NodeRecord>& nodes);

}  // namespace kaskade
