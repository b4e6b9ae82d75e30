#include "map/domain_risks.h"

#include <map>
#include <string_view>

namespace kaskade {
namespace {

void AddRisks(const ClusterMap& map, const char* kind, const auto& get_name, std::vector<DomainRisk>& risks) {
  std::map<std::string_view, size_t> group_counts;
  std::vector<size_t*> counts_by_node;  // Null for a node without such a domain.
  for (const NodeRecord& node : map.nodes) {
    const std::string_view name = get_name(node);
    counts_by_node.push_back(name.empty() ? nullptr : &group_counts[name]);
  }
  for (const GroupRow& row : map.groups) {
    size_t* shared = nullptr;
    for (size_t second = 1; second < row.voters.size(); ++second) {
      for (size_t first = 0; first < second; ++first) {
        size_t* const count = counts_by_node.at(row.voters[first].node);
        if (count != nullptr && count == counts_by_node.at(row.voters[second].node)) shared = count;
      }
    }
    if (shared != nullptr) ++*shared;
  }
  for (const auto& [name, count] : group_counts) {
    if (count > 0) risks.push_back({kind, std::string(name), count});
  }
}

}  // namespace

std::vector<DomainRisk> ListDomainRisks(const ClusterMap& map) {
  std::vector<DomainRisk> risks;
  AddRisks(map, "host", [](const NodeRecord& node) { return node.GetHost(); }, risks);
  AddRisks(map, "rack", [](const NodeRecord& node) { return std::string_view(node.rack); }, risks);
  return risks;
}

}  // namespace kaskade
