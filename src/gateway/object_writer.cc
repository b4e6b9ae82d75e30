#include "gateway/object_writer.h"

#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

void CheckSize(uint64_t size) {
  if (size > kMaxObjectSize) {
    throw S3Error(kEntityTooLarge, "One request can store {} bytes at most; use a multipart upload.", kMaxObjectSize);
  }
}

// Checks `condition` against the current object, and returns the native condition that keeps it true.
Task<Condition> EvaluateCondition(Storage& storage, std::string native_key, const WriteCondition& condition) {
  if (condition.IsEmpty()) co_return Condition();
  const std::optional<StoredObject> current = co_await FindStoredObject(storage, std::move(native_key));
  condition.Check(current);
  co_return RequireVersion(current ? std::optional(current->version) : std::nullopt);
}

}  // namespace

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

Task<Content> ContentWriter::Receive(const ContentSource& source) {
  CheckSize(source.size.value_or(0));
  Hasher md5(Algorithm::kMd5);
  Hasher checksum(source.checksum_algorithm);
  Content content;
  std::string buffer;
  buffer.reserve(std::min<uint64_t>(source.size.value_or(0), kBufferSize));
  while (true) {
    std::string_view data = co_await source.bytes.Read();
    if (data.empty()) break;
    content.size += data.size();
    CheckSize(content.size);
    md5.Update(data);
    checksum.Update(data);
    while (buffer.size() + data.size() > kBufferSize) {
      const size_t free_size = kBufferSize - buffer.size();
      buffer += data.substr(0, free_size);
      data.remove_prefix(free_size);
      if (!upload_) upload_ = storage_.StartUpload(native_key_);
      Bytes chunk = Bytes::FromString(std::exchange(buffer, {}));
      co_await storage_.WriteChunk(*upload_, std::move(chunk));
      buffer.reserve(kBufferSize);
    }
    buffer += data;
  }
  content.md5 = md5.Finish();
  content.checksum = {source.checksum_algorithm, false, checksum.Finish()};
  if (source.verify) source.verify(content);
  buffered_data_ = Bytes::FromString(std::move(buffer));
  if (upload_) co_await storage_.WriteChunk(*upload_, std::move(buffered_data_));
  co_return content;
}

Task<std::optional<Version>> ContentWriter::Commit(Metadata metadata, Condition condition) {
  if (upload_) return storage_.FinishUpload(*upload_, std::move(metadata), condition);
  return storage_.Put(native_key_, buffered_data_, std::move(metadata), condition);
}

Task<Content> WriteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name, const ContentSource& source,
                          std::vector<Field> headers, const WriteCondition& condition) {
  // Only a write that can be repeated in a re-created bucket may start from the cache.
  const bool use_cache = condition.IsEmpty() && source.size && *source.size <= ContentWriter::kBufferSize;
  Task<Bucket> lookup = use_cache ? buckets.GetCached(name.bucket) : buckets.GetCurrent(name.bucket);
  Bucket bucket = co_await lookup;
  co_await EvaluateCondition(storage, bucket.GetObjectKey(name.key), condition);  // Fails before the body is sent.

  ContentWriter writer(storage, bucket.GetObjectKey(name.key));
  ObjectRecord record;
  record.content = co_await writer.Receive(source);
  record.headers = std::move(headers);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const Condition native_condition = co_await EvaluateCondition(storage, bucket.GetObjectKey(name.key), condition);
    if (attempt > 0 && !writer.IsBuffered()) {
      throw S3Error(kConditionalRequestConflict, "A concurrent write changed the key. Send the request again.");
    }
    const std::optional<Version> version = co_await writer.Commit(EncodeRecord(record), native_condition);
    if (!version) continue;
    const bool retained = co_await buckets.RetainAfterWrite(bucket, name.key, *version);
    if (retained) co_return std::move(record.content);
    if (!use_cache) ThrowNoSuchBucket(name.bucket);
    bucket = co_await buckets.GetCurrent(name.bucket);
    writer.SetNativeKey(bucket.GetObjectKey(name.key));
  }
  ThrowTooManyConflicts();
}

Task<> DeleteObject(Storage& storage, const BucketIdentity& bucket, std::string key, const WriteCondition& condition) {
  const std::string native_key = bucket.GetObjectKey(key);
  if (condition.IsEmpty()) {
    co_await storage.Delete(native_key);
    co_return;
  }
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const std::optional<StoredObject> current = co_await FindStoredObject(storage, native_key);
    if (!current || current->record.placeholder) co_return;
    condition.Check(current);
    const bool deleted = co_await storage.Delete(native_key, RequireVersion(current->version));
    if (deleted) co_return;
  }
  ThrowTooManyConflicts();
}

}  // namespace kaskade::gateway
