#pragma once

// The keys and records of the multipart uploads of releases up to 0.2.0. A gateway only converts them
// (journal/s3-upload-conversion.md), and reads the bytes of their parts.

#include <string>
#include <string_view>

#include "gateway/layout.h"

namespace kaskade::gateway::legacy {

// UPLOAD_ID/ is the upload's record, UPLOAD_ID/dDATA_ID the bytes of an attempt, and UPLOAD_ID/pNUMBER a PartRecord.
inline constexpr std::string_view kUploadPrefix = ".s3/m/";
inline constexpr std::string_view kResultPrefix = ".s3/r/";       // NAME/BUCKET_ID/UPLOAD_ID
inline constexpr std::string_view kUploadIndexPrefix = ".s3/u/";  // NAME/BUCKET_ID/KEY, a zero byte, UPLOAD_ID
inline constexpr size_t kUploadIdSize = 32;
inline constexpr size_t kDataIdSize = 16;

inline bool IsUploadId(std::string_view upload_id) { return upload_id.size() == kUploadIdSize; }

// Also the prefix of the keys of the upload's parts.
inline std::string GetUploadKey(std::string_view upload_id) { return fmt::format("{}{}/", kUploadPrefix, upload_id); }
inline std::string GetPartDataKey(std::string_view upload_id, std::string_view data_id) {
  return fmt::format("{}d{}", GetUploadKey(upload_id), data_id);
}
inline std::string GetPartPrefix(std::string_view upload_id) { return GetUploadKey(upload_id) + "p"; }
inline std::string GetResultKey(const BucketIdentity& bucket, std::string_view upload_id) {
  return fmt::format("{}{}", bucket.GetKeyPrefix(kResultPrefix), upload_id);
}

// These require a key at kUploadPrefix. The data ID is empty unless the key holds the bytes of an attempt.
inline std::string ExtractUploadId(const std::string& key) { return key.substr(kUploadPrefix.size(), kUploadIdSize); }
inline std::string ExtractDataId(const std::string& key) {
  const std::string prefix = GetPartDataKey(ExtractUploadId(key), "");
  return key.starts_with(prefix) && key.size() == prefix.size() + kDataIdSize ? key.substr(prefix.size()) : "";
}

// Of the native object that holds a part's bytes.
struct PartDataRecord {
  std::string object_key;  // The native key of the object that the upload writes.
};

enum class UploadPhase : uint8_t {
  kOpen,
  kCompleting,  // The object is being written, conditional on `replaced_version`. The payload is the Manifest.
  kCompleted,   // The completion has taken effect.
  kReleased,    // No object refers to the parts, or ever will.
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

// The extension of an upload's record. Layout s3.v1 has none.
struct UploadState {
  bool released_after_completion = false;
  bool is_aborted = false;  // No object has ever referred to the parts.
  bool is_supersedable = false;
  std::string timer_clock_id;
  uint64_t timer_start_us = 0;
  // A lineage of the object's group in which the object was seen, or in which the record was frozen.
  uint64_t lineage = 0;
};

// Replaces kRecordName in an active record that a converter has frozen. Release 0.2.0 fails on such a record.
inline constexpr const char* kFrozenRecordName = "s3.v3";
// Marks an object whose completion may not have taken effect. If the object is replaced before the upload's record says
// kCompleted, then no request has seen it, and the upload is open.
inline constexpr const char* kTentativeName = "s3.tentative";
// Marks a part's record that a request intends to replace. Removing the mark cancels that attempt.
inline constexpr const char* kReplacingName = "s3.replacing";

inline bool IsTentative(const ObjectInfo& object) { return object.metadata.contains(kTentativeName); }

}  // namespace kaskade::gateway::legacy
