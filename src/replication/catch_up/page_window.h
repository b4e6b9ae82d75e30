#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "wire/group_messages.h"

namespace kaskade {

// How many pages a catch-up requests at once, so that it outruns the writes of its group. A round is one request with
// its pages.
class PageWindow {
 public:
  uint32_t page_count() const { return page_count_; }

  // Call with the final `page` of a round. A round that is not `is_timely` shows a link or disk that is already busy.
  void EndRound(const CatchUpReply& page, bool is_timely) {
    const LogIndex applied_index = page.snapshot.applied.index;
    const uint64_t write_count = applied_index - std::min(applied_index_.value_or(applied_index), applied_index);
    const uint64_t needed_count = kRecordsPerWrite * write_count / std::max<size_t>(page.records.size(), 1);
    const uint32_t max_count = std::clamp(is_timely ? 2 * page_count_ : page_count_ / 2, 1U, kMaxSeriesPageCount);
    page_count_ = page.is_last ? 1 : static_cast<uint32_t>(std::clamp<uint64_t>(needed_count, 1, max_count));
    applied_index_ = applied_index;
  }

 private:
  static constexpr uint64_t kRecordsPerWrite = 3;

  uint32_t page_count_ = 1;
  std::optional<LogIndex> applied_index_;  // Of the source, at the end of the previous round.
};

}  // namespace kaskade
