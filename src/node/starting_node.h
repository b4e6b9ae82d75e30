#pragma once

#include "node/options.h"
#include "wire/network.h"
#include "witness/witness_service.h"

namespace kaskade {

// Stands for a Node until its store is open. It answers as a witness (rule E1), since the store's start may take long
// or wait for the monitors, and refuses all other requests. Does no I/O; not thread-safe.
class StartingNode final : public Actor {
 public:
  // All references must outlive it.
  StartingNode(const NodeOptions& options, const Clock& clock, WitnessService& witness, Network& network)
      : options_(options), clock_(clock), witness_(witness), network_(network) {}

  void HandleMessage(PeerId sender, Message&& message) override;
  void HandleDisconnect(PeerId /*peer*/, const Status& /*cause*/) override {}
  TimePoint Poll() override;

 private:
  const NodeOptions& options_;
  const Clock& clock_;
  WitnessService& witness_;
  Network& network_;
  TimePoint next_status_time_;
};

}  // namespace kaskade
