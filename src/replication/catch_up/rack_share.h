#pragma once

#include <map>
#include <set>

#include "replication/node_context.h"

namespace kaskade {

// A RecoveryRequest without objects tells a node of the sender's rack that the sender is pulling payloads.
inline bool IsPullNotice(const RecoveryRequest& request) { return request.objects.empty(); }

// Rule C: this node's part of its rack's limit on recovery traffic. The limit is divided by the number of the rack's
// nodes that take part: those that the map shows in a moving group, and those that have recently sent a notice. The map
// alone does not show a refilling node once it votes again.
class RackShare {
 public:
  explicit RackShare(const NodeContext& context) : context_(context) {}

  uint64_t GetBytesPerSecond() const;
  // Counts recovery traffic of this node, which may update the share and send notices.
  void CountBytes(uint64_t size, bool is_pulled);
  void HandleNotice(NodeId sender);

 private:
  void UpdateParticipants();
  void SendNotices();

  const NodeContext& context_;
  std::set<NodeId> participants_;  // Without this node.
  std::map<NodeId, TimePoint> notice_expiry_times_;
  uint64_t bytes_since_update_ = 0;
  uint64_t pulled_bytes_since_notice_ = 0;
  TimePoint next_update_time_;
  TimePoint next_notice_time_;
};

}  // namespace kaskade
