#pragma once

#include "map/cluster_map.h"
#include "monitor/boot_registry.h"
#include "monitor/options.h"
#include "wire/network.h"

namespace kaskade {

// Whether the next epoch may be the first with ballots: no process of release 0244dab can take part in a group, or
// commit an epoch. From then on, the monitors refuse such nodes, and such monitors cannot read the map.
bool MayEnableBallots(const MonitorOptions& options, const ClusterMap& map, const BootRegistry& boots,
                      const Network& network);

}  // namespace kaskade
