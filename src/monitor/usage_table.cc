#include "monitor/usage_table.h"

#include <cmath>

namespace kaskade {
namespace {

// A count is up to one status interval old when it is sent, and is sent once in each.
constexpr Duration kChangeDecayTime = 10s;
constexpr Duration kChangeMemory = 6 * kChangeDecayTime;

}  // namespace

void UsageTable::HandleReport(NodeId node, std::span<const GroupUsage> groups) {
  for (const GroupUsage& usage : groups) {
    const GroupRow* row = map_.groups.Find(usage.group);
    if (row == nullptr || !map_.IsVoter(*row, node)) continue;
    const auto [entry, is_new] = groups_.try_emplace(usage.group, usage);
    if (!is_new && entry->second == usage) continue;
    const double change = std::abs(static_cast<double>(usage.bytes) - static_cast<double>(entry->second.bytes));
    change_bytes_ = GetRecentChangeBytes() + change;
    change_time_ = clock_.now;
    entry->second = usage;
    ++version_;
  }
  if (GetRecentChangeBytes() > 0) ++version_;
}

double UsageTable::GetRecentChangeBytes() const {
  const Duration age = clock_.now - change_time_;
  return age >= kChangeMemory ? 0 : change_bytes_ * std::exp(-ToSeconds(age) / ToSeconds(kChangeDecayTime));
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
