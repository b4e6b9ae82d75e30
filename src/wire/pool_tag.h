#pragma once

#include <cstdint>

namespace kaskade {

// The bits of a request's tag in which a ConnectionPool names the client. A client must leave them 0.
inline constexpr int kPoolTagShift = 56;
inline constexpr uint64_t kPoolTagMask = uint64_t{63} << kPoolTagShift;

}  // namespace kaskade
