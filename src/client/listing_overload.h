#pragma once

// Tells a listing that has failed because of other listings from one that has met an outage. Both have one code.

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

inline constexpr std::string_view kListingOverloadPrefix = "too many listings: ";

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

}  // namespace kaskade
