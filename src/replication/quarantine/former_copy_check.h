#pragma once

#include <optional>

#include "replication/quarantine/drop_guard.h"

namespace kaskade {

// Rule Q for a copy that its node will delete. No catch-up compares such a copy with the group's history, so it
// asks the primary for a first page, and quarantines all that the page's term ends do not prove.
class FormerCopyCheck {
 public:
  explicit FormerCopyCheck(Replica& replica) : replica_(replica) {}

  // Asks for the page, unless it has arrived. The caller repeats this periodically.
  void RequestTermEnds();
  void HandleReply(const CatchUpReply& page);
  // Checks one page of records. Returns the next deadline.
  TimePoint Poll();

  bool IsDone() const { return is_done_; }

 private:
  Replica& replica_;
  uint64_t tag_ = 0;
  GroupSnapshot source_;
  std::optional<DropGuard> guard_;
  LogIndex cursor_ = 0;  // The records through it are secured.
  bool is_done_ = false;
};

}  // namespace kaskade
