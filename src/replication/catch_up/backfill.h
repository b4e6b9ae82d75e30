#pragma once

#include <optional>

#include "replication/catch_up/page_reader.h"
#include "replication/replica.h"

namespace kaskade {

// Rule C: copies the records that a log-only copy lacks, beside the log and from any member that has them. Its progress
// is in Replica::log_only, so it continues in every term and after a restart. Requires: Replica::IsLogOnly.
class Backfill {
 public:
  explicit Backfill(Replica& replica) : replica_(replica) {}

  void HandleReply(const CatchUpReply& page);
  // It pauses while the copy `is_catching_up`. The call that completes the copy must be the last.
  TimePoint Poll(bool is_catching_up);

  // Whether a source has recently supplied a page, so that the copy will probably complete.
  bool IsProgressing() const;

 private:
  bool HasSpace() const;
  bool InstallPage(const CatchUpReply& page);
  // Erases a bounded number of the former copy's records that `page`, which ends at `page_end`, does not list. Returns
  // the index through which none remains.
  LogIndex EraseReplacedRecords(const CatchUpReply& page, LogIndex page_end);
  bool IsUsable(const CatchUpReply& page) const;
  // Creates `reader_` for the next source in turn, if there is a live one.
  void ChooseSource();

  Replica& replica_;
  std::optional<PageReader> reader_;
  Term reader_term_;
  size_t source_turn_ = 0;
  int failure_count_ = 0;  // The timeouts of `reader_` since its last page. An unusable page exhausts it.
  TimePoint next_request_time_;
  TimePoint progress_time_ = replica_.now();
};

}  // namespace kaskade
