#pragma once

// How S3 data is stored in native objects (docs/s3.md). Each record is encoded with base/codec.h in the metadata of
// its native object, so a listing returns it; a change to a record's fields changes the stored format.

#include <fmt/compile.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "gateway/http/http.h"
#include "gateway/objects/digest.h"
#include "gateway/s3_error.h"
#include "kaskade/object.h"

namespace kaskade::gateway {

inline constexpr std::string_view kBucketPrefix = ".s3/b/";           // NAME
inline constexpr std::string_view kBucketCopyPrefix = ".s3/c/";       // NAME/NUMBER
inline constexpr std::string_view kBucketTombstonePrefix = ".s3/d/";  // NAME/BUCKET_ID
inline constexpr std::string_view kBucketIndexPrefix = ".s3/i/";      // NUMBER
inline constexpr std::string_view kObjectPrefix = ".s3/o/";           // NAME/BUCKET_ID/KEY
inline constexpr std::string_view kDocumentPrefix = ".s3/p/";         // NAME/BUCKET_ID/DOCUMENT/NUMBER
inline constexpr std::string_view kResultPrefix = ".s3/r/";           // NAME/BUCKET_ID/UPLOAD_ID
inline constexpr std::string_view kUploadIndexPrefix = ".s3/u/";      // NAME/BUCKET_ID/KEY, a zero byte, UPLOAD_ID
inline constexpr std::string_view kUploadPrefix = ".s3/m/";  // UPLOAD_ID/, UPLOAD_ID/dDATA_ID, UPLOAD_ID/pNUMBER
inline constexpr std::string_view kSweepKey = ".s3/sweep";
inline constexpr size_t kUploadIdSize = 32;
inline constexpr size_t kBucketCopyCount = 8;
inline constexpr size_t kSweepClockIdSize = 8;

// No UTF-8 text has this byte, so PREFIX + kAfterAllKeys sorts after every key that starts with PREFIX.
inline constexpr std::string_view kAfterAllKeys = "\xFF";

// One lifetime of a bucket. A bucket that is created again has another `id`, and so none of the old keys.
struct BucketIdentity {
  std::string GetObjectKey(std::string_view key) const {
    return fmt::format(FMT_COMPILE("{}{}/{}/{}"), kObjectPrefix, name, id, key);
  }
  std::string GetUploadIndexPrefix() const { return fmt::format("{}{}/{}/", kUploadIndexPrefix, name, id); }
  std::string GetUploadIndexKey(std::string_view key, std::string_view upload_id) const {
    return fmt::format("{}{}{}{}", GetUploadIndexPrefix(), key, '\0', upload_id);
  }
  std::string GetResultKey(std::string_view upload_id) const {
    return fmt::format("{}{}/{}/{}", kResultPrefix, name, id, upload_id);
  }
  std::string GetDocumentPrefix(std::string_view document) const {
    return fmt::format("{}{}/{}/{}/", kDocumentPrefix, name, id, document);
  }
  std::string GetTombstoneKey() const { return fmt::format("{}{}/{}", kBucketTombstonePrefix, name, id); }
  auto operator<=>(const BucketIdentity&) const = default;

  std::string name;
  std::string id;
};

// The inverse of BucketIdentity::GetObjectKey and BucketIdentity::GetResultKey.
std::pair<BucketIdentity, std::string> ParseObjectKey(std::string_view native_key);

inline std::string GetBucketKey(std::string_view name) { return fmt::format("{}{}", kBucketPrefix, name); }
inline std::string GetBucketCopyKey(std::string_view name, size_t copy) {
  return fmt::format("{}{}/{}", kBucketCopyPrefix, name, copy);
}

// The inverse of GetBucketKey and GetBucketCopyKey.
inline std::string ExtractBucketName(const std::string& key) {
  static_assert(kBucketPrefix.size() == kBucketCopyPrefix.size());
  return key.substr(kBucketPrefix.size(), key.find('/', kBucketPrefix.size()) - kBucketPrefix.size());
}

// The inverse of BucketIdentity::GetUploadIndexKey.
inline std::string ExtractUploadId(const std::string& index_key) {
  return index_key.substr(index_key.size() - std::min(index_key.size(), kUploadIdSize));
}

// Also the prefix of the keys of the upload's parts.
inline std::string GetUploadKey(std::string_view upload_id) { return fmt::format("{}{}/", kUploadPrefix, upload_id); }
inline std::string GetPartDataKey(std::string_view upload_id, std::string_view data_id) {
  return fmt::format("{}d{}", GetUploadKey(upload_id), data_id);
}
inline std::string GetPartPrefix(std::string_view upload_id) { return GetUploadKey(upload_id) + "p"; }
inline std::string GetPartKey(std::string_view upload_id, uint64_t number) {
  return fmt::format("{}{:05}", GetPartPrefix(upload_id), number);
}

// To a sweeper of any release, this key is the garbage of an upload that does not exist.
std::string GetIntentKey(std::string_view object_key);

// Of a bucket's primary record and of its copies, whose payloads are empty and free for configuration.
struct BucketRecord {
  std::string id;
  uint64_t created_unix_us = 0;
  std::string location;
  bool deleting = false;  // A deletion is checking that the bucket is empty. Clearing the flag cancels it.
};

// The extension of a bucket's primary record.
enum class BucketState : uint8_t {
  kAdopted,    // Never stored: the record has no extension.
  kCreating,   // The bucket may not be in the index yet, and does not exist for any request.
  kRestoring,  // Written from a copy. It is valid unless the bucket has a tombstone.
  kUnindexed,  // Release 34df209 wrote it beside layout s3.v1. It exists, but the index must have it first.
};

// The payload of a replica of the index of buckets.
struct BucketIndexRecord {
  bool complete = false;
  std::vector<BucketIdentity> buckets;
};

// Of a replica of a bucket's document, whose payload is the text. The greatest record is the current revision.
struct DocumentRecord {
  auto operator<=>(const DocumentRecord&) const = default;

  uint64_t sequence = 0;
  std::string writer_id;
};

// The names of a bucket's documents.
inline constexpr std::string_view kPolicyDocument = "policy";
inline constexpr std::string_view kCorsDocument = "cors";

struct Checksum {
  Algorithm algorithm = Algorithm::kNone;
  bool composite = false;  // The digest is of the parts' digests, not of the bytes.
  std::string digest;
};

// The size and the digests of an object or a part.
struct Content {
  uint64_t size = 0;
  std::string md5;  // For a multipart object, of the parts' MD5s.
  Checksum checksum;
};

// The payload of its native object is the S3 object's bytes, or a Manifest if `part_count` is not 0.
struct ObjectRecord {
  bool placeholder = false;  // The key is absent for S3. It has a version on which a completion can be conditional.
  Content content;
  uint32_t part_count = 0;
  std::string upload_id;
  std::vector<Field> headers;  // Content-Type and the like, and user metadata.
};

// Names the data of one upload of a part. That data is never overwritten.
struct PartRecord {
  uint32_t number = 0;
  std::string data_id;
  Content content;
};

// Of the native object that holds a part's bytes.
struct PartDataRecord {
  std::string object_key;  // The native key of the object that the upload writes.
};

using Manifest = std::vector<PartRecord>;

enum class UploadPhase : uint8_t {
  kOpen,
  kCompleting,  // The object is being written, conditional on `replaced_version`. The payload is the Manifest.
  kCompleted,   // The completion has taken effect. The payload is the Manifest, or empty if the disks were full.
  kReleased,    // No object refers to the parts, or ever will. They remain for readers that started earlier.
};

struct UploadRecord {
  bool IsActive() const { return phase == UploadPhase::kOpen || phase == UploadPhase::kCompleting; }
  std::string GetObjectKey() const { return bucket.GetObjectKey(key); }

  UploadPhase phase = UploadPhase::kOpen;
  BucketIdentity bucket;
  std::string key;
  uint64_t created_unix_us = 0;
  Version replaced_version;  // Set by each attempt to complete.
  ObjectRecord object;       // While open, only the upload ID, the headers and the kind of checksum.
};

// A reading of the sweep clock. Its encoding has a constant size, so that a full disk admits the start of a timer.
struct SweepTime {
  std::string clock_id = std::string(kSweepClockIdSize, '-');
  uint64_t elapsed_us = uint64_t{1} << 49;
};

// The extension of an upload's record.
struct UploadState {
  bool released_after_completion = false;
  bool is_aborted = false;  // No object has ever referred to the parts, so they need no grace period.
  // The completion has no condition, and read `replaced_version` while the phase was kCompleting already.
  bool is_supersedable = false;
  SweepTime timer_start;  // Of the lifetime, or in phase kReleased of the grace period. The sweeper sets it.
  uint64_t lineage = 0;   // A lineage of the object's group in which the sweeper has seen the object.
};

// Stored as an extension alone, on which the sweeper of layout s3.v1 stops.
struct SweepRecord {
  SweepTime time;
  std::string cursor;  // The last native key handled; empty between passes.
  std::string padding;
};

// The names of metadata entries.
inline constexpr const char* kRecordName = "s3.v1";
inline constexpr const char* kExtensionName = "s3.v2";
// Replaces all other entries of a deleted bucket's primary record, and holds the bucket's ID.
inline constexpr const char* kDeletedBucketName = "s3.deleted";
// Replaces kRecordName in state kCreating, so that a gateway of layout s3.v1 does not take the record for a bucket.
inline constexpr const char* kCreatingBucketName = "s3.creating";
// Marks an object whose completion may not have taken effect, and holds that attempt's `replaced_version`.
inline constexpr const char* kTentativeName = "s3.tentative";
// Marks an object whose write did not depend on the previous contents of its key.
inline constexpr const char* kUnconditionalName = "s3.any";
// Marks a part's record that a request intends to replace. Removing the mark cancels that attempt.
inline constexpr const char* kReplacingName = "s3.replacing";

template <typename Record>
Metadata EncodeRecord(const Record& record, const char* name = kRecordName) {
  return {{name, Encode(record)}};
}

// Conditions compare the times of an object's versions, so those must not decrease.
inline Metadata EncodeObjectRecord(const ObjectRecord& record) {
  Metadata metadata = EncodeRecord(record);
  metadata.try_emplace(kMonotonicTimeMetadataName);
  return metadata;
}

template <typename Record>
Record DecodeRecord(const ObjectInfo& info, const char* name = kRecordName) {
  const auto entry = info.metadata.find(name);
  std::optional<Record> record = entry == info.metadata.end() ? std::nullopt : Decode<Record>(entry->second);
  if (!record) throw S3Error(kInternalError, "The native object {:?} has no valid {} record.", info.key, name);
  return std::move(*record);
}

// Returns nothing if the entry `name` is absent, but throws if it is malformed.
template <typename Record>
std::optional<Record> FindRecord(const ObjectInfo& info, const char* name) {
  if (!info.metadata.contains(name)) return std::nullopt;
  return DecodeRecord<Record>(info, name);
}

// A salvage can restore an object without its metadata. It cannot be read, but still occupies its key.
inline bool HasRecord(const ObjectInfo& object) { return object.metadata.contains(kRecordName); }
inline bool IsPlaceholder(const ObjectInfo& object) {
  return HasRecord(object) && DecodeRecord<ObjectRecord>(object).placeholder;
}

inline Manifest DecodeManifest(const Bytes& payload) {
  std::optional<Manifest> manifest = Decode<Manifest>(payload.view());
  if (!manifest) throw S3Error(kInternalError, "The list of parts of a multipart object is malformed.");
  return std::move(*manifest);
}

// Returns the quoted ETag of a part, or of an object with `part_count` parts.
std::string FormatEtag(const Content& content, uint32_t part_count = 0);
// Returns the value of an x-amz-checksum-* header.
std::string FormatChecksum(const Checksum& checksum, uint32_t part_count = 0);

}  // namespace kaskade::gateway
