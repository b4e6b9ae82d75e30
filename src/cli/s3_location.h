#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "kaskade/status.h"

namespace kaskade {

inline constexpr std::string_view kS3Scheme = "s3://";

// Returns the native key of the object "s3://BUCKET/KEY", which need not exist. Reads the bucket's ID from the cluster.
Result<std::string> ResolveS3Url(const std::string& config_path, std::string_view url, Duration timeout);

}  // namespace kaskade
