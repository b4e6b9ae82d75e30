#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kaskade {

// The standard alphabet, with padding.
std::string EncodeBase64(std::string_view bytes);
// Returns nothing if `text` is malformed.
std::optional<std::string> DecodeBase64(std::string_view text);

}  // namespace kaskade
