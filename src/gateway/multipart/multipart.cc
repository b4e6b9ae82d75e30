#include "gateway/multipart/multipart.h"

#include "base/instrumentation.h"
#include "gateway/buckets/release_records.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/multipart/garbage_collector.h"
#include "gateway/multipart/orphaned_parts.h"
#include "gateway/multipart/result_expiry.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

// How long a request waits for deletes that only free space.
constexpr Duration kCleanupTimeout = 5s;

[[noreturn]] void ThrowNoSuchUpload() {
  throw S3Error(kNoSuchUpload, "The multipart upload does not exist. It may have been aborted or completed.");
}

// Returns a batch that applies only while `upload` is open.
Batch RequireOpen(const UploadTarget& upload) { return {{{upload.GetOpenKey(), KeyCondition::Kind::kPresent}}}; }

Task<> DeleteKey(Storage& storage, std::string key) { co_await storage.Delete(std::move(key)); }

// Returns the stored parts whose numbers are in `requested`, which is sorted. Its memory is proportional to the
// request, however many parts the upload has.
Task<Manifest> ReadRequestedParts(Storage& storage, const UploadKeys& keys, std::span<const RequestedPart> requested) {
  constexpr size_t kMaxRecordsPerPage = 1000;
  Manifest parts;
  ListOptions options{.prefix = keys.GetPartPrefix(), .hash = keys.hash};
  while (!requested.empty()) {
    options.start_after = keys.GetPartKey(std::max<uint64_t>(requested.front().number, 1) - 1);
    options.limit = std::min(requested.size(), kMaxRecordsPerPage);
    const ListPage page = co_await storage.List(options);
    for (const ObjectInfo& record : page.objects) {
      std::optional<PartRecord> part = FindPartRecord(record);
      if (part && std::ranges::binary_search(requested, part->number, {}, &RequestedPart::number))
        parts.push_back(*std::move(part));
    }
    if (!page.truncated || page.objects.empty()) break;
    while (!requested.empty() && keys.GetPartKey(requested.front().number) <= page.objects.back().key)
      requested = requested.subspan(1);
  }
  co_return parts;
}

}  // namespace

Task<std::string> MultipartStore::Create(const ObjectName& name, ObjectRecord object) {
  Executor& executor = storage_.GetExecutor();
  OpenUploadRecord record{executor.ReadClock().unix_us, std::move(object)};
  // S3 lists the uploads of one key in the order of their creation.
  record.object.upload_id = fmt::format("{:0{}x}{}", record.created_unix_us, kUploadIdTimeSize,
                                        executor.GenerateRandomHex((kUploadIdSize - kUploadIdTimeSize) / 2));
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    const Bucket bucket = co_await buckets_.GetCached(name.bucket);
    const std::string key = UploadKeys::Make(bucket, name.key, record.object.upload_id).GetOpenKey(name.key);
    const BucketCatalog::WriteFunction write = [&](Batch batch) {
      return storage_.PutBatch(key, Bytes(), EncodeRecord(record), std::move(batch));
    };
    const std::optional<WriteResult> result =
        co_await buckets_.WriteBehindFence(bucket, BucketCatalog::WriteKind::kPut, key, Batch(), write);
    if (result) co_return record.object.upload_id;
  }
}

Task<UploadTarget> MultipartStore::FindTarget(const ObjectName& name, std::string upload_id) {
  const Bucket bucket = co_await buckets_.GetCurrentForObject(name);
  if (!IsValidUploadId(upload_id)) ThrowNoSuchUpload();
  UploadTarget target{UploadKeys::Make(bucket, name.key, std::move(upload_id)), name.key, std::nullopt, bucket};
  if (legacy::IsUploadId(target.keys.id)) {
    target.legacy_result = co_await legacy::PrepareForRequest(storage_, bucket, name.key, target.keys.id);
  }
  co_return target;
}

Task<UploadTarget> MultipartStore::GuessTarget(const ObjectName& name, std::string upload_id) {
  if (!IsValidUploadId(upload_id)) co_return co_await FindTarget(name, std::move(upload_id));  // It throws.
  const Bucket bucket = co_await buckets_.GetCached(name.bucket);
  UploadTarget target{UploadKeys::Make(bucket, name.key, std::move(upload_id)), name.key, std::nullopt, bucket};
  co_return target;
}

Task<std::optional<OpenUpload>> MultipartStore::FindOpen(const UploadTarget& target) {
  const std::optional<ObjectInfo> info = co_await storage_.Head(target.GetOpenKey());
  if (!info) co_return std::nullopt;
  OpenUpload upload{target, DecodeRecord<OpenUploadRecord>(*info), info->version};
  co_return upload;
}

Task<bool> MultipartStore::IsStillOpen(const OpenUpload& upload) {
  bool is_bucket_current = false;
  const auto check_bucket = [&]() -> Task<> {
    const ObjectName name{upload.bucket.name, upload.object_key};
    const Bucket current = co_await buckets_.GetCurrentForObject(name);
    is_bucket_current = current.id == upload.bucket.id;
  };
  bool is_open = false;
  const auto read_record = [&]() -> Task<> {
    const std::optional<ObjectInfo> info = co_await storage_.Head(upload.GetOpenKey());
    is_open = info.has_value();
  };
  co_await RunBoth(storage_.GetExecutor(), check_bucket(), read_record());
  if (!is_bucket_current) ThrowNoSuchUpload();  // Its bucket has been deleted and created again.
  co_return is_open;
}

Task<> MultipartStore::CheckStillOpen(const OpenUpload& upload) {
  const bool is_open = co_await IsStillOpen(upload);
  if (!is_open) co_await RefuseEndedUpload(upload);
}

Task<std::optional<CompletedObject>> MultipartStore::FindResult(const UploadTarget& target) {
  if (target.legacy_result) co_return CompletedObject{*target.legacy_result};
  const std::optional<ObjectInfo> info = co_await storage_.Head(target.keys.GetResultKey());
  if (!info) co_await buckets_.ConfirmHistory(target.bucket);
  if (!info || IsResultOfOtherKey(*info, target.bucket.GetObjectKey(target.object_key))) co_return std::nullopt;
  const bool exists =
      co_await buckets_.ConfirmObject(target.bucket, target.keys.hash, legacy::IsUploadId(target.keys.id));
  if (!exists) ThrowNoSuchBucket(target.keys.bucket.name);
  CompletedObject object{DecodeRecord<ObjectRecord>(*info), FindVersionId(*info)};
  co_return object;
}

Task<> MultipartStore::RefuseEndedUpload(const UploadTarget& target) {
  co_await FindResult(target);
  ThrowNoSuchUpload();
}

Task<OpenUpload> MultipartStore::GetOpen(const ObjectName& name, std::string upload_id) {
  const UploadTarget target = co_await FindTarget(name, std::move(upload_id));
  std::optional<OpenUpload> upload = co_await FindOpen(target);
  if (!upload) co_await RefuseEndedUpload(target);
  co_return std::move(upload.value());
}

Task<std::optional<Version>> MultipartStore::WriteAttempt(const UploadTarget& target, const std::string& data_id) {
  if (KASKADE_PLANTED_BUG("s3_data_without_attempt")) co_return Version();
  const SideRecord attempt = MakeAttemptRecord(target.keys, data_id);
  const WriteResult result = co_await storage_.PutBatch(attempt.key, Bytes(), attempt.metadata, RequireOpen(target));
  co_return result.version;
}

// The attempt must be committed before the data. Its write overlaps all other steps before that.
Task<WrittenContent> MultipartStore::WritePart(const ObjectName& name, std::string upload_id, uint32_t number,
                                               const SourceFunction& open_source) {
  Executor& executor = storage_.GetExecutor();
  const UploadTarget guess = co_await GuessTarget(name, upload_id);
  PartRecord part{number, executor.GenerateRandomHex(kDataIdSize / 2)};
  std::optional<Version> attempt_version;
  std::optional<OpenUpload> found;
  std::optional<ContentWriter> writer;
  const auto write_attempt = [&]() -> Task<> { attempt_version = co_await WriteAttempt(guess, part.data_id); };
  const auto receive_data = [&]() -> Task<> {
    found = co_await FindOpen(guess);
    if (!found) found = co_await GetOpen(name, upload_id);
    const ContentSource source = co_await open_source(*found);
    writer.emplace(storage_, found->keys.GetDataKey(part.data_id));
    part.content = co_await writer->Receive(source);
    // The transfer may have outlasted the upload or its bucket.
    co_await RunBoth(executor, writer->Prepare(), CheckStillOpen(*found));
  };
  co_await RunBoth(executor, write_attempt(), receive_data());
  const OpenUpload& upload = found.value();
  if (!attempt_version || upload.bucket.id != guess.bucket.id)
    attempt_version = co_await WriteAttempt(upload, part.data_id);
  if (!attempt_version) co_await RefuseEndedUpload(upload);

  const std::string data_key = writer.value().GetNativeKey();
  co_await writer.value().Commit(EncodePartOwner(upload.keys, number, attempt_version.value()), Batch());
  const std::optional<Version> version = co_await CommitPart(upload, part);
  if (version) co_return WrittenContent{std::move(part.content), upload.keys.GetPartKey(number), *version};
  KASKADE_COVER("s3_part_follows_the_end_of_its_upload");
  co_await RunOptionalTask(storage_, DeleteKey(storage_, data_key), kCleanupTimeout);
  co_await RefuseEndedUpload(upload);
  ThrowNoSuchUpload();
}

Task<std::optional<Version>> MultipartStore::CommitPart(const OpenUpload& upload, const PartRecord& part) {
  const SideRecord record = MakePartRecord(upload.keys, part);
  std::optional<ObjectInfo> replaced;
  for (int attempt = 0;; ++attempt) {
    Batch batch = KASKADE_PLANTED_BUG("s3_part_of_ended_upload") ? Batch() : RequireOpen(upload);
    batch.conditions.push_back(
        RequireKeyVersion(record.key, replaced ? std::optional(replaced->version) : std::nullopt));
    batch.side_records.push_back({upload.keys.GetAttemptKey(part.data_id), /*is_delete=*/true});
    if (const std::optional<PartRecord> old_part = replaced ? FindPartRecord(*replaced) : std::nullopt) {
      if (!KASKADE_PLANTED_BUG("s3_replaced_part_is_forgotten")) {
        batch.side_records.push_back(MakeAttemptRecord(upload.keys, old_part->data_id));
      }
      // The new version of the upload's record fails a completion that has listed the old part.
      if (!KASKADE_PLANTED_BUG("s3_replacement_races_completion")) {
        batch.side_records.push_back({.key = upload.GetOpenKey(), .metadata = EncodeRecord(upload.record)});
      }
    }
    const size_t part_condition = batch.conditions.size() - 1;
    const WriteResult result = co_await storage_.PutBatch(record.key, Bytes(), record.metadata, std::move(batch));
    if (result.failed_condition != part_condition) co_return result.version;
    co_await storage_.WaitBeforeAttempt(attempt + 1);
    replaced = co_await storage_.Head(record.key);
  }
}

Task<ListPage> MultipartStore::ListParts(const OpenUpload& upload, uint64_t marker, uint32_t limit) {
  const ListOptions options{upload.keys.GetPartPrefix(), upload.keys.GetPartKey(marker), limit, upload.keys.hash};
  ListPage page = co_await storage_.List(options);
  if (!KASKADE_PLANTED_BUG("s3_parts_of_ended_upload")) co_await CheckStillOpen(upload);
  co_return page;
}

Task<Manifest> MultipartStore::ReadManifest(const OpenUpload& upload, const CompletionRequest& request) {
  const Manifest stored_parts = co_await ReadRequestedParts(storage_, upload.keys, request.parts);
  Manifest manifest = request.SelectParts(stored_parts, min_part_size_);
  // A part must be uploaded again if its bytes were lost with their group, or if they were collected before the
  // upload's own group lost its later writes.
  const KeyLocation upload_location = co_await storage_.Locate(upload.GetOpenKey());
  const auto check_data = [&](size_t index) -> Task<> {
    const std::string data_key = upload.keys.GetDataKey(manifest[index].data_id);
    const KeyLocation location = co_await storage_.Locate(data_key);
    if (location.lineage == 0 && upload_location.lineage == 0) co_return;
    const std::optional<ObjectInfo> data = co_await storage_.Head(data_key);
    if (!data) ThrowInvalidPart(manifest[index].number);
  };
  co_await RunConcurrently(storage_.GetExecutor(), manifest.size(), check_data);
  co_return manifest;
}

Task<std::optional<CompletedObject>> MultipartStore::AttemptCompletion(const OpenUpload& upload,
                                                                       const CompletionRequest& request) {
  const UploadKeys& keys = upload.keys;
  Manifest manifest;
  ObjectRecord object;
  Batch batch;
  std::exception_ptr refusal;
  try {
    manifest = co_await ReadManifest(upload, request);
    object = request.BuildObject(upload.record.object, manifest);
    batch = co_await EvaluateCondition(storage_, buckets_, upload.bucket, upload.object_key, request.condition);
  } catch (const S3Error&) {
    refusal = std::current_exception();
  }
  if (refusal) {
    // The upload may have ended, which deletes the records of its parts, and may have written the object.
    const bool is_open = co_await IsStillOpen(upload);
    if (is_open) std::rethrow_exception(refusal);
    co_return std::nullopt;
  }
  if (!KASKADE_PLANTED_BUG("s3_abort_races_completion")) {
    batch.conditions.push_back(RequireKeyVersion(upload.GetOpenKey(), upload.version));
  }
  const VersionKeys object_keys(keys.bucket, upload.object_key);
  batch.side_records = {{upload.GetOpenKey(), /*is_delete=*/true},
                        MakeResultRecord(keys, object_keys.GetObjectKey(), object)};
  if (upload.bucket.IsVersioned()) batch.side_records.back().metadata.try_emplace(kVersionIdName);
  if (!KASKADE_PLANTED_BUG("s3_unused_parts_stay")) batch.side_records.push_back(MakeUnusedPartsRecord(keys, manifest));
  const Metadata metadata = EncodeMultipartObjectRecord(keys, object);
  const bool is_versioned = upload.bucket.IsVersioned();
  if (is_versioned) batch = object_keys.AddNewVersion(std::move(batch), metadata);
  const BucketCatalog::WriteFunction write = [&](Batch fenced_batch) {
    return storage_.PutBatch(is_versioned ? object_keys.GetNewVersionKey() : object_keys.GetObjectKey(),
                             Bytes::FromString(Encode(manifest)), metadata, std::move(fenced_batch));
  };
  const std::optional<WriteResult> result = co_await buckets_.WriteBehindFence(
      upload.bucket, BucketCatalog::WriteKind::kPut, object_keys.GetObjectKey(), std::move(batch), write);
  if (!result || !result->version) co_return std::nullopt;
  CompletedObject completed{std::move(object), is_versioned ? result->version : std::nullopt};
  co_return completed;
}

Task<CompletedObject> MultipartStore::Complete(const ObjectName& name, std::string upload_id,
                                               const CompletionRequest& request) {
  UploadTarget target = co_await FindTarget(name, std::move(upload_id));
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    if (attempt != 0) target.bucket = co_await buckets_.GetCurrentForObject(name);
    if (target.bucket.id != target.keys.bucket.id) ThrowNoSuchBucket(name.bucket);
    const std::optional<OpenUpload> upload = co_await FindOpen(target);
    if (!upload) break;
    std::optional<CompletedObject> object = co_await AttemptCompletion(*upload, request);
    if (object) co_return std::move(*object);
  }
  std::optional<CompletedObject> result = co_await FindResult(target);
  bool may_be_expired = false;
  if (!result) may_be_expired = co_await MayResultBeExpired(storage_, target.keys);
  if (may_be_expired) {
    throw S3Error(kInternalError,
                  "The upload has ended too long ago to tell whether it was completed. If it was, its object has been "
                  "replaced or deleted.");
  }
  if (!result || !request.MatchesObject(*result)) ThrowNoSuchUpload();
  request.VerifyObject(*result);
  // Rule O: a completion that was never acknowledged may have lost its manifest. This read then fails.
  const VersionKeys keys(target.bucket, name.key);
  const std::string manifest_key = result->version_id ? keys.GetVersionKey(*result->version_id) : keys.GetObjectKey();
  co_await ReadTarget(storage_, manifest_key, target.keys.id);
  co_return std::move(*result);
}

Task<> MultipartStore::Abort(const ObjectName& name, std::string upload_id) {
  const UploadTarget target = co_await FindTarget(name, std::move(upload_id));
  const std::string open_key = target.GetOpenKey();
  // As in ExpireUpload, an upload whose completion may be lost ends without garbage.
  const uint64_t loss_lineage = co_await ReadLossLineage(storage_, GetKeyHash(open_key));
  std::optional<ObjectInfo> record;
  if (loss_lineage != 0) record = co_await storage_.Head(open_key);
  if (record && record->version.term < loss_lineage) {
    const bool is_ended = co_await storage_.Delete(open_key, RequireVersion(record->version));
    if (is_ended) co_return;
  }
  const WriteResult result = co_await storage_.DeleteBatch(open_key, MakeUploadDiscard(open_key, std::nullopt));
  if (!result.version) co_await RefuseEndedUpload(target);
  co_await RunOptionalTask(storage_, DeleteDiscardedParts(storage_, target.keys), kCleanupTimeout);
}

}  // namespace kaskade::gateway
