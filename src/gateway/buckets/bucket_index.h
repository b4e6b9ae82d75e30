#pragma once

#include <array>
#include <exception>
#include <memory>
#include <set>

#include "gateway/layout.h"
#include "gateway/runtime/wait_list.h"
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

  // The changes that one update of a replica applies.
  struct UpdateRound {
    explicit UpdateRound(Executor& executor) : waiters(executor) {}

    Change change;
    WaitList waiters;
    std::exception_ptr failure;
    bool has_ended = false;
  };

  // An update holds several copies of the index, so one runs at a time, and the next takes all changes that wait.
  struct UpdateQueue {
    std::shared_ptr<UpdateRound> next_round;
    bool is_running = false;
  };

  Task<> MergeReplica(size_t replica, std::shared_ptr<ReadResult> result);
  Task<> QueueChange(size_t replica, std::shared_ptr<const Change> change);
  Task<> RunUpdateRounds(size_t replica);
  Task<> UpdateReplica(size_t replica, const Change& change);

  Storage& storage_;
  std::array<UpdateQueue, kReplicaCount> update_queues_;
};

}  // namespace kaskade::gateway
