#pragma once

#include <chrono>
#include <map>
#include <string>

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/buckets/sweep_cursor.h"

namespace kaskade::gateway {

inline constexpr int kResultLifetimeDayCount = 30;

struct SweepOptions {
  // The time between the end of one pass and the start of the next.
  std::chrono::seconds interval = std::chrono::minutes(1);
  // An upload that is unfinished this long after its creation, or the last replacement of a part, is aborted.
  std::chrono::seconds upload_lifetime = std::chrono::hours(7 * 24);
  // The parts of a replaced or deleted object stay this long, for downloads in progress.
  std::chrono::seconds reader_grace_period = std::chrono::hours(1);
  // A completion can be repeated this long after the collection of its object's parts.
  Duration result_lifetime = std::chrono::days(kResultLifetimeDayCount);
};

// Repairs the records of buckets, and deletes the keys that deleted buckets have left. It skips the keys of all other
// buckets. Every gateway has one. They take turns through a shared cursor, but running several at once is safe. Not
// thread-safe. It runs tasks in the background, so it must outlive the client.
class BucketSweeper {
 public:
  BucketSweeper(Storage& storage, const SweepOptions& options)
      : storage_(storage), options_(options), buckets_(storage) {}

  // Continues the cluster's current pass to its end, once this sweeper has seen no gateway work on it for the interval.
  // Throws S3Error.
  Task<> RunPassIfDue();

 private:
  // Handles some keys at `prefix` after `cursor`. Returns the new cursor, or nothing at the end of the prefix.
  Task<std::optional<std::string>> SweepPage(std::string_view prefix, std::string cursor);
  // Whether the keys of `bucket` at `prefix` may be deleted now.
  Task<bool> IsGarbage(std::string_view prefix, const BucketIdentity& bucket);
  // Detects a deletion that left no tombstone, as in layout s3.v1. It ends uploads, but deletes no object.
  Task<bool> IsAbsentWithoutLoss(const BucketIdentity& bucket);
  Task<> DeleteKey(const ObjectInfo& info);

  Storage& storage_;
  const SweepOptions options_;
  BucketCatalog buckets_;
  SweepCursor cursor_{storage_, kSweepKey, options_.interval};
  // By ID, when this sweeper first saw that a bucket with remaining parts was deleted.
  std::map<std::string, TimePoint> deletion_seen_times_;
};

}  // namespace kaskade::gateway
