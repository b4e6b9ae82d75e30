#pragma once

// Tells a request that has failed because of other requests from one that has met an outage. Both have one code.

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

inline constexpr std::string_view kListingOverloadPrefix = "too many listings: ";

inline constexpr std::string_view kOverloadPrefix = "overload: ";

inline std::string DescribeQueuedListing(size_t running_count) {
  return fmt::format("{}it waited behind {} others, and was not sent", kListingOverloadPrefix, running_count);
}

// Whether `status` is that of a timeout or a cancellation.
inline bool HasEndedWait(const Status& status) {
  return status.code() == StatusCode::kUnavailable || status.code() == StatusCode::kCancelled;
}

inline bool IsListingOverload(const Status& status) {
  return HasEndedWait(status) && status.message().starts_with(kListingOverloadPrefix);
}

// Whether the request was never sent, because the client has too many.
inline bool IsClientOverload(const Status& status) {
  return status.code() == StatusCode::kUnavailable && status.message().starts_with(kOverloadPrefix);
}

}  // namespace kaskade
