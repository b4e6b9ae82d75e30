#pragma once

// The common prefixes of a listing with a delimiter.

#include <algorithm>
#include <string>
#include <string_view>

#include "kaskade/batch.h"

namespace kaskade {

// Refers to its strings. With an empty `delimiter` no key has a common prefix.
struct CommonPrefixRule {
  // Returns the start of `key` in which a delimiter can match.
  static std::string_view GetDelimitedPart(std::string_view key) {
    return IsRoutedKey(key) ? key.substr(0, std::min(key.find('\0'), key.size() - kKeyHashSize)) : key;
  }

  // Returns `key` through the first delimiter after `prefix`, or an empty view if it has none.
  std::string_view FindCommonPrefix(std::string_view key) const {
    if (delimiter.empty() || !key.starts_with(prefix)) return {};
    const size_t position = GetDelimitedPart(key).find(delimiter, prefix.size());
    return position == std::string_view::npos ? std::string_view() : key.substr(0, position + delimiter.size());
  }

  // A listing has one entry for each name. Names sort like their keys.
  std::string_view GetEntryName(std::string_view key) const {
    const std::string_view common_prefix = FindCommonPrefix(key);
    return common_prefix.empty() ? key : common_prefix;
  }

  // Returns the highest possible key that has the entry name of `key`.
  std::string MakeLastKeyOfEntry(std::string_view key) const {
    std::string last_key(FindCommonPrefix(key));
    if (last_key.empty()) return std::string(key);
    last_key.resize(kMaxKeySize, '\xFF');
    return last_key;
  }

  std::string_view prefix;
  std::string_view delimiter;
};

}  // namespace kaskade
