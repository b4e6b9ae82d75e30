#pragma once

// Rule O: the keys under which a group retains the value that a write without a surviving payload has replaced.

#include <optional>
#include <string>
#include <string_view>

#include "map/cluster_map.h"

namespace kaskade {

// Clients may read and delete keys with this prefix. They cannot write them, and list them only by the whole prefix.
inline constexpr std::string_view kRetainedKeyPrefix = "\xff\xffkaskade-retained/";

inline constexpr std::string_view kReleasedBlobKeyPrefix = "\xff\xffkaskade-retained/released/";

inline bool IsRetainedKey(std::string_view key) { return key.starts_with(kRetainedKeyPrefix); }

// Returns the start of the key that retains what version `position` of `key` has replaced. `mark` follows
// kRetainedKeyPrefix. Requires: it has the form ".NAME/", or is empty, as it is in all keys below cluster version 3.
std::string MakeRetainedKeyPrefix(std::string_view key, LogPosition position, std::string_view mark = {});
// Returns that whole key, which is in the group of `key`. From cluster version 3 it has `mark`, and ends in `/0`.
std::string MakeRetainedKey(const ClusterMap& map, std::string_view key, LogPosition position, std::string_view mark);
// Rule L. Returns the key whose tombstone shows that the unused `blob` was released. No client reads it.
std::string MakeReleasedBlobKey(RequestId blob);
// Returns the index of the `position` that `retained_key` was made from, or nothing if it is malformed.
std::optional<LogIndex> ParseRetainedKeyIndex(std::string_view retained_key);
// Returns the hash of the key that the retained key `key` was made from, which routes it from cluster version 3.
std::optional<uint64_t> ParseRetainedKeyHash(std::string_view key);

}  // namespace kaskade
