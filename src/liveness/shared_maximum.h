#pragma once

#include <algorithm>
#include <array>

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

 private:
  struct Entry {
    NodeId node;
    DecayingMaximum maximum;
  };

  std::array<Entry, 2> entries_;
};

}  // namespace kaskade
