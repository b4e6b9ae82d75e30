#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "client/core_options.h"
#include "client/routing/adaptive_delay.h"
#include "client/routing/failure_timeout.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

// The circuit breaker for each node.
//
// An overdue request or a disconnect starts a check of its node. The node is suspect once it has been silent since that
// request, and has failed when the check outlasts the failure timeout. Then only a timely answer to a ping ends the
// check, so a node that is merely slow stays failed. All this changes only whom the client asks, and never an answer.
class NodeHealth {
 public:
  NodeHealth(const Clock& clock, Network& network, const ClientCoreOptions& options, const ClusterMap& map,
             AdaptiveDelay& read_hedge_delay)
      : clock_(clock), network_(network), options_(options), map_(map), read_hedge_delay_(read_hedge_delay) {}

  bool IsSuspect(NodeId node) const { return suspect_count_ != 0 && node < nodes_.size() && nodes_[node].suspect; }

  TimePoint GetDisconnectTime(NodeId node) const {
    return node < nodes_.size() ? nodes_[node].disconnect_time : TimePoint::min();
  }

  // Returns whether `node` is suspect or has failed. It pings a failed node, so that the check ends without risking a
  // request, and hints at it to the other voters of `row`, each at most once per probe interval.
  bool CheckSuspect(NodeId node, const GroupRow& row) {
    return node < nodes_.size() && nodes_[node].check_time != kNever && ContinueCheck(node, row);
  }
  // Returns when `node` fails unless it answers, or kNever if it is not being checked.
  TimePoint GetFailureTime(NodeId node) const;
  // For a transfer, whose own replies take too long to show a failure. Starts a check of `node` with a ping unless one
  // is running, and returns whether `node` is one of few that have failed. Call it again at GetFailureTime.
  bool ProbeNode(NodeId node, const GroupRow& row);
  TimePoint GetLastMessageTime(NodeId node) const {
    return node < nodes_.size() ? nodes_[node].last_message_time : TimePoint::min();
  }
  // Starts a check of `node` with a ping, unless one is running or was recent.
  void StartPingCheck(NodeId node);
  // Rule T. Asks the third voter of `row` to replace its failed primary.
  void RequestTakeover(const GroupRow& row);
  // Returns another voter of `row` that can pass a request on to the primary, if that has long been silent for this
  // client although the map has it up. Otherwise returns the primary. The voters take turns by `attempt_count`.
  NodeId ChooseRouteToPrimary(const GroupRow& row, uint32_t attempt_count);
  // Returns the nodes whose check has started since the last call.
  std::vector<NodeId> TakeCheckedNodes() { return std::exchange(checked_nodes_, {}); }

  // Call in each Poll. `is_congested` says whether this client's requests wait for admission.
  void UpdateLoad(bool is_congested);
  void RecordMessage(NodeId node, const Message& message);
  void RecordDisconnect(NodeId node);
  // For a node that the map marks down, which is avoided anyway, or shows as having come up.
  void EndSuspicion(NodeId node);
  // Records that a request sent to `node` at `send_time` is overdue.
  void RecordOverdue(NodeId node, TimePoint send_time);
  // Call after sending a write. Reads show a failure within a round trip, and a write only after its sync. So a client
  // that sends no reads adds a ping, if `write_delay` is much longer than that.
  void RecordWriteRequest(NodeId node, Duration write_delay);
  // A client that sends `node` few reads pings it once a write has waited longer than most. Returns when to call it
  // again.
  TimePoint CheckWaitingWrite(NodeId node, TimePoint send_time, Duration write_delay);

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
  // The same, but only replies to uploads count: a node with a slow disk still sends cached chunks.
  TimePoint ComputeUploadDeadline(NodeId node, TimePoint wait_time, Duration timeout) const;

  // Returns when bytes last moved on the connection for which a transfer has waited since `wait_time`. Returns no
  // progress once some node has delivered many replies meanwhile, since then the client's link is not the cause.
  BulkProgress GetLinkProgress(NodeId node, TimePoint wait_time) const {
    return reply_series_time_ > wait_time ? BulkProgress() : network_.GetBulkProgress(MakeNodePeer(node));
  }

  // Whether the latest chunk that this client sent to a node itself arrived within the lag timeout. A slow node beside
  // a fast one shows that the client's own link is not the cause.
  enum class UploadSpeed : uint8_t { kUnknown, kFast, kSlow };
  UploadSpeed GetUploadSpeed(NodeId node) const {
    return node < nodes_.size() ? nodes_[node].upload_speed : UploadSpeed::kUnknown;
  }
  void RecordUploadSpeed(NodeId node, UploadSpeed speed) {
    if (NodeState* state = FindState(node)) state->upload_speed = speed;
  }
  // When an upload last dropped `node`, which was running, because it lagged behind the other holders.
  TimePoint GetUploadLagTime(NodeId node) const {
    return node < nodes_.size() ? nodes_[node].upload_lag_time : TimePoint::min();
  }
  void RecordUploadLag(NodeId node) {
    if (NodeState* state = FindState(node)) state->upload_lag_time = clock_.now;
  }

  // Returns whether `node` is one of few suspects. Then hedges around it are free, so a rack loss spends no credit,
  // while an overload, which delays all nodes, does.
  bool IsIsolatedSuspect(NodeId node) const { return IsSuspect(node) && AreSuspectsFew(); }

 private:
  struct NodeState {
    TimePoint last_message_time = TimePoint::min();
    TimePoint last_transfer_time = TimePoint::min();
    TimePoint last_upload_time = TimePoint::min();
    TimePoint upload_lag_time = TimePoint::min();
    TimePoint series_start_time = TimePoint::min();  // Of its current series of transfer replies.
    TimePoint check_time = kNever;                   // The send time of the request or ping that started the check.
    TimePoint ping_time = TimePoint::min();
    TimePoint hint_time = TimePoint::min();
    TimePoint recovering_until = TimePoint::min();
    uint32_t pending_read_count = 0;
    uint32_t transfer_reply_count = 0;
    uint32_t rack_index = 0;
    UploadSpeed upload_speed = UploadSpeed::kUnknown;
    bool suspect = false;
    TimePoint disconnect_time = TimePoint::min();
    bool is_disconnected = false;  // Since its last message.
    bool is_rack_silent = false;   // In this check.
    bool may_be_replaced = false;  // Set by the answer to the first ping of a check.
    bool is_ping_outstanding = false;
    uint8_t ping_count = 0;  // In this check, up to 2. Without a ping, any message ends it.
  };

  struct TakeoverRequest {
    NodeId primary = kNoNode;
    NodeId voter = kNoNode;
    TimePoint time;
  };

  Duration GetFailureTimeout(const NodeState& state) const;
  bool ContinueCheck(NodeId node, const GroupRow& row);
  void StartCheck(NodeId node, TimePoint time);
  void EndCheck(NodeState& state);
  void SendPing(NodeId node);
  void HandlePingReply(NodeId node);
  bool IsPingFaster(Duration write_delay) const { return write_delay >= 3 * read_hedge_delay_.GetDelay(); }
  bool MayReplace(NodeId node) const;
  void CheckRack(NodeId suspect);
  // More suspects than a failed rack explains mean that the cluster is overloaded.
  bool AreSuspectsFew() const { return suspect_count_ <= max_few_count_; }
  void AddNewNodes();
  // Returns null for a node that the map does not know.
  NodeState* FindState(NodeId node);
  void SetSuspect(NodeState& state, bool suspect);

  const Clock& clock_;
  Network& network_;
  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  AdaptiveDelay& read_hedge_delay_;
  FailureTimeout node_timeout_{options_};
  FailureTimeout rack_timeout_{options_};  // Usually shorter, since a whole rack is rarely late.
  std::vector<NodeState> nodes_;
  std::vector<std::vector<NodeId>> racks_;
  std::vector<NodeId> checked_nodes_;
  std::vector<TakeoverRequest> takeover_requests_;  // Those of the last `hint_delay`.
  TimePoint last_read_time_ = TimePoint::min();
  TimePoint reply_series_time_ = TimePoint::min();  // The latest start of a complete series.
  uint32_t writes_since_read_ = 0;
  bool is_congested_ = false;
  Duration settled_delay_ = read_hedge_delay_.GetDelay();  // Follows the read hedge delay, upward slowly.
  TimePoint load_time_ = clock_.now;
  size_t suspect_count_ = 0;
  size_t max_few_count_ = 0;
};

}  // namespace kaskade
