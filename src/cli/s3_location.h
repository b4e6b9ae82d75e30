#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "cli/s3_name.h"

namespace kaskade {

// Returns the native key of the object "s3://BUCKET/KEY", which need not exist. Reads the bucket's ID from the cluster.
Result<std::string> ResolveS3Url(const std::string& config_path, std::string_view url, Duration timeout);

}  // namespace kaskade
