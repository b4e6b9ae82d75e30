#pragma once

#include <compare>
#include <map>
#include <optional>
#include <vector>

#include "liveness/failure_arbiter.h"
#include "liveness/lag_meter.h"
#include "monitor/options.h"
#include "wire/network.h"

namespace kaskade {

// Decides from beacons which monitor should lead: the one that committed the newest epoch while it can, and otherwise
// the first that can. Two leaders are safe, but on two sides of a partition they would undo each other's verdicts. So
// the one with the smaller side yields. Two that both hear most nodes exchange their beacons through one of those.
class Leadership {
 public:
  Leadership(const MonitorOptions& options, const Clock& clock, const ClusterMap& map, const FailureArbiter& arbiter,
             Network& network);

  void HandleBeacon(uint64_t index, const MonitorBeacon& beacon);
  void HandleRelayedBeacon(NodeId relay_node, const RelayedBeacon& beacon);
  void HandleDisconnect(uint64_t index);

  // Call when monitor `index` has committed the successor of an epoch of this one. `heard_nodes` is the result of
  // FailureArbiter::CompareHeardNodes.
  void HandleRivalCommit(uint32_t index, std::strong_ordering heard_nodes);
  // Ends the yielding once the rival or most nodes are heard again, or after a timeout if no other monitor can lead.
  void UpdateYielding(std::strong_ordering heard_nodes);
  // Whether this monitor leaves all commits to a rival that it does not hear.
  bool IsYielding() const { return rival_.has_value(); }

  // Sends `own` if it is due. Returns when to call it again. A monitor that `lacks_reports` of a running node offers to
  // lead only while no other does.
  TimePoint SendBeacon(MonitorBeacon own, bool lacks_reports);

  // Whether this monitor should lead, given that monitor `last_committer` committed the newest epoch.
  bool ShouldLead(uint32_t last_committer) const;
  // Whether monitor `index` has sent a beacon within the leader timeout.
  bool IsAlive(uint32_t index) const;
  // Whether another monitor offers to lead, in a direct or a relayed beacon.
  bool HasOtherCandidate() const;
  // Whether another monitor can lead, or this one hears no majority of the monitors and so cannot tell.
  bool MayOtherMonitorLead() const;
  // Returns the epoch in the latest beacon of each other monitor that is alive, by index.
  std::map<uint32_t, Epoch> ListPeerEpochs() const;

 private:
  struct Peer {
    TimePoint expiry;
    bool can_lead = true;
    Epoch epoch = 0;
    TimePoint beacon_time = kNever;  // Of the latest on the open connection.
  };

  // The latest RelayedBeacon of a monitor. After `expiry`, `node` is the relay that was last tried.
  struct Relay {
    NodeId node = 0;
    TimePoint expiry = TimePoint::min();
    bool can_lead = false;
  };

  Duration ComputeLeaderTimeout() const;
  bool CanLead(uint32_t index) const { return IsAlive(index) && peers_[index].can_lead; }
  // Like CanLead, but a relayed beacon counts too.
  bool IsCandidate(uint32_t index) const;
  void SendRelayedBeacon(uint32_t index, bool can_lead);

  bool CanOtherMonitorLead() const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const ClusterMap& map_;
  const FailureArbiter& arbiter_;
  Network& network_;
  std::vector<Peer> peers_;    // Has this monitor too.
  std::vector<Relay> relays_;  // By monitor.
  TimePoint next_beacon_time_;
  DecayingMaximum beacon_delay_{options_.beacon_delay_half_life};  // Of any peer; this monitor may have caused it.
  std::optional<uint32_t> rival_;
  Duration yield_timeout_{};
  TimePoint yield_deadline_;
  TimePoint other_offer_time_;  // When another monitor last could lead.
};

}  // namespace kaskade
