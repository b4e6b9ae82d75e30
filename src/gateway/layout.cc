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

std::string GetIntentKey(std::string_view object_key) {
  return GetUploadKey(EncodeHex(ComputeDigest(Algorithm::kMd5, object_key))) + "i";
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
