#pragma once

#include <map>
#include <span>

#include "bench/run_record.h"
#include "testbed/cluster_layout.h"

namespace kaskade {

// What the faults so far, and nothing else, have done to each component.
class FaultState {
 public:
  void Apply(const Fault& fault, Component component);
  void Apply(const FaultRecord& record);

  bool IsDead(Component component) const { return GetFlags(component).dead; }
  bool IsFaulted(NodeId node) const { return !IsUsable(node) || GetFlags({Component::Kind::kNode, node}).slow; }
  // Whether `node` can take part in a write.
  bool IsUsable(NodeId node) const { return GetFlags({Component::Kind::kNode, node}).IsUsable(); }
  // Whether fewer than 2 of a group's `members` are usable.
  bool IsExcused(std::span<const NodeId> members) const;
  size_t CountUnusable(Component::Kind kind) const;

 private:
  struct Flags {
    bool IsUsable() const { return !dead && !paused && !drops_incoming && !drops_outgoing && !ignores_peers && !full; }

    bool dead = false;
    bool paused = false;
    bool drops_incoming = false;
    bool drops_outgoing = false;
    bool ignores_peers = false;
    bool full = false;
    bool slow = false;
  };

  Flags GetFlags(Component component) const;

  std::map<Component, Flags> flags_;
};

}  // namespace kaskade
