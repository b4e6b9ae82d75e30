#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

struct HostAndPort {
  std::string host;  // A name or a numeric address, without brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<HostAndPort> ParseAddress(std::string_view address);

}  // namespace kaskade
