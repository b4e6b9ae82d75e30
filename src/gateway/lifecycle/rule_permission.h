#pragma once

#include <optional>
#include <string>

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/runtime/wait_list.h"

namespace kaskade::gateway {

// The permission to delete that one revision of a bucket's lifecycle rules gives. Not thread-safe. Throws S3Error.
//
// A change of the rules raises the bucket's rule fence in every group after it has written them. Each write requires
// that the fence has not passed the value that was known before `revision` was last read, so no delay lets it apply
// after the change. A change cannot reach an unavailable group, so a write is also started, and kept running, only
// while recent reads find `revision`.
class RulePermission {
 public:
  // `max_read_age` limits how long a read of the rules is reused.
  RulePermission(Storage& storage, BucketCatalog& buckets, BucketIdentity bucket, std::string revision,
                 Duration max_read_age)
      : storage_(storage),
        fences_(buckets.GetRuleFences()),
        bucket_(std::move(bucket)),
        revision_(std::move(revision)),
        max_read_age_(max_read_age) {}

  // Call after each change of the rules of `bucket_name`. It does not wait for an unavailable group.
  static Task<> RevokeEarlierRevisions(Storage& storage, BucketCatalog& buckets, std::string bucket_name);

  // Returns whether the bucket still has the revision. Concurrent calls share a read, and its failure.
  Task<bool> IsCurrent();
  // Calls `write`, which writes keys with `hash` and returns a task that owns its arguments, with `batch` and a further
  // condition. The result is empty if the bucket no longer has the revision.
  Task<WriteResult> Write(uint64_t hash, Batch batch, const BucketCatalog::WriteFunction& write);
  // Write for Storage::DeleteBatch.
  Task<WriteResult> Delete(std::string key, Batch batch);

 private:
  // Cancels `write`, and returns an empty result, once IsCurrent is false.
  Task<WriteResult> RunWhileCurrent(Task<WriteResult> write);

  Storage& storage_;
  BucketFences& fences_;
  const BucketIdentity bucket_;
  const std::string revision_;
  const Duration max_read_age_;
  std::optional<bool> is_current_;          // As of the latest read; nothing if that failed.
  TimePoint read_time_ = TimePoint::min();  // When it began.
  FenceValue fence_;                        // The known value at that time.
  bool is_reading_ = false;
  WaitList waiters_{storage_.GetExecutor()};
};

}  // namespace kaskade::gateway
