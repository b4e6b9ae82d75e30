#pragma once

#include <deque>
#include <variant>

#include "data/group_table.h"
#include "data/recovery_pacer.h"

namespace kaskade {

// Moves payloads into and out of this node's store for clients and other nodes. None of it depends on a term: a blob
// ID or a position names immutable bytes.
class PayloadServer {
 public:
  PayloadServer(NodeContext& context, GroupTable& groups, RecoveryPacer& pacer)
      : context_(context), groups_(groups), pacer_(pacer) {}

  void HandleStage(PeerId client, StageRequest&& request);
  void HandlePayloadRequest(PeerId sender, const PayloadRequest& request);
  void HandleDamageReport(const DamageReport& report);
  void HandleRecoveryRequest(PeerId sender, RecoveryRequest&& request);

  // Serves the recovery requests that the rate limits allow, and refuses those that have waited too long.
  TimePoint Poll() { return recovery_queue_.empty() ? kNever : ServeRecoveryQueue(); }

 private:
  struct QueuedRequest {
    PeerId sender;
    std::variant<PayloadRequest, RecoveryRequest> request;
    TimePoint deadline;
  };

  void Enqueue(PeerId sender, std::variant<PayloadRequest, RecoveryRequest> request);
  TimePoint ServeRecoveryQueue();
  void Refuse(const QueuedRequest& queued);
  void SendPayload(PeerId sender, const PayloadRequest& request);
  void SendInlinePayloads(PeerId sender, RecoveryRequest&& request);
  ReplyCode CheckChunk(const StageRequest& request) const;

  NodeContext& context_;
  GroupTable& groups_;
  RecoveryPacer& pacer_;
  std::deque<QueuedRequest> recovery_queue_;
  size_t staging_bytes_ = 0;  // Accepted, but not yet written.
};

}  // namespace kaskade
