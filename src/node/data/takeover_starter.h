#pragma once

#include <vector>

#include "base/types.h"

namespace kaskade {

// Rule T, as the third voter's node sees it.
class TakeoverStarter {
 public:
  virtual ~TakeoverStarter() = default;

  // Returns the successors in those groups of `primary` in which this node can start a takeover.
  virtual std::vector<NodeId> ListSuccessors(NodeId primary) const = 0;
  // Starts it in the groups with `successor`.
  virtual void ReplacePrimary(NodeId primary, NodeId successor) = 0;
};

}  // namespace kaskade
