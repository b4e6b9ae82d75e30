#pragma once

// What the native key of an S3 record means to a user.

#include <optional>
#include <string>
#include <string_view>

#include "gateway/layout.h"
#include "kaskade/status.h"

namespace kaskade {

struct S3Name {
  enum class Kind : uint8_t {
    kObject,   // The object's own key, which holds the object or a pointer.
    kVersion,  // A version or a delete marker.
    kPart,     // The bytes of a part.
    kBucket,   // A bucket's primary record, or a copy.
    kInternal,
  };

  bool IsObjectOrVersion() const { return kind == Kind::kObject || kind == Kind::kVersion; }
  // Returns s3://BUCKET/KEY, unescaped.
  std::string FormatUrl() const;
  // Returns that escaped, and with the ID of a version.
  std::string Describe() const;

  Kind kind = Kind::kInternal;
  gateway::BucketIdentity bucket;  // Its fields are empty unless the native key has them.
  std::string key;                 // The same.
  Version version_id;              // `null` unless the kind is kVersion.
  std::string upload_id;           // Of a part.
};

inline constexpr std::string_view kS3Scheme = "s3://";

// Returns the object that `url`, which starts with kS3Scheme, names. The result lacks the bucket's ID.
Result<S3Name> ParseS3Url(std::string_view url);
// Returns nothing unless `native_key` is a key of the S3 gateways.
std::optional<S3Name> ParseS3Name(const std::string& native_key);

// Returns nothing if `info` has no valid record.
template <typename Record>
std::optional<Record> TryDecodeRecord(const ObjectInfo& info) {
  return gateway::HasRecord(info) ? Decode<Record>(info.metadata.at(gateway::kRecordName)) : std::nullopt;
}

// Returns S3Name::Describe for an object or a version, and any other key escaped.
std::string DescribeKey(const std::string& native_key);

}  // namespace kaskade
