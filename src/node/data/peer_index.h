#pragma once

#include <span>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// Finds the groups that a node shares with another one, without a visit to each of its groups.
class PeerIndex {
 public:
  struct Entry {
    NodeId peer = 0;
    GroupId group = 0;

    auto operator<=>(const Entry&) const = default;
  };

  explicit PeerIndex(NodeId self) : self_(self) {}

  // Records that `row` is the row of `group`. Returns whether that adds a peer.
  bool SetRow(GroupId group, const GroupRow& row);
  void RemoveGroup(GroupId group);

  // Returns the entries of `peer`, in group order. They are valid until the next change.
  std::span<const Entry> FindGroups(NodeId peer) const;
  // In ascending order.
  std::vector<NodeId> ListPeers() const;

 private:
  const NodeId self_;
  std::vector<Entry> entries_;  // In ascending order.
};

}  // namespace kaskade
