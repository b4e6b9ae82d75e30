#pragma once

#include <map>
#include <span>
#include <vector>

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
  void AddPosition(GroupId group, LogPosition position);
  // Records that the requests after the last result of each term in `snapshot` are discarded. The results must be
  // those of a whole snapshot, which omit no term that has a committed request.
  void AddTermEnds(GroupId group, const GroupSnapshot& snapshot);

  // Keeps the newest `count` terms of `group`.
  void LimitTermCount(GroupId group, size_t count);
  // Returns the first and the last known position of each term. AddPosition restores the proofs from them.
  std::vector<std::pair<GroupId, LogPosition>> ListPositions() const;

  // `groups` are a group and its ancestors, whose history it continues. Requires: `position.term` is not 0.
  Verdict JudgeEntry(std::span<const GroupId> groups, LogPosition position) const;

 private:
  struct IndexRange {
    LogIndex first = UINT64_MAX;
    LogIndex last = 0;
  };

  std::map<std::pair<GroupId, Epoch>, IndexRange> committed_ranges_;  // By group and term.
};

}  // namespace kaskade
