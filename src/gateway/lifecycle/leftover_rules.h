#pragma once

#include "gateway/buckets/bucket_sweeper.h"
#include "gateway/lifecycle/delayed_rule.h"

namespace kaskade::gateway {

// Returns `rules`, and those that delete what no garbage record names: orphaned parts, second copies of null versions
// and the results of completions. `storage` and `feed` must outlive the result.
DelayedRules AddLeftoverRules(DelayedRules rules, Storage& storage, FeedSource& feed, const SweepOptions& options);

}  // namespace kaskade::gateway
