#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_records.h"
#include "gateway/objects/retained_versions.h"
#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {

// Creates, deletes, lists and caches buckets. Not thread-safe. Throws S3Error. It runs tasks in the background, so it
// must outlive the client.
//
// A deletion flags the bucket's primary record, revokes the copies, lists the bucket, and commits only if the record is
// unchanged. A writer writes its object, and then finds a copy or clears the flag. So either the deletion sees the
// object or the writer sees the deletion, with no lock and no clock (journal/s3-bucket-copies.md).
class BucketCatalog {
 public:
  // The threads of a gateway share `retained_versions`.
  explicit BucketCatalog(Storage& storage,
                         std::shared_ptr<RetainedVersions> retained_versions = std::make_shared<RetainedVersions>())
      : storage_(storage), records_(storage), retained_versions_(std::move(retained_versions)) {}

  BucketRecords& GetRecords() { return records_; }

  // Returns false if the bucket exists.
  Task<bool> Create(std::string name, std::string location);
  Task<> Delete(std::string name);
  // Returns the name of every bucket, and maybe of some that do not exist.
  Task<std::set<std::string>> ListNames();

  // Linearizable. Concurrent calls share lookups: one is in flight for each bucket.
  Task<std::optional<Bucket>> Find(std::string name);
  // Like Find, but throws NoSuchBucket.
  Task<Bucket> GetCurrent(std::string name);
  // Like GetCurrent, but the bucket may have been deleted. The caller must validate its result with Retain.
  Task<Bucket> GetCached(std::string name);

  // Returns whether `bucket` still exists, and leaves a running deletion alone.
  Task<bool> Exists(const BucketIdentity& bucket);
  // Returns whether `bucket` still exists. If so, it will exist as long as any object that was in it before this call.
  // It cancels a running deletion, so only a caller that has seen or written an object may use it.
  Task<bool> Retain(const BucketIdentity& bucket);
  // Retain, after the caller read `version` of `key`. Sends no request if an earlier read or write covers that version.
  Task<bool> RetainAfterRead(const BucketIdentity& bucket, std::string key, Version version);
  // Retain, after the caller wrote `version` of `key`. Returns false, and removes that version, if the bucket was
  // deleted before the write. Every failure is an InternalError.
  Task<bool> RetainAfterWrite(const BucketIdentity& bucket, std::string key, Version version);

 private:
  struct Waiter {
    std::coroutine_handle<> coroutine;
    std::optional<Bucket> bucket;
    std::exception_ptr exception;
  };

  struct Entry {
    std::optional<Bucket> bucket;
    bool reading = false;
    // For the next lookup: the one in flight started before their calls. A cancelled one has no `coroutine`.
    std::vector<std::shared_ptr<Waiter>> waiters;
    std::shared_ptr<BucketRecords::LookupState> lookup_state = std::make_shared<BucketRecords::LookupState>();
  };

  Task<> ServeWaiters(std::string name, Entry& entry);
  Task<bool> HasObjects(const BucketIdentity& bucket);
  Task<> RemoveDeletedBucket(BucketIdentity bucket);

  Storage& storage_;
  BucketRecords records_;
  std::map<std::string, Entry> entries_;
  const std::shared_ptr<RetainedVersions> retained_versions_;
};

[[noreturn]] void ThrowNoSuchBucket(std::string_view name);

}  // namespace kaskade::gateway
