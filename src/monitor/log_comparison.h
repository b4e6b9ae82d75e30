#pragma once

// Rule E (docs/protocol.md): if the map has forked, a rebuild restarts a group from a log of the stored history, since
// that history may have committed requests which the other lacks. The ends of two logs do not show whether it has.

#include <map>
#include <vector>

#include "monitor/voter_recovery.h"
#include "wire/network.h"

namespace kaskade {

class LogComparison {
 public:
  explicit LogComparison(Network& network) : network_(network) {}

  void HandleReply(NodeId node, const InspectReply& reply);

  // Makes a node that has seen an epoch which `state` lacks the source of each restarted group in which its log has all
  // requests of the chosen source, and more. kUnavailable means: call it again.
  Status PreferLongerLogs(const SurvivingStores& stores, const MonitorState& state, RecoveredVoters& recovered);

 private:
  struct StoreRequests {
    uint64_t boot_nonce = 0;  // A store does not change while its node boots.
    bool has_reply = false;
    std::map<GroupId, std::vector<LogPosition>> last_requests;  // See ListLastRequests.
  };

  // Returns whether the node of `boot` has replied or cannot, and otherwise asks it.
  bool FetchLastRequests(const BootRequest& boot);

  Network& network_;
  std::map<NodeId, StoreRequests> stores_;
};

}  // namespace kaskade
