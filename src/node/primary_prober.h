#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/rate_limiter.h"
#include "liveness/shared_maximum.h"
#include "map/cluster_map.h"
#include "node/data/takeover_starter.h"
#include "node/options.h"
#include "wire/network.h"

namespace kaskade {

// The trigger of rule T. On a hint, the third voter probes the primary's node and each of its successors at once, and
// has a successor take over if the primary's answer is much later. A load or a delay that affects both changes nothing.
class PrimaryProber {
 public:
  PrimaryProber(const TakeoverTriggerOptions& options, const Clock& clock, const ClusterMap& map, Network& network,
                TakeoverStarter& starter, std::function<void(NodeId)> suspect_node);

  // Returns false if this node cannot start a takeover in any group that `node` leads.
  bool HandleHint(NodeId node);
  // Returns false if `reply` answers no probe of this class.
  bool HandleProbeReply(NodeId sender, const ProbeReply& reply);
  // Call when a connection to `node` was reset or refused.
  void HandleDisconnect(NodeId node);
  TimePoint Poll() { return clock_.now < deadline_ ? deadline_ : CheckDeadlines(); }

 private:
  struct Successor {
    NodeId node = kNoNode;
    TimePoint deadline = kNever;  // Of the primary's answer; set by the successor's.
  };

  struct Peer {
    uint64_t nonce = 0;  // Of the latest probes on its account.
    TimePoint probe_time = TimePoint::min();
    std::vector<Successor> successors;  // Empty once it has answered.
    bool is_replaced = false;           // Since `probe_time`.
    TimePoint reset_time = TimePoint::min();
    TimePoint takeover_time = TimePoint::min();
    int takeover_count = 0;  // Of those that followed each other within the damping time.
  };

  Duration ComputeTimeout(Duration round_trip_time, int takeover_count) const;
  int CountRecentTakeovers(NodeId node) const;
  TimePoint CheckDeadlines();
  void ReplacePrimary(NodeId node, Peer& peer, NodeId successor);

  const TakeoverTriggerOptions options_;
  const Clock& clock_;
  const ClusterMap& map_;
  Network& network_;
  TakeoverStarter& starter_;
  const std::function<void(NodeId)> suspect_node_;  // Tells the failure detector.
  std::map<NodeId, Peer> peers_;
  SharedMaximum rack_round_trips_{options_.round_trip_half_life};  // Keyed by a hash of the rack.
  RateLimiter takeover_limiter_{(options_.suspect_burst - 1) * options_.suspect_interval};
  TimePoint deadline_ = kNever;
};

}  // namespace kaskade
