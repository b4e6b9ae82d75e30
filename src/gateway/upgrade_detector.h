#pragma once

#include "gateway/buckets/bucket_index.h"

namespace kaskade::gateway {

// Tells whether a gateway of layout s3.v1 may be running. Such a gateway knows only the primary record of a bucket: it
// revokes no copy, updates no index, and fails on a record without kRecordName. So until the upgrade ends, that record
// is all that a bucket has. Not thread-safe. Throws S3Error.
class UpgradeDetector {
 public:
  UpgradeDetector(Storage& storage, BucketIndex& index) : storage_(storage), index_(index) {}

  // Returns whether kUpgradeKey exists. Before the first sweep of this layout, it writes that key if the cluster was
  // upgraded, or has a record of layout s3.v1. Sends no request once the upgrade has ended.
  Task<bool> IsUpgrading();
  // Whether IsUpgrading has returned true within the last second. Only a hint.
  bool WasUpgrading() const { return storage_.GetExecutor().ReadClock().now < hint_end_time_; }

 private:
  Task<bool> HasOldBucket();

  Storage& storage_;
  BucketIndex& index_;
  bool has_ended_ = false;
  TimePoint hint_end_time_ = TimePoint::min();
};

}  // namespace kaskade::gateway
