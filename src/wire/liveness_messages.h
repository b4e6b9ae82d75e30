#pragma once

// Messages of the failure detector (docs/failure-detection.md).

#include <vector>

#include "base/types.h"

namespace kaskade {

// A datagram from a node to its observers and to the monitors.
struct Heartbeat {
  Incarnation incarnation = 0;
  Epoch map_epoch = 0;
  Sequence durable_sequence = 0;
  uint32_t lag_us = 0;  // How late the sender's event loop has recently run.
};

// From a node or a monitor to a node. It travels on a connection, since a datagram would not wake the receiver.
struct Probe {
  uint64_t nonce = 0;
  Epoch map_epoch = 0;  // Tells a node that it has missed an update.
};

struct ProbeReply {
  uint64_t nonce = 0;
  Heartbeat heartbeat;
  bool may_rejoin = false;  // The sender knows that it is marked down, and has since exchanged probes with its peers.
};

struct Suspicion {
  NodeId node = 0;
  Incarnation incarnation = 0;
  Sequence durable_sequence = 0;  // The highest that the reporter saw of that incarnation (rule O).
  bool disconnected = false;      // Unused. Release 0244dab sets it if the connection was reset or refused.
};

// From a node to every monitor: all the peers that it cannot reach. It replaces the sender's earlier reports.
struct FailureReport {
  std::vector<Suspicion> suspicions;
};

}  // namespace kaskade
