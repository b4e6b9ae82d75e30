#include "gateway/text.h"

#include <boost/algorithm/hex.hpp>
#include <boost/locale/utf.hpp>

namespace kaskade::gateway {
namespace {

bool IsUnreserved(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '-' || character == '_' || character == '.' ||
         character == '~';
}

}  // namespace

std::string_view TrimSpaces(std::string_view text) {
  const size_t first = text.find_first_not_of(" \t");
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(" \t") - first + 1);
}

std::vector<std::string_view> SplitList(std::string_view text, char separator) {
  std::vector<std::string_view> items;
  while (!text.empty()) {
    const std::string_view item = TrimSpaces(TakeToken(text, separator));
    if (!item.empty()) items.push_back(item);
  }
  return items;
}

bool MatchesWildcard(std::string_view pattern, std::string_view text) {
  const size_t index = pattern.find('*');
  if (index == std::string_view::npos) return pattern == text;
  return text.size() >= pattern.size() - 1 && text.starts_with(pattern.substr(0, index)) &&
         text.ends_with(pattern.substr(index + 1));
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

}  // namespace kaskade::gateway
