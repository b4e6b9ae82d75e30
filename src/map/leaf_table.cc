#include "map/leaf_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "map/map_limits.h"
#include "map/row_page_cache.h"

namespace kaskade {
namespace {

// Calls `visit` for each of `rows`, which are those of `leaf_bits` in the page `page_index`.
template <typename Visit>
void VisitPageRows(uint32_t page_index, uint32_t leaf_bits, const GroupRow* rows, const Visit& visit) {
  for (; leaf_bits != 0; leaf_bits &= leaf_bits - 1) {
    visit((page_index * LeafTable::kPageSize) + std::countr_zero(leaf_bits), *rows++);
  }
}

}  // namespace

template <typename Visit>
void LeafTable::VisitPages(Visit visit) const {
  for (size_t position = 0; position < ids_.size();) {
    const uint32_t page_index = GetPageIndex(ids_[position]);
    const Page& page = pages_.at(page_index);
    visit(page_index, page);
    position += std::popcount(page.leaf_bits);
  }
}

std::optional<LeafTable> LeafTable::DecodePages(uint32_t root_count, std::vector<Bytes> blocks,
                                                const RowVisitor& visit) {
  LeafTable table;
  std::vector<GroupId>& ids = table.ids_;
  table.pages_.reserve(blocks.size());
  bool is_valid = true;
  const RowVisitor add_row = [&](GroupId group, const GroupRow& row) {
    is_valid = is_valid && (ids.empty() || group > ids.back()) && IsValidRow(row);
    ids.push_back(group);
    if (is_valid) visit(group, row);
  };
  for (Bytes& block : blocks) {
    const size_t first = ids.size();
    if (block.empty() || !ReadRowBlock(block.view(), add_row) || !is_valid) return std::nullopt;
    const auto [page, is_new] = table.pages_.try_emplace(GetPageIndex(ids[first]), Page{.block = std::move(block)});
    if (!is_new || GetPageIndex(ids.back()) != page->first) return std::nullopt;
    for (const GroupId group : std::span(ids).subspan(first)) page->second.leaf_bits |= Page::GetBit(group);
  }
  ids.shrink_to_fit();
  table.tree_.root_count = root_count != 0 ? root_count : static_cast<uint32_t>(ids.size());
  if (!table.IsPartition()) return std::nullopt;
  if (!ids.empty()) table.min_depth_ = table.tree_.GetDepth(ids.front());
  return table;
}

// A breadth-first traversal meets the IDs in ascending order.
bool LeafTable::IsPartition() const {
  if (tree_.root_count > ids_.size()) return false;
  std::vector<GroupId> retired_ids;
  auto next_leaf = ids_.begin();
  for (size_t index = 0; index < tree_.root_count + (2 * retired_ids.size()); ++index) {
    const size_t child_index = index - tree_.root_count;
    const GroupId group =
        index < tree_.root_count ? index : tree_.GetChild(retired_ids[child_index / 2], child_index % 2);
    if (next_leaf != ids_.end() && *next_leaf == group) {
      ++next_leaf;
    } else if (tree_.CanSplit(group) && tree_.root_count + retired_ids.size() < ids_.size()) {
      retired_ids.push_back(group);
    } else {
      return false;
    }
  }
  return next_leaf == ids_.end();
}

LeafTable::LeafTable(std::vector<GroupRow> root_rows) {
  for (GroupRow& row : root_rows) AddRoot(std::move(row));
}

void LeafTable::VisitRows(const RowVisitor& visit) const {
  VisitPages([&](uint32_t page_index, const Page& page) {
    const GroupRow* rows = page.own_rows.empty() ? page.shared_rows.get() : page.own_rows.data();
    if (rows != nullptr) return VisitPageRows(page_index, page.leaf_bits, rows, visit);
    ReadRowBlock(page.block.view(), visit);
  });
}

std::vector<GroupId> LeafTable::ListGroupsOfNode(NodeId node) const {
  std::vector<GroupId> groups;
  VisitRows([&](GroupId group, const GroupRow& row) {
    if (NamesNode(row, node)) groups.push_back(group);
  });
  return groups;
}

GroupRow& LeafTable::operator[](GroupId group) {
  KASKADE_CHECK(Contains(group));
  Page& page = EditPage(group);
  return page.own_rows[page.GetRowIndex(group)];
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
  KASKADE_CHECK(ids_.size() == tree_.root_count);
  return InsertRow(ids_.emplace_back(tree_.root_count++), std::move(row));
}

void LeafTable::SetRows(std::span<const RowChange> changes) {
  std::vector<GroupId> retired_ids;
  const size_t previous_count = ids_.size();
  for (const auto& [group, row] : changes) {
    if (Contains(group)) {
      (*this)[group] = row;
      continue;
    }
    if (const std::optional<GroupId> ancestor = FindCoveringLeaf(group)) {
      EraseRow(*ancestor);
      retired_ids.push_back(*ancestor);
    }
    InsertRow(group, row);
    ids_.push_back(group);
  }
  if (retired_ids.empty()) return;
  const auto added_ids = ids_.begin() + static_cast<ptrdiff_t>(previous_count);
  std::sort(added_ids, ids_.end());
  std::inplace_merge(ids_.begin(), added_ids, ids_.end());
  std::ranges::sort(retired_ids);
  std::vector<GroupId> ids;
  ids.reserve(ids_.size() - retired_ids.size());
  std::ranges::set_difference(ids_, retired_ids, std::back_inserter(ids));
  ids_ = std::move(ids);
  min_depth_ = tree_.GetDepth(ids_.front());
}

std::vector<Bytes> LeafTable::EncodePages() const {
  std::vector<Bytes> blocks;
  blocks.reserve(pages_.size());
  VisitPages([&](uint32_t page_index, const Page& page) { blocks.push_back(EncodePage(page_index, page)); });
  return blocks;
}

void LeafTable::CompactPages() {
  for (const uint32_t page_index : std::exchange(own_page_indexes_, {})) {
    const auto found = pages_.find(page_index);
    if (found == pages_.end()) continue;
    Page& page = found->second;
    page = {.leaf_bits = page.leaf_bits, .block = EncodePage(page_index, page)};
  }
}

bool LeafTable::operator==(const LeafTable& other) const {
  return GetTree() == other.GetTree() && ids_ == other.ids_ &&
         std::ranges::all_of(ids_, [&](GroupId group) { return (*this)[group] == other[group]; });
}

const GroupRow* LeafTable::DecodePage(uint32_t page_index, const Page& page) const {
  if (page_cache_) {
    page.shared_rows = page_cache_->DecodePage(page_index, page.block);
    return page.shared_rows.get();
  }
  page.own_rows = DecodeRows(page.block.view());
  own_page_indexes_.push_back(page_index);
  return page.own_rows.data();
}

const Bytes& LeafTable::EncodePage(uint32_t page_index, const Page& page) {
  if (page.block.empty()) {
    RowBlockWriter writer;
    VisitPageRows(page_index, page.leaf_bits, page.own_rows.data(),
                  [&](GroupId group, const GroupRow& row) { writer.AddRow(group, row); });
    page.block = Bytes::Copy(writer.GetBlock());
  }
  return page.block;
}

// `shared_rows` stays until CompactPages, since the caller may hold a reference to one of them.
LeafTable::Page& LeafTable::EditPage(GroupId group) {
  Page& page = pages_[GetPageIndex(group)];
  if (page.own_rows.empty()) {
    page.own_rows = DecodeRows(page.block.view());
    own_page_indexes_.push_back(GetPageIndex(group));
  }
  page.block = {};
  return page;
}

GroupRow& LeafTable::InsertRow(GroupId group, GroupRow row) {
  Page& page = EditPage(group);
  page.leaf_bits |= Page::GetBit(group);
  return *page.own_rows.insert(page.own_rows.begin() + page.GetRowIndex(group), std::move(row));
}

void LeafTable::EraseRow(GroupId group) {
  Page& page = EditPage(group);
  page.own_rows.erase(page.own_rows.begin() + page.GetRowIndex(group));
  page.leaf_bits &= ~Page::GetBit(group);
  if (page.leaf_bits == 0) pages_.erase(GetPageIndex(group));
}

}  // namespace kaskade
