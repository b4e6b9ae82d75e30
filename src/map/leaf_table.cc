#include "map/leaf_table.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

namespace kaskade {

LeafTable::LeafTable(std::vector<GroupRow> root_rows) : rows_(std::move(root_rows)), root_slots_(rows_.size()) {
  std::iota(root_slots_.begin(), root_slots_.end(), 0);
  ids_ = root_slots_;
}

std::optional<GroupId> LeafTable::FindCoveringLeaf(GroupId group) const {
  if (!IsValid(group)) return std::nullopt;
  for (; !Contains(group); group = GetTree().GetParent(group)) {
    if (GetTree().IsRoot(group)) return std::nullopt;
  }
  return group;
}

std::vector<GroupId> LeafTable::ListLeaves(GroupId group) const {
  std::vector<GroupId> leaves;
  if (!Contains(group) && !IsRetired(group)) return leaves;
  for (std::vector<GroupId> stack = {group}; !stack.empty();) {
    const GroupId next = stack.back();
    stack.pop_back();
    if (Contains(next)) {
      leaves.push_back(next);
    } else {
      stack.insert(stack.end(), {GetTree().GetChild(next, 1), GetTree().GetChild(next, 0)});
    }
  }
  return leaves;
}

GroupRow& LeafTable::AddRoot(GroupRow row) {
  KASKADE_CHECK(child_slots_.empty());
  root_slots_.push_back(static_cast<uint32_t>(rows_.size()));
  ids_.push_back(root_slots_.back());
  return rows_.emplace_back(std::move(row));
}

void LeafTable::SetRows(std::span<const RowChange> changes) {
  std::vector<GroupId> retired_ids;
  const size_t previous_count = ids_.size();
  for (const auto& [group, row] : changes) {
    uint32_t slot = FindSlot(group);
    if (slot == kNoSlot) {
      if (const std::optional<GroupId> ancestor = FindCoveringLeaf(group)) {
        slot = RemoveSlot(*ancestor);
        retired_ids.push_back(*ancestor);
      } else {
        slot = static_cast<uint32_t>(rows_.size());
        rows_.emplace_back();
      }
      child_slots_[group] = slot;
      ids_.push_back(group);
    }
    rows_[slot] = row;
  }
  if (retired_ids.empty()) return;
  const auto added_ids = ids_.begin() + static_cast<ptrdiff_t>(previous_count);
  std::sort(added_ids, ids_.end());
  std::inplace_merge(ids_.begin(), added_ids, ids_.end());
  std::ranges::sort(retired_ids);
  std::vector<GroupId> ids;
  ids.reserve(rows_.size());
  std::ranges::set_difference(ids_, retired_ids, std::back_inserter(ids));
  ids_ = std::move(ids);
}

bool LeafTable::operator==(const LeafTable& other) const {
  return GetTree() == other.GetTree() && ids_ == other.ids_ &&
         std::ranges::all_of(ids_, [&](GroupId group) { return (*this)[group] == other[group]; });
}

uint32_t LeafTable::RemoveSlot(GroupId leaf) {
  if (GetTree().IsRoot(leaf)) return std::exchange(root_slots_[leaf], kNoSlot);
  const uint32_t slot = child_slots_.at(leaf);
  child_slots_.erase(leaf);
  return slot;
}

}  // namespace kaskade
