#include "base/base64.h"

#include <openssl/evp.h>

#include <cstdint>

namespace kaskade {

std::string EncodeBase64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), reinterpret_cast<const uint8_t*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  if (text.empty()) return "";
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()),
                                   reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size()));
  if (size < 3) return std::nullopt;
  // OpenSSL counts padding as zero bytes, and tolerates spaces and misplaced padding.
  bytes.resize(size - static_cast<int>(text.ends_with('=')) - static_cast<int>(text.ends_with("==")));
  if (EncodeBase64(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace kaskade
