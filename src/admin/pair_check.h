#pragma once

#include <vector>

#include "admin/admin_client.h"

namespace kaskade {

// For each group of `map` that has a running voter among `stopped_nodes`, has the other voters sync a write and probe
// each other. Fails with kConditionFailed unless all have done so within `timeout`. Checks nothing below cluster
// version 4.
Status CheckRemainingPairs(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& stopped_nodes,
                           Duration timeout);

}  // namespace kaskade
