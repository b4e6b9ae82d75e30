#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/rate_limiter.h"
#include "liveness/lag_meter.h"
#include "liveness/options.h"
#include "liveness/probe_state.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

// A node's side of failure detection: sends heartbeats, observes the nodes that send it theirs, probes suspects, and
// reports those that do not answer to the monitors. It decides nothing. Does no I/O; not thread-safe.
class FailureDetector {
 public:
  struct Identity {
    NodeId node = 0;
    Incarnation incarnation = 0;
    std::vector<PeerId> monitors;
  };

  // All references must outlive the detector. The caller keeps `map` and the addresses in `network` current.
  FailureDetector(const LivenessOptions& options, Identity identity, const Clock& clock, const ClusterMap& map,
                  Network& network, std::function<Sequence()> get_durable_sequence);

  // Probes `node`, unless it was just probed or the probe budget is spent. Cheap enough to call for every request.
  void SuspectNode(NodeId node);

  void HandleProbe(PeerId sender, const Probe& probe);
  void HandleProbeReply(NodeId sender, const ProbeReply& reply);
  // Call when a connection to `node` was reset or refused.
  void HandleDisconnect(NodeId node);
  // Call after the record of `node` has changed in the map.
  void HandleNodeChange(NodeId node);

  // The only reader of the network's datagrams. Returns when to call it again at the latest.
  TimePoint Poll();

  // Returns the newest epoch that a peer or monitor is known to have.
  Epoch GetNewestEpoch() const { return newest_epoch_; }
  // Whether a monitor has echoed a heartbeat within `echo_timeout`, or the boot was that recent.
  bool IsMonitored() const { return lag_meter_.GetRunningTime() < echo_time_ + options_.echo_timeout; }
  Duration GetRecentLag() const { return lag_meter_.GetRecentLag(); }

 private:
  // SuspectNode sends this many probes at once, and then one in each `report_delay`.
  static constexpr int kProbeBurst = 8;

  // A node that is up in the map. All times here are the LagMeter's running time.
  struct Peer {
    Incarnation incarnation = 0;
    Sequence durable_sequence = 0;
    std::optional<TimePoint> heartbeat_time;  // Set while this node observes the peer.
    ProbeState probe;
    TimePoint answer_time = TimePoint::min();
    bool reported = false;
  };

  // Returns null for this node and for one that is not up.
  Peer* FindOrAddPeer(NodeId node);
  bool IsMarkedDown() const;
  bool MayRejoin() const;
  Heartbeat MakeHeartbeat() const;
  bool IsHeartbeatOverdue(const Peer& peer) const;
  bool IsProbeDue(const Peer& peer) const;
  void SendProbe(NodeId node, Peer& peer);
  void RunTick();
  void SendHeartbeats();
  void ReadHeartbeats();
  // Returns when to check again.
  TimePoint CheckProbes();
  void SendReport();

  const LivenessOptions options_;
  const Identity identity_;
  LagMeter lag_meter_;
  const ClusterMap& map_;
  Network& network_;
  const std::function<Sequence()> get_durable_sequence_;

  std::map<NodeId, Peer> peers_;
  std::vector<NodeId> observers_;
  bool observers_stale_ = true;
  Epoch newest_epoch_ = 0;

  TimePoint next_tick_time_;
  TimePoint next_reception_check_time_;
  TimePoint next_check_time_ = kNever;
  TimePoint next_monitor_heartbeat_time_;
  Sequence announced_sequence_ = 0;
  TimePoint echo_time_ = lag_meter_.GetRunningTime();
  RateLimiter probe_limiter_{(kProbeBurst - 1) * options_.report_delay};
  TimePoint report_time_;
  bool report_changed_ = false;
};

}  // namespace kaskade
