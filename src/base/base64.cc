#include "base/base64.h"

#include <nettle/base64.h>

#include <cstdint>

namespace kaskade {

std::string EncodeBase64(std::string_view bytes) {
  std::string text(BASE64_ENCODE_RAW_LENGTH(bytes.size()), '\0');
  base64_encode_raw(text.data(), bytes.size(), reinterpret_cast<const uint8_t*>(bytes.data()));
  return text;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  std::string bytes(BASE64_DECODE_LENGTH(text.size()), '\0');
  base64_decode_ctx context{};
  base64_decode_init(&context);
  size_t size = 0;
  if (base64_decode_update(&context, &size, reinterpret_cast<uint8_t*>(bytes.data()), text.size(), text.data()) == 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  // Nettle tolerates spaces, and missing padding is noticed only here.
  if (EncodeBase64(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace kaskade
