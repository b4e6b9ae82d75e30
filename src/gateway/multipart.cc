#include "gateway/multipart.h"

#include <spdlog/spdlog.h>

#include "base/base64.h"
#include "base/clock.h"
#include "base/log.h"
#include "base/random.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

[[noreturn]] void ThrowNoSuchUpload() {
  throw S3Error(kNoSuchUpload, "The multipart upload does not exist. It may have been aborted or completed.");
}

bool MatchesPart(const RequestedPart& requested, const PartRecord& part) {
  const Checksum& checksum = part.content.checksum;
  return requested.number == part.number && RemoveQuotes(requested.etag) == EncodeHex(part.content.md5) &&
         (requested.checksum_algorithm == Algorithm::kNone ||
          (requested.checksum_algorithm == checksum.algorithm && requested.checksum == FormatChecksum(checksum)));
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
  UploadRecord record;
  record.bucket = co_await buckets_.GetCurrent(name.bucket);
  record.key = name.key;
  record.created_unix_us = ReadSystemClock().unix_us;
  // S3 lists the uploads of one key in the order of their creation.
  const std::string id = fmt::format("{:014x}{}", record.created_unix_us, GenerateRandomHex(9));
  record.object = std::move(object);
  record.object.upload_id = id;
  co_await storage_.Put(GetUploadKey(id), Bytes(), EncodeRecord(record));
  co_await storage_.Put(record.bucket.GetUploadIndexKey(name.key, id), Bytes(), Metadata());
  co_return id;
}

Task<std::optional<StoredUpload>> MultipartStore::Find(std::string upload_id) {
  if (upload_id.size() != kUploadIdSize || !DecodeHex(upload_id)) co_return std::nullopt;
  const std::optional<Object> object = co_await storage_.Get(GetUploadKey(upload_id));
  if (!object) co_return std::nullopt;
  StoredUpload upload{upload_id, DecodeRecord<UploadRecord>(object->info), object->info.version,
                      object->info.modified_unix_us, object->data};
  co_return upload;
}

Task<StoredUpload> MultipartStore::Get(const ObjectName& name, std::string upload_id) {
  const Bucket bucket = co_await buckets_.GetCurrent(name.bucket);
  std::optional<StoredUpload> upload = co_await Find(std::move(upload_id));
  if (!upload || upload->record.bucket.id != bucket.id || upload->record.key != name.key) ThrowNoSuchUpload();
  co_return std::move(*upload);
}

Task<StoredUpload> MultipartStore::GetActive(const ObjectName& name, std::string upload_id) {
  StoredUpload upload = co_await Get(name, std::move(upload_id));
  if (!upload.record.IsActive()) ThrowNoSuchUpload();
  co_return upload;
}

Task<bool> MultipartStore::SetPhase(StoredUpload& upload, UploadPhase phase) {
  UploadRecord record = upload.record;
  record.phase = phase;
  const bool has_manifest = phase == UploadPhase::kCompleting || phase == UploadPhase::kCompleted;
  const Bytes payload = has_manifest ? upload.payload : Bytes();
  const std::optional<Version> version =
      co_await storage_.Put(GetUploadKey(upload.id), payload, EncodeRecord(record), RequireVersion(upload.version));
  if (!version) co_return false;
  upload.record.phase = phase;
  upload.version = *version;
  co_return true;
}

Task<Content> MultipartStore::WritePart(const StoredUpload& upload, uint32_t number, const ContentSource& source) {
  PartRecord part{number, GenerateRandomHex(8)};
  ContentWriter writer(storage_, GetPartDataKey(upload.id, part.data_id));
  part.content = co_await writer.Receive(source);
  const PartDataRecord data_record{upload.record.GetObjectKey()};
  co_await writer.Commit(EncodeRecord(data_record), Condition());
  co_await storage_.Put(GetPartKey(upload.id, number), Bytes(), EncodeRecord(part));
  // If the upload ended meanwhile, the sweeper deletes both keys.
  std::optional<StoredUpload> current;
  try {
    current = co_await Find(upload.id);
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The part was written, but its upload could not be checked: {}", error.what());
  }
  if (!current || !current->record.IsActive()) ThrowNoSuchUpload();
  co_return std::move(part.content);
}

Task<> MultipartStore::BuildObject(StoredUpload& upload, const CompletionRequest& request) {
  Manifest parts(request.parts.size());
  std::vector<bool> valid(parts.size());
  const auto read_part = [&](size_t index) -> Task<> {
    const std::optional<ObjectInfo> info = co_await storage_.Head(GetPartKey(upload.id, request.parts[index].number));
    if (!info) co_return;
    parts[index] = DecodeRecord<PartRecord>(*info);
    valid[index] = MatchesPart(request.parts[index], parts[index]);
  };
  co_await RunConcurrently(storage_.GetExecutor(), parts.size(), read_part);
  if (const auto invalid = std::find(valid.begin(), valid.end(), false); invalid != valid.end()) {
    // The records of the parts are deleted once the upload ends.
    const std::optional<StoredUpload> current = co_await Find(upload.id);
    if (!current || current->version != upload.version) co_return;  // The caller's compare-and-swap will fail.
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
  const std::optional<StoredObject> current = co_await FindStoredObject(storage_, native_key);
  condition.Check(current);
  if (current) co_return current->version;
  // "Absent" can become true again, so a delayed write conditional on it could apply after the parts were deleted.
  ObjectRecord placeholder;
  placeholder.placeholder = true;
  co_return co_await storage_.Put(native_key, Bytes(), EncodeRecord(placeholder), RequireVersion(std::nullopt));
}

Task<std::optional<Version>> MultipartStore::PublishObject(StoredUpload& upload) {
  const UploadRecord& record = upload.record;
  const std::string native_key = record.GetObjectKey();
  std::optional<Version> version = co_await storage_.Put(native_key, upload.payload, EncodeRecord(record.object),
                                                         RequireVersion(record.replaced_version));
  if (!version) {
    const std::optional<StoredObject> current = co_await FindStoredObject(storage_, native_key);
    if (current && current->record.upload_id == upload.id) version = current->version;
  }
  const UploadPhase phase = version ? UploadPhase::kCompleted : UploadPhase::kOpen;
  co_await SetPhase(upload, phase);
  if (version) co_await DeleteRemains(upload, false);
  co_return version;
}

Task<> MultipartStore::ResumeCompletion(StoredUpload upload) {
  // The new version tells the request that started the completion that it is not the only one to try the write.
  const bool claimed = co_await SetPhase(upload, UploadPhase::kCompleting);
  if (claimed) co_await PublishObject(upload);
}

Task<ObjectRecord> MultipartStore::Complete(const ObjectName& name, std::string upload_id,
                                            const CompletionRequest& request) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    StoredUpload upload = co_await Get(name, upload_id);
    if (upload.record.phase == UploadPhase::kReleased) ThrowNoSuchUpload();
    if (upload.record.phase == UploadPhase::kCompleting) {
      co_await ResumeCompletion(std::move(upload));
      continue;
    }
    if (upload.record.phase == UploadPhase::kCompleted) {
      if (!std::ranges::equal(request.parts, DecodeManifest(upload.payload), MatchesPart)) ThrowNoSuchUpload();
      VerifyObject(upload.record.object, request);
      const bool retained = co_await buckets_.Retain(upload.record.bucket);
      if (!retained) ThrowNoSuchBucket(name.bucket);
      co_return std::move(upload.record.object);
    }

    co_await BuildObject(upload, request);
    if (upload.payload.empty()) continue;
    std::optional<Version> replaced_version;
    std::exception_ptr refusal;
    try {
      replaced_version = co_await PrepareTarget(upload.record, request.condition);
    } catch (const S3Error&) {
      refusal = std::current_exception();
    }
    if (refusal) {
      // The object that fails the condition may come from a concurrent copy of this request.
      const std::optional<StoredUpload> current = co_await Find(upload_id);
      if (current && current->version == upload.version) std::rethrow_exception(refusal);
    }
    if (!replaced_version) continue;
    upload.record.replaced_version = *replaced_version;
    const bool started = co_await SetPhase(upload, UploadPhase::kCompleting);
    if (!started) {
      const std::optional<StoredUpload> current = co_await Find(upload_id);
      if (!current || !current->record.IsActive()) co_await DeletePlaceholder(upload.record);
      continue;
    }

    std::optional<Version> version;
    try {
      version = co_await PublishObject(upload);
    } catch (const S3Error& error) {
      throw S3Error(kInternalError, "The completion may still take effect: {}", error.what());
    }
    if (!version && upload.record.phase == UploadPhase::kOpen) continue;
    if (!version) throw S3Error(kInternalError, "The object may have been completed, and then replaced or deleted.");
    const bool retained = co_await buckets_.RetainAfterWrite(upload.record.bucket, name.key, *version);
    if (!retained) ThrowNoSuchBucket(name.bucket);
    co_return std::move(upload.record.object);
  }
  ThrowTooManyConflicts();
}

Task<> MultipartStore::Abort(const ObjectName& name, std::string upload_id) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    StoredUpload upload = co_await GetActive(name, upload_id);
    if (upload.record.phase == UploadPhase::kCompleting) {
      co_await ResumeCompletion(std::move(upload));
      continue;
    }
    const bool discarded = co_await Discard(std::move(upload));
    if (discarded) co_return;
  }
  ThrowTooManyConflicts();
}

Task<bool> MultipartStore::Discard(StoredUpload upload) {
  // After an attempt to complete, an object may have referred to the parts for a while, and may still have readers.
  const bool may_have_readers = upload.record.replaced_version != Version();
  const bool referenced = co_await IsReferenced(upload.record.GetObjectKey(), upload.id);
  co_await DeletePlaceholder(upload.record);
  // The record stays for the grace period, so that the sweeper finds a placeholder that a completion writes meanwhile.
  const bool changed = co_await SetPhase(upload, UploadPhase::kReleased);
  if (changed) co_await DeleteRemains(upload, !may_have_readers && !referenced);
  co_return changed;
}

Task<bool> MultipartStore::IsReferenced(std::string object_key, std::string upload_id) {
  const std::optional<StoredObject> object = co_await FindStoredObject(storage_, std::move(object_key));
  co_return object && object->record.upload_id == upload_id;
}

Task<> MultipartStore::DeletePlaceholder(const UploadRecord& upload) {
  const std::optional<StoredObject> object = co_await FindStoredObject(storage_, upload.GetObjectKey());
  if (!object || !object->record.placeholder) co_return;
  co_await storage_.Delete(upload.GetObjectKey(), RequireVersion(object->version));
}

// The sweeper deletes whatever this leaves, so a failure here is not that of the request.
Task<> MultipartStore::DeleteRemains(const StoredUpload& upload, bool with_parts) {
  try {
    co_await storage_.Delete(upload.record.bucket.GetUploadIndexKey(upload.record.key, upload.id));
    if (!with_parts) co_return;
    const ListPage page = co_await storage_.List(GetUploadKey(upload.id), GetUploadKey(upload.id), 1000);
    const auto delete_key = [&](size_t index) { return storage_.Delete(page.objects[index].key); };
    co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), delete_key);
  } catch (const S3Error& error) {
    spdlog::debug("left the remains of upload {} to the sweeper: {}", upload.id, EscapeText(error.what()));
  }
}

}  // namespace kaskade::gateway
