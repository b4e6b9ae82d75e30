#pragma once

#include "gateway/buckets/bucket_catalog.h"

namespace kaskade::gateway {

// Brings the primary records, the copies and the index of all buckets into agreement, after requests that were
// interrupted and groups that were lost. Safe beside any request. Throws S3Error.
Task<> RepairBuckets(Storage& storage, BucketCatalog& buckets);

}  // namespace kaskade::gateway
