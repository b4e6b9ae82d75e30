#pragma once

#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/layout.h"
#include "kaskade/changes.h"

namespace kaskade {

// Returns the S3 record of a native object under gateway::kObjectPrefix, if it has one.
std::optional<gateway::ObjectRecord> DecodeS3Record(const ObjectInfo& info);
// False for a placeholder, such as that of a delete marker.
bool IsVisibleS3Object(const ObjectInfo& info);

// A bucket that is created again has other native keys, whose changes are in no order with those of its predecessor.
// Output without the bucket's ID must not end with the predecessor's delete of a name that exists again.
// So such a delete is deferred until a read has shown that no other bucket of its name has the key.
class RecreatedBuckets {
 public:
  // What is stored with the cursor.
  struct State {
    std::vector<gateway::BucketIdentity> buckets;  // A put in each was shown, and it may still exist.
    std::vector<std::string> deferred_keys;        // Native keys.
  };

  RecreatedBuckets(Client& client, const State& state);

  // Removes from `changes` each delete whose key may exist in another bucket of the same name.
  void DeferDeletes(std::vector<Change>& changes);
  // Handles the finished reads and starts further ones, without blocking. Adds each deferred delete that no bucket
  // supersedes to `changes`. Returns the error of a read, if one has failed; that read is repeated.
  Status PollReads(std::vector<Change>& changes);
  bool IsIdle() const { return deferred_deletes_.empty() && bucket_reads_.empty(); }
  // If true, the caller must wait before it passes further changes.
  bool IsFull() const;
  State GetState() const;

 private:
  using Name = std::pair<std::string, std::string>;  // Of a bucket, and an S3 key.
  using HeadFuture = std::future<Result<ObjectInfo>>;

  struct BucketRead {
    std::set<std::string> earlier_ids;  // They had puts before the read, so all but the record's are deleted.
    HeadFuture record;
  };

  HeadFuture StartHead(const std::string& key);
  void AddBucket(const gateway::BucketIdentity& bucket);
  void DeferDelete(const std::string& native_key);
  // Removes the IDs of deleted buckets, so that the deletes in the current one need no reads.
  void PollBucketReads();
  void StartKeyReads();

  Client& client_;
  std::map<std::string, std::set<std::string>> bucket_ids_;  // By name.
  std::map<std::string, BucketRead> bucket_reads_;           // By name.
  std::map<Name, std::string> deferred_deletes_;             // The values are bucket IDs.
  std::map<Name, std::vector<HeadFuture>> key_reads_;        // For some of `deferred_deletes_`.
  Name last_read_name_;
};

}  // namespace kaskade
