#include "gateway/objects/object_writer.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/objects/content_hasher.h"
#include "gateway/runtime/memory_budget.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/text.h"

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

// Returns the native condition that keeps `condition` true, which holds for `current`. One on the tag survives the
// writes that keep `condition` true, so they cannot starve the request.
KeyCondition MakeNativeCondition(const WriteCondition& condition, const std::optional<StoredObject>& current) {
  if (!current) return RequireKeyVersion("", std::nullopt);
  const bool is_only_if_match =
      !condition.if_none_match && !condition.size && !condition.modified_unix_s && !condition.copied_version;
  if (!current->has_tag || !is_only_if_match) return RequireKeyVersion("", current->version);
  const bool matches_any_etag = condition.if_match == "*" || KASKADE_PLANTED_BUG("s3_if_match_ignores_tag");
  return {.kind = KeyCondition::Kind::kTagStartsWith,
          .tag = matches_any_etag ? std::string(kObjectTagPrefix) : MakeObjectTag(current->GetEtag())};
}

// The conditions that decide a WriteCondition without a read, by their index.
enum TagCondition : uint8_t { kIsTaggedOrAbsent, kHasRequiredPresence, kHasEtag };

// Returns the batch with those, or nothing if `condition` needs a read.
std::optional<Batch> MakeTagBatch(const WriteCondition& condition) {
  using enum KeyCondition::Kind;
  Batch batch;
  if (condition.IsEmpty()) return batch;
  if (condition.size || condition.modified_unix_s || condition.copied_version) return std::nullopt;
  if (condition.if_none_match && (condition.if_match || condition.if_none_match != "*")) return std::nullopt;
  batch.conditions = {{.kind = kTagStartsWith, .tag = std::string(kObjectTagPrefix), .or_absent = true},
                      {.kind = condition.if_match ? kPresent : kAbsent}};
  if (!condition.if_match || condition.if_match == "*") return batch;
  std::string digits = *condition.if_match;
  std::erase(digits, '"');
  constexpr size_t kMaxEtagSize = 64;
  const std::string etag = '"' + digits + '"';
  if (digits.size() > kMaxEtagSize || digits.find_first_not_of("0123456789abcdef-") != std::string::npos ||
      !MatchesEtag(*condition.if_match, etag)) {
    return std::nullopt;
  }
  batch.conditions.push_back({.kind = kTagStartsWith, .tag = MakeObjectTag(etag)});
  return batch;
}

using ObjectWriteFunction = std::function<Task<WriteResult>(std::string native_key, Batch)>;

// Runs `write` until it has been applied to an existing bucket while `condition` held, normally once and without a
// read. Returns nothing if the key of a delete was absent. `is_repeatable` says that a refused write costs little.
Task<std::optional<Version>> CommitWrite(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                         const WriteCondition& condition, BucketCatalog::WriteKind kind,
                                         bool is_repeatable, const ObjectWriteFunction& write) {
  std::optional<Batch> tag_batch = is_repeatable ? MakeTagBatch(condition) : std::nullopt;
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    Task<Bucket> bucket_read = tag_batch ? buckets.GetCached(name.bucket) : buckets.GetCurrentForObject(name);
    Bucket bucket = co_await bucket_read;
    Batch batch = tag_batch.value_or(Batch());
    if (!tag_batch) batch = co_await EvaluateCondition(storage, buckets, bucket, name.key, condition);
    const std::string native_key = bucket.GetObjectKey(name.key);
    const BucketCatalog::WriteFunction write_key = [&](Batch fenced_batch) {
      return write(native_key, std::move(fenced_batch));
    };
    const std::optional<WriteResult> result =
        co_await buckets.WriteBehindFence(std::move(bucket), kind, native_key, std::move(batch), write_key);
    if (!result) continue;
    if (!result->failed_condition) co_return result->version;
    if (tag_batch && result->failed_condition != kIsTaggedOrAbsent) {
      if (result->failed_condition == kHasEtag || !condition.if_match) ThrowPreconditionFailed();
      if (kind == BucketCatalog::WriteKind::kDelete && KASKADE_PLANTED_BUG("s3_conditional_delete_of_absent_key"))
        co_return std::nullopt;
      ThrowNoSuchKey();
    }
    tag_batch.reset();
  }
}

}  // namespace

Task<Batch> EvaluateCondition(Storage& storage, BucketCatalog& buckets, const Bucket& bucket, const std::string& key,
                              const WriteCondition& condition) {
  Batch batch;
  if (condition.IsEmpty()) co_return batch;
  const std::optional<StoredObject> current = co_await FindStoredObject(storage, buckets, bucket, key);
  if (condition.copied_version &&
      condition.copied_version != std::pair(bucket.GetObjectKey(key), current ? current->version : Version())) {
    ThrowConcurrentWrite();
  }
  condition.Check(current);
  batch.conditions.push_back(MakeNativeCondition(condition, current));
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
  ContentHasher hasher(storage_.GetExecutor(), source.checksum_algorithm, source.needs_sha256);
  uint64_t size = 0;
  std::string buffer;
  buffer.reserve(std::min<uint64_t>(source.size.value_or(kBufferSize), kBufferSize));
  while (true) {
    std::string_view data = co_await source.bytes.Read();
    if (data.empty()) break;
    size += data.size();
    CheckSize(size);
    while (buffer.size() + data.size() > kBufferSize) {
      const size_t free_size = kBufferSize - buffer.size();
      buffer += data.substr(0, free_size);
      data.remove_prefix(free_size);
      Bytes chunk = Bytes::FromString(std::exchange(buffer, {}));
      co_await hasher.Update(chunk);
      co_await WriteChunk(std::move(chunk));
      buffer.reserve(kBufferSize);
    }
    buffer += data;
  }
  buffered_data_ = Bytes::FromString(std::move(buffer));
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
  if (!IsBuffered()) co_return;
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
  std::string native_key;
  // A streamed body goes to one native key, and so needs the current bucket.
  if (max_size > (condition.IsEmpty() ? ContentWriter::kBufferSize : kMaxUncheckedBodySize)) {
    const Bucket bucket = co_await buckets.GetCurrentForObject(name);
    co_await EvaluateCondition(storage, buckets, bucket, name.key, condition);
    native_key = bucket.GetObjectKey(name.key);
  } else {
    const Bucket bucket = co_await buckets.GetCached(name.bucket);
    native_key = bucket.GetObjectKey(name.key);
  }
  ContentWriter writer(storage, std::move(native_key));
  ObjectRecord record;
  record.content = co_await writer.Receive(source);
  record.headers = std::move(headers);
  if (sequenced_put != nullptr) {
    const bool has_turn = co_await sequenced_put->WaitForTurn(source.bytes.GetArrivalTime());
    if (!has_turn) {
      KASKADE_COVER("s3: a put is superseded by a later one");
      co_return WrittenContent{std::move(record.content)};
    }
  }
  const ObjectWriteFunction commit = [&](std::string key, Batch batch) {
    if (writer.IsBuffered()) {
      writer.SetNativeKey(std::move(key));
    } else if (key != writer.GetNativeKey()) {
      ThrowNoSuchBucket(name.bucket);  // It was deleted and created again during the transfer.
    } else if (!writer.CanCommit()) {
      condition.IsEmpty() ? ThrowTooManyConflicts() : ThrowConcurrentWrite();
    }
    return writer.Commit(EncodeObjectRecord(record), std::move(batch));
  };
  const std::optional<Version> version = co_await CommitWrite(
      storage, buckets, name, condition, BucketCatalog::WriteKind::kPut, writer.IsBuffered(), commit);
  if (sequenced_put != nullptr) sequenced_put->RecordCommit();
  co_return WrittenContent{std::move(record.content), writer.GetNativeKey(), version.value()};
}

Task<> DeleteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name, const WriteCondition& condition) {
  const ObjectWriteFunction delete_key = [&](std::string key, Batch batch) {
    return storage.DeleteBatch(std::move(key), std::move(batch));
  };
  co_await CommitWrite(storage, buckets, name, condition, BucketCatalog::WriteKind::kDelete, /*is_repeatable=*/true,
                       delete_key);
}

}  // namespace kaskade::gateway
