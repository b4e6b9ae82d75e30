#pragma once

// Reads S3 objects. Every function throws S3Error.

#include <memory>
#include <optional>
#include <string>

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/http/date.h"
#include "gateway/s3_request.h"
#include "gateway/text.h"

namespace kaskade::gateway {

struct StoredObject {
  static StoredObject Decode(const ObjectInfo& info) {
    return {DecodeRecord<ObjectRecord>(info), info.version, info.modified_unix_us,
            info.metadata.contains(kTagMetadataName)};
  }

  std::string GetEtag() const { return FormatEtag(record.content, record.part_count); }
  int64_t GetModifiedUnixSeconds() const { return static_cast<int64_t>(modified_unix_us / kMicrosecondsPerSecond); }

  ObjectRecord record;
  Version version;
  uint64_t modified_unix_us = 0;
  bool has_tag = false;
};

// Reads the object on which a write depends, or its placeholder. `bucket` must have been read during this request.
Task<std::optional<StoredObject>> FindStoredObject(Storage& storage, BucketCatalog& buckets, const Bucket& bucket,
                                                   std::string key);

[[noreturn]] void ThrowNoSuchKey();
[[noreturn]] void ThrowPreconditionFailed();

// Reads one version of an object with bounded memory. If that version's bytes vanish, Read throws.
class ObjectReader final : public ByteSource {
 public:
  // Reads the object's record and, in the same round trip, the start of `expected_range`. Throws NoSuchKey.
  static Task<std::unique_ptr<ObjectReader>> Open(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                  std::optional<ByteRange> expected_range);

  explicit ObjectReader(Storage& storage) : storage_(storage) {}

  const StoredObject& GetObject() const { return object_; }
  const std::string& GetNativeKey() const { return native_key_; }
  // Empty unless the object is multipart and LoadParts has returned true.
  const Manifest& GetParts() const { return parts_; }

  // These two return false if the object was replaced after Open. Start again from Open then.
  Task<bool> LoadParts();
  // Selects the bytes that Read yields, once. Requires: `range` lies within the object. It reserves the request's
  // memory, with `extra_memory_size` for whatever consumes the bytes.
  Task<bool> SelectRange(ByteRange range, size_t extra_memory_size = 0);

  Task<std::string_view> Read() override;

 private:
  // Returns whether the key has an object.
  Task<bool> ReadRecord(std::optional<ByteRange> expected_range);
  bool KeepDownloadIfReserved(RequestScope* scope, size_t size);
  // Drops the first `size` bytes of `download_`. Returns false if its version is gone.
  Task<bool> SkipBytes(uint64_t size);
  Task<> OpenNextPart();

  Storage& storage_;
  BucketIdentity bucket_;
  std::string native_key_;
  StoredObject object_;
  Manifest parts_;
  size_t part_index_ = 0;
  uint64_t part_offset_ = 0;  // Of `parts_[part_index_]` in the object.
  std::optional<OpenedDownload> download_;
  ByteRange download_range_;  // What `download_` has not yet yielded, in the object's offsets.
  ByteRange unread_range_;
  Bytes current_chunk_;
};

}  // namespace kaskade::gateway
