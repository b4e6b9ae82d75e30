#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/layout.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

struct Bucket : BucketIdentity {
  BucketRecord record;
  Version version;
  uint64_t read_unix_us = 0;  // When the read that returned this state started.
};

// Creates, deletes and caches buckets. Not thread-safe. Throws S3Error.
//
// A deletion flags the bucket's record, lists the bucket, and deletes the record only if it is unchanged. A writer
// writes its object, reads the record, and clears the flag. So either the deletion sees the object or the writer sees
// the deletion, with no lock and no clock (journal/s3-buckets.md).
class BucketCatalog {
 public:
  explicit BucketCatalog(Storage& storage) : storage_(storage) {}

  // Returns false if the bucket exists.
  Task<bool> Create(std::string name, std::string location);
  Task<> Delete(std::string name);

  // Reads the record linearizably. Concurrent calls share reads: one is in flight for each bucket.
  Task<std::optional<Bucket>> Find(std::string name);
  // Like Find, but throws NoSuchBucket.
  Task<Bucket> GetCurrent(std::string name);
  // Like GetCurrent, but the bucket may have been deleted. The caller must validate its result with Retain.
  Task<Bucket> GetCached(std::string name);

  // Returns whether `bucket` still exists. If so, it will exist as long as any object that was in it before this call.
  Task<bool> Retain(const BucketIdentity& bucket);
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
    std::vector<Waiter*> waiters;  // For the next read: the one in flight started before their calls.
  };

  Task<> ServeWaiters(std::string name, Entry& entry);
  Task<std::optional<Version>> SetDeleting(const Bucket& bucket, bool deleting);
  Task<bool> HasObjects(const BucketIdentity& bucket);

  Storage& storage_;
  std::map<std::string, Entry> entries_;
};

[[noreturn]] void ThrowNoSuchBucket(std::string_view name);
[[noreturn]] void ThrowTooManyConflicts();

}  // namespace kaskade::gateway
