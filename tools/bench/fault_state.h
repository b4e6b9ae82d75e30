#pragma once

#include <map>
#include <set>
#include <span>

#include "bench/run_record.h"
#include "testbed/cluster_layout.h"

namespace kaskade {

// What the faults so far, and nothing else, have done to each component.
class FaultState {
 public:
  void Apply(const Fault& fault, Component component);
  // Assumes that a group that can serve has peered and caught up before the next fault with a later planned time.
  void Apply(const FaultRecord& record);

  bool IsDead(Component component) const { return GetFlags(component).dead; }
  bool IsFaulted(NodeId node) const { return GetFlags({Component::Kind::kNode, node}).IsFaulted(); }
  // Whether `node` can take part in a write.
  bool IsUsable(NodeId node) const { return GetFlags({Component::Kind::kNode, node}).IsUsable(); }
  // Whether fewer than 2 of the `members` of `group` are usable, or rule O makes it wait for a voter that is not.
  bool IsExcused(GroupId group, std::span<const NodeId> members) const;
  size_t CountUnusable(Component::Kind kind) const;

 private:
  struct Flags {
    bool IsUsable() const { return !dead && !paused && !drops_incoming && !drops_outgoing && !ignores_peers && !full; }
    bool IsFaulted() const { return !IsUsable() || slow || delayed || limited; }

    bool dead = false;
    bool paused = false;
    bool drops_incoming = false;
    bool drops_outgoing = false;
    bool ignores_peers = false;
    bool full = false;
    bool slow = false;  // The disk.
    bool delayed = false;
    bool limited = false;
  };

  struct GroupTrust {
    AffectedGroup row;  // As of the latest fault that affected it.
    std::set<NodeId> untrusted_nodes;
    bool needs_peering = false;  // A primary that keeps its term admits untrusted voters.
  };

  Flags GetFlags(Component component) const;
  bool AwaitsVoter(const GroupTrust& trust) const;
  void CatchUpServingGroups();

  std::map<Component, Flags> flags_;
  std::map<GroupId, GroupTrust> groups_;
  uint64_t planned_ns_ = 0;  // Of the latest record.
};

}  // namespace kaskade
