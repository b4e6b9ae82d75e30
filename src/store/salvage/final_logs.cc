#include "store/salvage/final_logs.h"

#include <utility>

#include "map/group_tree.h"

namespace kaskade {

void FinalLogs::AddOperation(const JournalOperation& operation, Sequence sequence) {
  if (sequence > last_sequence_) return;
  // A lost operation may have dropped any entry.
  if (std::exchange(added_sequence_, sequence) + 1 != sequence) logs_.clear();
  if (operation.kind == OperationKind::kAppend) {
    const LogPosition position = RecordView::ParseTrusted(operation.data).position;
    Log& log = logs_[operation.group];
    log.terms.erase(log.terms.lower_bound(position.index), log.terms.end());
    if (log.terms.empty() || log.terms.rbegin()->second != position.term) log.terms[position.index] = position.term;
    log.last_index = position.index;
  } else if (operation.kind == OperationKind::kFork) {
    const auto parent = logs_.extract(operation.group);
    for (const GroupId child : GroupTree{operation.root_count}.GetChildren(operation.group))
      logs_[child] = parent ? parent.mapped() : Log();
  } else if (operation.kind == OperationKind::kInstallSnapshot || operation.kind == OperationKind::kDeleteGroup ||
             operation.kind == OperationKind::kTruncateTail) {
    logs_.erase(operation.group);
  }
}

bool FinalLogs::Contains(GroupId group, LogPosition position) const {
  const auto log = logs_.find(group);
  if (added_sequence_ != last_sequence_ || log == logs_.end() || position.index > log->second.last_index) return false;
  const auto next_term = log->second.terms.upper_bound(position.index);
  return next_term != log->second.terms.begin() && std::prev(next_term)->second == position.term;
}

}  // namespace kaskade
