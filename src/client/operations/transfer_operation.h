#pragma once

#include <span>
#include <vector>

#include "client/client_context.h"
#include "kaskade/batch.h"

namespace kaskade {

// How uploads and downloads tell a failed node from a slow link. A chunk may wait long for a disk or a link, so only
// pings show a failure early, and only if another node answers its ping in time.
class TransferOperation : public ClientOperation {
 protected:
  TransferOperation(ClientContext& context, GroupId group, std::string_view key)
      : ClientOperation(context, kNever), group_(group), key_hash_(GetKeyHash(key)) {}

  // Rule Y8: both children have the blobs, so a transfer continues in the child of its key.
  GroupId GetGroup() const {
    return context_.map.groups.Contains(group_) ? group_ : context_.map.GetGroupOfHash(key_hash_);
  }
  const GroupRow& GetRow() const { return context_.map.groups[GetGroup()]; }
  RequestHeader MakeHeader(uint64_t tag) const {
    return {.tag = tag, .group = GetGroup(), .row_version = GetRow().version};
  }

  // Returns whether to call PingNode now for a reply that has been awaited since `wait_time`. The pauses grow.
  bool IsPingDue(TimePoint wait_time);
  void PingNode(NodeId node);
  // Returns whether `node` has missed the timeout of a ping or of another request, and has Advance called when it does.
  bool HasNodeFailed(NodeId node);
  // Whether `node` has answered its latest ping in time. A ping that is still on its way does not count.
  bool IsResponsive(NodeId node) const;

  // Returns whether `progress_time`, from NodeHealth::GetLinkProgress, is within `timeout`, and has Advance called when
  // that ends. A chunk that is still moving must not be repeated over the same link.
  bool IsLinkMoving(TimePoint progress_time, Duration timeout) { return !IsDue(progress_time + timeout); }
  // Call when bytes of this transfer have moved. Restarts the timeout of a pending call, and that of its scope.
  void ExtendDeadline() {
    if (deadline_ != kNever) deadline_ = context_.ComputeDeadline();
    ExtendScopeDeadline();
  }

  // Call for each reply that makes progress, with the time since which it was awaited.
  void RecordChunkTime(TimePoint wait_time);
  // Returns how long a node that answers pings may make no progress. It grows with the time that chunks take.
  Duration GetLagTimeout() const {
    return context_.options.lag_timeout +
           2 * std::max({chunk_time_, context_.GetTransferScheduler(RequestKind::kRead).GetQueueingDelay(),
                         context_.GetTransferScheduler(RequestKind::kWrite).GetQueueingDelay()});
  }

  // Rule L: has exactly `nodes` keep `blob` for the transfer `id`, also while this process is suspended. Call it in
  // each Advance, or at least when IsLeaseDue. Requires: cluster version 4.
  void KeepLease(RequestId id, RequestId blob, std::span<const NodeId> nodes);
  void EndLease();
  bool HasLease() const { return !lease_nodes_.empty(); }
  bool IsLeaseDue() { return IsDue(lease_renewal_time_); }

  bool IsBeingServed() const override;

  GroupId group_;  // It may have been split since.

 private:
  const uint64_t key_hash_;
  TimePoint next_ping_time_ = TimePoint::min();
  Duration chunk_time_{};
  BlobLease lease_;
  std::vector<NodeId> lease_nodes_;
  TimePoint lease_renewal_time_ = TimePoint::min();
};

}  // namespace kaskade
