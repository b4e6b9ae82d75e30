#include "objects/records/result_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace kaskade {

ResultTable::ResultTable(uint64_t horizon_unix_us, const std::vector<RequestResult>& results)
    : horizon_unix_us_(horizon_unix_us), newest_issued_unix_us_(horizon_unix_us) {
  for (const RequestResult& result : results) {
    if (!IsTermEnd(result)) Add(result);
  }
}

void ResultTable::Add(const RequestResult& result) {
  results_.push_back(result);
  newest_issued_unix_us_ = std::max(newest_issued_unix_us_, result.issued_unix_us);
  horizons_unix_us_.push_back(newest_issued_unix_us_);
}

size_t ResultTable::ExtendCount(size_t count, uint64_t period_us, uint64_t now_unix_us) const {
  for (const size_t max_count = 8 * count; period_us != 0 && count < std::min(max_count, results_.size()); count *= 2) {
    // A single timestamp may be that of a clock which is behind or ahead, and is 0 for the release of a blob.
    const uint64_t newest_unix_us = std::min(results_.back().issued_unix_us, now_unix_us);
    if (horizons_unix_us_[results_.size() - count] + period_us <= newest_unix_us) break;
  }
  return count;
}

bool ResultTable::Trim(size_t max_count, uint64_t oldest_unix_us, std::vector<LogPosition>& term_ends) {
  const size_t initial_count = results_.size();
  while (results_.size() > 1 && (results_.size() > max_count || results_.front().issued_unix_us < oldest_unix_us)) {
    const RequestResult& oldest = results_.front();
    // A horizon of 0 means that no result was dropped, and the release of a blob has no timestamp.
    const uint64_t min_horizon_unix_us = KASKADE_PLANTED_BUG("release_leaves_result_horizon") ? 0 : 1;
    horizon_unix_us_ = std::max({horizon_unix_us_, oldest.issued_unix_us, min_horizon_unix_us});
    if (indexes_) {
      const auto found = indexes_->find(oldest.request);
      if (found != indexes_->end() && found->second == oldest.position.index) indexes_->erase(found);
    }
    if (oldest.position.term != results_[1].position.term) term_ends.push_back(oldest.position);
    results_.pop_front();
    horizons_unix_us_.pop_front();
  }
  return results_.size() != initial_count;
}

void ResultTable::EnableLookup() {
  indexes_.emplace().reserve(results_.size());
  last_repeated_index_ = 0;
  for (const RequestResult& result : results_) Register(result.request, result.position.index, result.result);
}

void ResultTable::Register(RequestId request, LogIndex index, StatusCode result) {
  const auto [found, inserted] = indexes_->try_emplace(request, index);
  if (inserted) return;
  if (result != StatusCode::kCancelled) {
    found->second = index;
  } else if (!KASKADE_PLANTED_BUG("forget_second_blob_release")) {
    last_repeated_index_ = index;
  }
}

std::optional<LogIndex> ResultTable::FindIndex(RequestId request) const {
  const auto found = indexes_->find(request);
  if (found == indexes_->end()) return std::nullopt;
  return found->second;
}

const RequestResult& ResultTable::GetResult(LogIndex index) const {
  const auto found = std::partition_point(results_.begin(), results_.end(),
                                          [&](const RequestResult& result) { return result.position.index < index; });
  KASKADE_CHECK(found != results_.end() && found->position.index == index);
  return *found;
}

}  // namespace kaskade
