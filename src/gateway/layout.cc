#include "gateway/layout.h"

#include "base/base64.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

// Replaces the first zero byte of a key, and sorts after a zero byte with an upload ID. Each later byte is incremented,
// which removes further zero bytes without growing the key beyond kMaxKeySize. UTF-8 has no byte above 0xF4.
constexpr std::string_view kEncodedZeroByte("\0\xFE", 2);

}  // namespace

std::string EncodeIndexedKey(std::string_view key) {
  const size_t zero_index = key.find('\0');
  std::string encoded(key.substr(0, zero_index));
  if (zero_index == std::string_view::npos) return encoded;
  encoded += kEncodedZeroByte;
  for (const char byte : key.substr(zero_index + 1)) encoded += byte == '\xFF' ? byte : static_cast<char>(byte + 1);
  return encoded;
}

std::string DecodeIndexedKey(std::string key) {
  const size_t zero_index = key.find(kEncodedZeroByte);
  if (zero_index == std::string::npos) return key;
  key.erase(zero_index + 1, 1);
  for (size_t index = zero_index + 1; index < key.size(); ++index) --key[index];
  return key;
}

std::pair<BucketIdentity, std::string> ParseObjectKey(std::string_view native_key) {
  static_assert(kObjectPrefix.size() == kResultPrefix.size());
  std::string_view rest = native_key.substr(kObjectPrefix.size());
  BucketIdentity bucket;
  bucket.name = TakeToken(rest, '/');
  bucket.id = TakeToken(rest, '/');
  return {bucket, std::string(rest)};
}

std::string FormatEtag(const Content& content, uint32_t part_count) {
  if (part_count == 0) return fmt::format("\"{}\"", EncodeHex(content.md5));
  return fmt::format("\"{}-{}\"", EncodeHex(content.md5), part_count);
}

std::string FormatChecksum(const Checksum& checksum, uint32_t part_count) {
  std::string text = EncodeBase64(checksum.digest);
  return checksum.composite ? fmt::format("{}-{}", text, part_count) : text;
}

}  // namespace kaskade::gateway
