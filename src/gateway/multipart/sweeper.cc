#include "gateway/multipart/sweeper.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/buckets/bucket_repair.h"
#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {
namespace {

constexpr uint32_t kPageSize = 1000;

std::optional<std::string> GetNextCursor(const ListPage& page) {
  if (!page.truncated || page.objects.empty()) return std::nullopt;
  return page.objects.back().key;
}

std::vector<std::string> SelectKeys(std::span<const ObjectInfo> entries, const std::set<std::string>& excluded_keys) {
  std::vector<std::string> keys;
  for (const ObjectInfo& entry : entries) {
    if (!excluded_keys.contains(entry.key)) keys.push_back(entry.key);
  }
  return keys;
}

// Throws for an object without a record, so that the parts that its payload may list are kept.
void RequireRecord(const std::optional<ObjectInfo>& object) {
  if (object && !HasRecord(*object)) {
    throw S3Error(kInternalError, "Keeping the parts of {:?}, which has lost its metadata.", object->key);
  }
}

// One unreadable key must not stop the pass from reaching the keys after it.
Task<> LogFailure(Task<> task) {
  const RequestScope* scope = co_await CurrentScope();
  try {
    co_await task;
  } catch (const std::exception& error) {
    if (scope == nullptr || !scope->IsCancelled()) spdlog::warn("S3 sweep: {}", EscapeText(error.what()));
  }
}

}  // namespace

Task<> Sweeper::RunPassIfDue() { return LogFailure(RunPass()); }

Task<> Sweeper::RunPass() {
  const bool is_due = co_await turn_.IsDue();
  if (!is_due) co_return;
  are_results_refused_ = false;
  std::string cursor = turn_.GetCursor();
  if (cursor.empty()) {
    const bool has_turn = co_await turn_.Save(cursor);
    if (!has_turn) co_return;
    co_await LogFailure(RepairBuckets(storage_, buckets_.GetRecords()));
    co_await LogFailure(SweepPlaceholders());
  }
  using Step = Task<std::optional<std::string>> (Sweeper::*)(std::string);
  static constexpr std::array<std::pair<std::string_view, Step>, 5> kSteps = {
      {{kUploadPrefix, &Sweeper::SweepUploads},
       {kObjectPrefix, &Sweeper::SweepObjects},
       {kDocumentPrefix, &Sweeper::SweepDocuments},
       {kResultPrefix, &Sweeper::SweepResults},
       {kUploadIndexPrefix, &Sweeper::SweepUploadIndex}}};
  for (const auto& step : kSteps) {
    const std::string end = fmt::format("{}{}", step.first, kAfterAllKeys);
    while (cursor < end) {
      const bool has_turn = co_await turn_.Save(cursor);
      if (!has_turn) co_return;
      const std::optional<std::string> next_cursor = co_await (this->*step.second)(cursor);
      cursor = next_cursor.value_or(end);
    }
  }
  co_await turn_.Save(std::string());
}

Task<std::optional<std::string>> Sweeper::SweepUploads(std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(kUploadPrefix), cursor, kPageSize);
  const auto get_upload_id = [](const ObjectInfo& info) {
    return info.key.substr(kUploadPrefix.size(), kUploadIdSize);
  };
  std::vector<std::span<const ObjectInfo>> groups;
  for (auto begin = page.objects.begin(); begin != page.objects.end();) {
    const auto end = std::find_if(begin, page.objects.end(),
                                  [&](const ObjectInfo& info) { return get_upload_id(info) != get_upload_id(*begin); });
    groups.emplace_back(begin, end);
    begin = end;
  }
  const auto sweep_group = [&](size_t index) {
    return LogFailure(SweepUpload(get_upload_id(groups[index].front()), groups[index]));
  };
  co_await RunConcurrently(storage_.GetExecutor(), groups.size(), sweep_group);
  co_return GetNextCursor(page);
}

Task<> Sweeper::SweepUpload(std::string upload_id, std::span<const ObjectInfo> entries) {
  std::optional<StoredUpload> upload = co_await ReadUpload(storage_, upload_id);
  if (!upload) co_return co_await SweepOrphanedParts(upload_id, entries);
  if (upload->record.IsActive()) co_return co_await SweepActiveUpload(std::move(*upload));
  if (upload->record.phase == UploadPhase::kReleased) co_return co_await SweepReleasedUpload(*upload, entries);
  co_await SweepCompletedUpload(std::move(*upload), entries);
}

Task<> Sweeper::SweepActiveUpload(StoredUpload upload) {
  if (upload.record.phase == UploadPhase::kCompleting) {
    try {
      co_await SettleUpload(storage_, buckets_, upload);
      co_return;
    } catch (const S3Error& error) {
      if (error.code() != kInsufficientStorage || KASKADE_PLANTED_BUG("s3_completion_outlives_full_disks")) throw;
    }
    // The disks do not admit the object. Without its placeholder the upload opens again, and so can expire.
    co_return co_await uploads_.DeletePlaceholder(upload.record);
  }
  bool expired = co_await buckets_.GetRecords().IsDeleted(upload.record.bucket);
  if (!expired && !KASKADE_PLANTED_BUG("s3_deletion_needs_tombstone")) {
    expired = co_await IsAbsentWithoutLoss(upload.record.bucket);
  }
  if (KASKADE_PLANTED_BUG("s3_upload_expiry_by_clock")) {
    expired = expired || storage_.GetExecutor().ReadClock().unix_us >=
                             upload.record.created_unix_us + ToMicroseconds(options_.upload_lifetime);
  }
  if (!expired) expired = co_await CheckTimer(upload, options_.upload_lifetime);
  if (!expired) co_return;
  const std::optional<ObjectInfo> object = co_await storage_.Head(upload.record.GetObjectKey());
  RequireRecord(object);  // The upload's record may have been rolled back.
  co_await uploads_.Discard(std::move(upload));
}

Task<bool> Sweeper::IsAbsentWithoutLoss(const BucketIdentity& bucket) {
  const bool exists = co_await buckets_.Exists(bucket);
  const KeyLocation location = co_await storage_.Locate(GetBucketKey(bucket.name));
  co_return !exists && location.lineage == 0;
}

Task<> Sweeper::SweepCompletedUpload(StoredUpload upload, std::span<const ObjectInfo> entries) {
  const std::string object_key = upload.record.GetObjectKey();
  const uint64_t known_term = std::max(upload.record.replaced_version.term, upload.state.lineage);
  const KeyLocation location = co_await storage_.Locate(object_key);
  const std::optional<ObjectInfo> object = co_await storage_.Head(object_key);
  RequireRecord(object);
  if (!RefersToUpload(object, upload.id)) {
    bool released =
        object && object->version > upload.record.replaced_version && !DecodeRecord<ObjectRecord>(*object).placeholder;
    if (!released) released = co_await IsDeletionProven(object_key, known_term, upload.record.bucket);
    upload.state.timer_start = turn_.GetTimerStart();
    if (released) co_await ReleaseUpload(storage_, upload);
    co_return;
  }
  co_await ConfirmObject(storage_, buckets_, object);
  if (location.lineage > known_term) {
    upload.state.lineage = location.lineage;
    co_await WriteUpload(storage_, upload);
  }
  if (upload.payload.empty()) {
    const std::optional<Object> manifest = co_await storage_.Get(object_key);
    if (!manifest || !RefersToUpload(manifest->info, upload.id)) co_return;
    upload.payload = manifest->data;
  }
  std::set<std::string> needed_keys = {GetUploadKey(upload.id)};
  for (const PartRecord& part : DecodeManifest(upload.payload))
    needed_keys.insert(GetPartDataKey(upload.id, part.data_id));
  co_await DeleteKeys(SelectKeys(entries, needed_keys));
}

Task<> Sweeper::SweepReleasedUpload(StoredUpload upload, std::span<const ObjectInfo> entries) {
  // The record is the proof that the parts are garbage, so it goes last.
  std::vector<std::string> keys = SelectKeys(entries, {GetUploadKey(upload.id)});
  Duration retention = options_.reader_grace_period;
  if (!keys.empty() && upload.state.is_aborted) retention = Duration::zero();
  bool needs_result = false;  // To answer a repetition of the completion.
  if (keys.empty() && upload.WasCompleted()) {
    const bool is_bucket_deleted = co_await buckets_.GetRecords().IsDeleted(upload.record.bucket);
    needs_result = !is_bucket_deleted;
  }
  if (needs_result) retention = std::max<Duration>(retention, options_.upload_lifetime);
  const bool expired = co_await CheckTimer(upload, retention);
  if (!expired) co_return;
  const std::optional<ObjectInfo> object = co_await storage_.Head(upload.record.GetObjectKey());
  if (!upload.state.is_aborted) RequireRecord(object);
  if (RefersToUpload(object, upload.id)) co_return co_await uploads_.RestoreRecord(std::move(upload), *object);
  if (!keys.empty()) co_return co_await DeleteKeys(std::move(keys));
  co_await uploads_.DeletePlaceholder(upload.record);
  if (needs_result) co_return co_await MoveResult(upload);
  co_await storage_.Delete(GetUploadKey(upload.id), RequireVersion(upload.version));
}

// The move frees no space, so it must not use the allowance of kReclaimMetadataName.
Task<> Sweeper::MoveResult(const StoredUpload& upload) {
  if (are_results_refused_) co_return;
  try {
    co_await WriteCompletionResult(storage_, upload);
  } catch (const S3Error& error) {
    if (error.code() == kInsufficientStorage) are_results_refused_ = true;
    throw;
  }
  co_await storage_.Delete(GetUploadKey(upload.id), RequireVersion(upload.version));
}

// The record is written before any part. So it has been deleted and the parts arrived late, or it was lost.
Task<> Sweeper::SweepOrphanedParts(std::string upload_id, std::span<const ObjectInfo> entries) {
  const std::string data_prefix = GetPartDataKey(upload_id, "");
  const auto data =
      std::ranges::find_if(entries, [&](const auto& entry) { return entry.key.starts_with(data_prefix); });
  if (data != entries.end()) {
    const std::string object_key = DecodeRecord<PartDataRecord>(*data).object_key;
    const std::optional<ObjectInfo> object = co_await storage_.Head(object_key);
    const StoredUpload upload{upload_id};
    RequireRecord(object);
    if (RefersToUpload(object, upload_id)) co_return co_await uploads_.RestoreRecord(upload, *object);
    const BucketIdentity bucket = ParseObjectKey(object_key).first;
    const bool proven = co_await IsDeletionProven(GetUploadKey(upload_id), data->version.term, bucket);
    if (!proven) co_return;
  }
  std::vector<std::string> keys = SelectKeys(entries, {GetUploadKey(upload_id)});
  co_await DeleteKeys(std::move(keys));
}

Task<bool> Sweeper::CheckTimer(StoredUpload& upload, Duration duration) {
  if (duration == Duration::zero() || turn_.HasElapsed(upload.state.timer_start, duration)) co_return true;
  if (turn_.IsOnClock(upload.state.timer_start)) co_return false;
  upload.state.timer_start = turn_.GetTimerStart();
  // ReleaseUpload drops what a record of layout s3.v1 no longer needs, which makes room for the timer on a full disk.
  Task<bool> write = upload.record.IsActive() ? WriteUpload(storage_, upload) : ReleaseUpload(storage_, upload);
  co_await write;
  co_return false;
}

Task<bool> Sweeper::IsDeletionProven(std::string key, uint64_t term, const BucketIdentity& bucket) {
  const KeyLocation location = co_await storage_.Locate(key);
  if (location.lineage <= term || KASKADE_PLANTED_BUG("s3_lost_key_is_deleted")) co_return true;
  const bool deleted = co_await buckets_.GetRecords().IsDeleted(bucket);
  if (!deleted) {
    spdlog::warn("S3 sweep: keeping the parts of {:?}, which may have been lost with its group", key);
    co_return false;
  }
  // The record that would time the grace period may be the one that was lost. No object outlived the bucket.
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  co_return now - deletion_seen_times_.try_emplace(bucket.id, now).first->second >= options_.reader_grace_period;
}

Task<std::optional<std::string>> Sweeper::SweepObjects(std::string cursor) {
  return SweepDeletedBuckets(kObjectPrefix, std::move(cursor));
}

Task<std::optional<std::string>> Sweeper::SweepDocuments(std::string cursor) {
  return SweepDeletedBuckets(kDocumentPrefix, std::move(cursor));
}

Task<std::optional<std::string>> Sweeper::SweepResults(std::string cursor) {
  return SweepDeletedBuckets(kResultPrefix, std::move(cursor));
}

Task<std::optional<std::string>> Sweeper::SweepDeletedBuckets(std::string_view prefix, std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(prefix), cursor, 64);
  for (const ObjectInfo& info : page.objects) {
    if (info.key <= cursor) continue;
    const BucketIdentity bucket = ParseObjectKey(info.key).first;
    const bool deleted = co_await buckets_.GetRecords().IsDeleted(bucket);
    cursor = deleted ? info.key
                     : std::max(info.key, fmt::format("{}{}/{}/{}", prefix, bucket.name, bucket.id, kAfterAllKeys));
    if (deleted) co_await DeleteKey(info.key);
  }
  if (!page.truncated) co_return std::nullopt;
  co_return cursor;
}

// A gateway that pauses until an upload's record is gone, and then dies, leaves a placeholder that no record names.
Task<> Sweeper::SweepPlaceholders() {
  const ListPage page = co_await storage_.List(std::string(kObjectPrefix), placeholder_cursor_, kPageSize);
  placeholder_cursor_ = GetNextCursor(page).value_or("");
  for (const ObjectInfo& info : page.objects) {
    if (!IsPlaceholder(info)) continue;
    const auto [bucket, key] = ParseObjectKey(info.key);
    const ListPage uploads = co_await storage_.List(bucket.GetUploadIndexKey(key, ""), "", 1);
    if (uploads.objects.empty()) co_await storage_.Delete(info.key, RequireVersion(info.version));
  }
}

Task<std::optional<std::string>> Sweeper::SweepUploadIndex(std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(kUploadIndexPrefix), cursor, kPageSize);
  std::vector<std::string> keys;
  const auto check_entry = [&](size_t index) -> Task<> {
    const std::string& key = page.objects[index].key;
    const auto upload = co_await ReadUpload(storage_, ExtractUploadId(key));
    if (!upload || !upload->record.IsActive()) keys.push_back(key);
  };
  const auto check_and_log = [&](size_t index) { return LogFailure(check_entry(index)); };
  co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), check_and_log);
  co_await DeleteKeys(std::move(keys));
  co_return GetNextCursor(page);
}

Task<> Sweeper::DeleteKey(const std::string& key) {
  const bool deleted = co_await storage_.Delete(key);
  deleted_key_count_ += static_cast<uint64_t>(deleted);
}

Task<> Sweeper::DeleteKeys(std::vector<std::string> keys) {
  const auto delete_key = [&](size_t index) { return DeleteKey(keys[index]); };
  co_await RunConcurrently(storage_.GetExecutor(), keys.size(), delete_key);
}

}  // namespace kaskade::gateway
