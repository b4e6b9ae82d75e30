#include "gateway/objects/object_writer.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/runtime/memory_budget.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/text.h"
#include "gateway/versions/version_store.h"
#include "map/unresolved_version.h"

namespace kaskade::gateway {
namespace {

// The window of an Upload, two chunks that wait for it, and the one that is being received.
constexpr size_t kMaxHeldChunkCount = 7;

// The condition of a larger put is also checked before its body is sent.
constexpr uint64_t kMaxUncheckedBodySize = uint64_t{128} << 10;

void CheckSize(uint64_t size) {
  if (size > kMaxObjectSize) {
    throw S3Error(kEntityTooLarge, "One request can store {} bytes at most; use a multipart upload.", kMaxObjectSize);
  }
}

[[noreturn]] void ThrowConcurrentWrite() {
  throw S3Error(kConditionalRequestConflict, "A concurrent write changed the key. Send the request again.");
}

std::string_view GetTagPrefix(bool is_pointer) { return is_pointer ? kPointerTagPrefix : kObjectTagPrefix; }

// Returns the native condition that keeps `condition` true, which holds for `current`. One on the tag survives the
// writes that keep `condition` true, so they cannot starve the request.
KeyCondition MakeNativeCondition(const WriteCondition& condition, const std::optional<StoredObject>& current) {
  if (!current) return RequireKeyVersion("", std::nullopt);
  const bool is_only_if_match =
      !condition.if_none_match && !condition.size && !condition.modified_unix_s && !condition.copied_version;
  if (!current->has_tag || !is_only_if_match) return RequireKeyVersion("", current->version);
  const bool matches_any_etag = condition.if_match == "*" || KASKADE_PLANTED_BUG("s3_if_match_ignores_tag");
  const std::string_view prefix = GetTagPrefix(current->is_pointer);
  return {.kind = KeyCondition::Kind::kTagStartsWith,
          .tag = matches_any_etag ? std::string(prefix) : MakeObjectTag(current->GetEtag(), prefix)};
}

// Throws unless `condition` holds. Returns the current object, or without a read nothing if `condition` is empty.
Task<std::optional<StoredObject>> CheckCondition(Storage& storage, BucketCatalog& buckets, const Bucket& bucket,
                                                 const std::string& key, const WriteCondition& condition) {
  if (condition.IsEmpty()) co_return std::nullopt;
  std::optional<StoredObject> current = co_await FindStoredObject(storage, buckets, bucket, key);
  if (condition.copied_version &&
      condition.copied_version != std::pair(bucket.GetObjectKey(key), current ? current->version : Version())) {
    ThrowConcurrentWrite();
  }
  if (!current && condition.if_match) co_await buckets.ConfirmHistory(bucket);
  condition.Check(current);
  co_return current;
}

// The conditions that decide a WriteCondition without a read, by their index.
enum TagCondition : uint8_t { kHasLayout, kIsTaggedOrAbsent, kHasRequiredPresence, kHasEtag };

// Returns the batch with those, or nothing if `condition` needs a read.
std::optional<Batch> MakeTagBatch(const WriteCondition& condition, bool is_versioned) {
  using enum KeyCondition::Kind;
  Batch batch{{RequireLayout(is_versioned)}};
  if (condition.IsEmpty()) return batch;
  if (condition.size || condition.modified_unix_s || condition.copied_version) return std::nullopt;
  if (condition.if_none_match && (condition.if_match || condition.if_none_match != "*")) return std::nullopt;
  const std::string_view prefix = GetTagPrefix(is_versioned);
  batch.conditions.push_back({.kind = kTagStartsWith, .tag = std::string(prefix), .or_absent = true});
  batch.conditions.push_back({.kind = condition.if_match ? kPresent : kAbsent});
  if (!condition.if_match || condition.if_match == "*") return batch;
  std::string digits = *condition.if_match;
  std::erase(digits, '"');
  constexpr size_t kMaxEtagSize = 64;
  const std::string etag = '"' + digits + '"';
  if (digits.size() > kMaxEtagSize || digits.find_first_not_of("0123456789abcdef-") != std::string::npos ||
      !MatchesEtag(*condition.if_match, etag)) {
    return std::nullopt;
  }
  batch.conditions.push_back({.kind = kTagStartsWith, .tag = MakeObjectTag(etag, prefix)});
  return batch;
}

// Returns the native key that gets the payload of a new object.
std::string GetPayloadKey(const Bucket& bucket, const std::string& key) {
  return bucket.IsVersioned() ? VersionKeys(bucket, key).GetNewVersionKey() : bucket.GetObjectKey(key);
}

// Deletes the object's key under the conditions of `batch`, with a delete marker if `bucket` is versioned. The marker
// gets `metadata` too.
Task<WriteResult> WriteDeletion(Storage& storage, const Bucket& bucket, const std::string& key, Batch batch,
                                Metadata metadata = Metadata()) {
  if (!bucket.IsVersioned()) return storage.DeleteBatch(bucket.GetObjectKey(key), std::move(batch));
  const VersionKeys keys(bucket, key);
  metadata.try_emplace(kDeleteMarkerName);
  return storage.PutBatch(keys.GetNewVersionKey(), Bytes(), metadata, keys.AddNewVersion(std::move(batch), metadata));
}

// A delete marker keeps its bucket from being deleted, like an object.
BucketCatalog::WriteKind GetWriteKind(const Bucket& bucket, BucketCatalog::WriteKind kind) {
  return bucket.IsVersioned() ? BucketCatalog::WriteKind::kPut : kind;
}

// After a write for the unversioned `bucket` has passed the fence and met a pointer. Only a loss allows that.
Task<> CheckVersioningIsKnown(BucketCatalog& buckets, const Bucket& bucket) {
  const Bucket current = co_await buckets.GetCurrent(bucket.name);
  if (current.id != bucket.id || current.versioning != Versioning::kOff) co_return;
  throw S3Error(kInvalidBucketState,
                "The key has versions, but the record of the bucket '{}' was restored without versioning. Enable "
                "versioning again.",
                bucket.name);
}

using ObjectWriteFunction = std::function<Task<WriteResult>(const Bucket&, Batch)>;

struct CommittedWrite {
  std::optional<Version> version;  // Unset if the key of a delete was absent.
  Bucket bucket;
};

// Runs `write` until it has been applied to an existing bucket while `condition` held, normally once and without a
// read. `is_repeatable` says that a refused write costs little.
Task<CommittedWrite> CommitWrite(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                 const WriteCondition& condition, BucketCatalog::WriteKind kind, bool is_repeatable,
                                 const ObjectWriteFunction& write) {
  bool uses_tags = is_repeatable && MakeTagBatch(condition, /*is_versioned=*/false);
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    Task<Bucket> bucket_read = uses_tags ? buckets.GetCached(name.bucket) : buckets.GetCurrentForObject(name);
    Bucket bucket = co_await bucket_read;
    Batch batch;
    if (uses_tags) {
      batch = MakeTagBatch(condition, bucket.IsVersioned()).value();
    } else {
      batch = co_await EvaluateCondition(storage, buckets, bucket, name.key, condition);
    }
    const BucketCatalog::WriteFunction write_key = [&](Batch fenced_batch) {
      return write(bucket, std::move(fenced_batch));
    };
    const std::optional<WriteResult> result = co_await buckets.WriteBehindFence(
        bucket, GetWriteKind(bucket, kind), bucket.GetObjectKey(name.key), std::move(batch), write_key);
    if (!result) continue;
    if (!result->failed_condition) co_return CommittedWrite{result->version, std::move(bucket)};
    if (result->failed_condition == kHasLayout && !bucket.IsVersioned())
      co_await CheckVersioningIsKnown(buckets, bucket);
    if (uses_tags && result->failed_condition > kIsTaggedOrAbsent) {
      if (result->failed_condition == kHasEtag || !condition.if_match) ThrowPreconditionFailed();
      if (kind == BucketCatalog::WriteKind::kDelete && KASKADE_PLANTED_BUG("s3_conditional_delete_of_absent_key"))
        co_return CommittedWrite();
      ThrowNoSuchKey();
    }
    uses_tags = false;
  }
}

// A delete marker satisfies no condition of a delete.
Task<> RefuseCurrentMarker(Storage& storage, BucketCatalog& buckets, const ObjectName& name) {
  const Bucket bucket = co_await buckets.GetCached(name.bucket);
  if (!bucket.IsVersioned()) co_return;
  const VersionKeys keys(bucket, name.key);
  const std::optional<Version> marker_id = co_await FindCurrentMarker(storage, keys);
  if (marker_id) ThrowPreconditionFailed();
}

Task<DeleteResult> DeleteNamedVersion(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                      const WriteCondition& condition) {
  const Bucket bucket = co_await buckets.GetCurrentForObject(name);
  const VersionKeys keys(bucket, name.key);
  const VersionCheck check = [&](const std::optional<ObjectInfo>& version) {
    if (condition.IsEmpty()) return;
    if (version && IsDeleteMarker(*version)) ThrowPreconditionFailed();
    condition.Check(version ? std::optional(StoredObject::Decode(*version)) : std::nullopt);
  };
  const bool is_delete_marker = co_await DeleteVersion(storage, keys, name.version_id.value(), check);
  co_await buckets.ConfirmHistory(bucket);
  co_return DeleteResult{name.version_id, is_delete_marker};
}

}  // namespace

Task<Batch> EvaluateCondition(Storage& storage, BucketCatalog& buckets, const Bucket& bucket, const std::string& key,
                              const WriteCondition& condition) {
  // The move to the version `null` restarts the object's age, so a write that is refused must not cause it.
  std::optional<StoredObject> current = co_await CheckCondition(storage, buckets, bucket, key, condition);
  if (bucket.IsVersioned() && (condition.IsEmpty() || (current && !current->is_pointer))) {
    const VersionKeys keys(bucket, key);
    co_await PreserveNullVersion(storage, keys);
    current = co_await CheckCondition(storage, buckets, bucket, key, condition);
  }
  Batch batch;
  batch.conditions.push_back(RequireLayout(bucket.IsVersioned()));
  if (!condition.IsEmpty()) batch.conditions.push_back(MakeNativeCondition(condition, current));
  co_return batch;
}

void WriteCondition::Check(const std::optional<StoredObject>& current) const {
  if (!current || current->record.placeholder) {
    if (if_match) ThrowNoSuchKey();
    return;
  }
  const std::string etag = current->GetEtag();
  if ((if_match && !MatchesEtag(*if_match, etag)) || (if_none_match && MatchesEtag(*if_none_match, etag)) ||
      (size && *size != current->record.content.size) ||
      (modified_unix_s && *modified_unix_s != current->GetModifiedUnixSeconds())) {
    ThrowPreconditionFailed();
  }
}

Task<std::optional<uint64_t>> FindModificationTime(Storage& storage, const WrittenContent& written) {
  try {
    const std::optional<ObjectInfo> info = co_await storage.Head(written.native_key);
    if (info && info->version == written.version) co_return info->modified_unix_us;
  } catch (const S3Error& error) {  // An error would deny the write.
    spdlog::debug("cannot read the time of a written object: {}", EscapeText(error.what()));
  }
  co_return std::nullopt;
}

size_t ContentWriter::GetMemorySize(std::optional<uint64_t> size) {
  const uint64_t max_size = kMaxHeldChunkCount * kBufferSize;
  return std::min(size.value_or(max_size), max_size) + GetBodyBufferSize(size);
}

Task<Content> ContentWriter::Receive(const ContentSource& source) {
  CheckSize(source.size.value_or(0));
  co_await ReserveMemory(storage_.GetExecutor(), GetMemorySize(source.size));
  ContentHasher hasher(storage_.GetExecutor(), source.checksum_algorithm, source.needs_sha256, source.known_digests);
  uint64_t size = 0;
  Bytes buffer;
  std::span<char> free_space;  // The end of `buffer`.
  const auto allocate_buffer = [&](uint64_t offset) {
    const size_t buffer_size = std::min<uint64_t>(source.size.value_or(UINT64_MAX) - offset, kBufferSize);
    char* memory = nullptr;
    buffer = Bytes::Allocate(buffer_size, &memory);
    free_space = {memory, buffer_size};
  };
  allocate_buffer(0);
  while (true) {
    std::string_view data = co_await source.bytes.ReadInto(free_space);
    if (data.empty()) break;
    size += data.size();
    CheckSize(size);
    if (size > source.size.value_or(size)) throw S3Error(kIncompleteBody, "The body exceeds {} bytes.", *source.size);
    while (!data.empty()) {
      const size_t piece_size = std::min(data.size(), free_space.size());
      if (data.data() != free_space.data()) data.copy(free_space.data(), piece_size);
      data.remove_prefix(piece_size);
      free_space = free_space.subspan(piece_size);
      // Content of one buffer stays in memory. If its size is unknown, only a further byte shows that it is larger.
      const uint64_t offset = size - data.size();
      if (!free_space.empty() || (data.empty() && (offset == kBufferSize || offset == source.size))) continue;
      co_await hasher.Update(buffer);
      co_await WriteChunk(std::exchange(buffer, {}));
      allocate_buffer(offset);
    }
  }
  buffered_data_ = buffer.Slice(0, buffer.size() - free_space.size());
  co_await hasher.Update(buffered_data_);
  if (upload_) co_await WriteChunk(std::move(buffered_data_));
  ContentHasher::Digests digests = co_await hasher.Finish();
  Content content{size, std::move(digests.md5), {source.checksum_algorithm, false, std::move(digests.checksum)}};
  if (source.verify) source.verify(content, digests.sha256);
  co_return content;
}

Task<> ContentWriter::WriteChunk(Bytes chunk) {
  if (!upload_) upload_ = storage_.StartUpload(native_key_);
  return storage_.WriteChunk(*upload_, std::move(chunk));
}

// If the nodes that have the prepared bytes fail, a put sends them again.
Task<> ContentWriter::Prepare() {
  if (!IsBuffered()) co_return co_await storage_.PrepareUpload(*upload_);
  const std::shared_ptr<Upload> upload = storage_.StartUpload(native_key_);
  try {
    co_await storage_.WriteChunk(*upload, buffered_data_);
    co_await storage_.PrepareUpload(*upload);
    prepared_upload_ = upload;
  } catch (const S3Error& error) {
    if (error.code() != kServiceUnavailable) throw;
  }
}

Task<WriteResult> ContentWriter::Commit(Metadata metadata, Batch batch) {
  RequestScope* scope = co_await CurrentScope();
  // Sending the same bytes again after a conflict is no progress.
  const RequestScope::PayloadTransfer transfer(std::exchange(was_sent_, true) ? nullptr : scope);
  if (const std::shared_ptr<Upload> upload = std::move(prepared_upload_)) {
    try {
      co_return co_await storage_.FinishUpload(*upload, metadata, batch);
    } catch (const S3Error& error) {
      if (error.code() != kServiceUnavailable) throw;
    }
  }
  Task<WriteResult> write = upload_
                                ? storage_.FinishUpload(*upload_, std::move(metadata), std::move(batch))
                                : storage_.PutBatch(native_key_, buffered_data_, std::move(metadata), std::move(batch));
  co_return co_await write;
}

Task<WrittenContent> WriteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                 const ContentSource& source, std::vector<Field> headers,
                                 const WriteCondition& condition, PutSequencer::Put* sequenced_put) {
  const uint64_t max_size = source.size.value_or(UINT64_MAX);
  Bucket bucket;
  // A streamed body goes to one native key, and so needs the current bucket.
  if (max_size > (condition.IsEmpty() ? ContentWriter::kBufferSize : kMaxUncheckedBodySize)) {
    bucket = co_await buckets.GetCurrentForObject(name);
    bucket = co_await buckets.WaitForVersioning(std::move(bucket));
    // The move to the version `null` makes a copy of an object onto itself start again, so it precedes the transfer.
    if (condition.copied_version) {
      co_await EvaluateCondition(storage, buckets, bucket, name.key, condition);
    } else {
      co_await CheckCondition(storage, buckets, bucket, name.key, condition);
    }
  } else {
    bucket = co_await buckets.GetCached(name.bucket);
  }
  ContentWriter writer(storage, GetPayloadKey(bucket, name.key));
  ObjectRecord record;
  record.content = co_await writer.Receive(source);
  record.headers = std::move(headers);
  if (sequenced_put != nullptr) {
    const bool has_turn = co_await sequenced_put->WaitForTurn(bucket.IsVersioned());
    if (!has_turn) {
      KASKADE_COVER("s3: a put is superseded by a later one");
      co_return WrittenContent{std::move(record.content)};
    }
  }
  const ObjectWriteFunction commit = [&](const Bucket& current, Batch batch) {
    if (writer.IsBuffered()) {
      writer.SetNativeKey(GetPayloadKey(current, name.key));
    } else if (current.id != bucket.id) {
      ThrowNoSuchBucket(name.bucket);  // It was deleted and created again during the transfer.
    } else if (!writer.CanCommit() || current.IsVersioned() != bucket.IsVersioned()) {
      condition.IsEmpty() ? ThrowTooManyConflicts() : ThrowConcurrentWrite();
    }
    Metadata metadata = EncodeObjectRecord(record);
    if (current.IsVersioned()) batch = VersionKeys(current, name.key).AddNewVersion(std::move(batch), metadata);
    return writer.Commit(std::move(metadata), std::move(batch));
  };
  const CommittedWrite committed = co_await CommitWrite(storage, buckets, name, condition,
                                                        BucketCatalog::WriteKind::kPut, writer.IsBuffered(), commit);
  WrittenContent written{std::move(record.content), writer.GetNativeKey(), committed.version.value()};
  if (committed.bucket.IsVersioned()) {
    written.native_key = AppendKeyVersion(written.native_key, written.version);
    written.version_id = written.version;
  }
  if (sequenced_put != nullptr) sequenced_put->RecordCommit(written.version_id.has_value());
  co_return written;
}

Task<DeleteResult> DeleteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                const WriteCondition& condition) {
  if (name.version_id) co_return co_await DeleteNamedVersion(storage, buckets, name, condition);
  if (!condition.IsEmpty()) co_await RefuseCurrentMarker(storage, buckets, name);
  const ObjectWriteFunction delete_key = [&](const Bucket& bucket, Batch batch) {
    return WriteDeletion(storage, bucket, name.key, std::move(batch));
  };
  const CommittedWrite committed = co_await CommitWrite(
      storage, buckets, name, condition, BucketCatalog::WriteKind::kDelete, /*is_repeatable=*/true, delete_key);
  co_return committed.bucket.IsVersioned() ? DeleteResult{committed.version, true} : DeleteResult();
}

Task<DeleteResult> DeleteVersionOfUnversionedBucket(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                    const WriteCondition& condition) {
  const auto require_unversioned = [](const Bucket& bucket) {
    if (bucket.IsVersioned())
      throw S3Error(kAccessDenied, "The delete of a version needs an access key for all buckets.");
  };
  const Bucket current = co_await buckets.GetCurrent(name.bucket);
  require_unversioned(current);
  if (name.version_id != kNullVersionId) {  // The bucket has no other version.
    condition.Check(std::nullopt);
    co_return DeleteResult{name.version_id};
  }
  // The fence refuses the delete once versioning is enabled.
  const ObjectWriteFunction delete_key = [&](const Bucket& bucket, Batch batch) {
    require_unversioned(bucket);
    return WriteDeletion(storage, bucket, name.key, std::move(batch));
  };
  co_await CommitWrite(storage, buckets, name, condition, BucketCatalog::WriteKind::kDelete, /*is_repeatable=*/true,
                       delete_key);
  co_return DeleteResult{name.version_id};
}

Task<> ExpireObject(Storage& storage, BucketCatalog& buckets, RulePermission& permission, ObjectInfo object) {
  const std::pair<BucketIdentity, std::string> name = ParseObjectKey(object.key);
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    const Bucket bucket = co_await buckets.GetCached(name.first.name);
    if (bucket.id != name.first.id) co_return;
    if (IsPointer(object) && !bucket.IsVersioned()) {
      co_await CheckVersioningIsKnown(buckets, bucket);
      continue;
    }
    std::optional<Version> version = object.version;
    if (bucket.IsVersioned() && !IsPointer(object)) {
      // It may stand for a pointer, and its move would then replace the null version.
      if (IsUnresolvedVersion(object.version)) co_return;
      const VersionKeys keys(bucket, name.second);
      version = co_await MoveToNullVersion(storage, keys, object, AddBulkReclaimEntry({}));
      if (!version) co_return;
    }
    Batch batch;
    if (!KASKADE_PLANTED_BUG("s3_expiry_ignores_version")) batch.conditions.push_back(RequireKeyVersion("", version));
    const BucketCatalog::WriteFunction delete_key = [&](Batch permitted_batch) {
      return WriteDeletion(storage, bucket, name.second, std::move(permitted_batch), AddBulkReclaimEntry({}));
    };
    const BucketCatalog::WriteFunction write = [&](Batch fenced_batch) {
      return permission.Write(GetKeyHash(object.key), std::move(fenced_batch), delete_key);
    };
    const std::optional<WriteResult> result = co_await buckets.WriteBehindFence(
        bucket, GetWriteKind(bucket, BucketCatalog::WriteKind::kDelete), object.key, std::move(batch), write);
    if (result) co_return;
  }
}

}  // namespace kaskade::gateway
