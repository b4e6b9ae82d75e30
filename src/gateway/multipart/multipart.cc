#include "gateway/multipart/multipart.h"

#include "base/base64.h"
#include "base/instrumentation.h"
#include "gateway/multipart/completion_intent.h"
#include "gateway/runtime/task_group.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

// How long a request waits for deletes that the sweeper would otherwise do.
constexpr Duration kCleanupTimeout = 5s;
// Two attempts suffice against puts without a condition.
constexpr int kFirstAttemptWithIntent = 2;

[[noreturn]] void ThrowNoSuchUpload() {
  throw S3Error(kNoSuchUpload, "The multipart upload does not exist. It may have been aborted or completed.");
}

bool MatchesPart(const RequestedPart& requested, const PartRecord& part) {
  const Checksum& checksum = part.content.checksum;
  return requested.number == part.number && RemoveQuotes(requested.etag) == EncodeHex(part.content.md5) &&
         (requested.checksum_algorithm == Algorithm::kNone ||
          (requested.checksum_algorithm == checksum.algorithm && requested.checksum == FormatChecksum(checksum)));
}

// Whether `object` was built from parts with the ETags of `parts`.
bool MatchesObject(const std::vector<RequestedPart>& parts, const ObjectRecord& object) {
  Hasher md5(Algorithm::kMd5);
  for (const RequestedPart& part : parts) md5.Update(DecodeHex(RemoveQuotes(part.etag)).value_or(""));
  return parts.size() == object.part_count && md5.Finish() == object.content.md5;
}

// `checksum` has the upload's kind of checksum, which all `parts` have.
Content CombineParts(const Manifest& parts, Checksum checksum) {
  Hasher md5(Algorithm::kMd5);
  Hasher composite(checksum.algorithm);
  uint64_t size = 0;
  checksum.digest = composite.Finish();
  for (const PartRecord& part : parts) {
    size += part.content.size;
    md5.Update(part.content.md5);
    if (checksum.composite) {
      composite.Update(part.content.checksum.digest);
    } else if (checksum.algorithm != Algorithm::kNone) {
      checksum.digest =
          CombineCrcs(checksum.algorithm, checksum.digest, part.content.checksum.digest, part.content.size);
    }
  }
  if (checksum.composite) checksum.digest = composite.Finish();
  return {size, md5.Finish(), std::move(checksum)};
}

void VerifyObject(const ObjectRecord& object, const CompletionRequest& request) {
  if (request.size && *request.size != object.content.size) {
    throw S3Error(kInvalidRequest, "x-amz-mp-object-size is {}, but the parts have {} bytes.", *request.size,
                  object.content.size);
  }
  const Checksum& checksum = object.content.checksum;
  if (request.composite_checksum && *request.composite_checksum != checksum.composite) {
    throw S3Error(kBadDigest, "x-amz-checksum-type differs from that of the upload.");
  }
  if (request.checksum_algorithm == Algorithm::kNone) return;
  if (request.checksum_algorithm != checksum.algorithm) {
    throw S3Error(kInvalidRequest, "The upload was not created with the checksum algorithm {}.",
                  GetAlgorithmName(request.checksum_algorithm));
  }
  if (request.checksum != FormatChecksum(checksum, object.part_count) &&
      request.checksum != EncodeBase64(checksum.digest)) {
    throw S3Error(kBadDigest, "{} does not match the parts.", GetChecksumHeaderName(checksum.algorithm));
  }
}

}  // namespace

Task<std::string> MultipartStore::Create(const ObjectName& name, ObjectRecord object) {
  StoredUpload upload;
  UploadRecord& record = upload.record;
  record.bucket = co_await buckets_.GetCurrent(name.bucket);
  record.key = name.key;
  record.created_unix_us = storage_.GetExecutor().ReadClock().unix_us;
  // S3 lists the uploads of one key in the order of their creation.
  upload.id = fmt::format("{:014x}{}", record.created_unix_us, storage_.GetExecutor().GenerateRandomHex(9));
  record.object = std::move(object);
  record.object.upload_id = upload.id;
  co_await WriteUpload(storage_, upload);
  co_await storage_.Put(record.bucket.GetUploadIndexKey(name.key, upload.id), Bytes(), Metadata());
  co_return upload.id;
}

Task<std::optional<StoredUpload>> MultipartStore::Find(std::string upload_id) {
  std::optional<StoredUpload> upload = co_await ReadUpload(storage_, std::move(upload_id));
  co_return co_await SettleUnlessFull(std::move(upload));
}

Task<std::optional<StoredUpload>> MultipartStore::SettleUnlessFull(std::optional<StoredUpload> upload) {
  try {
    co_return co_await SettleUpload(storage_, buckets_, upload);
  } catch (const S3Error& error) {
    if (error.code() != kInsufficientStorage) throw;
  }
  co_return upload;  // Its object has not been written, so it is still active.
}

Task<StoredUpload> MultipartStore::Get(const ObjectName& name, std::string upload_id) {
  const Bucket bucket = co_await buckets_.GetCurrent(name.bucket);
  std::optional<StoredUpload> upload = co_await ReadUpload(storage_, upload_id);
  // The sweeper writes the result before it deletes the record.
  if (!upload) upload = co_await ReadCompletionResult(storage_, bucket, upload_id);
  if (!upload || upload->record.bucket.id != bucket.id || upload->record.key != name.key) ThrowNoSuchUpload();
  co_return std::move(*upload);
}

Task<StoredUpload> MultipartStore::Settle(StoredUpload upload) {
  std::optional<StoredUpload> settled = co_await SettleUpload(storage_, buckets_, std::move(upload));
  if (!settled) ThrowNoSuchUpload();
  co_return std::move(*settled);
}

Task<StoredUpload> MultipartStore::GetActive(const ObjectName& name, std::string upload_id) {
  std::optional<StoredUpload> upload = co_await Get(name, std::move(upload_id));
  upload = co_await SettleUnlessFull(std::move(upload));
  if (!upload || !upload->record.IsActive()) ThrowNoSuchUpload();
  co_return std::move(*upload);
}

Task<WrittenContent> MultipartStore::WritePart(const StoredUpload& upload, uint32_t number,
                                               const ContentSource& source) {
  PartRecord part{number, storage_.GetExecutor().GenerateRandomHex(8)};
  ContentWriter writer(storage_, GetPartDataKey(upload.id, part.data_id));
  part.content = co_await writer.Receive(source);
  const ObjectName name{upload.record.bucket.name, upload.record.key};
  co_await GetActive(name, upload.id);
  // If the upload ends meanwhile, the sweeper deletes both keys.
  const PartDataRecord data_record{upload.record.GetObjectKey()};
  co_await writer.Commit(EncodeRecord(data_record), Condition());
  const std::string part_key = GetPartKey(upload.id, number);
  std::optional<Version> version;
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    version = co_await storage_.Put(part_key, Bytes(), EncodeRecord(part), RequireVersion(std::nullopt));
    if (version) break;
    version = co_await ReplacePart(upload.id, part);
    if (version) co_return WrittenContent{std::move(part.content), part_key, *version};
  }
  bool confirmed = false;
  try {
    confirmed = co_await ConfirmPart(upload.id, part);
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The part was written, but its upload could not be checked: {}", error.what());
  }
  if (!confirmed) ThrowNoSuchUpload();
  co_return WrittenContent{std::move(part.content), part_key, *version};
}

// The new part becomes visible only once no completion can succeed with the old one: a completion that read the old
// record before it was marked fails on the new version of the upload's record, and a later one removes the mark.
Task<std::optional<Version>> MultipartStore::ReplacePart(std::string upload_id, const PartRecord& part) {
  std::optional<ObjectInfo> stored = co_await storage_.Head(GetPartKey(upload_id, part.number));
  if (!stored) co_return std::nullopt;
  std::optional<Version> version = stored->version;
  if (stored->metadata.try_emplace(kReplacingName).second) {
    version = co_await storage_.Put(stored->key, Bytes(), stored->metadata, RequireVersion(version));
    if (!version) co_return std::nullopt;
  }
  // A conflict is another request's new version, which serves as well unless it is that of a completion.
  for (bool needs_new_version = true;; needs_new_version = false) {
    std::optional<StoredUpload> upload = co_await ReadUpload(storage_, upload_id);
    upload = co_await SettleUpload(storage_, buckets_, std::move(upload));
    if (!upload || !upload->record.IsActive()) ThrowNoSuchUpload();
    if (!needs_new_version) break;
    const bool changed = co_await WriteUpload(storage_, *upload);
    if (changed) break;
  }
  co_return co_await storage_.Put(stored->key, Bytes(), EncodeRecord(part), RequireVersion(version));
}

Task<std::optional<PartRecord>> MultipartStore::ReadStablePart(std::string upload_id, uint64_t number) {
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    const std::optional<ObjectInfo> info = co_await storage_.Head(GetPartKey(upload_id, number));
    if (!info) co_return std::nullopt;
    const auto part = DecodeRecord<PartRecord>(*info);
    if (!info->metadata.contains(kReplacingName) || KASKADE_PLANTED_BUG("s3_replacement_races_completion")) {
      co_return part;
    }
    const Metadata metadata = AddReclaimEntry(EncodeRecord(part));
    const auto version = co_await storage_.Put(info->key, Bytes(), metadata, RequireVersion(info->version));
    if (version) co_return part;
  }
}

Task<bool> MultipartStore::ConfirmPart(std::string upload_id, const PartRecord& part) {
  std::optional<StoredUpload> upload = co_await ReadUpload(storage_, upload_id);
  upload = co_await SettleUpload(storage_, buckets_, std::move(upload));
  if (!upload) throw S3Error(kNoSuchUpload, "The upload's record is gone.");
  if (!upload->WasCompleted()) co_return true;
  if (upload->payload.empty()) throw S3Error(kNoSuchUpload, "The completed upload no longer lists its parts.");
  const Manifest manifest = DecodeManifest(upload->payload);
  const auto used = std::ranges::find(manifest, part.number, &PartRecord::number);
  if (used == manifest.end() || used->content.md5 == part.content.md5) co_return true;
  // The object has either the part that this one replaced, or one that replaced this one.
  const std::optional<ObjectInfo> last = co_await storage_.Head(GetPartKey(upload_id, part.number));
  const std::string last_data_id = last ? DecodeRecord<PartRecord>(*last).data_id : std::string();
  if (last_data_id == part.data_id || last_data_id == used->data_id) co_return last_data_id == used->data_id;
  throw S3Error(kNoSuchUpload, "The upload was completed with another upload of the part.");
}

Task<> MultipartStore::BuildObject(StoredUpload& upload, const CompletionRequest& request) {
  Manifest parts(request.parts.size());
  std::vector<bool> valid(parts.size());
  const auto read_part = [&](size_t index) -> Task<> {
    const std::optional<PartRecord> part = co_await ReadStablePart(upload.id, request.parts[index].number);
    if (!part) co_return;
    parts[index] = *part;
    // A part whose bytes were lost with their group must be uploaded again.
    const std::string data_key = GetPartDataKey(upload.id, parts[index].data_id);
    const KeyLocation location = co_await storage_.Locate(data_key);
    if (location.lineage != 0) {
      const std::optional<ObjectInfo> data = co_await storage_.Head(data_key);
      if (!data) co_return;
    }
    valid[index] = MatchesPart(request.parts[index], parts[index]);
  };
  co_await RunConcurrently(storage_.GetExecutor(), parts.size(), read_part);
  if (const auto invalid = std::find(valid.begin(), valid.end(), false); invalid != valid.end()) {
    throw S3Error(kInvalidPart, "Part {} was not uploaded, or has another ETag or checksum.",
                  request.parts[invalid - valid.begin()].number);
  }
  for (size_t index = 0; index + 1 < parts.size(); ++index) {
    if (parts[index].content.size < min_part_size_) {
      throw S3Error(kEntityTooSmall, "Part {} has {} bytes; each part but the last needs {}.", parts[index].number,
                    parts[index].content.size, min_part_size_);
    }
  }
  ObjectRecord& object = upload.record.object;
  object.content = CombineParts(parts, object.content.checksum);
  object.part_count = parts.size();
  VerifyObject(object, request);
  upload.payload = Bytes::FromString(Encode(parts));
}

Task<std::optional<Version>> MultipartStore::PrepareTarget(const UploadRecord& upload,
                                                           const WriteCondition& condition) {
  const std::string native_key = upload.GetObjectKey();
  const std::optional<StoredObject> current =
      co_await FindStoredObject(storage_, buckets_, upload.bucket, upload.key, /*needs_record=*/!condition.IsEmpty());
  condition.Check(current);
  if (current) co_return current->version;
  // "Absent" can become true again, so a delayed write conditional on it could apply after the parts were deleted.
  ObjectRecord placeholder;
  placeholder.placeholder = true;
  co_return co_await storage_.Put(native_key, Bytes(), EncodeObjectRecord(placeholder), RequireVersion(std::nullopt));
}

Task<bool> MultipartStore::AttemptCompletion(StoredUpload& upload, const CompletionRequest& request, int attempt) {
  const bool is_supersedable = attempt > 0 && request.condition.IsEmpty();  // That costs one more write.
  std::optional<Version> replaced_version;
  std::exception_ptr refusal;
  try {
    co_await BuildObject(upload, request);
    if (attempt >= kFirstAttemptWithIntent) co_await WriteCompletionIntent(storage_, upload.record.GetObjectKey());
    upload.record.phase = UploadPhase::kCompleting;
    if (is_supersedable) {
      // No object has this version, so whoever reads the record now reopens the upload, and this attempt fails.
      upload.record.replaced_version = Version();
      const bool is_closed = co_await WriteUpload(storage_, upload);
      if (!is_closed) co_return false;
    }
    replaced_version = co_await PrepareTarget(upload.record, request.condition);
  } catch (const S3Error&) {
    refusal = std::current_exception();
  }
  if (refusal) {
    // The upload may have ended, which deletes the records of its parts, and may have written the object.
    const std::optional<StoredUpload> current = co_await ReadUpload(storage_, upload.id);
    if (current && current->version == upload.version) std::rethrow_exception(refusal);
  }
  if (!replaced_version) co_return false;
  upload.record.replaced_version = *replaced_version;
  upload.state.is_supersedable = is_supersedable;
  const bool started = co_await WriteUpload(storage_, upload);
  if (!started) {
    const std::optional<StoredUpload> current = co_await ReadUpload(storage_, upload.id);
    if (!current || !current->record.IsActive()) co_await DeletePlaceholder(upload.record);
    co_return false;
  }
  try {
    const StoredUpload settled = co_await Settle(upload);
    co_return settled.WasCompleted() && settled.record.replaced_version == *replaced_version;
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The completion may have taken effect, or may still do so: {}", error.what());
  }
}

Task<ObjectRecord> MultipartStore::Complete(const ObjectName& name, std::string upload_id,
                                            const CompletionRequest& request) {
  std::optional<std::string> intent_object_key;
  ObjectRecord object;
  std::exception_ptr failure;
  try {
    object = co_await RetryCompletion(name, std::move(upload_id), request, intent_object_key);
  } catch (const S3Error&) {
    failure = std::current_exception();
  }
  if (intent_object_key) co_await DeleteCompletionIntent(storage_, *intent_object_key);
  if (failure) std::rethrow_exception(failure);
  co_return object;
}

Task<ObjectRecord> MultipartStore::RetryCompletion(const ObjectName& name, std::string upload_id,
                                                   const CompletionRequest& request,
                                                   std::optional<std::string>& intent_object_key) {
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    StoredUpload upload = co_await Get(name, upload_id);
    upload = co_await Settle(std::move(upload));
    if (!upload.record.IsActive()) {
      if (!upload.WasCompleted() || !MatchesObject(request.parts, upload.record.object)) ThrowNoSuchUpload();
      VerifyObject(upload.record.object, request);
      co_return std::move(upload.record.object);
    }
    if (attempt >= kFirstAttemptWithIntent) intent_object_key = upload.record.GetObjectKey();
    const bool completed = co_await AttemptCompletion(upload, request, attempt);
    if (!completed) continue;
    co_await RunOptionalTask(storage_, DeleteRemains(upload, false), kCleanupTimeout);
    co_return std::move(upload.record.object);
  }
}

Task<> MultipartStore::Abort(const ObjectName& name, std::string upload_id) {
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    StoredUpload upload = co_await Get(name, upload_id);
    if (!upload.record.IsActive()) ThrowNoSuchUpload();
    const bool discarded = co_await Discard(std::move(upload));
    if (discarded) co_return;
  }
}

Task<bool> MultipartStore::Discard(StoredUpload upload) {
  // This also cancels a running completion that has not written its object, which full disks may not admit.
  co_await DeletePlaceholder(upload.record);
  try {
    upload = co_await Settle(std::move(upload));
  } catch (const S3Error& error) {
    if (error.code() != kInsufficientStorage) throw;
    throw S3Error(kInsufficientStorage, "An interrupted completion must end first; deleting the key ends it. {}",
                  error.what());
  }
  if (!upload.record.IsActive()) co_return false;
  const std::optional<ObjectInfo> object = co_await storage_.Head(upload.record.GetObjectKey());
  if (RefersToUpload(object, upload.id)) {
    co_await RestoreRecord(std::move(upload), *object);
    co_return false;
  }
  // The record stays for the grace period, so that the sweeper finds a placeholder that a completion writes meanwhile.
  upload.state.timer_start = SweepTime();
  upload.state.is_aborted = true;
  const bool released = co_await ReleaseUpload(storage_, upload);
  if (released) co_await RunOptionalTask(storage_, DeleteRemains(upload, true), kCleanupTimeout);
  co_return released;
}

Task<> MultipartStore::RestoreRecord(StoredUpload upload, ObjectInfo object) {
  const std::optional<Object> manifest = co_await storage_.Get(object.key);
  if (!manifest || manifest->info.version != object.version) co_return;
  std::tie(upload.record.bucket, upload.record.key) = ParseObjectKey(object.key);
  upload.record.phase = UploadPhase::kCompleted;
  upload.state.is_aborted = false;
  upload.record.replaced_version = object.version;
  upload.record.object = DecodeRecord<ObjectRecord>(object);
  upload.payload = manifest->data;
  co_await WriteUpload(storage_, upload);
}

Task<> MultipartStore::DeletePlaceholder(const UploadRecord& upload) {
  const std::optional<ObjectInfo> object = co_await storage_.Head(upload.GetObjectKey());
  if (!object || !IsPlaceholder(*object)) co_return;
  co_await storage_.Delete(object->key, RequireVersion(object->version));
}

Task<> MultipartStore::DeleteRemains(StoredUpload upload, bool with_parts) {
  co_await storage_.Delete(upload.record.bucket.GetUploadIndexKey(upload.record.key, upload.id));
  for (std::string cursor = GetUploadKey(upload.id); with_parts;) {
    const ListPage page = co_await storage_.List(GetUploadKey(upload.id), cursor, 1000);
    const auto delete_key = [&](size_t index) { return storage_.Delete(page.objects[index].key); };
    co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), delete_key);
    if (!page.truncated || page.objects.empty()) break;
    cursor = page.objects.back().key;
  }
}

}  // namespace kaskade::gateway
