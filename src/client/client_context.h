#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "client/core_options.h"
#include "client/flow_control/list_scheduler.h"
#include "client/flow_control/transfer_resend_budget.h"
#include "client/operations/operation.h"
#include "client/random.h"
#include "client/routing/adaptive_delay.h"
#include "client/routing/group_clocks.h"
#include "client/routing/hot_group_tracker.h"
#include "client/routing/index_router.h"
#include "client/routing/map_cache.h"
#include "client/routing/node_health.h"
#include "client/timer_wheel.h"
#include "wire/connection_failures.h"

namespace kaskade {

// What all operations of one client share, and the table that routes events to them.
class ClientContext {
 public:
  ClientContext(const Clock& driver_clock, Network& driver_network, const ClientCoreOptions& core_options,
                uint64_t seed, std::shared_ptr<ClientMemory> client_memory);
  ~ClientContext();

  // Runs `operation` until it stops.
  void StartOperation(std::shared_ptr<ClientOperation> operation);
  // Adds `operation` to the active CancellationScope, unless it has one. That scope is then active in its callbacks, so
  // the later steps of a request join it too.
  void JoinActiveScope(ClientOperation& operation);
  // Advances `operation`, if it is running, after a change of its state.
  void AdvanceOperation(ClientOperation& operation);

  // Has `operation` advanced when a check of `node` starts, until it stops or this is called again.
  void WatchNode(ClientOperation& operation, NodeId node);

  // Runs `task` in the next Poll.
  void Defer(std::function<void()> task) {
    deferred_tasks_.push_back({std::move(task), CancellationScope::GetActive()});
  }
  template <typename Done, typename Value>
  void DeferCallback(Done done, Value value) {
    Defer([done = std::move(done), value = std::move(value)]() mutable { done(std::move(value)); });
  }

  void HandleMessage(PeerId sender, Message&& message);
  void PrefetchMessages(std::span<const ReceivedMessage> messages) const;
  void HandleDisconnect(PeerId peer, const Status& cause);
  TimePoint Poll();
  void CancelAll();

  uint64_t GetStartedCount() const { return hot_groups.GetReadCount() + last_request_sequence_; }
  size_t GetRunningCount() const { return GetOperationCount() - admission_.GetQueuedCount(); }

  bool RefuseNewRequest(RequestCategory category) const { return admission_.RefuseNewRequest(category); }
  void RecordBusyTime(Duration time) { admission_.RecordBusyTime(time); }
  void RecordReadSize(size_t size) { admission_.RecordReadSize(size); }
  TransferScheduler& GetTransferScheduler(RequestKind kind) { return admission_.GetTransferScheduler(kind); }
  // Returns `length`, or a shorter one for which IsPayloadOmitted holds if a blob exceeds it.
  uint64_t LimitReadLength(uint64_t length, const GroupRow& row);

  TimePoint ComputeDeadline() const { return clock.now + options.client.timeout; }
  RequestId CreateRequestId() {
    return {.client = client_id_, .sequence = options.first_request_sequence + ++last_request_sequence_};
  }
  // Returns when to repeat an attempt after `failure_count` refusals in a row.
  TimePoint ComputeRetryTime(uint32_t failure_count);
  // Returns when to repeat an attempt that is sent now, after `resend_count` unanswered ones.
  TimePoint ComputeResendTime(uint32_t resend_count);

  const Clock& clock;
  Network& network;
  const ClientCoreOptions options;
  const std::shared_ptr<ClientMemory> memory;
  ClientRandom random;
  ClusterMap mutable_map;  // For `map_cache` only.
  const ClusterMap& map = mutable_map;
  AdaptiveDelay read_hedge_delay;
  NodeHealth health;
  MapCache map_cache;
  HotGroupTracker hot_groups{options, map};
  AdaptiveDelay write_hedge_delay;
  AdaptiveDelay chunk_delay{options.chunk_delay};
  ListScheduler list_scheduler{clock, network, options, map};
  ListingQueue indexed_listings{clock, options.max_running_indexed_listings, options.client.timeout};
  IndexRouter index_router{clock, options.index_server_count};
  AutoUnlinkList<TransferTicket> buffer_queue;  // Of the gets that wait for memory. Each Poll advances the first.
  const std::shared_ptr<ObjectBufferPool> buffer_pool = memory->CreateBufferPool();
  TransferResendBudget transfer_resend_budget{options};
  GroupClocks group_clocks{clock};

 private:
  friend class ClientOperation;

  static constexpr int kSlotBits = 24;
  static constexpr Duration kQueueTimerResolution = 128ms;

  struct DeferredTask {
    std::function<void()> function;
    std::shared_ptr<CancellationScope> scope;
  };

  size_t GetOperationCount() const { return slots_.size() - free_slots_.size(); }
  // Returns the running operation in the slot of `tag`, or null.
  ClientOperation* FindOperation(uint64_t tag) const;
  template <typename Reply>
  void DispatchReply(Reply&& reply);
  void ExpireOrAdvance(ClientOperation& operation);
  void HandleMapUpdate(PeerId sender, MapUpdate&& update);
  void HandleMapChanges();
  void AdvanceWatchers();
  TimePoint GetExpiryTime(const ClientOperation& operation) const;
  Status DescribeExpiry(const ClientOperation& operation) const;
  void SetQueueTimer(ClientOperation& operation);
  // For a queued operation. In a stalled lane it gets no events, since an outage queues far more than the window.
  void SuspendOperation(ClientOperation& operation);
  void DeliverMissedDisconnects(ClientOperation& operation);
  void AdmitOperations();
  void RunDeferredTasks();
  void StopOperation(ClientOperation& operation);
  void DestroyStoppedOperations();
  // Calls `visit` for each operation that has left the queue at least once, and does not wait in a stalled lane.
  // `visit` may start and stop operations.
  template <typename Visit>
  void VisitOperations(Visit visit);

  uint64_t client_id_;
  uint64_t last_request_sequence_ = 0;
  uint64_t last_tag_serial_ = 0;
  bool cancelled_ = false;
  RecentConnectionFailures connection_failures_;
  TimePoint node_message_time_ = TimePoint::min();  // Of the latest message from any node.
  TimePoint node_denial_time_ = TimePoint::min();   // Of the latest failed authentication with any node.

  TimerWheel timers_;
  // For queued operations, each of which `timers_` would revisit several times a second.
  TimerWheel queue_timers_{kQueueTimerResolution, clock.now};
  std::vector<ClientOperation::WatcherList> watchers_;  // By node.
  // The operations that no lane of their present group lists: those without admission, and those moved by a split.
  ClientOperation::LanelessList laneless_operations_;
  AdmissionControl admission_{clock, options, *memory};
  std::vector<std::shared_ptr<ClientOperation>> slots_;
  std::vector<uint8_t> is_slot_active_;  // Lets VisitOperations skip a long queue without a cache miss for each entry.
  std::vector<uint32_t> free_slots_;
  std::vector<std::shared_ptr<ClientOperation>> stopped_operations_;
  std::vector<DeferredTask> deferred_tasks_;
};

}  // namespace kaskade
