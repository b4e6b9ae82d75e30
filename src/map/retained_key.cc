#include "map/retained_key.h"

#include <fmt/format.h>

#include <charconv>

#include "kaskade/batch.h"

namespace kaskade {

std::string MakeRetainedKeyPrefix(std::string_view key, LogPosition position, std::string_view mark) {
  return fmt::format("{}{}{}/{}/{:016x}/", kRetainedKeyPrefix, mark, position.index, position.term, GetKeyHash(key));
}

std::string MakeRetainedKey(const ClusterMap& map, std::string_view key, LogPosition position, std::string_view mark) {
  const std::string prefix =
      MakeRetainedKeyPrefix(key, position, map.HasVersion(ClusterVersion::kUpgradedClients) ? mark : "");
  const GroupId group = map.GetGroupOfKey(key);
  for (uint64_t suffix = 0;; ++suffix) {
    std::string candidate = prefix + std::to_string(suffix);
    if (map.GetGroupOfKey(candidate) == group) return candidate;
  }
}

std::string MakeReleasedBlobKey(RequestId blob) {
  return fmt::format("{}{:x}.{:x}", kReleasedBlobKeyPrefix, blob.client, blob.sequence);
}

std::optional<LogIndex> ParseRetainedKeyIndex(std::string_view retained_key) {
  if (!IsRetainedKey(retained_key)) return std::nullopt;
  std::string_view rest = retained_key.substr(kRetainedKeyPrefix.size());
  if (rest.starts_with('.')) rest.remove_prefix(rest.find('/') + 1);
  LogIndex index = 0;
  const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), index);
  return error == std::errc() && index != 0 ? std::optional(index) : std::nullopt;
}

std::optional<uint64_t> ParseRetainedKeyHash(std::string_view key) {
  constexpr size_t kDigitCount = 16;
  if (!ParseRetainedKeyIndex(key)) return std::nullopt;
  const size_t end = key.rfind('/');
  if (end < kRetainedKeyPrefix.size() + kDigitCount) return std::nullopt;
  uint64_t hash = 0;
  const auto [parsed_end, error] = std::from_chars(&key[end - kDigitCount], &key[end], hash, 16);
  return error == std::errc() && parsed_end == &key[end] ? std::optional(hash) : std::nullopt;
}

}  // namespace kaskade
