#pragma once

// Writes and deletes S3 objects. Every function throws S3Error.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/lifecycle/rule_permission.h"
#include "gateway/objects/content_hasher.h"
#include "gateway/objects/object_reader.h"
#include "gateway/objects/put_sequencer.h"

namespace kaskade::gateway {

// The preconditions of a write or a delete.
struct WriteCondition {
  bool IsEmpty() const { return !if_match && !if_none_match && !size && !modified_unix_s && !copied_version; }
  // Throws PreconditionFailed, or NoSuchKey if `if_match` is set and the key is absent.
  void Check(const std::optional<StoredObject>& current) const;

  std::optional<std::string> if_match;
  std::optional<std::string> if_none_match;
  std::optional<uint64_t> size;
  std::optional<int64_t> modified_unix_s;
  // For a copy of an object onto itself, the native key and the version that it read. If the key no longer has that
  // version, the write fails with ConditionalRequestConflict.
  std::optional<std::pair<std::string, Version>> copied_version;
};

// The bytes of an object or a part that is being written.
struct ContentSource {
  ByteSource& bytes;
  std::optional<uint64_t> size;  // An upper bound suffices.
  Algorithm checksum_algorithm = Algorithm::kNone;
  bool needs_sha256 = false;  // As the second argument of `verify`.
  // Runs after the last byte, before anything is visible, and throws to reject the content. May be empty.
  std::function<void(const Content&, std::string_view)> verify;
  ContentHasher::Digests known_digests;
};

// An object or a part that has been written.
struct WrittenContent {
  Content content;
  std::string native_key;  // Of its record.
  Version version;
  std::optional<Version> version_id;  // Set in a versioned bucket.
};

// Returns nothing if the record has been replaced since, or cannot be read.
Task<std::optional<uint64_t>> FindModificationTime(Storage& storage, const WrittenContent& written);

// Writes one native object with bounded memory. Nothing is visible before Commit.
class ContentWriter {
 public:
  // Content up to this size is kept in memory, and so can be committed more than once.
  static constexpr size_t kBufferSize = size_t{1} << 20;

  ContentWriter(Storage& storage, std::string native_key) : storage_(storage), native_key_(std::move(native_key)) {}

  // Returns the most memory that content of `size` bytes, which is unset if it is unknown, needs.
  static size_t GetMemorySize(std::optional<uint64_t> size);

  // Reads and verifies all of `source`.
  Task<Content> Receive(const ContentSource& source);
  // Optional, after Receive. Has the nodes store the content durably, which shortens the next Commit.
  Task<> Prepare();
  // Requires: CanCommit().
  Task<WriteResult> Commit(Metadata metadata, Batch batch);

  bool IsBuffered() const { return upload_ == nullptr; }
  bool CanCommit() const { return IsBuffered() || !was_sent_; }
  const std::string& GetNativeKey() const { return native_key_; }
  // Requires: IsBuffered().
  void SetNativeKey(std::string native_key) { native_key_ = std::move(native_key); }

 private:
  Task<> WriteChunk(Bytes chunk);

  Storage& storage_;
  std::string native_key_;
  std::shared_ptr<Upload> upload_;
  std::shared_ptr<Upload> prepared_upload_;  // Of `buffered_data_`.
  Bytes buffered_data_;
  bool was_sent_ = false;
};

// Checks `condition` against the current object, and returns a batch for that object's key whose conditions keep it
// true. The first is RequireLayout, which it prepares in a versioned bucket.
Task<Batch> EvaluateCondition(Storage& storage, BucketCatalog& buckets, const Bucket& bucket, const std::string& key,
                              const WriteCondition& condition);

// With `sequenced_put`, `condition` must be empty, and the result of a superseded put has only its content.
Task<WrittenContent> WriteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                 const ContentSource& source, std::vector<Field> headers,
                                 const WriteCondition& condition, PutSequencer::Put* sequenced_put = nullptr);

struct DeleteResult {
  std::optional<Version> version_id;  // Of the new delete marker, or the one that was named.
  bool is_delete_marker = false;
};

// Deletes the version that `name` has for good. Without one it adds a delete marker if the bucket is versioned.
// Succeeds if the key or the version is absent, unless `condition.if_match` is set.
Task<DeleteResult> DeleteObject(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                const WriteCondition& condition);

// DeleteObject with a version ID, for an access key that cannot destroy what versioning keeps. Throws AccessDenied
// unless the bucket is unversioned when the delete applies.
Task<DeleteResult> DeleteVersionOfUnversionedBucket(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                    const WriteCondition& condition);

// Like DeleteObject, but does nothing if `object`, a record at kObjectPrefix, has been replaced.
Task<> ExpireObject(Storage& storage, BucketCatalog& buckets, RulePermission& permission, ObjectInfo object);

}  // namespace kaskade::gateway
