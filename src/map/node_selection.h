#pragma once

#include <string>
#include <vector>

#include "kaskade/status.h"
#include "map/cluster_map.h"

namespace kaskade {

// Returns, in order and each once, the nodes that `selectors` name: "node:ID", "host:NAME" or "rack:NAME". It is an
// error if one of them names no node of `map`.
Result<std::vector<NodeId>> SelectNodes(const ClusterMap& map, const std::vector<std::string>& selectors);

}  // namespace kaskade
