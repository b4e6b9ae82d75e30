#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <initializer_list>
#include <optional>
#include <span>
#include <vector>

#include "base/check.h"
#include "map/group_row.h"
#include "map/group_tree.h"

namespace kaskade {

// The rows of the groups that exist now, which are the leaves of a GroupTree. Any other ID is retired, is a descendant
// of a leaf, or is invalid. Lookups by ID take constant time. A split invalidates all references to rows.
class LeafTable {
 public:
  LeafTable() = default;
  explicit LeafTable(std::vector<GroupRow> root_rows);
  LeafTable(std::initializer_list<GroupRow> root_rows) : LeafTable(std::vector<GroupRow>(root_rows)) {}

  bool empty() const { return rows_.empty(); }
  // Each split raises it.
  size_t GetCount() const { return rows_.size(); }
  // In ascending order.
  const std::vector<GroupId>& GetIds() const { return ids_; }
  GroupTree GetTree() const { return {static_cast<uint32_t>(root_slots_.size())}; }

  // The rows, in no particular order.
  auto begin() const { return rows_.begin(); }
  auto end() const { return rows_.end(); }
  auto begin() { return rows_.begin(); }
  auto end() { return rows_.end(); }

  // The following accept any number as `group`.
  bool Contains(GroupId group) const { return FindSlot(group) != kNoSlot; }
  const GroupRow* Find(GroupId group) const {
    const uint32_t slot = FindSlot(group);
    return slot == kNoSlot ? nullptr : &rows_[slot];
  }
  // Whether `group` has been split.
  bool IsRetired(GroupId group) const { return IsValid(group) && !FindCoveringLeaf(group); }
  // Returns the leaf that is `group` or one of its ancestors.
  std::optional<GroupId> FindCoveringLeaf(GroupId group) const;
  // Returns the leaves that are `group` or its descendants, in hash order.
  std::vector<GroupId> ListLeaves(GroupId group) const;

  // Requires: Contains.
  const GroupRow& operator[](GroupId group) const { return rows_[GetSlot(group)]; }
  GroupRow& operator[](GroupId group) { return rows_[GetSlot(group)]; }
  const GroupRow& at(GroupId group) const { return (*this)[group]; }

  // Requires: not empty.
  GroupId GetLeafOfHash(uint64_t hash) const {
    for (int depth = 0;; ++depth) {
      const GroupId group = GetTree().GetGroupAtDepth(hash, depth);
      if (Contains(group)) return group;
    }
  }

  // Requires: no group has been split.
  GroupRow& AddRoot(GroupRow row);
  // Requires: each of `changes` is for a leaf, or is one of a set of descendants that partitions a leaf, which they
  // then replace.
  void SetRows(std::span<const RowChange> changes);

  bool operator==(const LeafTable& other) const;

 private:
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  bool IsValid(GroupId group) const { return !empty() && GetTree().IsValid(group); }
  uint32_t FindSlot(GroupId group) const {
    if (group < root_slots_.size()) return root_slots_[group];
    const auto found = child_slots_.find(group);
    return found == child_slots_.end() ? kNoSlot : found->second;
  }
  uint32_t GetSlot(GroupId group) const {
    const uint32_t slot = FindSlot(group);
    KASKADE_CHECK(slot != kNoSlot);
    return slot;
  }
  // Returns the slot that `leaf` had.
  uint32_t RemoveSlot(GroupId leaf);

  std::vector<GroupRow> rows_;  // By slot. One descendant of a retired group takes its slot, so none is unused.
  std::vector<uint32_t> root_slots_;
  boost::unordered_flat_map<GroupId, uint32_t> child_slots_;
  std::vector<GroupId> ids_;
};

}  // namespace kaskade
