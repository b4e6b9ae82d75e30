#include "cli/s3_name.h"

#include "base/log.h"
#include "base/status.h"
#include "base/text.h"
#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/s3_request.h"
#include "gateway/versions/version_keys.h"
#include "wire/key_access.h"

namespace kaskade {

std::string S3Name::FormatUrl() const { return fmt::format("{}{}/{}", kS3Scheme, bucket.name, key); }

std::string S3Name::Describe() const {
  const std::string url = EscapeText(FormatUrl());
  return kind == Kind::kVersion ? fmt::format("{} (version {})", url, gateway::FormatVersionId(version_id)) : url;
}

Result<S3Name> ParseS3Url(std::string_view url) {
  std::string_view key = url.substr(kS3Scheme.size());
  const std::string bucket_name(TakeToken(key, '/'));
  if (!gateway::IsValidBucketName(bucket_name) || key.empty() || key.size() > gateway::kMaxS3KeySize) {
    return MakeError(StatusCode::kInvalidArgument, "expected s3://BUCKET/KEY with a key of 1 to {} bytes, not '{}'",
                     gateway::kMaxS3KeySize, EscapeText(url));
  }
  return S3Name{S3Name::Kind::kObject, {bucket_name}, std::string(key)};
}

std::optional<S3Name> ParseS3Name(const std::string& native_key) {
  if (FindS3Prefix(native_key).empty()) return std::nullopt;
  const auto has_prefix = [&](auto... prefixes) { return (native_key.starts_with(prefixes) || ...); };
  S3Name name;
  if (has_prefix(gateway::kBucketPrefix, gateway::kBucketCopyPrefix)) {
    name = {S3Name::Kind::kBucket, {gateway::ExtractBucketName(native_key)}};
  } else if (has_prefix(gateway::kObjectPrefix)) {
    std::tie(name.bucket, name.key) = gateway::ParseObjectKey(native_key);
    if (!name.key.empty()) name.kind = S3Name::Kind::kObject;
  } else if (has_prefix(gateway::kPartDataPrefix)) {
    const auto [bucket, rest] = gateway::ParseObjectKey(native_key);
    name = {.kind = S3Name::Kind::kPart, .bucket = bucket, .upload_id = rest.substr(0, rest.find('/'))};
  } else if (has_prefix(gateway::legacy::kUploadPrefix) && !gateway::legacy::ExtractDataId(native_key).empty()) {
    name = {.kind = S3Name::Kind::kPart, .upload_id = gateway::legacy::ExtractUploadId(native_key)};
  } else if (has_prefix(gateway::kDocumentPrefix, gateway::kBucketTombstonePrefix)) {
    name.bucket = gateway::ParseObjectKey(native_key).first;
  } else if (IsRoutedKey(native_key) && GetRoutedKeyName(native_key).size() > kKeyVersionSize) {
    std::tie(name.bucket, name.key) = gateway::VersionKeys::ParseName(native_key);
    if (!has_prefix(gateway::kVersionPrefix, gateway::kMarkerGuardPrefix, gateway::kOpenUploadPrefix)) name.key.clear();
    const Version version_id = ParseKeyVersion(native_key);
    if (gateway::VersionKeys(name.bucket, name.key).GetVersionKey(version_id) == native_key) {
      name.kind = S3Name::Kind::kVersion;
      name.version_id = version_id;
    }
  }
  return name;
}

std::string DescribeKey(const std::string& native_key) {
  const std::optional<S3Name> name = ParseS3Name(native_key);
  return name && name->IsObjectOrVersion() ? name->Describe() : EscapeText(native_key);
}

}  // namespace kaskade
