#include "gateway/versions/version_keys.h"

#include <charconv>

#include "base/instrumentation.h"
#include "gateway/multipart/upload_keys.h"
#include "map/record_metadata.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kDigitCount = 16;  // Of the term, and of the index.

// A pointer has the version's record, so listings and conditions need no other key. Only the version owns its parts.
Metadata MakePointerMetadata(Metadata metadata, std::string encoded_version_id) {
  if (!KASKADE_PLANTED_BUG("s3_pointer_owns_parts")) metadata.erase(kGarbageKeyMetadataName);
  metadata.erase(kMoveSourceMetadataName);
  metadata.erase(kReclaimMetadataName);
  metadata[kTagMetadataName].replace(0, kObjectTagPrefix.size(), kPointerTagPrefix);
  metadata[kVersionIdName] = std::move(encoded_version_id);
  return metadata;
}

}  // namespace

std::string FormatVersionId(Version version_id) {
  return version_id == kNullVersionId ? "null" : fmt::format("{:016x}{:016x}", version_id.term, version_id.index);
}

std::optional<Version> ParseVersionId(std::optional<std::string_view> text) {
  if (!text) return std::nullopt;
  Version version_id;
  if (text->size() == 2 * kDigitCount) {
    std::from_chars(text->data(), text->data() + kDigitCount, version_id.term, 16);
    std::from_chars(text->data() + kDigitCount, text->data() + text->size(), version_id.index, 16);
  }
  if (FormatVersionId(version_id) != *text) {
    throw S3Error(kInvalidArgument, "Invalid version ID '{}': expected 'null' or 32 hexadecimal digits.", *text);
  }
  return version_id;
}

std::optional<Version> FindVersionId(const ObjectInfo& info) {
  const auto entry = info.metadata.find(kVersionIdName);
  if (entry == info.metadata.end()) return std::nullopt;
  return entry->second.empty() ? info.version : DecodeRecord<Version>(info, kVersionIdName);
}

KeyCondition RequireLayout(bool is_versioned) {
  if (is_versioned && KASKADE_PLANTED_BUG("s3_null_version_is_overwritten"))
    return {.kind = KeyCondition::Kind::kPresent, .or_absent = true};
  return {.kind = is_versioned ? KeyCondition::Kind::kTagStartsWith : KeyCondition::Kind::kTagDoesNotStartWith,
          .tag = std::string(kPointerTagPrefix),
          .or_absent = true};
}

VersionKeys::VersionKeys(const BucketIdentity& bucket, std::string_view key)
    : object_key_(bucket.GetObjectKey(key)),
      hash_(GetKeyHash(object_key_)),
      suffix_(bucket.GetKeyPrefix("") + EncodeSortableKey(key) + '\0') {}

std::pair<BucketIdentity, std::string> VersionKeys::ParseName(std::string_view routed_key) {
  auto [bucket, name] = ParseObjectKey(GetRoutedKeyName(routed_key));
  return {std::move(bucket), DecodeSortableKey(name)};
}

std::string VersionKeys::MakeKey(std::string_view prefix) const {
  return MakeRoutedKey(std::string(prefix.substr(kRoutedKeyPrefix.size())) + suffix_, hash_);
}

Batch VersionKeys::AddNewVersion(Batch batch, const Metadata& metadata) const {
  for (KeyCondition& condition : batch.conditions) {
    if (condition.key.empty()) condition.key = object_key_;
  }
  batch.options.appends_version = true;
  if (metadata.contains(kDeleteMarkerName)) {
    batch.side_records.push_back({object_key_, /*is_delete=*/true});
    batch.side_records.push_back({GetMarkerGuardKey()});
  } else {
    batch.side_records.push_back({.key = object_key_, .metadata = MakePointerMetadata(metadata, std::string())});
  }
  return batch;
}

SideRecord VersionKeys::MakePointer(const ObjectInfo& version) const {
  return {.key = object_key_,
          .metadata = MakePointerMetadata(version.metadata, Encode(ParseKeyVersion(version.key))),
          .options = {.modified_unix_us = version.modified_unix_us}};
}

}  // namespace kaskade::gateway
