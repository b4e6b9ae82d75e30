#pragma once

// Reads S3 objects. Every function throws S3Error.

#include <memory>
#include <optional>
#include <string>

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/cache/object_cache.h"
#include "gateway/http/date.h"
#include "gateway/s3_request.h"
#include "gateway/text.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {

struct StoredObject {
  static StoredObject Decode(const ObjectInfo& info) {
    return {DecodeRecord<ObjectRecord>(info), info.version, info.modified_unix_us,
            info.metadata.contains(kTagMetadataName), IsPointer(info)};
  }

  std::string GetEtag() const { return FormatEtag(record.content, record.part_count); }
  int64_t GetModifiedUnixSeconds() const { return static_cast<int64_t>(modified_unix_us / kMicrosecondsPerSecond); }

  ObjectRecord record;
  Version version;
  uint64_t modified_unix_us = 0;
  bool has_tag = false;
  bool is_pointer = false;
};

// Reads the object on which a write depends, or its placeholder. `bucket` must have been read during this request.
Task<std::optional<StoredObject>> FindStoredObject(Storage& storage, BucketCatalog& buckets, const Bucket& bucket,
                                                   std::string key);

[[noreturn]] void ThrowNoSuchKey();
[[noreturn]] void ThrowPreconditionFailed();

// The bytes to read together with an object's record.
struct ExpectedRange {
  ExpectedRange(ByteRange bytes, uint64_t suffix = 0)  // NOLINT(google-explicit-constructor)
      : range(bytes), suffix_length(suffix) {}

  ByteRange range;
  uint64_t
      suffix_length;  // Unless 0, all of `range` before the object's last `suffix_length` bytes is dropped at once.
};

// Reads one version of an object with bounded memory. If that version's bytes vanish, Read throws.
class ObjectReader final : public ByteSource {
 public:
  static constexpr uint64_t kChunkSize = uint64_t{1} << 20;  // The most that one read of a Download yields.
  // The `expected_range` that reads the manifest of a multipart object together with its record.
  static constexpr ByteRange kManifestRange{.offset = 0, .length = kChunkSize};

  // Reads the object's record and, in the same round trip, the start of `expected_range`. Throws NoSuchKey,
  // NoSuchVersion or DeleteMarkerError. With `cache`, the record of a popular object comes without bytes, so an
  // object that is replaced all the time needs an attempt without it.
  static Task<std::unique_ptr<ObjectReader>> Open(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                  std::optional<ExpectedRange> expected_range,
                                                  ObjectCache* cache = nullptr);

  ObjectReader(Storage& storage, ObjectCache* cache) : storage_(storage), cache_(cache) {}

  const StoredObject& GetObject() const { return object_; }
  // The object's own native key, and the native version that it had.
  const std::string& GetObjectKey() const { return object_key_; }
  Version GetObjectKeyVersion() const { return object_key_version_; }
  // Unset in an unversioned bucket.
  std::optional<Version> GetVersionId() const { return version_id_; }
  // Empty unless the object is multipart and LoadParts has returned true.
  const Manifest& GetParts() const { return parts_; }

  // These two return false if the object was replaced after Open. Start again from Open then.
  Task<bool> LoadParts();
  // Selects the bytes that Read yields, once. Requires: `range` lies within the object. It reserves the request's
  // memory, with `extra_memory_size` for whatever consumes the bytes, which must be 0 if there is a cache.
  Task<bool> SelectRange(ByteRange range, size_t extra_memory_size = 0);

  Task<std::string_view> Read() override;
  bool IsSealed() const override { return cached_download_ != nullptr; }

 private:
  enum class ReadResult : uint8_t { kFound, kAbsent, kChanged };

  // Follows a pointer, or goes to the version that `name` has.
  Task<ReadResult> ReadRecord(const ObjectName& name, std::optional<ExpectedRange> expected_range);
  Task<std::optional<ObjectInfo>> ReadKey(std::string native_key, std::optional<ExpectedRange> expected_range);
  // Returns whether the read of `range` uses the cache. The first call for a native key decides that.
  bool CheckPopularity(ByteRange range);
  Task<bool> LoadCachedParts();
  bool KeepDownloadIfReserved(RequestScope* scope, size_t size);
  // Drops the first `size` bytes of `download_`. Returns false if its version is gone.
  Task<bool> SkipBytes(uint64_t size);
  Task<> OpenNextPart();

  Storage& storage_;
  ObjectCache* const cache_;
  BucketIdentity bucket_;
  std::string object_key_;
  Version object_key_version_;
  std::optional<Version> version_id_;
  std::string native_key_;  // Of the record with the payload.
  PayloadId payload_;       // Of that record, if there is a cache.
  std::optional<bool> is_popular_;
  StoredObject object_;
  Manifest parts_;
  size_t part_index_ = 0;
  uint64_t part_offset_ = 0;  // Of `parts_[part_index_]` in the object.
  size_t memory_size_ = 0;    // What the request must have reserved while it has a `download_`.
  std::optional<OpenedDownload> download_;
  std::unique_ptr<PayloadCache::Reader> cached_download_;  // Takes the place of `download_`.
  ByteRange download_range_;  // What the download has not yet yielded, in the object's offsets.
  ByteRange unread_range_;
  Bytes current_chunk_;
};

}  // namespace kaskade::gateway
