#include "gateway/layout.h"

#include "base/base64.h"
#include "gateway/text.h"

namespace kaskade::gateway {

std::string FormatEtag(const Content& content, uint32_t part_count) {
  if (part_count == 0) return fmt::format("\"{}\"", EncodeHex(content.md5));
  return fmt::format("\"{}-{}\"", EncodeHex(content.md5), part_count);
}

std::string FormatChecksum(const Checksum& checksum, uint32_t part_count) {
  std::string text = EncodeBase64(checksum.digest);
  return checksum.composite ? fmt::format("{}-{}", text, part_count) : text;
}

}  // namespace kaskade::gateway
