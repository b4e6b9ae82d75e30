#include "monitor/usage_table.h"

#include <utility>

namespace kaskade {

void UsageTable::HandleReport(NodeId node, std::span<const GroupUsage> groups) {
  for (const GroupUsage& usage : groups) {
    const GroupRow* row = map_.groups.Find(usage.group);
    if (row == nullptr || !map_.IsVoter(*row, node)) continue;
    const auto [entry, is_new] = groups_.try_emplace(usage.group);
    if (std::exchange(entry->second, usage) != usage || is_new) ++version_;
  }
}

const GroupUsage* UsageTable::Find(GroupId group) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? nullptr : &entry->second;
}

std::optional<double> UsageTable::EstimateBytes(GroupId group) const {
  const GroupTree tree = map_.groups.GetTree();
  for (double fraction = 1;; fraction /= 2, group = tree.GetParent(group)) {
    if (const GroupUsage* usage = Find(group)) return static_cast<double>(usage->bytes) * fraction;
    if (tree.IsRoot(group)) return std::nullopt;
  }
}

}  // namespace kaskade
