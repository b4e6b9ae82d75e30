#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_records.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

// Creates, deletes, lists and caches buckets. Not thread-safe. Throws S3Error. It runs tasks in the background, so it
// must outlive the client.
//
// A deletion flags the bucket's primary record, revokes the copies, raises the bucket's fence in every group, lists the
// bucket, and commits only if the record is unchanged. A write requires that the fence in its group has not passed the
// value that its gateway knew before it found a copy or cleared the flag. So either the deletion sees the object or the
// write fails, with no lock and no clock (journal/s3-bucket-fence.md).
class BucketCatalog {
 public:
  enum class WriteKind : bool { kPut, kDelete };
  using WriteFunction = std::function<Task<WriteResult>(Batch)>;

  explicit BucketCatalog(Storage& storage) : storage_(storage), records_(storage), fences_(storage) {}

  BucketRecords& GetRecords() { return records_; }
  // See RulePermission.
  BucketFences& GetRuleFences() { return rule_fences_; }

  // Returns false if the bucket exists.
  Task<bool> Create(std::string name, std::string location);
  Task<> Delete(std::string name);
  // Takes the steps of a deletion up to the fence, while writes wait. So every write without a version precedes every
  // write with one (journal/s3-versioning.md).
  Task<> EnableVersioning(std::string name);
  // Returns `bucket`, or the current one of its name if that had Versioning::kEnabling. It cancels a change that takes
  // too long, since its gateway may have failed.
  Task<Bucket> WaitForVersioning(Bucket bucket);
  // Returns the name of every bucket, and maybe of some that do not exist.
  Task<std::set<std::string>> ListNames();

  // Linearizable. Concurrent calls share lookups: one is in flight for each bucket.
  Task<std::optional<Bucket>> Find(std::string name);
  // Like Find, but throws NoSuchBucket.
  Task<Bucket> GetCurrent(std::string name);
  // The same, but while the fence in the group of the object `name` allows the cached bucket, it reads only that.
  Task<Bucket> GetCurrentForObject(const ObjectName& name);
  // Like GetCurrent, but the bucket may have been deleted. Only WriteBehindFence and ConfirmObject can rely on it.
  Task<Bucket> GetCached(std::string name);

  // Returns whether `bucket` still exists, and leaves a running deletion alone.
  Task<bool> Exists(const BucketIdentity& bucket);
  // Returns `bucket` if it still exists. It will then exist as long as any object that was in it before this call. It
  // cancels a running deletion, so only a caller that has seen an object or is about to write one may use it.
  Task<std::optional<Bucket>> Retain(const BucketIdentity& bucket);
  // Like Exists, but cancels a running deletion if the bucket has an object.
  Task<bool> RetainUnlessEmpty(const BucketIdentity& bucket);
  // Returns whether an object that was read from the group of `hash` is in an existing bucket. Sends no request unless
  // that group has lost data, and maybe its fence, since `bucket` was read. The other exception is an object that
  // `may_be_legacy`, which release 0.2.0 may just have written without a fence.
  Task<bool> ConfirmObject(const Bucket& bucket, uint64_t hash, bool may_be_legacy);
  // Call after a write in `bucket`, or a read that has found no record. Throws InternalError if a restore of the site
  // has undone the bucket or its versioning. Sends requests only if a new epoch has followed the bucket's lookup.
  Task<> ConfirmHistory(const Bucket& bucket);

  // Calls `write`, which writes `native_key`, with `batch` and further conditions, and again if only those have failed.
  // Returns the result, for which the bucket existed, or nothing if the write has no effect because the bucket was
  // deleted, or `bucket.versioning` is outdated.
  Task<std::optional<WriteResult>> WriteBehindFence(Bucket bucket, WriteKind kind, std::string native_key, Batch batch,
                                                    const WriteFunction& write);

 private:
  struct Waiter {
    std::coroutine_handle<> coroutine;
    std::optional<Bucket> bucket;
    std::exception_ptr exception;
  };

  struct Entry {
    std::optional<Bucket> bucket;
    TimePoint read_time;
    bool reading = false;
    // For the next lookup: the one in flight started before their calls. A cancelled one has no `coroutine`.
    std::vector<std::shared_ptr<Waiter>> waiters;
    std::shared_ptr<BucketRecords::LookupState> lookup_state = std::make_shared<BucketRecords::LookupState>();
  };

  Task<> ServeWaiters(std::string name, Entry& entry);
  // Returns null unless the cache has a recent record that was not flagged.
  const Bucket* FindCached(const std::string& name);
  Task<bool> MayHaveLostFence(const Bucket& bucket, uint64_t hash);
  Task<uint32_t> ReadReplyEpochCount();
  Task<bool> HasObjects(const BucketIdentity& bucket);
  Task<> RemoveDeletedBucket(BucketIdentity bucket);

  Storage& storage_;
  BucketRecords records_;
  BucketFences fences_;
  BucketFences rule_fences_{storage_, kRuleFenceNamePrefix};
  TimePoint first_lookup_time_ = kNever;
  std::map<std::string, Entry> entries_;
};

[[noreturn]] void ThrowNoSuchBucket(std::string_view name);

}  // namespace kaskade::gateway
