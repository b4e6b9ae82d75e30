#include "gateway/multipart.h"

#include "base/base64.h"
#include "gateway/task_group.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

// How long a request waits for deletes that the sweeper would otherwise do.
constexpr Duration kCleanupTimeout = 5s;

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
  std::optional<StoredUpload> upload = co_await ReadUpload(storage_, std::move(upload_id));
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

Task<Content> MultipartStore::WritePart(const StoredUpload& upload, uint32_t number, const ContentSource& source) {
  PartRecord part{number, storage_.GetExecutor().GenerateRandomHex(8)};
  ContentWriter writer(storage_, GetPartDataKey(upload.id, part.data_id));
  part.content = co_await writer.Receive(source);
  const std::optional<StoredUpload> current = co_await Find(upload.id);
  if (!current || !current->record.IsActive()) ThrowNoSuchUpload();
  // If the upload ends meanwhile, the sweeper deletes both keys.
  const PartDataRecord data_record{upload.record.GetObjectKey()};
  co_await writer.Commit(EncodeRecord(data_record), Condition());
  const std::string key = GetPartKey(upload.id, number);
  const auto first_version = co_await storage_.Put(key, Bytes(), EncodeRecord(part), RequireVersion(std::nullopt));
  if (!first_version) co_await storage_.Put(key, Bytes(), EncodeRecord(part));
  bool confirmed = false;
  try {
    confirmed = co_await ConfirmPart(upload.id, part, !first_version);
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The part was written, but its upload could not be checked: {}", error.what());
  }
  if (!confirmed) ThrowNoSuchUpload();
  co_return std::move(part.content);
}

Task<bool> MultipartStore::ConfirmPart(std::string upload_id, const PartRecord& part, bool replaces_part) {
  std::optional<StoredUpload> upload;
  for (bool needs_new_version = replaces_part;; needs_new_version = false) {
    upload = co_await ReadUpload(storage_, upload_id);
    upload = co_await SettleUpload(storage_, buckets_, std::move(upload));
    if (!upload) throw S3Error(kNoSuchUpload, "The upload's record is gone.");
    if (!needs_new_version || !upload->record.IsActive()) break;
    // A completion may have read the replaced part. Any new version of the record makes it read the parts again.
    const bool changed = co_await WriteUpload(storage_, *upload);
    if (changed) break;
  }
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
    const std::optional<ObjectInfo> info = co_await storage_.Head(GetPartKey(upload.id, request.parts[index].number));
    if (!info) co_return;
    parts[index] = DecodeRecord<PartRecord>(*info);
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
  const std::optional<StoredObject> current = co_await FindStoredObject(storage_, buckets_, upload.bucket, upload.key);
  condition.Check(current);
  if (current) co_return current->version;
  // "Absent" can become true again, so a delayed write conditional on it could apply after the parts were deleted.
  ObjectRecord placeholder;
  placeholder.placeholder = true;
  co_return co_await storage_.Put(native_key, Bytes(), EncodeRecord(placeholder), RequireVersion(std::nullopt));
}

Task<bool> MultipartStore::AttemptCompletion(StoredUpload& upload, const CompletionRequest& request) {
  std::optional<Version> replaced_version;
  std::exception_ptr refusal;
  bool has_invalid_part = false;
  try {
    co_await BuildObject(upload, request);
    replaced_version = co_await PrepareTarget(upload.record, request.condition);
  } catch (const S3Error& error) {
    refusal = std::current_exception();
    has_invalid_part = error.code() == kInvalidPart;
  }
  if (refusal) {
    // The upload may have ended, which deletes the records of its parts, and may have written the object.
    std::optional<StoredUpload> current = co_await ReadUpload(storage_, upload.id);
    bool is_current = current && current->version == upload.version;
    // This refusal may reveal a new part. A new version makes a completion that has read the old one start again.
    if (is_current && has_invalid_part) is_current = co_await WriteUpload(storage_, *current);
    if (is_current) std::rethrow_exception(refusal);
  }
  if (!replaced_version) co_return false;
  upload.record.phase = UploadPhase::kCompleting;
  upload.record.replaced_version = *replaced_version;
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
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    StoredUpload upload = co_await Get(name, upload_id);
    upload = co_await Settle(std::move(upload));
    if (!upload.record.IsActive()) {
      if (!upload.WasCompleted() || !MatchesObject(request.parts, upload.record.object)) ThrowNoSuchUpload();
      VerifyObject(upload.record.object, request);
      co_return std::move(upload.record.object);
    }
    const bool completed = co_await AttemptCompletion(upload, request);
    if (!completed) continue;
    co_await RunOptionalTask(storage_, DeleteRemains(upload, false), kCleanupTimeout);
    co_return std::move(upload.record.object);
  }
  ThrowTooManyConflicts();
}

Task<> MultipartStore::Abort(const ObjectName& name, std::string upload_id) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    StoredUpload upload = co_await Get(name, upload_id);
    if (!upload.record.IsActive()) ThrowNoSuchUpload();
    const bool discarded = co_await Discard(std::move(upload));
    if (discarded) co_return;
  }
  ThrowTooManyConflicts();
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
  const bool released = co_await ReleaseUpload(storage_, upload);
  if (released) co_await RunOptionalTask(storage_, DeleteRemains(upload, true), kCleanupTimeout);
  co_return released;
}

Task<> MultipartStore::RestoreRecord(StoredUpload upload, ObjectInfo object) {
  const std::optional<Object> manifest = co_await storage_.Get(object.key);
  if (!manifest || manifest->info.version != object.version) co_return;
  std::tie(upload.record.bucket, upload.record.key) = ParseObjectKey(object.key);
  upload.record.phase = UploadPhase::kCompleted;
  upload.record.replaced_version = object.version;
  upload.record.object = DecodeRecord<ObjectRecord>(object);
  upload.payload = manifest->data;
  co_await WriteUpload(storage_, upload);
}

Task<> MultipartStore::DeletePlaceholder(const UploadRecord& upload) {
  const std::optional<ObjectInfo> object = co_await storage_.Head(upload.GetObjectKey());
  if (!object || !DecodeRecord<ObjectRecord>(*object).placeholder) co_return;
  co_await storage_.Delete(object->key, RequireVersion(object->version));
}

Task<> MultipartStore::DeleteRemains(StoredUpload upload, bool with_parts) {
  co_await storage_.Delete(upload.record.bucket.GetUploadIndexKey(upload.record.key, upload.id));
  if (!with_parts) co_return;
  const ListPage page = co_await storage_.List(GetUploadKey(upload.id), GetUploadKey(upload.id), 1000);
  const auto delete_key = [&](size_t index) { return storage_.Delete(page.objects[index].key); };
  co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), delete_key);
}

}  // namespace kaskade::gateway
