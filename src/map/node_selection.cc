#include "map/node_selection.h"

#include <set>

#include "base/log.h"
#include "base/status.h"

namespace kaskade {

Result<std::vector<NodeId>> SelectNodes(const ClusterMap& map, const std::vector<std::string>& selectors) {
  std::set<NodeId> selected;
  for (const std::string& selector : selectors) {
    if (!selector.starts_with("node:") && !selector.starts_with("host:") && !selector.starts_with("rack:")) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is neither node:ID nor rack:NAME nor host:NAME",
                       EscapeText(selector));
    }
    bool has_match = false;
    for (NodeId node = 0; node < map.nodes.size(); ++node) {
      const NodeRecord& record = map.nodes[node];
      if (record.address.empty()) continue;
      const bool is_host = record.host && selector == "host:" + *record.host;
      if (!is_host && selector != fmt::format("node:{}", node) && selector != "rack:" + record.rack) continue;
      selected.insert(node);
      has_match = true;
    }
    if (!has_match) return MakeError(StatusCode::kNotFound, "the cluster has no {}", EscapeText(selector));
  }
  return std::vector<NodeId>(selected.begin(), selected.end());
}

}  // namespace kaskade
