#include "gateway/bucket_catalog.h"

#include "base/clock.h"
#include "base/random.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxCachedBuckets = 10'000;
// While requests for one bucket overlap, reads of its record start at least this far apart (journal/s3-speed.md).
constexpr Duration kMinReadInterval = 1ms;

std::string GetBucketKey(std::string_view name) { return fmt::format("{}{}", kBucketPrefix, name); }

}  // namespace

void ThrowNoSuchBucket(std::string_view name) { throw S3Error(kNoSuchBucket, "The bucket '{}' does not exist.", name); }

void ThrowTooManyConflicts() {
  throw S3Error(kSlowDown, "Concurrent writes interrupted the request {} times.", kMaxAttempts);
}

Task<bool> BucketCatalog::Create(std::string name, std::string location) {
  const BucketRecord record{GenerateRandomHex(8), ReadSystemClock().unix_us, std::move(location)};
  const auto version =
      co_await storage_.Put(GetBucketKey(name), Bytes(), EncodeRecord(record), RequireVersion(std::nullopt));
  co_return version.has_value();
}

Task<> BucketCatalog::Delete(std::string name) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const Bucket bucket = co_await GetCurrent(name);
    std::optional<Version> flagged_version = bucket.version;
    if (!bucket.record.deleting) flagged_version = co_await SetDeleting(bucket, true);
    if (!flagged_version) continue;
    // The flag may stay: it stops nothing, and the next write clears it.
    const bool has_objects = co_await HasObjects(bucket);
    if (has_objects) throw S3Error(kBucketNotEmpty, "The bucket '{}' is not empty.", name);
    const bool deleted = co_await storage_.Delete(GetBucketKey(name), RequireVersion(flagged_version));
    if (deleted) co_return;
  }
  ThrowTooManyConflicts();
}

Task<bool> BucketCatalog::HasObjects(const BucketIdentity& bucket) {
  std::string start_after;
  while (true) {
    const ListPage page = co_await storage_.List(bucket.GetObjectKey(""), start_after, 16);
    for (const ObjectInfo& info : page.objects) {
      if (!DecodeRecord<ObjectRecord>(info).placeholder) co_return true;
      start_after = info.key;
    }
    if (!page.truncated) co_return false;
  }
}

Task<std::optional<Version>> BucketCatalog::SetDeleting(const Bucket& bucket, bool deleting) {
  BucketRecord record = bucket.record;
  record.deleting = deleting;
  return storage_.Put(GetBucketKey(bucket.name), Bytes(), EncodeRecord(record), RequireVersion(bucket.version));
}

Task<std::optional<Bucket>> BucketCatalog::Find(std::string name) {
  if (!IsValidBucketName(name)) co_return std::nullopt;
  if (entries_.size() > kMaxCachedBuckets) {
    std::erase_if(entries_, [](const auto& item) { return !item.second.reading; });
  }
  Waiter waiter;
  Suspension read([&](std::coroutine_handle<> coroutine) {
    waiter.coroutine = coroutine;
    Entry& entry = entries_[name];
    entry.waiters.push_back(&waiter);
    if (!std::exchange(entry.reading, true)) StartDetached(ServeWaiters(name, entry));
  });
  co_await read;
  if (waiter.exception) std::rethrow_exception(waiter.exception);
  co_return std::move(waiter.bucket);
}

Task<> BucketCatalog::ServeWaiters(std::string name, Entry& entry) {
  while (!entry.waiters.empty()) {
    const std::vector<Waiter*> waiters = std::exchange(entry.waiters, {});
    const Clock start = ReadSystemClock();
    std::exception_ptr exception;
    try {
      const std::optional<ObjectInfo> info = co_await storage_.Head(GetBucketKey(name));
      entry.bucket.reset();
      if (info) {
        const auto record = DecodeRecord<BucketRecord>(*info);
        entry.bucket = Bucket{{name, record.id}, record, info->version, start.unix_us};
      }
    } catch (...) {
      exception = std::current_exception();
    }
    for (Waiter* waiter : waiters) {
      waiter->bucket = entry.bucket;
      waiter->exception = exception;
      storage_.GetExecutor().Post(waiter->coroutine);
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

Task<bool> BucketCatalog::Retain(const BucketIdentity& bucket) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const std::optional<Bucket> current = co_await Find(bucket.name);
    if (!current || current->id != bucket.id) co_return false;
    if (!current->record.deleting) co_return true;
    const std::optional<Version> version = co_await SetDeleting(*current, false);
    if (version) co_return true;
  }
  ThrowTooManyConflicts();
}

Task<bool> BucketCatalog::RetainAfterWrite(const BucketIdentity& bucket, std::string key, Version version) {
  try {
    const bool retained = co_await Retain(bucket);
    if (retained) co_return true;
    // If the version still exists, the deletion's listing missed it, so no reader was allowed to return it.
    const bool removed = co_await storage_.Delete(bucket.GetObjectKey(key), RequireVersion(version));
    if (removed) co_return false;
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The object was written, but its bucket could not be checked: {}", error.what());
  }
  throw S3Error(kInternalError, "The object was written while it and its bucket were deleted.");
}

}  // namespace kaskade::gateway
