#pragma once

// The text encodings of HTTP and S3. Each Parse or Decode function returns nothing for malformed input.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/text.h"

namespace kaskade::gateway {

// Removes leading and trailing spaces and tabs.
std::string_view TrimSpaces(std::string_view text);

// Returns the trimmed, non-empty items of a list.
std::vector<std::string_view> SplitList(std::string_view text, char separator = ',');

// Whether `text` equals `pattern`, whose first '*', if any, stands for any text.
bool MatchesWildcard(std::string_view pattern, std::string_view text);

std::string ConvertToLowercase(std::string_view text);
bool IsValidUtf8(std::string_view text);

enum class UriComponent : uint8_t {
  kPath,   // '/' is not encoded, and '+' is a literal.
  kQuery,  // '/' is encoded, and '+' decodes to a space.
};

// Encodes every byte except the unreserved characters of RFC 3986, as Signature V4 requires.
std::string EncodeUri(std::string_view text, UriComponent component);
std::optional<std::string> DecodeUri(std::string_view text, UriComponent component);

}  // namespace kaskade::gateway
