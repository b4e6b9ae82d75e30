#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "gateway/http/http.h"

namespace kaskade::gateway {

// Both bounds are inclusive.
struct SizeRange {
  uint64_t min_size = 0;
  uint64_t max_size = std::numeric_limits<uint64_t>::max();
};

// Throws S3Error unless the form's field "policy" has not expired, its conditions hold for `fields`, and every field
// that could affect the upload has a condition. Returns the sizes that it allows for the file. It verifies no
// signature.
SizeRange EnforceFormPolicy(const std::vector<Field>& fields, int64_t now_unix_s);

}  // namespace kaskade::gateway
