#pragma once

#include <map>
#include <set>

#include "store/journal/journal_format.h"

namespace kaskade {

// What the remaining journal shows about the entries that a later term has truncated.
class TruncationEvidence {
 public:
  // Call it for the operations of the journal segments, in order.
  void AddOperation(const JournalOperation& operation, Sequence sequence);
  // Notes that the record at `position` has lost its index to another. With `is_proven`, the later entries of its term
  // are truncated too.
  void MarkTruncated(GroupId group, LogPosition position, bool is_proven);

  bool IsTruncated(GroupId group, LogPosition position) const;
  // Whether the journal lacks the operations that followed the last entry of `term`, and so may lack a truncation.
  bool IsEndUnknown(GroupId group, Epoch term) const;

 private:
  struct TermEvidence {
    LogIndex last_index = 0;  // Of its latest append.
    LogIndex first_truncated_index = UINT64_MAX;
    std::set<LogIndex> truncated_indexes;
    bool is_end_unknown = false;
  };
  struct GroupEvidence {
    std::map<Epoch, TermEvidence> terms;
    TermEvidence* latest_term = nullptr;  // Of the latest append.
  };

  const TermEvidence* FindTerm(GroupId group, Epoch term) const;

  std::map<GroupId, GroupEvidence> groups_;
  std::set<TermEvidence*> open_terms_;  // Each `latest_term` whose end is not unknown.
  Sequence next_sequence_ = 0;
};

}  // namespace kaskade
