#include "gateway/text.h"

#include <fmt/chrono.h>

#include <boost/algorithm/hex.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <ctime>

namespace kaskade::gateway {
namespace {

bool IsUnreserved(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '-' || character == '_' || character == '.' ||
         character == '~';
}

std::tm ConvertToUtc(uint64_t unix_us) {
  return fmt::gmtime(static_cast<std::time_t>(unix_us / kMicrosecondsPerSecond));
}

}  // namespace

std::string_view TrimSpaces(std::string_view text) {
  const size_t first = text.find_first_not_of(" \t");
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(" \t") - first + 1);
}

std::string_view TakeToken(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return token;
}

std::vector<std::string_view> SplitList(std::string_view text, char separator) {
  std::vector<std::string_view> items;
  while (!text.empty()) {
    const std::string_view item = TrimSpaces(TakeToken(text, separator));
    if (!item.empty()) items.push_back(item);
  }
  return items;
}

std::string ConvertToLowercase(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return result;
}

bool IsValidUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* position = text.begin(); position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

std::optional<uint64_t> ParseUnsigned(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::string EncodeHex(std::string_view bytes) {
  std::string text(2 * bytes.size(), '\0');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), text.begin());
  return text;
}

std::optional<std::string> DecodeHex(std::string_view text) {
  try {
    return boost::algorithm::unhex(std::string(text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

std::string EncodeUri(std::string_view text, UriComponent component) {
  std::string result;
  result.reserve(text.size());
  for (const char character : text) {
    if (IsUnreserved(character) || (character == '/' && component == UriComponent::kPath)) {
      result += character;
    } else {
      result += '%';
      boost::algorithm::hex(&character, &character + 1, std::back_inserter(result));
    }
  }
  return result;
}

std::optional<std::string> DecodeUri(std::string_view text, UriComponent component) {
  std::string result;
  result.reserve(text.size());
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%') {
      const std::optional<uint64_t> byte = ParseUnsigned(text.substr(index + 1, 2), 16);
      if (!byte || index + 2 >= text.size()) return std::nullopt;
      result += static_cast<char>(*byte);
      index += 2;
    } else {
      result += text[index] == '+' && component == UriComponent::kQuery ? ' ' : text[index];
    }
  }
  return result;
}

std::string FormatHttpDate(uint64_t unix_us) {
  return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", ConvertToUtc(unix_us));
}

std::string FormatIsoDate(uint64_t unix_us) { return fmt::format("{:%Y-%m-%dT%H:%M:%S}.000Z", ConvertToUtc(unix_us)); }

std::string FormatCompactDate(uint64_t unix_us) { return fmt::format("{:%Y%m%dT%H%M%S}Z", ConvertToUtc(unix_us)); }

std::optional<int64_t> ParseDate(std::string_view text) {
  const std::string terminated(text);
  for (const char* format : {"%Y%m%dT%H%M%SZ", "%a, %d %b %Y %H:%M:%S GMT", "%a, %d %b %Y %H:%M:%S -0000",
                             "%Y-%m-%dT%H:%M:%S.000Z", "%Y-%m-%dT%H:%M:%SZ"}) {
    std::tm time{};
    if (strptime(terminated.c_str(), format, &time) != terminated.c_str() + terminated.size()) continue;
    // timegm would take the process-wide time zone lock.
    const std::chrono::sys_days day = std::chrono::year(time.tm_year + 1900) / (time.tm_mon + 1) / time.tm_mday;
    return std::chrono::seconds(day.time_since_epoch()).count() +
           (time.tm_hour * 3600 + time.tm_min * 60 + time.tm_sec);
  }
  return std::nullopt;
}

}  // namespace kaskade::gateway
