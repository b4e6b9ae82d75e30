#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/lifecycle/range_state.h"
#include "gateway/runtime/task.h"

namespace kaskade::gateway {

// An action for each native object that starts with one of `prefixes`, once it has been unchanged for `age`.
struct DelayedRule {
  RuleKey GetKey() const;

  // A rule with another `id`, `age` or `prefixes` is a new one, and visits all old objects.
  std::string id;
  Duration age{};
  std::vector<std::string> prefixes;
  // It may run several times, also at once, and for a version that is gone. If it throws S3Error, a later pass repeats
  // it. If it returns, the rule is done with that version.
  std::function<Task<>(ObjectInfo)> action;
  // The native writes of a typical action. It limits how many actions run at once, and how many start each second.
  size_t cost = 1;
  // If set, it runs in place of `action`, with all objects of one page of the feed whose keys have one hash.
  std::function<Task<>(std::vector<ObjectInfo>)> batch_action;
};

struct DelayedRules {
  std::vector<DelayedRule> rules;
  bool is_complete = true;  // If not, the cursors of the omitted rules are kept and do not advance.
};

// Finds the rules of one cursor that apply to a key. They must outlive it.
class RuleMatcher {
 public:
  void AddRule(const DelayedRule& rule);

  std::vector<const DelayedRule*> FindRules(std::string_view key) const;
  // Returns a filter that passes all those keys, and others if they have too many prefixes for each request.
  FeedFilter MakeFilter() const;
  size_t GetMaxCost() const { return max_cost_; }

 private:
  std::multimap<std::string_view, const DelayedRule*> rules_;  // By prefix.
  std::set<size_t> prefix_sizes_;
  size_t max_cost_ = 1;
};

}  // namespace kaskade::gateway
