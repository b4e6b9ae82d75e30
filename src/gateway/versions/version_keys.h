#pragma once

// How a versioned bucket stores its objects (journal/s3-versioning.md). Each version, with its bytes, and each delete
// marker is a routed record. The object's own key holds a pointer to the newest version, or is absent if that is a
// marker. An object from before versioning was enabled stays at its key until the first write of that key.

#include <optional>
#include <string>
#include <string_view>

#include "gateway/layout.h"

namespace kaskade::gateway {

// Each is followed by NAME/BUCKET_ID/, EncodeSortableKey(KEY) and a zero byte.
// Then comes the version ID, so that the newest sorts first.
inline constexpr std::string_view kVersionPrefix = "\xff\xffkaskade-routed/.s3/v/";
// An empty record. Each write that leaves a delete marker as the newest version rewrites it, so a condition can compare
// its version while the object's key is absent.
inline constexpr std::string_view kMarkerGuardPrefix = "\xff\xffkaskade-routed/.s3/m/";

// A pointer's tag starts with this instead of kObjectTagPrefix.
inline constexpr std::string_view kPointerTagPrefix = "p";
// The metadata entry of a record that refers to a version. It holds the ID, or nothing if one write has made both.
inline constexpr const char* kVersionIdName = "s3.version";
inline constexpr const char* kDeleteMarkerName = "s3.marker";

// A version ID is the native version of the write that has created it. This one is `null`, and sorts as the oldest.
inline constexpr Version kNullVersionId;

std::string FormatVersionId(Version version_id);
// Throws InvalidArgument if `text` is set and malformed.
std::optional<Version> ParseVersionId(std::optional<std::string_view> text);

// Returns the ID of the version that `info` refers to, if it has kVersionIdName.
std::optional<Version> FindVersionId(const ObjectInfo& info);
inline bool IsPointer(const ObjectInfo& object) { return object.metadata.contains(kVersionIdName); }
inline bool IsDeleteMarker(const ObjectInfo& version) { return version.metadata.contains(kDeleteMarkerName); }

// Returns the condition, for a write of an object's key, that the key is absent or has the layout that the write keeps.
KeyCondition RequireLayout(bool is_versioned);

// The native keys of one S3 key, which all have one hash.
class VersionKeys {
 public:
  VersionKeys(const BucketIdentity& bucket, std::string_view key);
  // `routed_key` is at kVersionPrefix or kMarkerGuardPrefix.
  static std::pair<BucketIdentity, std::string> ParseName(std::string_view routed_key);

  const std::string& GetObjectKey() const { return object_key_; }
  uint64_t GetHash() const { return hash_; }
  std::string GetVersionPrefix() const { return std::string(kVersionPrefix) + suffix_; }
  // The key to write with AddNewVersion. The primary appends the version ID.
  std::string GetNewVersionKey() const { return MakeKey(kVersionPrefix); }
  std::string GetVersionKey(Version version_id) const { return AppendKeyVersion(GetNewVersionKey(), version_id); }
  std::string GetMarkerGuardKey() const { return MakeKey(kMarkerGuardPrefix); }

  // Turns `batch`, which is for the object's key, into one for a put of GetNewVersionKey with `metadata`.
  Batch AddNewVersion(Batch batch, const Metadata& metadata) const;
  // Returns the record that makes the existing `version` the current one.
  SideRecord MakePointer(const ObjectInfo& version) const;

 private:
  std::string MakeKey(std::string_view prefix) const;

  std::string object_key_;
  uint64_t hash_;
  std::string suffix_;
};

}  // namespace kaskade::gateway
