#pragma once

#include <cstdint>
#include <vector>

#include "client/core_options.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

// The circuit breaker for each node, and the budget for hedged requests.
//
// A node is suspect from a disconnect, or from an overdue request during which it sent nothing, until its next
// message. Suspicion only changes whom the client asks first; it never affects an answer.
class NodeHealth {
 public:
  NodeHealth(const Clock& clock, Network& network, const ClientCoreOptions& options, const ClusterMap& map)
      : clock_(clock), network_(network), options_(options), map_(map), hedge_credit_(GetMaxCredit()) {}

  bool IsSuspect(NodeId node) const { return suspect_count_ != 0 && node < nodes_.size() && nodes_[node].suspect; }

  // Returns IsSuspect(node). For a suspect node it also pings it and hints at it to the other voters of `row`, at
  // most once per probe interval, so that the breaker closes without risking a request.
  bool CheckSuspect(NodeId node, const GroupRow& row);

  void RecordMessage(NodeId node, bool is_transfer_reply);
  void RecordDisconnect(NodeId node);
  // A node that the map marks down is avoided anyway, and no longer counts among the suspects.
  void RecordDownMark(NodeId node);
  // Records that a request sent to `node` at `send_time` is overdue.
  void RecordOverdue(NodeId node, TimePoint send_time, const GroupRow& row);
  // The same for a read, which serves as the first ping, since a node answers it about as soon.
  void RecordOverdueRead(NodeId node, TimePoint send_time);

  // Records that `node` answered a read without the committed payload. It probably lacks others, and is busy pulling
  // them.
  void RecordMissingPayload(NodeId node);
  bool IsRecovering(NodeId node) const { return node < nodes_.size() && clock_.now < nodes_[node].recovering_until; }

  // Count the ReadRequests to `node` that are unanswered. A disconnect resets the count.
  void RecordReadRequest(NodeId node);
  void RecordReadReply(NodeId node);
  uint32_t GetPendingReadCount(NodeId node) const { return node < nodes_.size() ? nodes_[node].pending_read_count : 0; }

  // Returns when a transfer that has waited for `node` since `wait_time` is overdue. All transfers share a connection,
  // so replies to the others extend `timeout`, up to a limit.
  TimePoint ComputeTransferDeadline(NodeId node, TimePoint wait_time, Duration timeout) const;

  // Each new request earns a fraction of a hedge.
  void RecordRequest() { hedge_credit_ = std::min(hedge_credit_ + options_.hedge_percent, GetMaxCredit()); }

  // Returns whether a request that waits for `node` may be hedged. That is free if `node` is one of few suspects, so a
  // rack loss spends no budget, while an overload, which delays all nodes, does.
  bool TryHedge(NodeId node);

 private:
  struct NodeState {
    TimePoint last_message_time = TimePoint::min();
    TimePoint last_transfer_time = TimePoint::min();
    TimePoint next_probe_time = TimePoint::min();
    TimePoint recovering_until = TimePoint::min();
    uint32_t pending_read_count = 0;
    bool suspect = false;
    bool was_pinged = false;  // Since it became suspect.
  };

  static constexpr uint64_t kHedgeCost = 100;

  uint64_t GetMaxCredit() const { return options_.hedge_burst * kHedgeCost; }
  bool AreSuspectsFew();
  // Returns null for a node that the map does not know.
  NodeState* FindState(NodeId node);
  void SetSuspect(NodeState& state, bool suspect);

  const Clock& clock_;
  Network& network_;
  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  std::vector<NodeState> nodes_;
  size_t suspect_count_ = 0;
  size_t max_few_count_ = 0;       // See AreSuspectsFew.
  size_t counted_node_count_ = 0;  // The size of the map from which `max_few_count_` was computed.
  uint64_t hedge_credit_;
};

}  // namespace kaskade
