#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace kaskade::gateway {

inline constexpr uint64_t kMicrosecondsPerSecond = 1'000'000;

// "Sun, 06 Nov 1994 08:49:37 GMT".
std::string FormatHttpDate(uint64_t unix_us);

// "1994-11-06T08:49:37.000Z". The fraction is always zero, so that it equals the HTTP date.
std::string FormatIsoDate(uint64_t unix_us);

// "1994-11-06T08:49:37.123Z", for times by which clients order the versions of a key.
std::string FormatIsoDateWithMilliseconds(uint64_t unix_us);

// "19941106T084937Z".
std::string FormatCompactDate(uint64_t unix_us);

// Returns Unix seconds. Accepts the formats above, and returns nothing for other text.
std::optional<int64_t> ParseDate(std::string_view text);

}  // namespace kaskade::gateway
