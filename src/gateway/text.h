#pragma once

// The text encodings of HTTP and S3. Each Parse or Decode function returns nothing for malformed input.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace kaskade::gateway {

// Removes leading and trailing spaces and tabs.
std::string_view TrimSpaces(std::string_view text);

// Returns the text before the first `separator`, or all of it, and removes that text and the separator from `text`.
std::string_view TakeToken(std::string_view& text, char separator);

// Returns the trimmed, non-empty items of a list.
std::vector<std::string_view> SplitList(std::string_view text, char separator = ',');

std::string ConvertToLowercase(std::string_view text);
bool IsValidUtf8(std::string_view text);

// Accepts digits only: no sign, prefix or space.
std::optional<uint64_t> ParseUnsigned(std::string_view text, int base = 10);

std::string EncodeHex(std::string_view bytes);
std::optional<std::string> DecodeHex(std::string_view text);

enum class UriComponent : uint8_t {
  kPath,   // '/' is not encoded, and '+' is a literal.
  kQuery,  // '/' is encoded, and '+' decodes to a space.
};

// Encodes every byte except the unreserved characters of RFC 3986, as Signature V4 requires.
std::string EncodeUri(std::string_view text, UriComponent component);
std::optional<std::string> DecodeUri(std::string_view text, UriComponent component);

inline constexpr uint64_t kMicrosecondsPerSecond = 1'000'000;

// "Sun, 06 Nov 1994 08:49:37 GMT".
std::string FormatHttpDate(uint64_t unix_us);
// "1994-11-06T08:49:37.000Z". The fraction is always zero, so that it equals the HTTP date.
std::string FormatIsoDate(uint64_t unix_us);
// "19941106T084937Z".
std::string FormatCompactDate(uint64_t unix_us);
// Returns Unix seconds. Accepts the formats above.
std::optional<int64_t> ParseDate(std::string_view text);

}  // namespace kaskade::gateway
