#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/clock.h"
#include "kaskade/status.h"
#include "wire/copy_progress.h"
#include "wire/network.h"

namespace kaskade {

// Asks the surviving nodes whether they hold the payloads of the groups that a rebuild of the map takes from lost
// nodes.
class PayloadSurvey {
 public:
  using GroupsByNode = std::map<NodeId, std::vector<GroupId>>;

  PayloadSurvey(const Clock& clock, Network& network) : clock_(clock), network_(network) {}

  void HandleReply(NodeId node, const InspectReply& reply);

  // Returns the groups of which no node in `groups_by_node` has a complete copy. kUnavailable means: call it again.
  // It continues the previous survey if that had the same nodes and groups, and began at most 2 s before
  // `request_time`. A command with a short timeout thus succeeds when it is repeated.
  Result<std::set<GroupId>> ListIncompleteGroups(GroupsByNode groups_by_node, TimePoint request_time);

 private:
  void StartRound();
  void SendRequests();

  const Clock& clock_;
  Network& network_;
  GroupsByNode groups_by_node_;
  TimePoint start_time_;
  uint64_t tag_ = 0;  // Of the current round.
  std::set<NodeId> awaited_nodes_;
  std::vector<std::map<GroupId, GroupCopies>> rounds_;  // Two, as FindIncompleteCopy needs.
};

}  // namespace kaskade
