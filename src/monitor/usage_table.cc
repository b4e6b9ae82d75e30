#include "monitor/usage_table.h"

#include <cmath>

namespace kaskade {
namespace {

constexpr Duration kChangeDecayTime = 5s;  // The interval of a node's counts.
constexpr Duration kChangeMemory = 8 * kChangeDecayTime;

}  // namespace

void UsageTable::HandleReport(NodeId node, std::span<const GroupUsage> groups) {
  for (const GroupUsage& usage : groups) {
    const GroupRow* row = map_.groups.Find(usage.group);
    if (row == nullptr || !map_.IsVoter(*row, node)) continue;
    const auto [found, is_new] = groups_.try_emplace(usage.group, Entry{usage});
    Entry& entry = found->second;
    if (entry.usage != usage) {
      const double change = std::abs(static_cast<double>(usage.bytes) - static_cast<double>(entry.usage.bytes));
      entry = {usage, GetRecentChangeBytes(entry) + change, clock_.now};
    }
    if (is_new || GetRecentChangeBytes(entry) > 0) ++version_;
  }
}

double UsageTable::GetRecentChangeBytes(const Entry& entry) const {
  const Duration age = clock_.now - entry.change_time;
  return age >= kChangeMemory ? 0 : entry.change_bytes * std::exp(-ToSeconds(age) / ToSeconds(kChangeDecayTime));
}

const GroupUsage* UsageTable::Find(GroupId group) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? nullptr : &entry->second.usage;
}

std::optional<SizeEstimate> UsageTable::EstimateSize(GroupId group) const {
  const GroupTree tree = map_.groups.GetTree();
  for (int depth = 0;; ++depth, group = tree.GetParent(group)) {
    if (const auto entry = groups_.find(group); entry != groups_.end()) {
      return SizeEstimate{std::ldexp(static_cast<double>(entry->second.usage.bytes), -depth),
                          std::ldexp(GetRecentChangeBytes(entry->second), -depth)};
    }
    if (tree.IsRoot(group)) return std::nullopt;
  }
}

}  // namespace kaskade
