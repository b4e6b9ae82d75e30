#pragma once

#include <bit>
#include <boost/iterator/transform_iterator.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/check.h"
#include "kaskade/bytes.h"
#include "map/compact_rows.h"
#include "map/group_row.h"
#include "map/group_tree.h"

namespace kaskade {

class RowPageCache;

// The rows of the groups that exist now, which are the leaves of a GroupTree. Any other ID is retired, is a descendant
// of a leaf, or is invalid. Lookups by ID take constant time. A split invalidates all references to rows.
//
// Rows are held in pages of consecutive IDs: encoded, decoded or both (journal/map-pages.md). A lookup decodes its
// page, so after DecodePages or CompactPages even const calls are not thread-safe. EncodePages never is.
class LeafTable {
  template <typename Table>
  struct RowLookup {
    auto& operator()(GroupId group) const { return (*table)[group]; }
    Table* table = nullptr;
  };

 public:
  static constexpr uint32_t kPageSize = 32;
  static uint32_t GetPageIndex(GroupId group) { return group / kPageSize; }

  // Returns the table of `blocks`, which came from EncodePages, without keeping any row decoded. Calls `visit` for each
  // row. Fails unless the rows are valid, and partition a tree of `root_count` roots; 0 means that all rows are roots.
  static std::optional<LeafTable> DecodePages(uint32_t root_count, std::vector<Bytes> blocks, const RowVisitor& visit);

  LeafTable() = default;
  explicit LeafTable(std::vector<GroupRow> root_rows);
  LeafTable(std::initializer_list<GroupRow> root_rows) : LeafTable(std::vector<GroupRow>(root_rows)) {}

  bool empty() const { return ids_.empty(); }
  // Each split raises it.
  size_t GetCount() const { return ids_.size(); }
  // In ascending order.
  const std::vector<GroupId>& GetIds() const { return ids_; }
  GroupTree GetTree() const { return tree_; }

  // The rows, in the order of GetIds. Iteration decodes all pages, so nodes and clients use VisitRows.
  using ConstIterator = boost::transform_iterator<RowLookup<const LeafTable>, std::vector<GroupId>::const_iterator,
                                                  const GroupRow&, GroupRow>;
  using Iterator =
      boost::transform_iterator<RowLookup<LeafTable>, std::vector<GroupId>::const_iterator, GroupRow&, GroupRow>;
  ConstIterator begin() const { return {ids_.begin(), {this}}; }
  ConstIterator end() const { return {ids_.end(), {this}}; }
  Iterator begin() { return {ids_.begin(), {this}}; }
  Iterator end() { return {ids_.end(), {this}}; }
  // In the order of GetIds. It leaves encoded pages so. `visit` must not change the table.
  void VisitRows(const RowVisitor& visit) const;
  // Returns the groups for which NamesNode holds, in ascending order.
  std::vector<GroupId> ListGroupsOfNode(NodeId node) const;

  // The following accept any number as `group`.
  bool Contains(GroupId group) const { return FindPage(group) != nullptr; }
  const GroupRow* Find(GroupId group) const {
    const Page* page = FindPage(group);
    if (page == nullptr) return nullptr;
    const GroupRow* rows = page->own_rows.empty() ? page->shared_rows.get() : page->own_rows.data();
    return (rows != nullptr ? rows : DecodePage(GetPageIndex(group), *page)) + page->GetRowIndex(group);
  }
  // Whether `group` has been split.
  bool IsRetired(GroupId group) const { return IsValid(group) && !FindCoveringLeaf(group); }
  // Returns the leaf that is `group` or one of its ancestors.
  std::optional<GroupId> FindCoveringLeaf(GroupId group) const;
  // Returns the leaves that are `group` or its descendants, in hash order.
  std::vector<GroupId> ListLeaves(GroupId group) const;

  // Requires: Contains.
  const GroupRow& operator[](GroupId group) const {
    const GroupRow* row = Find(group);
    KASKADE_CHECK(row != nullptr);
    return *row;
  }
  // It counts as a change of the page.
  GroupRow& operator[](GroupId group);
  const GroupRow& at(GroupId group) const { return (*this)[group]; }

  // Requires: not empty.
  GroupId GetLeafOfHash(uint64_t hash) const {
    for (int depth = min_depth_;; ++depth) {
      const GroupId group = GetTree().GetGroupAtDepth(hash, depth);
      if (Contains(group)) return group;
    }
  }

  // Requires: no group has been split.
  GroupRow& AddRoot(GroupRow row);
  // Requires: each of `changes` is for a leaf, or is one of a set of descendants that partitions a leaf, which they
  // then replace.
  void SetRows(std::span<const RowChange> changes);

  // Returns one block of compact_rows.h for each page, in ascending order.
  std::vector<Bytes> EncodePages() const;
  // Frees the decoded rows that only this table holds. Invalidates all references to rows.
  void CompactPages();
  // From now on, lookups get the rows of encoded pages from `cache`.
  void SetPageCache(std::shared_ptr<RowPageCache> cache) { page_cache_ = std::move(cache); }

  bool operator==(const LeafTable& other) const;

 private:
  struct Page {
    static uint32_t GetBit(GroupId group) { return uint32_t{1} << (group % kPageSize); }
    int GetRowIndex(GroupId group) const { return std::popcount(leaf_bits & (GetBit(group) - 1)); }

    uint32_t leaf_bits = 0;                               // Which of its IDs are leaves.
    mutable std::vector<GroupRow> own_rows;               // If it is not empty, it overrides `shared_rows`.
    mutable std::shared_ptr<const GroupRow> shared_rows;  // An array.
    mutable Bytes block;                                  // Empty if `own_rows` has changed since it was encoded.
  };

  bool IsValid(GroupId group) const { return !empty() && tree_.IsValid(group); }
  // Returns null unless `group` is a leaf.
  const Page* FindPage(GroupId group) const {
    const auto found = pages_.find(GetPageIndex(group));
    return found != pages_.end() && (found->second.leaf_bits & Page::GetBit(group)) != 0 ? &found->second : nullptr;
  }
  const GroupRow* DecodePage(uint32_t page_index, const Page& page) const;
  static const Bytes& EncodePage(uint32_t page_index, const Page& page);
  // Calls `visit` with the index and the page of each, in ascending order.
  template <typename Visit>
  void VisitPages(Visit visit) const;
  // Creates the page of `group` if necessary, and prepares its `own_rows` for a change.
  Page& EditPage(GroupId group);
  // These two leave `ids_` to the caller.
  GroupRow& InsertRow(GroupId group, GroupRow row);
  void EraseRow(GroupId group);
  bool IsPartition() const;

  GroupTree tree_;
  int min_depth_ = 0;  // Of the leaves.
  boost::unordered_flat_map<uint32_t, Page> pages_;
  std::vector<GroupId> ids_;
  mutable std::vector<uint32_t> own_page_indexes_;  // Of the pages with `own_rows`, and of some that were erased.
  std::shared_ptr<RowPageCache> page_cache_;
};

}  // namespace kaskade
