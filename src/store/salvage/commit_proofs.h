#pragma once

#include <map>
#include <span>

#include "store/journal/journal_format.h"

namespace kaskade {

// Rule S: what the remains of a store prove about the entries of its logs. A committed position proves the earlier
// entries of its term, since one primary has appended them all.
class CommitProofs {
 public:
  enum class Verdict : uint8_t {
    kCommitted,
    kUnproven,
    kDiscarded,  // A later term has committed another entry at its index or before.
  };

  // These take the operations, and the applied state, in any order.
  void AddOperation(const JournalOperation& operation);
  void AddSnapshot(GroupId group, const GroupSnapshot& snapshot);

  // `groups` are a group and its ancestors, whose history it continues. Requires: `position.term` is not 0.
  Verdict JudgeEntry(std::span<const GroupId> groups, LogPosition position) const;

 private:
  struct IndexRange {
    LogIndex first = UINT64_MAX;
    LogIndex last = 0;
  };

  void AddPosition(GroupId group, LogPosition position);

  std::map<std::pair<GroupId, Epoch>, IndexRange> committed_ranges_;  // By group and term.
};

}  // namespace kaskade
