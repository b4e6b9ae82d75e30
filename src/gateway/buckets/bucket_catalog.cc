#include "gateway/buckets/bucket_catalog.h"

#include "base/instrumentation.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/runtime/task_group.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxCachedBuckets = 10'000;
// While requests for one bucket overlap, its lookups start at least this far apart (journal/s3-speed.md).
constexpr Duration kMinReadInterval = 1ms;
// No guarantee depends on this. It bounds the harm of a bucket that ends without a fence, as when all its records are
// lost.
constexpr Duration kMaxCacheAge = 10s;
// Gateways serve from cluster version 3, which refuses those of release 0.2.0. Their last writes, which ignore fences,
// are applied or dropped long before this time has passed.
constexpr Duration kMaxUnfencedWriteDelay = 5min;
constexpr std::array kBucketRecordPrefixes = {kBucketPrefix, kBucketCopyPrefix};
// How long a request waits for a step that it can do without.
constexpr Duration kOptionalStepTimeout = 500ms;
// How long a write waits for Versioning::kEnabling to end. No guarantee depends on this.
constexpr Duration kMaxEnablingWait = 10s;

// Whether `later` continues the history of `bucket`.
bool IsSameBucket(const Bucket& bucket, const Bucket& later) {
  return later.id == bucket.id && (later.IsVersioned() || !bucket.IsVersioned());
}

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
      if (bucket->versioning == Versioning::kEnabling) bucket->versioning = Versioning::kOff;
      if (!std::exchange(bucket->record.deleting, true)) bucket->version = co_await records_.WritePrimary(*bucket);
      if (!bucket->version) continue;
      if (KASKADE_PLANTED_BUG("s3_fence_precedes_revocation")) co_await fences_.Raise(name);
      co_await records_.RevokeCopies(name);
      if (!KASKADE_PLANTED_BUG("s3_fence_precedes_revocation")) co_await fences_.Raise(name);
      has_objects = co_await HasObjects(*bucket);
    }
    if (has_objects) {
      const std::optional<Bucket> retained = co_await Retain(*bucket);
      if (retained) throw S3Error(kBucketNotEmpty, "The bucket '{}' is not empty.", name);
      continue;
    }
    const bool deleted = co_await records_.CommitDeletion(*bucket);
    if (!deleted) continue;
    co_return co_await RunOptionalTask(storage_, RemoveDeletedBucket(*bucket), kOptionalStepTimeout);
  }
}

// Until the markers exist, a restart of the primary record's group can undo the enabling, and other gateways then copy
// and cache the record without it. So the steps are repeated unless that group has kept its lineage throughout.
Task<> BucketCatalog::EnableVersioning(std::string name) {
  bool has_raised_fence = false;
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    const KeyLocation location = co_await storage_.Locate(GetBucketKey(name));
    std::optional<Bucket> bucket = co_await records_.ReadPrimary(name);
    if (!bucket || bucket->state == BucketState::kCreating) ThrowNoSuchBucket(name);
    const bool was_versioned = bucket->IsVersioned();
    if (!was_versioned) {
      // Another attempt would stall the bucket's writes again.
      if (has_raised_fence) {
        throw S3Error(kSlowDown,
                      "A concurrent request has cancelled the change of versioning. Send the request again.");
      }
      bucket->record.deleting = false;
      if (std::exchange(bucket->versioning, Versioning::kEnabling) == Versioning::kOff) {
        bucket->version = co_await records_.WritePrimary(*bucket);
      }
      if (!bucket->version) continue;
    }
    const bool revokes_copies = !was_versioned || location.lineage != 0;
    if (revokes_copies) {
      co_await records_.RevokeCopies(name);
      if (!KASKADE_PLANTED_BUG("s3_versioning_without_fence")) co_await fences_.Raise(name);
      has_raised_fence = true;
    }
    if (!was_versioned) {
      bucket->versioning = Versioning::kEnabled;
      const std::optional<Version> version = co_await records_.WritePrimary(*bucket);
      if (!version) continue;
    }
    co_await records_.WriteVersioningMarkers(*bucket);
    try {
      co_await storage_.Head(GetBucketKey(name));  // Its reply makes the client's lineage of the group current.
    } catch (const S3Error& error) {
      throw S3Error(kInternalError, "Versioning may be enabled: {}", error.what());
    }
    const KeyLocation later_location = co_await storage_.Locate(GetBucketKey(name));
    if (later_location.lineage != location.lineage) {
      has_raised_fence = false;
      continue;
    }
    if (revokes_copies) co_await RunOptionalTask(storage_, records_.Publish(*bucket), kOptionalStepTimeout);
    co_return;
  }
}

Task<Bucket> BucketCatalog::WaitForVersioning(Bucket bucket) {
  const TimePoint deadline = storage_.GetExecutor().ReadClock().now + kMaxEnablingWait;
  for (int attempt = 2; bucket.versioning == Versioning::kEnabling; ++attempt) {
    if (storage_.GetExecutor().ReadClock().now >= deadline) {
      KASKADE_COVER("s3_write_cancels_versioning");
      bucket.versioning = Versioning::kOff;
      co_await records_.WritePrimary(bucket);
    }
    co_await storage_.WaitBeforeAttempt(attempt);
    bucket = co_await GetCurrent(bucket.name);
  }
  co_return bucket;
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
    const ListOptions options{
        .prefix = bucket.GetObjectKey(""), .start_after = start_after, .limit = 16, .bypasses_index = true};
    const ListPage page = co_await storage_.List(options);
    for (const ObjectInfo& info : page.objects) {
      const std::optional<ObjectInfo> object = co_await legacy::ConfirmObject(storage_, info);
      if (object && !IsPlaceholder(*object)) co_return true;
      start_after = info.key;
    }
    if (!page.truncated) break;
  }
  // A null version moves from the object's key, so this listing is the later one.
  if (KASKADE_PLANTED_BUG("s3_bucket_deletion_ignores_versions")) co_return false;
  co_return co_await records_.HasKeys(bucket.GetKeyPrefix(kVersionPrefix));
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
    first_lookup_time_ = std::min(first_lookup_time_, start.now);
    std::exception_ptr exception;
    try {
      const uint32_t reply_epoch_count = co_await ReadReplyEpochCount();
      const KnownFence known_fence = co_await fences_.ConfirmKnown(name);
      entry.bucket = co_await records_.Lookup(name, entry.lookup_state);
      entry.read_time = start.now;
      if (entry.bucket) {
        entry.bucket->known_fence =
            KASKADE_PLANTED_BUG("s3_fence_is_read_after_bucket") ? fences_.GetKnown(name) : known_fence;
        entry.bucket->reply_epoch_count = reply_epoch_count;
      }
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

const Bucket* BucketCatalog::FindCached(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  const Entry& entry = found->second;
  const bool is_recent = storage_.GetExecutor().ReadClock().now < entry.read_time + kMaxCacheAge;
  return entry.bucket && !entry.bucket->IsFlagged() && is_recent ? &*entry.bucket : nullptr;
}

Task<Bucket> BucketCatalog::GetCached(std::string name) {
  if (const Bucket* bucket = FindCached(name)) co_return *bucket;
  co_return co_await GetCurrent(std::move(name));
}

// The fence is read also without a cached bucket, so that the result admits a write that cannot be repeated.
Task<Bucket> BucketCatalog::GetCurrentForObject(const ObjectName& name) {
  Bucket bucket = co_await GetCached(name.bucket);
  const uint64_t hash = GetKeyHash(bucket.GetObjectKey(name.key));
  const FenceValue fence = co_await fences_.ReadFence(name.bucket, hash);
  const bool may_have_lost_fence = co_await MayHaveLostFence(bucket, hash);
  const uint32_t reply_epoch_count = co_await ReadReplyEpochCount();
  const FenceValue expected_fence = co_await fences_.GetExpectedValue(name.bucket, hash, bucket.known_fence);
  const bool has_fence = fence != FenceValue();
  if ((!has_fence || fence == expected_fence) && !may_have_lost_fence && reply_epoch_count == bucket.reply_epoch_count)
    co_return bucket;
  bucket = co_await GetCurrent(name.bucket);
  if (has_fence) bucket.known_fence.value = fence;
  co_return bucket;
}

Task<bool> BucketCatalog::MayHaveLostFence(const Bucket& bucket, uint64_t hash) {
  const uint64_t lineage = co_await fences_.ReadLineage(hash);
  co_return lineage > bucket.known_fence.lineage;
}

Task<uint32_t> BucketCatalog::ReadReplyEpochCount() {
  const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, 0));
  co_return location.reply_epoch_count;
}

Task<bool> BucketCatalog::Exists(const BucketIdentity& bucket) {
  const std::optional<Bucket> current = co_await Find(bucket.name);
  co_return current && current->id == bucket.id;
}

Task<std::optional<Bucket>> BucketCatalog::Retain(const BucketIdentity& bucket) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    std::optional<Bucket> current = co_await Find(bucket.name);
    if (!current || current->id != bucket.id) co_return std::nullopt;
    if (!std::exchange(current->record.deleting, false)) co_return current;
    const std::optional<Version> version = co_await records_.WritePrimary(*current);
    if (!version) continue;
    co_await RunOptionalTask(storage_, records_.Publish(bucket), kOptionalStepTimeout);
    co_return current;
  }
  ThrowTooManyConflicts();
}

Task<bool> BucketCatalog::RetainUnlessEmpty(const BucketIdentity& bucket) {
  const std::optional<Bucket> current = co_await Find(bucket.name);
  if (!current || current->id != bucket.id) co_return false;
  if (!current->record.deleting) co_return true;
  const bool has_objects = co_await HasObjects(bucket);
  // The sweeper may have deleted the objects, after the deletion of the bucket.
  if (!has_objects) co_return co_await Exists(bucket);
  const std::optional<Bucket> retained = co_await Retain(bucket);
  co_return retained.has_value();
}

Task<bool> BucketCatalog::ConfirmObject(const Bucket& bucket, uint64_t hash, bool may_be_legacy) {
  const bool may_be_unfenced =
      may_be_legacy && storage_.GetExecutor().ReadClock().now - first_lookup_time_ < kMaxUnfencedWriteDelay;
  // A deletion that had flagged the record may have raised the fence before the loss.
  const uint64_t lineage = co_await fences_.ReadLineage(hash);
  if (lineage <= (bucket.record.deleting ? 0 : bucket.known_fence.lineage) && !may_be_unfenced) co_return true;
  const std::optional<Bucket> retained = co_await Retain(bucket);
  co_return retained.has_value();
}

Task<> BucketCatalog::ConfirmHistory(const Bucket& bucket) {
  const uint32_t reply_epoch_count = co_await ReadReplyEpochCount();
  if (reply_epoch_count == bucket.reply_epoch_count) co_return;
  const Bucket* cached = FindCached(bucket.name);
  if (cached != nullptr && cached->reply_epoch_count == reply_epoch_count && IsSameBucket(bucket, *cached)) co_return;
  const std::optional<Bucket> current = co_await Find(bucket.name);
  if (current && IsSameBucket(bucket, *current)) co_return;
  const bool is_deleted = co_await records_.IsDeleted(bucket);
  if (!is_deleted) throw S3Error(kInternalError, "The bucket '{}' has returned to an earlier state.", bucket.name);
}

Task<std::optional<WriteResult>> BucketCatalog::WriteBehindFence(Bucket bucket, WriteKind kind, std::string native_key,
                                                                 Batch batch, const WriteFunction& write) {
  const uint64_t hash = GetKeyHash(native_key);
  const Versioning versioning = bucket.versioning;
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    std::optional<Bucket> current;
    // A delete must not cancel the deletion that it may be preparing.
    if (bucket.record.deleting && kind == WriteKind::kPut && !KASKADE_PLANTED_BUG("s3_write_ignores_deletion_flag")) {
      current = co_await Retain(bucket);
      if (!current) co_return std::nullopt;
      bucket = *current;
    }
    if (bucket.versioning != versioning || versioning == Versioning::kEnabling) {
      co_await WaitForVersioning(std::move(bucket));
      co_return std::nullopt;
    }
    const FenceValue expected_fence = co_await fences_.GetExpectedValue(bucket.name, hash, bucket.known_fence);
    const std::array guards = {BucketFences::RequireValue(bucket.name, hash, expected_fence),
                               BucketFences::RequireLineageAtMost(hash, bucket.known_fence.lineage)};
    Batch fenced_batch = batch;
    fenced_batch.conditions.insert(fenced_batch.conditions.begin(), guards.begin(), guards.end());
    WriteResult result = co_await write(std::move(fenced_batch));
    if (result.failed_condition.value_or(guards.size()) >= guards.size()) {
      try {
        co_await ConfirmHistory(bucket);
      } catch (const S3Error& error) {
        throw S3Error(kInternalError, "The write may have taken effect: {}", error.what());
      }
      if (result.failed_condition) *result.failed_condition -= guards.size();
      co_return result;
    }
    if (result.failed_condition == 0) KASKADE_COVER("s3_write_meets_a_fence");
    if (result.failed_condition == 1) KASKADE_COVER("s3_write_follows_the_loss_of_a_fence");
    const FenceValue fence = co_await fences_.ReadFence(bucket.name, hash);
    co_await fences_.ReadLineage(hash);
    current = co_await Find(bucket.name);
    if (!current || current->id != bucket.id) co_return std::nullopt;
    bucket = *current;
    bucket.known_fence.value = fence;
  }
}

}  // namespace kaskade::gateway
