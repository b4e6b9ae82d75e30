#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>

namespace kaskade {

inline constexpr size_t kMaxListedIds = 10;

// Formats the first `kMaxListedIds` of the node or group IDs `ids` for a message to an operator.
inline std::string FormatFirstIds(std::span<const uint32_t> ids) {
  return fmt::format("{}{}", fmt::join(ids.first(std::min(ids.size(), kMaxListedIds)), ", "),
                     ids.size() > kMaxListedIds ? ", ..." : "");
}

}  // namespace kaskade
