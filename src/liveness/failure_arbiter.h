#pragma once

#include <compare>
#include <memory>
#include <vector>

#include "liveness/options.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

// A monitor's side of failure detection: a node has failed once this monitor and nodes of two racks have all been
// unable to reach it for a timeout (docs/failure-detection.md). Every monitor runs one, leader or not, so that a
// standby has the verdicts when it takes over. Does no I/O; not thread-safe.
class FailureArbiter {
 public:
  // All references must outlive the result. The caller keeps `map`, the newest committed one, and the node addresses
  // in `network` current. Without `uses_takeovers` every group waits for a verdict, which then comes sooner.
  static std::unique_ptr<FailureArbiter> Create(const LivenessOptions& options, const Clock& clock,
                                                const ClusterMap& map, Network& network, bool uses_takeovers = true);
  virtual ~FailureArbiter() = default;

  // Handles `message` and returns true if it is one of liveness_messages.h.
  virtual bool HandleMessage(PeerId sender, const Message& message) = 0;
  // Call for each NodeStatus that may lead to MayMarkUp. The node's datagrams may not reach this monitor.
  virtual void HandleStatus(NodeId node) = 0;
  // Call only for a reset or a refusal (kIoError): other causes are no evidence of a crash.
  virtual void HandleDisconnect(PeerId peer) = 0;
  // Call after the map has changed in any way.
  virtual void HandleMapChange() = 0;

  // Call in every Poll of the monitor, before GetFailedNodes. It is the only reader of the network's datagrams.
  // Returns when to call it again at the latest.
  virtual TimePoint Poll() = 0;

  // Returns, in order, the nodes that the map shows as up and whose incarnation in that map has failed. A node stays
  // here until the map changes or the evidence is gone.
  virtual const std::vector<NodeId>& GetFailedNodes() const = 0;

  // Whether a node that the map shows as down may be marked up in the same incarnation: it answers this monitor's
  // probes and reaches its peers. The arbiter probes such nodes by itself; ask again on each NodeStatus, which a down
  // node repeats often. A boot needs no permission.
  virtual bool MayMarkUp(NodeId node) const = 0;

  // Whether MayMarkUp holds for a node that has sent a status since it was marked down.
  virtual bool HasReturningNode() const = 0;

  // Whether the heartbeats of `node`, up or not, reach this monitor.
  virtual bool IsHeard(NodeId node) const = 0;
  // Returns when the latest heartbeat of `node`, or its latest status while it was marked down, arrived.
  virtual TimePoint GetContactTime(NodeId node) const = 0;
  // Compares the number of nodes whose heartbeats reach this monitor, up or not, with the number of the others.
  virtual std::strong_ordering CompareHeardNodes() const = 0;

  // While `is_deferring`, another monitor may reach more nodes, so a verdict with too few witnesses waits.
  virtual void SetDeferring(bool is_deferring) = 0;
  // Whether a verdict waits for that reason. Another monitor should then lead.
  virtual bool MayBeCutOff() const = 0;

  // Rule O. While `is_echoing`, it returns some heartbeats to their senders, to confirm that their sequences are saved.
  virtual void SetEchoing(bool is_echoing) = 0;
  // Rule O. Returns the highest durable sequence seen of the store generation that the map names for `node`, or 0.
  virtual Sequence GetDurableSequence(NodeId node) const = 0;
  // Call when the map is replaced by one of another history, in which the stores have other sequences.
  virtual void ForgetDurableSequences() = 0;
};

}  // namespace kaskade
