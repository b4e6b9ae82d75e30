#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/rate_limiter.h"
#include "liveness/pause_history.h"
#include "liveness/shared_maximum.h"
#include "map/cluster_map.h"
#include "node/data/takeover_starter.h"
#include "node/options.h"
#include "wire/network.h"

namespace kaskade {

// The trigger of rule T. On a hint, the third voter probes the primary's node and each of its successors at once, and
// has a successor take over if the primary's answer is much later. A load or a delay that affects both changes nothing.
// A primary on a noisy host is replaced only once it has been late for much longer than its usual pauses.
class PrimaryProber {
 public:
  PrimaryProber(const TakeoverTriggerOptions& options, const Clock& clock, const ClusterMap& map, Network& network,
                TakeoverStarter& starter, std::function<void(NodeId)> suspect_node);

  // Returns false if this node cannot start a takeover in any group that `node` leads.
  bool HandleHint(NodeId node);
  // Returns false if `reply` answers no probe of this class.
  bool HandleProbeReply(NodeId sender, const ProbeReply& reply);
  void HandlePauseReport(NodeId sender, const PauseReport& report);
  // Call when a connection to `node` was reset or refused.
  void HandleDisconnect(NodeId node);
  TimePoint Poll() { return clock_.now < deadline_ ? deadline_ : CheckDeadlines(); }

 private:
  struct Successor {
    NodeId node = kNoNode;
    TimePoint deadline = kNever;  // Of the primary's answer; set by the successor's.
    bool is_expired = false;
  };

  // A check of a primary lasts from a hint until it answers a probe on time. Each late answer starts another round.
  struct Peer {
    TimePoint check_time;                     // Of the first round.
    TimePoint probe_time = TimePoint::min();  // Of the latest round.
    TimePoint late_time = kNever;             // From when its answer in that round is late.
    std::vector<Successor> successors;        // Empty outside a check.
    bool is_replaced = false;                 // In this check.
    TimePoint reset_time = TimePoint::min();
    PauseHistory pauses;  // The lengths of its checks, which include pauses of the network.
    ReportedPause reported_pause;
  };

  void StartRound(NodeId node, Peer& peer);
  void HandlePrimaryReply(NodeId node, Peer& peer);
  Duration ComputeTimeout(Duration round_trip_time) const;
  // Returns how long a check of `peer` must last before a takeover.
  Duration ComputeTolerance(const Peer& peer) const;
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
