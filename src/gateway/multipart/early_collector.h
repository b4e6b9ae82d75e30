#pragma once

#include <atomic>

#include "client/feed/feed_source.h"
#include "gateway/buckets/sweep_cursor.h"

namespace kaskade::gateway {

inline constexpr std::string_view kEarlyCollectionKey = ".s3/collection";

// Collects all garbage without the reader grace period while the nodes refuse puts. Every gateway has one. They take
// turns, but running several at once is safe. Not thread-safe.
class EarlyCollector {
 public:
  static constexpr Duration kInterval = 2s;  // Between the calls of RunPassIfDue.

  // `refusal_count` counts this gateway's requests that have failed for lack of space.
  EarlyCollector(Storage& storage, FeedSource& feed, const std::atomic<uint64_t>& refusal_count)
      : storage_(storage), feed_(feed), refusal_count_(refusal_count) {}

  // Sends no request unless this gateway has met a refusal in the last minute, or its map has a full group. Throws
  // S3Error.
  Task<> RunPassIfDue();

 private:
  Task<bool> IsSpaceNeeded();
  // Returns false if another gateway has taken the turn.
  Task<bool> TakeTurn(std::string cursor);

  Storage& storage_;
  FeedSource& feed_;
  const std::atomic<uint64_t>& refusal_count_;
  uint64_t seen_refusal_count_ = 0;
  TimePoint shortage_end_time_ = TimePoint::min();
  SweepCursor cursor_{storage_, kEarlyCollectionKey, kInterval};
};

}  // namespace kaskade::gateway
