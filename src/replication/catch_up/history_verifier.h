#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/replica.h"

namespace kaskade {

// Rule C: checks the pages of one catch-up for signs that this copy has committed entries that the source's history
// lacks. It changes nothing.
class HistoryVerifier {
 public:
  enum class Verdict : uint8_t {
    kConsistent,  // So far.
    kUnproven,    // The pages cannot tell. A learner is then rebuilt, and a voter compares all its records.
    kDiverged,
  };

  explicit HistoryVerifier(Replica& replica);

  // The pages must start after this index.
  LogIndex start_index() const { return start_index_; }
  // A voter reads the records through this index only to compare them.
  LogIndex verify_only_index() const { return verify_only_index_; }

  // Whether the latest last page could not prove this log part of its history, so that all records must be compared.
  bool IsUnproven() const { return state_ == State::kUnproven; }

  // Call before any record of `page` is installed. Returns kUnproven only for a learner.
  Verdict VerifyPage(const CatchUpReply& page);
  // Call for each page that is installed. Remembers the records that `page` omits from its range of indexes.
  void CollectUnlistedRecords(const CatchUpReply& page);
  // Call after the last page. After kUnproven, the pages must start again after start_index(), which is then 0.
  Verdict FinishPass();
  // Call when the copy has given up its history.
  void Stop();

 private:
  enum class State : uint8_t {
    kCheckingTermEnds,
    kUnproven,  // The source's term ends do not reach back to the last request of this log.
    kStopped,
  };

  void RewindTo(LogIndex index);

  Replica& replica_;
  State state_ = State::kCheckingTermEnds;
  LogIndex start_index_ = replica_.log.commit_index();
  LogIndex verify_only_index_ = 0;
  std::optional<ObjectRecord> copied_record_;     // The newest of an earlier catch-up.
  std::vector<ObjectRecord> copied_term_ends_;    // Likewise the newest of each term.
  std::deque<ObjectReference> unlisted_records_;  // The newest ones, up to kMaxUnlistedRecords.
};

}  // namespace kaskade
