#pragma once

#include <optional>

#include "kaskade/object.h"
#include "wire/index_messages.h"

namespace kaskade::gateway {

// Returns what the native object `info` adds to a bucket, or to the keys that are not S3's. A multipart object counts
// with its whole size, so parts do not count. All versions add bytes, but only the current one adds an object. A
// bucket's own record adds 0, so that an empty bucket has a total.
std::optional<BucketUsage> MeasureUsage(const ObjectInfo& info);

}  // namespace kaskade::gateway
