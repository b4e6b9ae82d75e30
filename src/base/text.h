#pragma once

#include <charconv>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace kaskade {

// Returns the text before the first `separator`, or all of it, and removes that text and the separator from `text`.
inline std::string_view TakeToken(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return token;
}

// Returns `text` without a leading UTF-8 byte order mark.
std::string_view RemoveByteOrderMark(std::string_view text);

// Returns `text` without the invisible characters at its ends: white space, no-break and zero-width spaces, and byte
// order marks.
std::string_view TrimInvisible(std::string_view text);

// Accepts digits only: no sign, prefix or space. Returns nothing for other text, or if the value does not fit in T.
template <std::unsigned_integral T = uint64_t>
std::optional<T> ParseUnsigned(std::string_view text, int base = 10) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// Uses lowercase digits.
std::string EncodeHex(std::string_view bytes);
// Accepts both cases. Returns nothing if `text` is malformed.
std::optional<std::string> DecodeHex(std::string_view text);

}  // namespace kaskade
