#include "map/retained_key.h"

#include <fmt/format.h>

#include <charconv>

#include "base/checksum.h"

namespace kaskade {
namespace {

constexpr std::string_view kTombstoneTimeInfix = "time/";

std::string MakeKeyInGroup(const ClusterMap& map, GroupId group, const std::string& prefix) {
  for (uint64_t suffix = 0;; ++suffix) {
    std::string candidate = prefix + std::to_string(suffix);
    if (map.GetGroupOfKey(candidate) == group) return candidate;
  }
}

}  // namespace

std::string MakeRetainedKeyPrefix(std::string_view key, LogPosition position) {
  return fmt::format("{}{}/{}/{:016x}/", kRetainedKeyPrefix, position.index, position.term, HashKey(key));
}

std::string MakeRetainedKey(const ClusterMap& map, std::string_view key, LogPosition position) {
  return MakeKeyInGroup(map, map.GetGroupOfKey(key), MakeRetainedKeyPrefix(key, position));
}

std::string MakeTombstoneTimeKey(const ClusterMap& map, GroupId group, size_t slot) {
  return MakeKeyInGroup(map, group, fmt::format("{}{}{}/", kRetainedKeyPrefix, kTombstoneTimeInfix, slot));
}

bool IsTombstoneTimeKey(std::string_view key) {
  return IsRetainedKey(key) && key.substr(kRetainedKeyPrefix.size()).starts_with(kTombstoneTimeInfix);
}

std::string MakeReleasedBlobKey(RequestId blob) {
  return fmt::format("{}released/{:x}.{:x}", kRetainedKeyPrefix, blob.client, blob.sequence);
}

std::optional<LogIndex> ParseRetainedKeyIndex(std::string_view retained_key) {
  if (!IsRetainedKey(retained_key)) return std::nullopt;
  LogIndex index = 0;
  const auto [end, error] = std::from_chars(retained_key.data() + kRetainedKeyPrefix.size(),
                                            retained_key.data() + retained_key.size(), index);
  return error == std::errc() && index != 0 ? std::optional(index) : std::nullopt;
}

}  // namespace kaskade
