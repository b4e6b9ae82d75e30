#pragma once

// How S3 data is stored in native objects (docs/s3.md). Each record is encoded with base/codec.h in the metadata of
// its native object, so a listing returns it; a change to a record's fields changes the stored format. The keys
// of multipart uploads are in multipart/upload_keys.h.

#include <fmt/compile.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "gateway/http/http.h"
#include "gateway/objects/digest.h"
#include "gateway/s3_error.h"
#include "kaskade/batch.h"

namespace kaskade::gateway {

inline constexpr std::string_view kBucketPrefix = ".s3/b/";           // NAME
inline constexpr std::string_view kBucketCopyPrefix = ".s3/c/";       // NAME/NUMBER
inline constexpr std::string_view kBucketTombstonePrefix = ".s3/d/";  // NAME/BUCKET_ID
inline constexpr std::string_view kBucketIndexPrefix = ".s3/i/";      // NUMBER
inline constexpr std::string_view kObjectPrefix = ".s3/o/";           // NAME/BUCKET_ID/KEY
inline constexpr std::string_view kDocumentPrefix = ".s3/p/";         // NAME/BUCKET_ID/DOCUMENT/NUMBER
inline constexpr std::string_view kFenceNamePrefix = ".s3/f/";        // SLOT; the name of a group-local key.
inline constexpr std::string_view kRuleFenceNamePrefix = ".s3/l/";    // The same, for changes of lifecycle rules.
inline constexpr std::string_view kSweepKey = ".s3/sweep";
inline constexpr size_t kBucketCopyCount = 8;

// No UTF-8 text has this byte, so PREFIX + kAfterAllKeys sorts after every key that starts with PREFIX.
inline constexpr std::string_view kAfterAllKeys = "\xFF";

// One lifetime of a bucket. A bucket that is created again has another `id`, and so none of the old keys.
struct BucketIdentity {
  std::string GetObjectKey(std::string_view key) const {
    return fmt::format(FMT_COMPILE("{}{}/{}/{}"), kObjectPrefix, name, id, key);
  }
  std::string GetKeyPrefix(std::string_view prefix) const { return fmt::format("{}{}/{}/", prefix, name, id); }
  std::string GetDocumentPrefix(std::string_view document) const {
    return fmt::format("{}{}/{}/{}/", kDocumentPrefix, name, id, document);
  }
  std::string GetTombstoneKey() const { return fmt::format("{}{}/{}", kBucketTombstonePrefix, name, id); }
  auto operator<=>(const BucketIdentity&) const = default;

  std::string name;
  std::string id;
};

// The inverse of BucketIdentity::GetObjectKey, and of GetKeyPrefix with any prefix of that size.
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

// Of a bucket's primary record and of its copies.
enum class Versioning : uint8_t {
  kOff,       // Never stored.
  kEnabling,  // Writes wait until the fence is raised. Only a primary record has it. Setting kOff cancels the change.
  kEnabled,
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
inline constexpr std::string_view kLifecycleDocument = "lifecycle";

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
  bool placeholder = false;  // The key is absent for S3. Only releases up to 0.2.0 wrote such records.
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

using Manifest = std::vector<PartRecord>;

struct SweepRecord {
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
inline constexpr const char* kVersioningName = "s3.versioning";
inline constexpr const char* kSweepRecordName = "s3.sweep";

template <typename Record>
Metadata EncodeRecord(const Record& record, const char* name = kRecordName) {
  return {{name, Encode(record)}};
}

// An object's tag is this, its ETag without quotes, and a terminator. Objects of releases up to 0.2.0 have none.
inline constexpr std::string_view kObjectTagPrefix = "o";
std::string MakeObjectTag(std::string quoted_etag, std::string_view prefix = kObjectTagPrefix);
Metadata EncodeObjectRecord(const ObjectRecord& record);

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
