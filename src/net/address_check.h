#pragma once

// Two processes share their connections, so a node that nobody can dial would still register, and then fail every
// request that needs a new connection to it. It therefore has others dial it before it registers.

#include <string>
#include <vector>

#include "base/rate_limiter.h"
#include "map/cluster_map.h"
#include "net/transport.h"

namespace kaskade {

// The side of monitors and running nodes. It keeps no state.
class AddressCheckServer {
 public:
  // A monitor passes each request on to nodes of `map`.
  AddressCheckServer(Transport& transport, const Clock& clock, const ClusterMap& map)
      : transport_(transport), clock_(clock), map_(map) {}

  // Returns false if `message` is not for this class.
  bool HandleMessage(PeerId sender, const Message& message) {
    if (!std::holds_alternative<AddressCheckRequest>(message) && !std::holds_alternative<AddressCheckReply>(message)) {
      return false;
    }
    HandleCheckMessage(sender, message);
    return true;
  }

 private:
  void HandleCheckMessage(PeerId sender, const Message& message);
  // Returns how many nodes it asked.
  uint32_t AskWitnesses(const AddressCheckRequest& request);

  Transport& transport_;
  const Clock& clock_;
  const ClusterMap& map_;
};

// The side of the starting node. It asks in rounds until most of those who tried have reached it, and never gives up.
// It logs the address and the cause of a failed round.
class AddressCheck {
 public:
  AddressCheck(Transport& transport, const Clock& clock, NodeId node, std::string address, uint32_t monitor_count);

  bool HasPassed() const { return has_passed_; }

  void HandleReply(PeerId monitor, const AddressCheckReply& reply);
  void HandleDisconnect(PeerId peer);
  TimePoint Poll();

 private:
  enum class MonitorState : uint8_t { kConnecting, kAsked, kAnswered, kAbsent };

  void StartRound();
  void FinishRound();
  bool HasMajority() const;
  // Returns when to abandon this round because of silent witnesses, or kNever.
  TimePoint GetWitnessDeadline() const;
  size_t CountMonitors(MonitorState state) const { return std::ranges::count(monitors_, state); }
  // Returns how many results may still arrive in this round.
  size_t CountOutstandingResults() const;

  Transport& transport_;
  const Clock& clock_;
  AddressCheckRequest request_;
  std::vector<MonitorState> monitors_;
  bool is_round_running_ = false;
  TimePoint deadline_;          // The end of the round, or the start of the next one.
  TimePoint connect_deadline_;  // A monitor without a connection by then is absent from the round.
  uint32_t abandoned_round_count_ = 0;
  size_t success_count_ = 0;
  size_t failure_count_ = 0;
  size_t expected_count_ = 0;  // Of the monitors that have answered, and their witnesses.
  std::string error_;          // The latest of this round.
  RateLimiter log_limiter_{0s};
  bool has_passed_ = false;
};

}  // namespace kaskade
