#pragma once

#include <deque>
#include <set>

#include "map/cluster_map.h"
#include "node/epoch_mark.h"
#include "wire/network.h"

namespace kaskade {

// Shows `ok-to-stop` that this node can sync and exchange messages with its peers now, which no idle group shows.
class PairChecker {
 public:
  PairChecker(const ClusterMap& map, const Store& store, EpochMark& epoch_mark, Network& network)
      : map_(map), store_(store), epoch_mark_(epoch_mark), network_(network) {}

  void HandleRequest(PeerId sender, const PairCheckRequest& request);
  // Returns false unless `reply` answers a probe of this object.
  bool HandleProbeReply(NodeId sender, const ProbeReply& reply);

 private:
  struct Check {
    uint64_t id = 0;
    Sequence sequence = 0;  // Of its write.
    std::set<NodeId> answered_peers;
  };

  const ClusterMap& map_;
  const Store& store_;
  EpochMark& epoch_mark_;
  Network& network_;
  std::deque<Check> checks_;  // The newest ones.
};

}  // namespace kaskade
