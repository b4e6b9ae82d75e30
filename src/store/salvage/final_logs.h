#pragma once

#include <map>

#include "store/journal/journal_format.h"

namespace kaskade {

// Rule S: the entries that the logs still held when the journal ended, as far as its last gapless part shows.
class FinalLogs {
 public:
  // The journal ends with the operation `last_sequence`.
  explicit FinalLogs(Sequence last_sequence = 0) : last_sequence_(last_sequence) {}

  // Takes the intact operations in the journal's order.
  void AddOperation(const JournalOperation& operation, Sequence sequence);
  bool Contains(GroupId group, LogPosition position) const;

 private:
  struct Log {
    std::map<LogIndex, Epoch> terms;  // By their first index.
    LogIndex last_index = 0;
  };

  Sequence last_sequence_;
  Sequence added_sequence_ = 0;
  std::map<GroupId, Log> logs_;
};

}  // namespace kaskade
