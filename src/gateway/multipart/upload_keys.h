#pragma once

// The native keys of multipart uploads (docs/s3.md). All but those of the parts' bytes are routed with the upload's
// object, so one batch can change them together with it.

#include <cstdint>
#include <string>
#include <string_view>

#include "gateway/layout.h"

namespace kaskade::gateway {

inline constexpr size_t kUploadIdSize = 36;
inline constexpr size_t kUploadIdTimeSize = 14;  // The hexadecimal digits of the creation time, with which it starts.
inline constexpr size_t kDataIdSize = 20;

// Each prefix is followed by NAME/BUCKET_ID/.
inline constexpr std::string_view kPartDataPrefix = ".s3/n/";  // UPLOAD_ID/DATA_ID
// UPLOAD_ID/aDATA_ID is an attempt to upload a part, and UPLOAD_ID/pNUMBER the part's current attempt. One of the two
// names the data of every attempt, from before it is written until after it is deleted.
inline constexpr std::string_view kPartRecordPrefix = "\xff\xffkaskade-routed/.s3/a/";
inline constexpr std::string_view kGarbagePrefix = "\xff\xffkaskade-routed/.s3/g/";  // UPLOAD_ID/all, UPLOAD_ID/unused
// UPLOAD_ID/. The routed records have taken over from an active record of an earlier release. It stays for ever.
inline constexpr std::string_view kConversionMarkerPrefix = "\xff\xffkaskade-routed/.s3/k/";
inline constexpr std::string_view kResultPrefix = "\xff\xffkaskade-routed/.s3/r/";  // UPLOAD_ID/
// EncodeSortableKey(KEY), a zero byte, UPLOAD_ID, a zero byte.
inline constexpr std::string_view kOpenUploadPrefix = "\xff\xffkaskade-routed/.s3/u/";
static_assert(kOpenUploadPrefix.starts_with(kRoutedKeyPrefix));

// Raises each byte of `key` by 1, which UTF-8 allows. So a zero byte can end it, and keys keep their order.
std::string EncodeSortableKey(std::string_view key);
// Decodes `text` up to its first zero byte.
std::string DecodeSortableKey(std::string_view text);

// Also for an upload of an earlier release, whose IDs are shorter.
bool IsValidUploadId(std::string_view upload_id);
std::string GetPartDataKey(const BucketIdentity& bucket, std::string_view upload_id, std::string_view data_id);

struct UploadKeys {
  static UploadKeys Make(BucketIdentity bucket, std::string_view object_key, std::string upload_id);
  // `routed_key` is any routed key of the upload.
  static UploadKeys Parse(std::string_view routed_key);

  std::string GetOpenKey(std::string_view object_key) const;
  // The prefix of the attempts and the parts.
  std::string GetRecordPrefix() const;
  std::string GetAttemptKey(std::string_view data_id) const { return MakeKey(kPartRecordPrefix, "a", data_id); }
  std::string GetPartPrefix() const { return GetRecordPrefix() + "p"; }
  std::string GetPartKey(uint64_t number) const {
    return MakeKey(kPartRecordPrefix, "p", fmt::format("{:05}", number));
  }
  std::string GetDataKey(std::string_view data_id) const { return GetPartDataKey(bucket, id, data_id); }
  // These two say that all attempts are garbage, or those that the completion did not use.
  std::string GetGarbageKey() const { return MakeKey(kGarbagePrefix, "all"); }
  std::string GetUnusedPartsKey() const { return MakeKey(kGarbagePrefix, "unused"); }
  std::string GetResultKey() const { return MakeKey(kResultPrefix, ""); }
  std::string GetConversionMarkerKey() const { return MakeKey(kConversionMarkerPrefix, ""); }

  BucketIdentity bucket;
  std::string id;
  uint64_t hash = 0;  // Of the object's native key.

 private:
  std::string MakeKey(std::string_view prefix, std::string_view name, std::string_view suffix = {}) const;
};

}  // namespace kaskade::gateway
