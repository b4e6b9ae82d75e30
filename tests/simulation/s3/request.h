#pragma once

// S3 requests and responses as a client sees them.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "kaskade/client.h"

namespace kaskade::simulation::s3 {

inline constexpr uint32_t kMaxBucketCount = 2;
inline constexpr uint32_t kMaxKeysPerBucket = 3;
inline constexpr uint32_t kMaxObjectCount = kMaxBucketCount * kMaxKeysPerBucket;
inline constexpr uint32_t kMaxUploadCount = 12;
inline constexpr uint32_t kMaxPartCount = 3;
// Starts every object and part that is not empty, so that their bytes can be found among the native values.
inline constexpr std::string_view kDataMarker = "<data ";

enum class Action : uint8_t {
  kCreateBucket,
  kDeleteBucket,
  kHeadBucket,
  kListBuckets,
  kPutObject,
  kGetObject,
  kHeadObject,
  kCopyObject,
  kDeleteObject,
  kDeleteObjects,  // Of one key.
  kListObjects,
  kCreateUpload,
  kUploadPart,
  kUploadPartCopy,
  kListParts,
  kCompleteUpload,
  kAbortUpload,
  kListUploads,
  kSetLifecycle,  // Puts one rule, or deletes the configuration.
  kEnableVersioning,
  kGetVersion,
  kDeleteVersion,
  kListVersions,
  kCount,
};

// Objects are numbered across buckets.
inline uint32_t GetBucketIndex(uint32_t object) { return object / kMaxKeysPerBucket; }
// All these buckets share one fence.
std::string GetBucketName(uint32_t bucket);
inline std::string GetKeyName(uint32_t object) { return "object-" + std::to_string(object); }

struct Request {
  Action action = Action::kHeadBucket;
  uint32_t object = 0;  // A request for a bucket names any of its objects.
  uint32_t source = 0;  // The object to copy.
  uint32_t upload = 0;  // An index of History::uploads.
  std::string upload_id;
  uint32_t part_number = 0;
  std::map<uint32_t, std::string> part_etags;  // Of a completion, by part number.
  std::string data;
  std::string etag;  // Of the object or the part that the request stores, if the client can compute it.
  uint32_t tag = 0;  // User metadata, unique to the request. A copy with 0 keeps that of its source.
  std::string if_match;
  bool if_none_match = false;
  std::optional<ByteRange> range;
  // Of kSetLifecycle. With 0 days it is a deletion. The rule's prefix is empty, or else the key of `object`.
  uint32_t day_count = 0;
  bool covers_bucket = false;
  bool aborts_uploads = false;
  bool expires_versions = false;  // The noncurrent ones.
  std::string version_id;
};

struct Operation;

// In true time.
struct Lifetime {
  bool Covers(const Operation& operation) const;
  bool Overlaps(const Operation& operation) const;

  TimePoint start;
  TimePoint end = kNever;
};

struct StoredVersion {
  uint32_t object = 0;
  std::string id;
  std::string etag;  // Empty for a delete marker.
  uint32_t tag = 0;
  Lifetime lifetime;
};

struct Response {
  bool IsOk() const { return error.empty(); }
  bool IsOutcomeUnknown() const { return error == "InternalError" || error == "ConnectionLost"; }
  // Returns true if the request had no effect, and the error says nothing about the state.
  bool IsRefusal() const {
    return error == "ServiceUnavailable" || error == "SlowDown" || error == "InsufficientStorage" ||
           error == "ConditionalRequestConflict" || error == "OperationAborted";
  }
  bool IsRetriable() const { return IsOutcomeUnknown() || IsRefusal(); }

  std::string error;  // S3's error code.
  std::string message;
  std::string etag;
  uint32_t tag = 0;
  std::string upload_id;
  // Of a listing: the ETag, if any, of each bucket name, key, upload ID or part number.
  std::map<std::string, std::string> entries;
  bool is_truncated = false;
  std::string version_id;
  std::vector<StoredVersion> versions;  // Of kListVersions, without tags and lifetimes.
};

std::string Describe(const Request& request);
std::string Describe(const Response& response);

}  // namespace kaskade::simulation::s3
