#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "base/types.h"
#include "liveness/lag_meter.h"

namespace kaskade {

// The decaying maximum of samples from many nodes, such that one node alone cannot raise it for the others.
class SharedMaximum {
 public:
  explicit SharedMaximum(Duration half_life)
      : entries_{Entry{kNoNode, DecayingMaximum(half_life)}, Entry{kNoNode, DecayingMaximum(half_life)}} {}

  void Record(NodeId node, Duration sample, TimePoint now) {
    auto entry = std::ranges::find(entries_, node, &Entry::node);
    if (entry == entries_.end())
      entry = std::ranges::min_element(entries_, {}, [now](const Entry& other) { return other.maximum.GetValue(now); });
    if (entry->maximum.Record(sample, now)) entry->node = node;
  }

  // Returns the second-highest maximum, or that of `node` if it is the highest.
  Duration GetValue(NodeId node, TimePoint now) const {
    const auto [lower, higher] =
        std::ranges::minmax(entries_, {}, [now](const Entry& entry) { return entry.maximum.GetValue(now); });
    return (higher.node == node ? higher : lower).maximum.GetValue(now);
  }

  // Returns the maximum of `node` if it is one of the two highest, and otherwise 0.
  Duration GetOwnValue(NodeId node, TimePoint now) const {
    const auto entry = std::ranges::find(entries_, node, &Entry::node);
    return entry == entries_.end() ? Duration{} : entry->maximum.GetValue(now);
  }

  Duration GetHighestValue(TimePoint now) const {
    return std::max(entries_[0].maximum.GetValue(now), entries_[1].maximum.GetValue(now));
  }

 private:
  struct Entry {
    NodeId node;
    DecayingMaximum maximum;
  };

  std::array<Entry, 2> entries_;
};

// The recent round trips of a monitor's probes, by failure domain. Mostly slow nodes are probed, and a large cluster
// always has some, so they must not stretch the timeouts of all the others (journal/scale.md).
class RoundTripTimes {
 public:
  explicit RoundTripTimes(Duration half_life) : half_life_(half_life) {}

  // Requires: every `domain` below is less than `domain_count`.
  void SetDomainCount(size_t domain_count) { domains_.resize(domain_count, SharedMaximum(half_life_)); }

  void Record(NodeId node, uint32_t domain, Duration sample, TimePoint now) {
    domains_[domain].Record(node, sample, now);
    current_.Record(sample, now);
  }

  Duration GetOwnValue(NodeId node, uint32_t domain, TimePoint now) const {
    return domains_[domain].GetOwnValue(node, now);
  }

  // Returns the longest round trip of any node within about the last probe timeout.
  Duration GetCurrentValue(TimePoint now) const { return current_.GetValue(now); }

  // Returns the round trip that `node` itself, or two nodes of its domain, have reached.
  Duration GetLocalValue(NodeId node, uint32_t domain, TimePoint now) const {
    return domains_[domain].GetValue(node, now);
  }

  // Returns the round trip that two domains have reached, and one more for every ten domains.
  Duration ComputeClusterValue(TimePoint now) const {
    const size_t rank = 1 + (domains_.size() / 10);
    if (rank >= domains_.size()) return {};
    std::vector<Duration> maxima;
    maxima.reserve(domains_.size());
    for (const SharedMaximum& domain : domains_) maxima.push_back(domain.GetHighestValue(now));
    std::ranges::nth_element(maxima, maxima.begin() + static_cast<ptrdiff_t>(rank), std::greater());
    return maxima[rank];
  }

 private:
  const Duration half_life_;
  std::vector<SharedMaximum> domains_;
  DecayingMaximum current_{half_life_ / 16};
};

}  // namespace kaskade
