#include "gateway/buckets/bucket_catalog.h"

#include "gateway/legacy/open_upload_converter.h"
#include "gateway/runtime/task_group.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxCachedBuckets = 10'000;
// While requests for one bucket overlap, its lookups start at least this far apart (journal/s3-speed.md).
constexpr Duration kMinReadInterval = 1ms;
constexpr std::array kBucketRecordPrefixes = {kBucketPrefix, kBucketCopyPrefix};
// How long a request waits for a step that it can do without.
constexpr Duration kOptionalStepTimeout = 500ms;

}  // namespace

void ThrowNoSuchBucket(std::string_view name) { throw S3Error(kNoSuchBucket, "The bucket '{}' does not exist.", name); }

Task<bool> BucketCatalog::Create(std::string name, std::string location) {
  Executor& executor = storage_.GetExecutor();
  const BucketRecord record{executor.GenerateRandomHex(8), executor.ReadClock().unix_us, std::move(location)};
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    const std::optional<Bucket> existing = co_await Find(name);
    if (existing) co_return false;
    co_await records_.FinishDeletion(name);
    Bucket bucket{{name, record.id}, record, std::nullopt, BucketState::kCreating};
    bucket.version = co_await records_.WritePrimary(bucket);
    if (!bucket.version) {
      const std::optional<Bucket> other = co_await records_.ReadPrimary(name);
      if (other) co_await records_.FinishCreation(*other);
      continue;
    }
    try {
      co_await records_.FinishCreation(bucket);
      co_await records_.Publish(bucket);
    } catch (const S3Error& error) {
      throw S3Error(kInternalError, "The bucket may have been created, or may still be: {}", error.what());
    }
    co_return true;
  }
}

Task<> BucketCatalog::Delete(std::string name) {
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    std::optional<Bucket> bucket = co_await records_.ReadPrimary(name);
    // In state kCreating, the creation and the deletion take effect together.
    if (!bucket) ThrowNoSuchBucket(name);
    // Only an empty bucket loses its copies.
    bool has_objects = co_await HasObjects(*bucket);
    if (!has_objects) {
      if (!std::exchange(bucket->record.deleting, true)) bucket->version = co_await records_.WritePrimary(*bucket);
      if (!bucket->version) continue;
      co_await records_.RevokeCopies(name);
      has_objects = co_await HasObjects(*bucket);
    }
    if (has_objects) {
      const bool retained = co_await Retain(*bucket);
      if (retained) throw S3Error(kBucketNotEmpty, "The bucket '{}' is not empty.", name);
      continue;
    }
    const bool deleted = co_await records_.CommitDeletion(*bucket);
    if (!deleted) continue;
    co_return co_await RunOptionalTask(storage_, RemoveDeletedBucket(*bucket), kOptionalStepTimeout);
  }
}

Task<> BucketCatalog::RemoveDeletedBucket(BucketIdentity bucket) {
  co_await records_.FinishDeletion(bucket.name);
  BucketIndex::Change change;
  change.removed.insert(bucket);
  co_await records_.GetIndex().Update(change);
}

Task<bool> BucketCatalog::HasObjects(const BucketIdentity& bucket) {
  std::string start_after;
  while (true) {
    const ListPage page = co_await storage_.List(bucket.GetObjectKey(""), start_after, 16);
    for (const ObjectInfo& info : page.objects) {
      const std::optional<ObjectInfo> object = co_await legacy::ConfirmObject(storage_, info);
      if (object && !IsPlaceholder(*object)) co_return true;
      start_after = info.key;
    }
    if (!page.truncated) co_return false;
  }
}

// A complete index suffices. Otherwise it may have been lost or may lack old buckets, which a native listing has; but
// that needs every group, and lacks a bucket whose records were lost.
Task<std::set<std::string>> BucketCatalog::ListNames() {
  const BucketIndex::Contents index = co_await records_.GetIndex().Read();
  std::set<std::string> names;
  for (const BucketIdentity& bucket : index.buckets) names.insert(bucket.name);
  if (index.complete) co_return names;
  for (const std::string_view prefix : kBucketRecordPrefixes) {
    const std::vector<ObjectInfo> records = co_await storage_.ListAll(std::string(prefix));
    for (const ObjectInfo& info : records) names.insert(ExtractBucketName(info.key));
  }
  co_return names;
}

Task<std::optional<Bucket>> BucketCatalog::Find(std::string name) {
  if (!IsValidBucketName(name)) co_return std::nullopt;
  if (entries_.size() > kMaxCachedBuckets) {
    std::erase_if(entries_, [](const auto& item) { return !item.second.reading; });
  }
  const auto waiter = std::make_shared<Waiter>();
  Entry& entry = entries_[name];
  entry.waiters.push_back(waiter);
  if (!std::exchange(entry.reading, true)) StartDetached(ServeWaiters(name, entry));
  CancellableWait read(storage_.GetExecutor(), waiter->coroutine);
  co_await read;
  if (waiter->exception) std::rethrow_exception(waiter->exception);
  co_return std::move(waiter->bucket);
}

Task<> BucketCatalog::ServeWaiters(std::string name, Entry& entry) {
  while (!entry.waiters.empty()) {
    const std::vector<std::shared_ptr<Waiter>> waiters = std::exchange(entry.waiters, {});
    const Clock start = storage_.GetExecutor().ReadClock();
    std::exception_ptr exception;
    try {
      entry.bucket = co_await records_.Lookup(name, entry.lookup_state);
    } catch (...) {
      exception = std::current_exception();
    }
    for (const std::shared_ptr<Waiter>& waiter : waiters) {
      if (!waiter->coroutine) continue;
      waiter->bucket = entry.bucket;
      waiter->exception = exception;
      storage_.GetExecutor().Post(std::exchange(waiter->coroutine, nullptr));
    }
    if (waiters.size() + entry.waiters.size() > 1) co_await storage_.SleepUntil(start.now + kMinReadInterval);
  }
  entry.reading = false;
  if (!entry.bucket) entries_.erase(name);
}

Task<Bucket> BucketCatalog::GetCurrent(std::string name) {
  std::optional<Bucket> bucket = co_await Find(name);
  if (!bucket) ThrowNoSuchBucket(name);
  co_return std::move(*bucket);
}

Task<Bucket> BucketCatalog::GetCached(std::string name) {
  if (const auto entry = entries_.find(name); entry != entries_.end()) {
    if (const std::optional<Bucket>& bucket = entry->second.bucket) co_return *bucket;
  }
  co_return co_await GetCurrent(std::move(name));
}

Task<bool> BucketCatalog::Exists(const BucketIdentity& bucket) {
  const std::optional<Bucket> current = co_await Find(bucket.name);
  co_return current && current->id == bucket.id;
}

Task<bool> BucketCatalog::Retain(const BucketIdentity& bucket) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    std::optional<Bucket> current = co_await Find(bucket.name);
    if (!current || current->id != bucket.id) co_return false;
    if (!std::exchange(current->record.deleting, false)) co_return true;
    const std::optional<Version> version = co_await records_.WritePrimary(*current);
    if (!version) continue;
    co_await RunOptionalTask(storage_, records_.Publish(bucket), kOptionalStepTimeout);
    co_return true;
  }
  ThrowTooManyConflicts();
}

Task<bool> BucketCatalog::RetainAfterRead(const BucketIdentity& bucket, std::string key, Version version) {
  const KeyLocation location = co_await storage_.Locate(bucket.GetObjectKey(key));
  if (retained_versions_->Covers(bucket.id, location.group, version)) co_return true;
  const bool retained = co_await Retain(bucket);
  if (retained) retained_versions_->Add(bucket.id, location.group, version);
  co_return retained;
}

Task<bool> BucketCatalog::RetainAfterWrite(const BucketIdentity& bucket, std::string key, Version version) {
  try {
    const bool retained = co_await Retain(bucket);
    if (retained) {
      const KeyLocation location = co_await storage_.Locate(bucket.GetObjectKey(key));
      retained_versions_->Add(bucket.id, location.group, version);
      co_return true;
    }
    // If the version still exists, the deletion's listing missed it, so no reader was allowed to return it.
    const bool removed = co_await storage_.Delete(bucket.GetObjectKey(key), RequireVersion(version));
    if (removed) co_return false;
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The object was written, but its bucket could not be checked: {}", error.what());
  }
  throw S3Error(kInternalError, "The object was written while it and its bucket were deleted.");
}

}  // namespace kaskade::gateway
