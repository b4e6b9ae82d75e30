#include "store/salvage/truncation_evidence.h"

#include <algorithm>
#include <utility>

namespace kaskade {

void TruncationEvidence::AddOperation(const JournalOperation& operation, Sequence sequence) {
  if (std::exchange(next_sequence_, sequence + 1) != sequence) {
    for (TermEvidence* term : std::exchange(open_terms_, {})) term->is_end_unknown = true;
  }
  GroupEvidence& group = groups_[operation.group];
  // A snapshot drops the tail, and no operation says where that began.
  if (operation.kind == OperationKind::kInstallSnapshot && open_terms_.erase(group.latest_term) != 0) {
    group.latest_term->is_end_unknown = true;
  }
  if (operation.kind != OperationKind::kAppend && operation.kind != OperationKind::kSetRecord) return;
  const LogPosition position = RecordView::ParseTrusted(operation.data).position;
  TermEvidence& term = group.terms[position.term];
  // An even later term may bring a truncated entry back.
  if (term.first_truncated_index <= position.index) term.first_truncated_index = position.index + 1;
  const bool is_append = operation.kind == OperationKind::kAppend;
  if (is_append) term.last_index = position.index;
  if (is_append && open_terms_.contains(&term)) return;
  // An append drops the entries of any other term. A record is committed, so no earlier term's entry follows it.
  for (auto& [id, other] : group.terms) {
    if (!is_append && id >= position.term) break;
    if (&other == &term || other.last_index < position.index) continue;
    other.first_truncated_index = std::min(other.first_truncated_index, position.index);
  }
  if (!is_append) return;
  open_terms_.erase(std::exchange(group.latest_term, &term));
  open_terms_.insert(&term);
  term.is_end_unknown = false;
}

void TruncationEvidence::MarkTruncated(GroupId group, LogPosition position, bool is_proven) {
  TermEvidence& term = groups_[group].terms[position.term];
  term.truncated_indexes.insert(position.index);
  if (is_proven) term.first_truncated_index = std::min(term.first_truncated_index, position.index);
}

bool TruncationEvidence::IsTruncated(GroupId group, LogPosition position) const {
  const TermEvidence* term = FindTerm(group, position.term);
  return term != nullptr &&
         (position.index >= term->first_truncated_index || term->truncated_indexes.contains(position.index));
}

bool TruncationEvidence::IsEndUnknown(GroupId group, Epoch term) const {
  const TermEvidence* evidence = FindTerm(group, term);
  return evidence != nullptr && evidence->is_end_unknown;
}

const TruncationEvidence::TermEvidence* TruncationEvidence::FindTerm(GroupId group, Epoch term) const {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return nullptr;
  const auto evidence = found->second.terms.find(term);
  return evidence != found->second.terms.end() ? &evidence->second : nullptr;
}

}  // namespace kaskade
