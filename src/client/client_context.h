#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/rate_limiter.h"
#include "client/adaptive_delay.h"
#include "client/core_options.h"
#include "client/hot_group_tracker.h"
#include "client/map_cache.h"
#include "client/node_health.h"
#include "client/operation.h"
#include "client/random.h"
#include "client/timer_wheel.h"

namespace kaskade {

// What all operations of one client share, and the table that routes events to them.
class ClientContext {
 public:
  ClientContext(const Clock& driver_clock, Network& driver_network, const ClientCoreOptions& core_options,
                uint64_t seed);
  ~ClientContext();

  // Runs `operation` until it stops.
  void StartOperation(std::shared_ptr<ClientOperation> operation);
  // Advances `operation`, if it is running, after a change of its state.
  void AdvanceOperation(ClientOperation& operation);

  // Runs `task` in the next Poll.
  void Defer(std::function<void()> task) { deferred_tasks_.push_back(std::move(task)); }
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
  size_t GetRunningCount() const {
    return GetOperationCount() - std::min(admission_queue_.GetQueuedCount(), GetOperationCount());
  }

  uint64_t GetNodeUnixMicroseconds() const { return clock.unix_us + clock_offset_us; }
  TimePoint ComputeDeadline() const { return clock.now + options.client.timeout; }
  RequestId CreateRequestId() { return {.client = client_id_, .sequence = ++last_request_sequence_}; }
  // Returns when to repeat an attempt after `failure_count` refusals in a row.
  TimePoint ComputeRetryTime(uint32_t failure_count);
  // Returns when to repeat an attempt that is sent now, after `resend_count` unanswered ones.
  TimePoint ComputeResendTime(uint32_t resend_count);

  const Clock& clock;
  Network& network;
  const ClientCoreOptions options;
  ClientRandom random;
  ClusterMap map;  // Written by `map_cache` only.
  NodeHealth health;
  MapCache map_cache;
  HotGroupTracker hot_groups{options, map};
  AdaptiveDelay read_hedge_delay;
  AdaptiveDelay write_hedge_delay;
  RateLimiter list_limiter;
  uint64_t clock_offset_us = 0;  // Added to the wall clock, modulo 2^64, to get the time of the nodes (rule D).

 private:
  friend class ClientOperation;

  static constexpr int kSlotBits = 24;

  size_t GetOperationCount() const { return slots_.size() - free_slots_.size(); }
  // Returns the running operation in the slot of `tag`, or null.
  ClientOperation* FindOperation(uint64_t tag) const;
  template <typename Reply>
  void DispatchReply(NodeId sender, Reply&& reply);
  void ExpireOrAdvance(ClientOperation& operation);
  void AdmitOperations();
  void StopOperation(ClientOperation& operation);
  void DestroyStoppedOperations();
  // Calls `visit` for each running operation; `visit` may start and stop operations.
  template <typename Visit>
  void VisitOperations(Visit visit);

  uint64_t client_id_;
  uint64_t last_request_sequence_ = 0;
  uint64_t last_tag_serial_ = 0;
  bool cancelled_ = false;
  RateLimiter repeat_limiter_{options.congested_repeat_interval * (options.min_running_requests - 1)};

  TimerWheel timers_;
  OperationQueue admission_queue_{clock, options};
  std::vector<std::shared_ptr<ClientOperation>> slots_;
  std::vector<uint32_t> free_slots_;
  std::vector<std::shared_ptr<ClientOperation>> stopped_operations_;
  std::vector<std::function<void()>> deferred_tasks_;
};

}  // namespace kaskade
