#include "gateway/buckets/bucket_records.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/runtime/task_group.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kCopyMajority = kBucketCopyCount / 2 + 1;
// A lookup asks a further copy after this time without an answer.
constexpr Duration kHedgeDelay = 10ms;
// The markers are empty keys beside the replicas of the bucket's documents, and as many as its copies.
constexpr std::string_view kVersioningMarkerName = "versioning";

bool IsUnfinished(BucketState state) { return state == BucketState::kCreating || state == BucketState::kUnindexed; }

Metadata EncodeBucket(const Bucket& bucket, const char* record_name = kRecordName) {
  Metadata metadata = EncodeRecord(bucket.record, record_name);
  if (bucket.versioning != Versioning::kOff) metadata[kVersioningName] = Encode(bucket.versioning);
  return metadata;
}

}  // namespace

std::optional<Bucket> BucketRecords::DecodeBucket(std::string name, const ObjectInfo& info) {
  if (info.metadata.empty() || info.metadata.contains(kDeletedBucketName)) return std::nullopt;
  const bool is_creating = info.metadata.contains(kCreatingBucketName);
  const auto record = DecodeRecord<BucketRecord>(info, is_creating ? kCreatingBucketName : kRecordName);
  Bucket bucket{{std::move(name), record.id}, record};
  if (info.key.starts_with(kBucketPrefix)) bucket.version = info.version;
  bucket.state = FindRecord<BucketState>(info, kExtensionName).value_or(BucketState::kAdopted);
  bucket.versioning = FindRecord<Versioning>(info, kVersioningName).value_or(Versioning::kOff);
  return bucket;
}

Task<std::optional<Bucket>> BucketRecords::Lookup(std::string name, std::shared_ptr<LookupState> state) {
  const std::optional<Bucket> bucket = co_await ReadAnyRecord(std::move(name), std::move(state));
  if (bucket && bucket->state == BucketState::kCreating && !KASKADE_PLANTED_BUG("s3_unindexed_bucket_is_visible")) {
    co_return std::nullopt;
  }
  if (bucket && bucket->state == BucketState::kUnindexed) co_await FinishCreation(*bucket);
  co_return bucket;
}

Task<std::optional<Bucket>> BucketRecords::ReadAnyRecord(std::string name, std::shared_ptr<LookupState> state) {
  const auto result = std::make_shared<LookupResult>();
  TaskGroup reads(storage_);
  std::bitset<kBucketCopyCount> asked_copies;
  bool asked_primary = false;
  while (!result->decided) {
    if (!(asked_copies | state->unanswered_copies).all()) {
      size_t copy = state->next_copy++ % kBucketCopyCount;
      while (asked_copies[copy] || state->unanswered_copies[copy]) copy = state->next_copy++ % kBucketCopyCount;
      asked_copies.set(copy);
      reads.Start(LookupCopy(name, copy, state, result));
      if (result->lacks_copy) continue;
    } else if (!asked_primary && (reads.HasTimedOut() || reads.GetRunningCount() == 0)) {
      asked_primary = true;
      reads.Start(LookupPrimary(name, result));
    } else if (result->failure && reads.GetRunningCount() == 0) {
      std::rethrow_exception(result->failure);
    }
    if (!asked_primary || !asked_copies.all()) reads.SetTimeout(kHedgeDelay);
    co_await reads.WaitForEvent();
  }
  const std::optional<Bucket> bucket = result->bucket;
  if (bucket && bucket->state == BucketState::kCreating) co_return bucket;
  if (bucket && !bucket->IsFlagged() && result->lacks_copy && !std::exchange(state->publishing, true)) {
    reads.Start(Republish(*bucket, state));
  }
  co_return bucket;
}

Task<> BucketRecords::ReadCopy(std::string name, size_t copy, std::shared_ptr<LookupResult> result) {
  const std::optional<ObjectInfo> info = co_await storage_.Head(GetBucketCopyKey(name, copy));
  std::optional<Bucket> bucket = info ? DecodeBucket(name, *info) : std::nullopt;
  if (bucket) bucket->is_suspect = co_await storage_.MayBeRolledBack(*info);
  if (bucket && bucket->is_suspect) result->suspect_copies.push_back(*std::exchange(bucket, std::nullopt));
  if (!bucket) result->lacks_copy = true;
  if (bucket && !std::exchange(result->decided, true)) result->bucket = std::move(bucket);
}

Task<> BucketRecords::LookupCopy(std::string name, size_t copy, std::shared_ptr<LookupState> state,
                                 std::shared_ptr<LookupResult> result) {
  state->unanswered_copies.set(copy);
  try {
    co_await ReadCopy(std::move(name), copy, std::move(result));
  } catch (const S3Error& error) {
    KASKADE_COVER("s3: a copy of a bucket's record is unavailable");
    spdlog::debug("cannot read a copy of a bucket's record: {}", EscapeText(error.what()));
  }
  state->unanswered_copies.reset(copy);
}

Task<> BucketRecords::LookupPrimary(std::string name, std::shared_ptr<LookupResult> result) {
  try {
    std::optional<Bucket> bucket = co_await ReadPrimary(std::move(name));
    if (!std::exchange(result->decided, true)) result->bucket = std::move(bucket);
  } catch (...) {
    result->failure = std::current_exception();
  }
}

Task<std::optional<Bucket>> BucketRecords::ReadPrimary(std::string name) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    std::optional<ObjectInfo> info = co_await storage_.Head(GetBucketKey(name));
    if (!info) {
      std::optional<Bucket> copy = co_await FindSurvivingCopy(name);
      if (!copy) copy = co_await FindLostBucket(name);
      if (copy) {
        copy->state = BucketState::kRestoring;
        co_await WritePrimary(*copy);
      }
      // Without a copy, another gateway may have restored the record, and then revoked the copies.
      info = co_await storage_.Head(GetBucketKey(name));
      if (!info && !copy) co_return std::nullopt;
      if (!info) continue;
    }
    std::optional<Bucket> bucket = DecodeBucket(name, *info);
    if (!bucket) co_return std::nullopt;
    if (bucket->state != BucketState::kRestoring) {
      const bool may_be_rolled_back = co_await storage_.MayBeRolledBack(*info);
      if (!may_be_rolled_back) co_return bucket;
      const bool is_obsolete = co_await HasEnded(*bucket);
      if (is_obsolete) {
        co_await storage_.Delete(GetBucketKey(name), RequireVersion(bucket->version));
        continue;
      }
      const bool was_enabled = co_await WasVersioningEnabled(*bucket);
      if (bucket->IsVersioned() || !was_enabled) co_return bucket;
      bucket->versioning = Versioning::kEnabled;
      co_await WritePrimary(*bucket);
      continue;
    }
    // A whole deletion may have run between the read of the copy and the write of this record.
    const bool deleted = co_await IsDeleted(*bucket);
    if (deleted) {
      co_await RevokeCopies(name);
      co_await storage_.Delete(GetBucketKey(name), RequireVersion(bucket->version));
    } else {
      const bool was_enabled = co_await WasVersioningEnabled(*bucket);
      if (was_enabled) bucket->versioning = Versioning::kEnabled;
      bucket->state = BucketState::kAdopted;
      co_await WritePrimary(*bucket);
    }
  }
  ThrowTooManyConflicts();
}

Task<std::optional<Bucket>> BucketRecords::FindSurvivingCopy(std::string name) {
  if (KASKADE_PLANTED_BUG("s3_absent_bucket_is_deleted")) co_return std::nullopt;
  const auto result = std::make_shared<LookupResult>();
  TaskGroup reads(storage_);
  for (size_t copy = 0; copy < kBucketCopyCount; ++copy) reads.Start(ReadCopyAndLineage(name, copy, result));
  const auto is_decided = [&] { return result->decided || result->intact_group_count >= kCopyMajority; };
  while (!is_decided() && reads.GetRunningCount() != 0) co_await reads.WaitForEvent();
  if (!is_decided()) reads.RethrowFailure();
  if (result->bucket) co_return result->bucket;
  std::vector<Bucket> suspect_copies = result->suspect_copies;  // Reads may still be running.
  std::ranges::sort(suspect_copies, std::greater(), [](const Bucket& copy) { return copy.record.created_unix_us; });
  for (const Bucket& bucket : suspect_copies) {
    const bool deleted = co_await IsDeleted(bucket);
    if (!deleted) co_return bucket;
  }
  co_return std::nullopt;
}

Task<bool> BucketRecords::HasEnded(const Bucket& bucket) {
  const bool deleted = co_await IsDeleted(bucket);
  if (deleted) co_return true;
  const std::optional<Bucket> copy = co_await FindSurvivingCopy(bucket.name);
  if (!copy || copy->id == bucket.id) co_return false;
  // If both records are older than a loss, and both tombstones are missing, only the creation times tell them apart.
  co_return !copy->is_suspect || copy->record.created_unix_us > bucket.record.created_unix_us;
}

// Versioning cannot be suspended, so any trace of it is a proof. An enabling revokes all copies, so one without
// versioning disproves it, unless that revocation may have been lost.
Task<bool> BucketRecords::WasVersioningEnabled(const Bucket& bucket) {
  if (bucket.IsVersioned()) co_return true;
  if (KASKADE_PLANTED_BUG("s3_rolled_back_versioning_is_trusted")) co_return false;
  const auto result = std::make_shared<LookupResult>();
  TaskGroup reads(storage_);
  for (size_t copy = 0; copy < kBucketCopyCount; ++copy) reads.Start(ReadCopy(bucket.name, copy, result));
  while (!result->decided && reads.GetRunningCount() != 0) co_await reads.WaitForEvent();
  const auto shows_enabling = [&](const Bucket& copy) { return copy.id == bucket.id && copy.IsVersioned(); };
  if (std::ranges::any_of(result->suspect_copies, shows_enabling)) co_return true;
  if (result->bucket && result->bucket->id == bucket.id) co_return result->bucket->IsVersioned();
  reads.RethrowFailure();
  const bool has_marker = co_await HasKeys(bucket.GetDocumentPrefix(kVersioningMarkerName));
  if (has_marker) co_return true;
  co_return co_await HasKeys(bucket.GetKeyPrefix(kVersionPrefix));  // Release 0.3.0 wrote no markers.
}

Task<> BucketRecords::WriteVersioningMarkers(BucketIdentity bucket) {
  const auto write_marker = [](Storage& storage, std::string key) -> Task<> {
    co_await storage.Put(std::move(key), Bytes(), AddReclaimEntry(Metadata()), RequireVersion(std::nullopt));
  };
  TaskGroup writes(storage_);
  for (size_t marker = 0; marker < kBucketCopyCount; ++marker) {
    writes.Start(write_marker(storage_, bucket.GetDocumentPrefix(kVersioningMarkerName) + std::to_string(marker)));
  }
  try {
    co_await writes.WaitForSuccesses(kCopyMajority);
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "Versioning is enabled, but may not survive the loss of a group: {}", error.what());
  }
}

Task<bool> BucketRecords::HasKeys(std::string prefix) {
  const ListOptions options{.prefix = std::move(prefix), .limit = 1, .bypasses_index = true};
  const ListPage page = co_await storage_.List(options);
  co_return !page.objects.empty();
}

// A deletion that has revoked the copies may still fail, so a missing primary record is no proof after a loss.
Task<std::optional<Bucket>> BucketRecords::FindLostBucket(std::string name) {
  if (KASKADE_PLANTED_BUG("s3_absent_bucket_is_deleted") || KASKADE_PLANTED_BUG("s3_loss_completes_deletion")) {
    co_return std::nullopt;
  }
  const KeyLocation location = co_await storage_.Locate(GetBucketKey(name));
  if (location.lineage == 0) co_return std::nullopt;
  const BucketIndex::Contents index = co_await index_.Read();
  std::optional<Bucket> bucket;
  for (const BucketIdentity& identity : index.buckets) {
    if (identity.name != name) continue;
    const bool deleted = co_await IsDeleted(identity);
    if (deleted) continue;
    if (bucket) co_return std::nullopt;  // The tombstone of one of the two was lost as well.
    bucket = Bucket{identity, {identity.id, storage_.GetExecutor().ReadClock().unix_us}};
  }
  co_return bucket;
}

Task<> BucketRecords::ReadCopyAndLineage(std::string name, size_t copy, std::shared_ptr<LookupResult> result) {
  co_await ReadCopy(name, copy, result);
  const KeyLocation location = co_await storage_.Locate(GetBucketCopyKey(name, copy));
  if (location.lineage == 0) ++result->intact_group_count;
}

Task<std::optional<Version>> BucketRecords::WritePrimary(const Bucket& bucket) {
  Metadata metadata = EncodeBucket(bucket, bucket.state == BucketState::kCreating ? kCreatingBucketName : kRecordName);
  if (bucket.state != BucketState::kAdopted) metadata[kExtensionName] = Encode(bucket.state);
  const bool is_creation = !bucket.version && IsUnfinished(bucket.state);
  if (!is_creation) metadata = AddReclaimEntry(std::move(metadata));
  return storage_.Put(GetBucketKey(bucket.name), Bytes(), std::move(metadata), RequireVersion(bucket.version));
}

Task<> BucketRecords::AddToIndex(const BucketIdentity& bucket) {
  BucketIndex::Change change;
  change.added.buckets.insert(bucket);
  return index_.Update(std::move(change));
}

Task<> BucketRecords::FinishCreation(Bucket bucket) {
  while (IsUnfinished(bucket.state)) {
    bucket.state = BucketState::kAdopted;
    co_await AddToIndex(bucket);
    const std::optional<Version> version = co_await WritePrimary(bucket);
    if (version) co_return;
    const std::optional<Bucket> current = co_await ReadPrimary(bucket.name);
    if (!current || current->id != bucket.id) co_return;
    bucket = *current;
  }
}

Task<> BucketRecords::Publish(BucketIdentity bucket) {
  co_await AddToIndex(bucket);
  TaskGroup writes(storage_);
  for (size_t copy = 0; copy < kBucketCopyCount; ++copy) writes.Start(WriteCopy(bucket, copy));
  co_await writes.WaitForSuccesses(kCopyMajority);
}

Task<> BucketRecords::Republish(BucketIdentity bucket, std::shared_ptr<LookupState> state) {
  try {
    co_await Publish(std::move(bucket));
  } catch (const S3Error& error) {
    spdlog::debug("left the copies of a bucket's record to the next lookup: {}", EscapeText(error.what()));
  }
  state->publishing = false;
}

// The placeholder exists before the primary record is read. So a deletion that starts after that read revokes it, and
// the write that depends on its version fails, however late it arrives.
Task<> BucketRecords::WriteCopy(BucketIdentity indexed, size_t copy) {
  const std::string& name = indexed.name;
  const std::string key = GetBucketCopyKey(name, copy);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const std::optional<ObjectInfo> info = co_await storage_.Head(key);
    const bool has_record = info && DecodeBucket(name, *info);
    if (has_record) {
      const bool is_suspect = co_await storage_.MayBeRolledBack(*info);
      if (!is_suspect) co_return;
    }
    std::optional<Version> version = info ? std::optional(info->version) : std::nullopt;
    if (!info) version = co_await storage_.Put(key, Bytes(), Metadata(), RequireVersion(std::nullopt));
    if (!version) continue;
    const std::optional<ObjectInfo> primary = co_await storage_.Head(GetBucketKey(name));
    std::optional<Bucket> bucket = primary ? DecodeBucket(name, *primary) : std::nullopt;
    if (bucket) {
      const bool may_be_rolled_back = co_await storage_.MayBeRolledBack(*primary);
      if (may_be_rolled_back) bucket = co_await ReadPrimary(name);
    }
    // A later bucket of this name may not be in the index yet, which a copy would imply.
    const bool is_indexed = bucket && ((bucket->id == indexed.id && bucket->state != BucketState::kCreating) ||
                                       KASKADE_PLANTED_BUG("s3_copy_of_unindexed_bucket"));
    if (!bucket || !is_indexed || bucket->IsFlagged() || bucket->state == BucketState::kRestoring) {
      if (!has_record) co_await storage_.Delete(key, RequireVersion(version));
      co_return;
    }
    Condition condition = RequireVersion(version);
    if (KASKADE_PLANTED_BUG("s3_unconditional_bucket_copy")) condition = Condition();
    version = co_await storage_.Put(key, Bytes(), EncodeBucket(*bucket), condition);
    if (version) co_return;
  }
  ThrowTooManyConflicts();
}

Task<> BucketRecords::RevokeCopies(std::string name) {
  const auto delete_copy = [&](size_t copy) { return storage_.Delete(GetBucketCopyKey(name, copy)); };
  co_await RunConcurrently(storage_.GetExecutor(), kBucketCopyCount, delete_copy);
}

Task<bool> BucketRecords::CommitDeletion(const Bucket& bucket) {
  const Metadata metadata = AddReclaimEntry(EncodeRecord(bucket.id, kDeletedBucketName));
  const std::optional<Version> version =
      co_await storage_.Put(GetBucketKey(bucket.name), Bytes(), metadata, RequireVersion(bucket.version));
  co_return version.has_value();
}

Task<> BucketRecords::FinishDeletion(std::string name) {
  const std::optional<ObjectInfo> info = co_await storage_.Head(GetBucketKey(name));
  const std::optional<std::string> id = info ? FindRecord<std::string>(*info, kDeletedBucketName) : std::nullopt;
  if (!id) co_return;
  const BucketIdentity bucket{name, *id};
  co_await WriteTombstone(bucket);
  co_await storage_.Delete(info->key, RequireVersion(info->version));
}

Task<> BucketRecords::WriteTombstone(BucketIdentity bucket) {
  co_await storage_.Put(bucket.GetTombstoneKey(), Bytes(), AddReclaimEntry(Metadata()), RequireVersion(std::nullopt));
}

Task<bool> BucketRecords::IsDeleted(const BucketIdentity& bucket) {
  if (KASKADE_PLANTED_BUG("s3_absent_bucket_is_deleted")) {
    const std::optional<ObjectInfo> primary = co_await storage_.Head(GetBucketKey(bucket.name));
    if (!primary) co_return true;
  }
  const std::optional<ObjectInfo> tombstone = co_await storage_.Head(bucket.GetTombstoneKey());
  if (tombstone || KASKADE_PLANTED_BUG("s3_deletion_needs_tombstone")) co_return tombstone.has_value();
  // Exhausted disks admit the deletion, but maybe not its tombstone.
  const std::optional<ObjectInfo> primary = co_await storage_.Head(GetBucketKey(bucket.name));
  co_return primary&& FindRecord<std::string>(*primary, kDeletedBucketName) == bucket.id;
}

}  // namespace kaskade::gateway
