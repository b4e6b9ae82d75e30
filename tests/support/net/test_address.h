#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdint>
#include <string>

namespace kaskade {

// Returns a "host:port" on a loopback address that no other process of a test or benchmark uses.
inline std::string GetTestAddress(uint32_t index) {
  const auto pid = static_cast<uint32_t>(::getpid());
  return fmt::format("127.{}.{}.{}:{}", 128 + (pid >> 16), (pid >> 8) & 255, pid & 255, 21000 + index);
}

}  // namespace kaskade
