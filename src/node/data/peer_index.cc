#include "node/data/peer_index.h"

#include <algorithm>

namespace kaskade {

bool PeerIndex::SetRow(GroupId group, const GroupRow& row) {
  std::erase_if(entries_, [&](Entry entry) { return entry.group == group && !NamesNode(row, entry.peer); });
  bool adds_peer = false;
  for (const NodeId peer : ListMemberNodes(row)) {
    const Entry entry{peer, group};
    const auto position = std::ranges::lower_bound(entries_, entry);
    if (peer == self_ || (position != entries_.end() && *position == entry)) continue;
    adds_peer = adds_peer || FindGroups(peer).empty();
    entries_.insert(position, entry);
  }
  return adds_peer;
}

void PeerIndex::RemoveGroup(GroupId group) {
  std::erase_if(entries_, [group](Entry entry) { return entry.group == group; });
}

std::span<const PeerIndex::Entry> PeerIndex::FindGroups(NodeId peer) const {
  return std::ranges::equal_range(entries_, peer, {}, &Entry::peer);
}

std::vector<NodeId> PeerIndex::ListPeers() const {
  std::vector<NodeId> peers;
  for (const Entry entry : entries_) {
    if (peers.empty() || peers.back() != entry.peer) peers.push_back(entry.peer);
  }
  return peers;
}

}  // namespace kaskade
