#pragma once

#include <optional>
#include <set>
#include <vector>

#include "replication/node_context.h"

namespace kaskade {

// Returns the one group that `message` is addressed to, if any.
std::optional<GroupId> FindAddressedGroup(const Message& message);

// The messages that a node can judge only with a newer map (rules E6 and Y5).
class EarlyMessages {
 public:
  explicit EarlyMessages(NodeContext& context) : context_(context) {}

  // Moves from `message` and returns true, unless too many wait.
  bool Defer(PeerId sender, Message& message);
  // Asks `node` for the epochs that the map lacks, at most once for each map and sweep.
  void RequestMap(NodeId node);
  // Call after each change of the map. Returns all messages, in their order of arrival.
  std::vector<ReceivedMessage> TakeAll();
  // Call in each sweep. Returns all messages if the oldest has waited for a sweep interval.
  std::vector<ReceivedMessage> TakeExpired();

 private:
  NodeContext& context_;
  std::vector<ReceivedMessage> messages_;
  size_t byte_count_ = 0;
  TimePoint deadline_;
  std::set<NodeId> asked_nodes_;
};

}  // namespace kaskade
