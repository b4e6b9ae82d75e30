#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/cancellation.h"
#include "client/flow_control/admission_control.h"
#include "client/timer_wheel.h"
#include "map/cluster_map.h"
#include "wire/client_messages.h"
#include "wire/feed_messages.h"
#include "wire/index_messages.h"

namespace kaskade {

class ClientContext;

// One request in progress. Operations are level-triggered: an event only updates their state, and Advance then sends
// whatever that state calls for. So no order of events needs code of its own.
class ClientOperation : public Timer, public AdmissionTicket, private Cancellable {
 public:
  ClientOperation(ClientContext& context, TimePoint deadline) : context_(context), deadline_(deadline) {}
  ClientOperation(const ClientOperation&) = delete;
  ClientOperation& operator=(const ClientOperation&) = delete;
  virtual ~ClientOperation() = default;

  bool IsRunning() const { return slot_ != kNoSlot; }
  TimePoint GetDeadline() const { return deadline_; }

  // A reply may belong to an earlier operation in the same slot, so its tag must be compared.
  virtual void HandleReply(ReadReply&& /*reply*/) {}
  virtual void HandleReply(PayloadReply&& /*reply*/) {}
  virtual void HandleReply(StageReply&& /*reply*/) {}
  virtual void HandleReply(WriteReply&& /*reply*/) {}
  virtual void HandleReply(ListReply&& /*reply*/) {}
  virtual void HandleReply(FeedPollReply&& /*reply*/) {}
  virtual void HandleReply(FeedPageReply&& /*reply*/) {}
  virtual void HandleReply(IndexListReply&& /*reply*/) {}
  // Both return whether the operation was waiting for that server.
  virtual bool HandleDisconnect(NodeId node) = 0;
  virtual bool HandleIndexDisconnect(uint32_t /*server*/) { return false; }

  // Runs as soon as the map has retired any group, or has undone an abandoned split, before other events. Must neither
  // send nor complete.
  virtual void HandleSplit() {}

  // Runs after each event, each new map and each new row of its group, once there is a map. The first call must not
  // complete the operation.
  virtual void Advance() = 0;

  // Completes the operation with `cause`: its deadline passed, or it was cancelled. Must call Stop.
  virtual void Fail(const Status& cause) = 0;

  // Set if it is advanced only under a lease of AdmissionControl. Transfers and listings have their own limits.
  // Called once there is a map.
  virtual std::optional<RequestDescription> DescribeRequest() const { return std::nullopt; }

  // Breaks the reference cycle of a callback that owns the operation's handle.
  virtual void DropCallbacks() {}

 protected:
  // Returns a tag that routes a reply to this operation and differs from all earlier tags. It is never 0.
  uint64_t CreateTag();
  // Returns a tag that routes a reply to this operation or to a later one in its slot, and that holds `group`. It is
  // for a request whose reply is valid for any operation, and differs from all tags of CreateTag.
  uint64_t MakeGroupTag(GroupId group) const;
  static std::optional<GroupId> ParseGroupTag(uint64_t tag);

  // Returns whether `time` has come, and otherwise has Advance called at that time. For use inside Advance.
  bool IsDue(TimePoint time);

  // Returns whether the operation may send a message now. If not, sets `next_send_time`. During congestion old requests
  // would otherwise fill the network with repetitions. Requires: it has a lease.
  bool TrySend(TimePoint& next_send_time);

  // Returns whether an operation that began at `start_time` and waits for `node` may ask another node. After
  // `resend_interval` that needs no credit.
  bool TryHedge(TimePoint start_time, NodeId node);

  // Looks for a newer map if the operation has made no progress for a while since `progress_time`.
  void RefreshMapIfStuck(TimePoint progress_time);

  // Call when a payload of this operation has moved. A moving link does not suffice: it is shared with other requests.
  void ExtendScopeDeadline();

  // Ends the delivery of events. The object lives on until the current event is handled.
  void Stop();

  bool IsBeingServed() const override;
  // Returns whether `voter` of `row` is reachable, and not a suspect that has been silent for kMaxSilence.
  bool IsVoterAnswering(Member voter, const GroupRow& row) const;

  static constexpr Duration kMaxSilence = 2s;  // A saturated link makes its node suspect for shorter times.

  ClientContext& context_;
  TimePoint deadline_;

 private:
  friend class ClientContext;

  static constexpr uint32_t kNoSlot = UINT32_MAX;

  // Calls Fail with the operation's scope active.
  void Cancel(const Status& cause) override;

  using WatcherHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  WatcherHook watcher_hook_;
  using WatcherList = boost::intrusive::list<
      ClientOperation, boost::intrusive::member_hook<ClientOperation, WatcherHook, &ClientOperation::watcher_hook_>,
      boost::intrusive::constant_time_size<false>>;

  WatcherHook laneless_hook_;
  using LanelessList = boost::intrusive::list<
      ClientOperation, boost::intrusive::member_hook<ClientOperation, WatcherHook, &ClientOperation::laneless_hook_>,
      boost::intrusive::constant_time_size<false>>;

  uint32_t slot_ = kNoSlot;
  TimePoint wake_time_ = kNever;
  TimePoint deactivation_time_ = kNever;  // Since when it has missed disconnects.
  RowVersion sent_row_version_ = 0;
  std::shared_ptr<CancellationScope> scope_;
};

}  // namespace kaskade
