#include "store/salvage/commit_proofs.h"

#include <algorithm>

#include "base/codec.h"

namespace kaskade {

void CommitProofs::AddOperation(const JournalOperation& operation) {
  if (operation.kind == OperationKind::kApplyAtPosition) {
    AddPosition(operation.group, {operation.term, operation.index});
  } else if (operation.kind == OperationKind::kSetRecord) {
    AddPosition(operation.group, RecordView::ParseTrusted(operation.data).position);
  } else if (operation.kind == OperationKind::kInstallSnapshot) {
    AddSnapshot(operation.group, Decode<GroupSnapshot>(operation.data).value_or(GroupSnapshot()));
  }
}

void CommitProofs::AddSnapshot(GroupId group, const GroupSnapshot& snapshot) {
  // The position of a damaged group may be that of an uncommitted entry.
  if (snapshot.lineage != kDamagedLineage) AddPosition(group, snapshot.applied);
  for (auto first = snapshot.results.begin(); first != snapshot.results.end();) {
    const auto end = std::find_if(first, snapshot.results.end(), [&](const RequestResult& result) {
      return result.position.term != first->position.term;
    });
    // A successful request follows the no-op of its term.
    const bool follows_noop = first->request != RequestId() && first->result == StatusCode::kOk;
    AddPosition(group, {first->position.term, first->position.index - (follows_noop ? 1 : 0)});
    AddPosition(group, std::prev(end)->position);
    first = end;
  }
}

void CommitProofs::AddTermEnds(GroupId group, const GroupSnapshot& snapshot) {
  for (size_t index = 0; index < snapshot.results.size(); ++index) {
    const LogPosition end = snapshot.results[index].position;
    const LogPosition next =
        index + 1 < snapshot.results.size() ? snapshot.results[index + 1].position : snapshot.applied;
    // A lineage may have started from an unfinished copy, whose last records have no results.
    if (end.term >= snapshot.lineage && end.term < next.term) AddPosition(group, {next.term, end.index + 1});
  }
}

void CommitProofs::LimitTermCount(GroupId group, size_t count) {
  auto first = committed_ranges_.lower_bound({group, 0});
  for (size_t size = std::distance(first, committed_ranges_.upper_bound({group, UINT64_MAX})); size > count; --size)
    first = committed_ranges_.erase(first);
}

std::vector<std::pair<GroupId, LogPosition>> CommitProofs::ListPositions() const {
  std::vector<std::pair<GroupId, LogPosition>> positions;
  for (const auto& [id, range] : committed_ranges_) {
    positions.emplace_back(id.first, LogPosition{id.second, range.first});
    if (range.last != range.first) positions.emplace_back(id.first, LogPosition{id.second, range.last});
  }
  return positions;
}

void CommitProofs::AddPosition(GroupId group, LogPosition position) {
  if (position.term == 0) return;
  IndexRange& range = committed_ranges_[{group, position.term}];
  range = {std::min(range.first, position.index), std::max(range.last, position.index)};
}

CommitProofs::Verdict CommitProofs::JudgeEntry(std::span<const GroupId> groups, LogPosition position) const {
  bool is_committed = false;
  bool is_replaced = false;
  for (const GroupId group : groups) {
    const auto own = committed_ranges_.find({group, position.term});
    is_committed |= own != committed_ranges_.end() && own->second.last >= position.index;
    is_replaced |= std::any_of(committed_ranges_.upper_bound({group, position.term}),
                               committed_ranges_.upper_bound({group, UINT64_MAX}),
                               [&](const auto& later) { return later.second.first <= position.index; });
  }
  // Both hold for an entry of a history that the group has abandoned.
  if (is_committed == is_replaced) return Verdict::kUnproven;
  return is_committed ? Verdict::kCommitted : Verdict::kDiscarded;
}

}  // namespace kaskade
