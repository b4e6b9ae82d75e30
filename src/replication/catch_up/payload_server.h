#pragma once

#include <deque>
#include <variant>

#include "replication/catch_up/payload_relay.h"
#include "replication/catch_up/recovery_pacer.h"
#include "replication/group_table.h"

namespace kaskade {

// Sends payloads from this node's store to clients and other nodes. None of it depends on a term: a blob
// ID or a position names immutable bytes.
class PayloadServer {
 public:
  PayloadServer(NodeContext& context, GroupTable& groups, RecoveryPacer& pacer)
      : context_(context), groups_(groups), pacer_(pacer), relay_(context, groups) {}

  void HandlePayloadRequest(PeerId sender, const PayloadRequest& request);
  // See PayloadRelay::HandleReply.
  bool HandleRelayedReply(PayloadReply& reply) { return relay_.HandleReply(reply); }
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
  void PrefetchAndSendPayload(PeerId sender, const PayloadRequest& request);
  // For a read of a native client, which may be relayed.
  void SendBlobIfPermitted(PeerId sender, const PayloadRequest& request, RequestId blob);
  void SendPayload(PeerId sender, const PayloadRequest& request);
  void ReadInlineRange(const PayloadRequest& request, Store::ReadCallback done);
  void SendInlinePayloads(PeerId sender, RecoveryRequest&& request);

  NodeContext& context_;
  GroupTable& groups_;
  RecoveryPacer& pacer_;
  PayloadRelay relay_;
  std::deque<QueuedRequest> recovery_queue_;
  size_t verification_count_ = 0;  // Running for damage reports.
  size_t running_batch_count_ = 0;
};

}  // namespace kaskade
