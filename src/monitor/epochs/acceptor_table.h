#pragma once

#include <map>
#include <optional>
#include <vector>

#include "monitor/options.h"
#include "monitor/state.h"
#include "wire/network.h"

namespace kaskade {

// What one monitor knows of the acceptors of all nodes and other monitors. Rule E4: it fetches each state that they
// offer and that is not known to precede its own, and keeps those of other histories for an override.
class AcceptorTable {
 public:
  AcceptorTable(const MonitorOptions& options, const Clock& clock, const MonitorState& state, Network& network)
      : options_(options), clock_(clock), state_(state), network_(network), start_time_(clock.now) {}

  void HandleStatus(PeerId peer, const WitnessStatus& status);
  // A node may have another process on its next connection.
  void HandleDisconnect(PeerId peer);
  // Asks a running `node` for its status, unless that is known and has the history ID.
  void QueryNode(NodeId node);

  // Returns null if `peer` has sent none on its connection. A peer of release 34df209 never does.
  const WitnessStatus* FindStatus(PeerId peer) const;
  // Returns the time since the latest status of `peer`, or else since this monitor started.
  Duration GetSilence(PeerId peer) const;
  // Whether `peer` has sent a status within the witness timeout.
  bool IsAnswering(PeerId peer) const { return FindStatus(peer) && GetSilence(peer) < options_.witness_timeout; }
  bool HasOtherHistoryId(PeerId peer) const;
  // Whether the process that is connected as `peer` supports `version`.
  bool SupportsVersion(PeerId peer, ClusterVersion version) const {
    return network_.GetSupportedVersion(peer) >= version;
  }

  // Requests the highest offered state that is unknown, unless a request is in flight.
  void FetchOffer();
  bool HasUnfetchedOffer() const { return !offering_peers_.empty(); }
  // Call for each reply to such a request.
  void FinishFetch(PeerId peer) { DropOffer(peer); }
  // Keeps a fetched `state` that does not descend from the monitor's.
  void AddForkedState(MonitorState state);
  // Rule E5. Returns the forked state that a larger share of its witnesses holds than any other, the monitor's
  // included.
  const MonitorState* FindPreferredFork() const;
  // Rule E6: whether `epoch` is of a forked state that no majority of its witnesses holds, while a majority of those of
  // the monitor's state holds that.
  bool IsOutvoted(Epoch epoch) const;
  // Whether a majority of the witnesses of the monitor's state is at its epoch.
  bool IsStateHeldByMajority() const;

 private:
  struct Entry {
    std::optional<WitnessStatus> status;
    TimePoint status_time;
    TimePoint next_query_time;
  };

  bool IsUnknownState(PeerId peer) const;
  void DropOffer(PeerId peer);
  // Counts the witnesses of `state` that hold an epoch which `state` has and `rival` lacks.
  size_t CountExclusiveHolders(const MonitorState& state, const MonitorState& rival) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  Network& network_;
  const TimePoint start_time_;
  std::map<PeerId, Entry> entries_;
  std::vector<PeerId> offering_peers_;
  std::optional<PeerId> fetched_peer_;
  TimePoint fetch_deadline_;
  std::map<Epoch, MonitorState> forked_states_;
};

}  // namespace kaskade
