#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace kaskade {

inline constexpr size_t kCollidingNameSize = 16;

// All keys with one `name`, of at most kCollidingNameSize bytes, have the same HashKey. XXH3 multiplies the last 8 of
// 32 bytes by zero if the 8 before them equal those of its default secret.
inline std::string MakeCollidingKey(std::string_view name, uint32_t variant) {
  return fmt::format("{:_<{}}{}{:08x}", name, kCollidingNameSize, "\xde\xd4\x6d\xe9\x83\x90\x97\xdb", variant);
}

}  // namespace kaskade
