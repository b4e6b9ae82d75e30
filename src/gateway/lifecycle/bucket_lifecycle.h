#pragma once

#include "gateway/buckets/bucket_catalog.h"
#include "gateway/buckets/bucket_sweeper.h"
#include "gateway/lifecycle/delayed_rule.h"

namespace kaskade::gateway {

// Returns the rules of MakeUploadRules, and those that enforce the lifecycle configurations of all buckets. It omits
// those that cannot be read, and throws nothing. An action runs only if its configuration was in effect within 1/86,400
// of `day_length` before it. `storage` must outlive the result.
Task<DelayedRules> LoadDelayedRules(Storage& storage, BucketCatalog& buckets, SweepOptions options,
                                    Duration day_length);

}  // namespace kaskade::gateway
