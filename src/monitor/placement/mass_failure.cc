#include "monitor/placement/mass_failure.h"

#include <algorithm>

#include "map/domain_rule.h"

namespace kaskade {
namespace {

bool IsMassFailure(const MonitorOptions& options, const std::vector<NodeRecord>& nodes, auto has_failed) {
  const size_t in_count = std::ranges::count_if(nodes, &NodeRecord::in);
  const size_t failed_count =
      std::ranges::count_if(nodes, [&](const NodeRecord& node) { return node.in && has_failed(node); });
  return failed_count > 1 && failed_count * 100 > in_count * options.max_down_percent;
}

}  // namespace

bool AreTooManyNodesDown(const MonitorOptions& options, const std::vector<NodeRecord>& nodes) {
  return IsMassFailure(options, nodes, [](const NodeRecord& node) { return !node.up; });
}

bool AreTooManyNodesFull(const MonitorOptions& options, const std::vector<NodeRecord>& nodes) {
  return IsMassFailure(options, nodes, [](const NodeRecord& node) { return node.full; });
}

bool AreTooManyNodesDownBesideOneDomain(const MonitorOptions& options, const std::vector<NodeRecord>& nodes) {
  const auto down = std::ranges::find_if(nodes, [](const NodeRecord& node) { return node.in && !node.up; });
  const auto is_down_with_host = [&](const NodeRecord& node) { return !node.in || node.up != SharesHost(node, *down); };
  if (down == nodes.end() || std::ranges::all_of(nodes, is_down_with_host)) return false;
  const std::set<std::string_view> racks = FindFailedRacks(nodes);
  return IsMassFailure(options, nodes, [&](const NodeRecord& node) {
    return !node.up && !(racks.size() == 1 && racks.contains(node.rack));
  });
}

bool HasOneRackLeft(const std::vector<NodeRecord>& nodes) {
  const auto first = std::ranges::find_if(nodes, &NodeRecord::in);
  return std::ranges::all_of(nodes, [&](const NodeRecord& node) { return !node.in || node.rack == first->rack; });
}

std::set<std::string_view> FindFailedRacks(const std::vector<NodeRecord>& nodes) {
  std::set<std::string_view> racks_with_down_node;
  std::set<std::string_view> failed_racks;
  for (const NodeRecord& node : nodes) {
    if (node.in && !node.up && !racks_with_down_node.insert(node.rack).second) failed_racks.insert(node.rack);
  }
  for (const NodeRecord& node : nodes) {
    if (node.in && node.up) failed_racks.erase(node.rack);
  }
  return failed_racks;
}

}  // namespace kaskade
