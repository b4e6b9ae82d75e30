#include "gateway/layout.h"

#include "base/base64.h"
#include "gateway/text.h"

namespace kaskade::gateway {

std::pair<BucketIdentity, std::string> ParseObjectKey(std::string_view native_key) {
  std::string_view rest = native_key.substr(kObjectPrefix.size());
  BucketIdentity bucket;
  bucket.name = TakeToken(rest, '/');
  bucket.id = TakeToken(rest, '/');
  return {bucket, std::string(rest)};
}

std::string MakeObjectTag(std::string quoted_etag, std::string_view prefix) {
  return std::move(quoted_etag.replace(0, 1, prefix));
}

Metadata EncodeObjectRecord(const ObjectRecord& record) {
  Metadata metadata = EncodeRecord(record);
  // Conditions compare the times of an object's versions, so those must not decrease.
  metadata.try_emplace(kMonotonicTimeMetadataName);
  metadata.try_emplace(kTagMetadataName, MakeObjectTag(FormatEtag(record.content, record.part_count)));
  return metadata;
}

std::string FormatEtag(const Content& content, uint32_t part_count) {
  if (part_count == 0) return fmt::format(FMT_COMPILE("\"{}\""), EncodeHex(content.md5));
  return fmt::format("\"{}-{}\"", EncodeHex(content.md5), part_count);
}

std::string FormatChecksum(const Checksum& checksum, uint32_t part_count) {
  std::string text = EncodeBase64(checksum.digest);
  return checksum.composite ? fmt::format("{}-{}", text, part_count) : text;
}

}  // namespace kaskade::gateway
