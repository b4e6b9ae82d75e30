#pragma once

#include <map>
#include <memory>
#include <set>

#include "gateway/layout.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// A superset of the buckets that exist, which is readable while some groups are unavailable; a native listing is not.
// It has 9 replicas. An update waits for 6 and a read for 4, so every read sees every finished addition. Not
// thread-safe. Throws S3Error.
class BucketIndex {
 public:
  static constexpr size_t kReplicaCount = 9;
  static constexpr size_t kReadQuorum = 4;

  struct Contents {
    bool operator==(const Contents&) const = default;

    bool complete = false;  // The buckets that were created without an index have been added.
    std::set<BucketIdentity> buckets;
  };

  struct Change {
    Contents added;
    std::set<BucketIdentity> removed;
  };

  explicit BucketIndex(Storage& storage) : storage_(storage) {}

  // The result is not `complete` unless enough replicas are. It is then the union of all of them.
  Task<Contents> Read(size_t quorum = kReadQuorum);
  Task<> Update(Change change);

 private:
  struct ReadResult {
    std::shared_ptr<RequestScope> scope = std::make_shared<RequestScope>();  // Of the reads of the replicas.
    Contents merged;
    size_t trusted_count = 0;  // Of the replicas that are complete and have not lost an update since.
  };

  Task<> MergeReplica(size_t replica, std::shared_ptr<ReadResult> result);
  Task<> UpdateReplica(size_t replica, std::shared_ptr<const Change> change);

  Storage& storage_;
  // Each write of a replica includes all of these, so concurrent updates on one thread take two rounds in all.
  std::map<uint64_t, std::shared_ptr<const Change>> running_changes_;
  uint64_t change_count_ = 0;
};

}  // namespace kaskade::gateway
