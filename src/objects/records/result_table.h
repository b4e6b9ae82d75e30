#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "base/records.h"

namespace kaskade {

// Whether `result`, which is part of a snapshot, only holds a position of consensus/term_ends.h.
inline bool IsTermEnd(const RequestResult& result) { return result.request == RequestId(); }

// Rule D: the outcomes of a group's recent committed requests. It holds every one that was issued after the horizon.
class ResultTable {
 public:
  ResultTable() = default;
  // Omits the term ends among `results`.
  ResultTable(uint64_t horizon_unix_us, const std::vector<RequestResult>& results);

  void Add(const RequestResult& result);

  // Doubles `count`, up to 3 times, until a Trim to that count leaves the horizon at least `period_us` before both the
  // newest result and `now_unix_us`.
  size_t ExtendCount(size_t count, uint64_t period_us, uint64_t now_unix_us) const;
  // Drops the oldest results while there are more than `max_count`, or they were issued before `oldest_unix_us`. Always
  // keeps the newest. Returns whether it dropped any, and adds each that was the last of its term to `term_ends`.
  bool Trim(size_t max_count, uint64_t oldest_unix_us, std::vector<LogPosition>& term_ends);

  // Only a primary looks requests up, so only it pays for the hash table. While the table is enabled, Register must be
  // called for each request that enters the log. A request's newest own entry stands for it, and otherwise the
  // first release of its blob.
  void EnableLookup();
  void DisableLookup() { indexes_.reset(); }
  void Register(RequestId request, LogIndex index, StatusCode result);
  std::optional<LogIndex> FindIndex(RequestId request) const;
  // Loads what FindIndex will access into the CPU's cache, by a lookup that nothing waits for.
  void PrefetchIndex(RequestId request) const {
    if (indexes_) asm volatile("" : : "r"(indexes_->contains(request)));
  }
  // Requires: `index` is committed and was returned by FindIndex.
  const RequestResult& GetResult(LogIndex index) const;

  const std::deque<RequestResult>& results() const { return results_; }
  uint64_t horizon_unix_us() const { return horizon_unix_us_; }
  uint64_t newest_issued_unix_us() const { return newest_issued_unix_us_; }
  // Results at or below the returned index may have been dropped.
  LogIndex GetTrimmedIndex() const { return results_.empty() ? 0 : results_.front().position.index - 1; }

  // FindIndex may not know, now or later, of a refusal at or below the returned index.
  LogIndex GetUntrackedIndex() const { return std::max(GetTrimmedIndex(), last_repeated_index_); }

 private:
  std::deque<RequestResult> results_;
  std::deque<uint64_t> horizons_unix_us_;  // For each of `results_`, the horizon once it is dropped.
  std::optional<boost::unordered_flat_map<RequestId, LogIndex>> indexes_;
  LogIndex last_repeated_index_ = 0;  // Of the newest entry whose request ID an earlier entry stands for.
  uint64_t horizon_unix_us_ = 0;
  uint64_t newest_issued_unix_us_ = 0;
};

}  // namespace kaskade
