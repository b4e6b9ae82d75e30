#pragma once

#include <concepts>
#include <cstdlib>
#include <optional>

#include "base/text.h"

namespace kaskade {

// Returns the value of the environment variable `name`, unless it is unset or no number of type T.
template <std::unsigned_integral T>
std::optional<T> ReadEnvironmentNumber(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? std::nullopt : ParseUnsigned<T>(text);
}

}  // namespace kaskade
