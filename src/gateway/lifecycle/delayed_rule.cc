#include "gateway/lifecycle/delayed_rule.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxFilterPrefixCount = 32;

}  // namespace

RuleKey DelayedRule::GetKey() const { return {ToMicroseconds(age), HashKey(Encode(prefixes) + id)}; }

void RuleMatcher::AddRule(const DelayedRule& rule) {
  max_cost_ = std::max(max_cost_, rule.cost);
  for (const std::string& prefix : rule.prefixes) {
    rules_.emplace(prefix, &rule);
    prefix_sizes_.insert(prefix.size());
  }
}

std::vector<const DelayedRule*> RuleMatcher::FindRules(std::string_view key) const {
  std::vector<const DelayedRule*> rules;
  for (const size_t size : prefix_sizes_) {
    if (size > key.size()) break;
    for (auto [item, end] = rules_.equal_range(key.substr(0, size)); item != end; ++item) {
      if (!Contains(rules, item->second)) rules.push_back(item->second);
    }
  }
  return rules;
}

FeedFilter RuleMatcher::MakeFilter() const {
  for (size_t max_size = kMaxKeySize;; max_size = max_size * 3 / 4) {
    FeedFilter filter{.omits_tombstones = true};
    for (auto item = rules_.begin(); item != rules_.end() && filter.prefixes.size() <= kMaxFilterPrefixCount; ++item) {
      if (filter.prefixes.empty() || !item->first.starts_with(filter.prefixes.back())) {
        filter.prefixes.emplace_back(item->first.substr(0, max_size));
      }
    }
    if (filter.prefixes.size() <= kMaxFilterPrefixCount) return filter;
  }
}

}  // namespace kaskade::gateway
