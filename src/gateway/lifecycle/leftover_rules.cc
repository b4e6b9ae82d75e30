#include "gateway/lifecycle/leftover_rules.h"

#include "gateway/multipart/orphaned_parts.h"
#include "gateway/multipart/result_expiry.h"
#include "gateway/versions/version_store.h"

namespace kaskade::gateway {

DelayedRules AddLeftoverRules(DelayedRules rules, Storage& storage, FeedSource& feed, const SweepOptions& options) {
  const auto add_rule = [&](const char* id, Duration age, std::string_view prefix, auto action, size_t cost) {
    rules.rules.push_back({id, age, {std::string(prefix)}, std::move(action), cost});
  };
  add_rule("orphaned parts", options.reader_grace_period, kPartDataPrefix,
           std::bind_front(DeleteIfOrphaned, std::ref(storage), std::ref(feed)), 1);
  // It sends no request for any other version.
  add_rule("null versions", options.reader_grace_period, kVersionPrefix,
           std::bind_front(DeleteIfCopyOfUnmovedObject, std::ref(storage)), 0);
  add_rule("results", options.result_lifetime, kResultPrefix, std::bind_front(ExpireResult, std::ref(storage)), 2);
  return rules;
}

}  // namespace kaskade::gateway
