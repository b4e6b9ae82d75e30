#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/types.h"
#include "client/core_options.h"
#include "client/flow_control/client_memory.h"
#include "client/flow_control/pause_meter.h"
#include "client/flow_control/request_window.h"
#include "client/flow_control/transfer_scheduler.h"

namespace kaskade {

// The part of the common queue in which a request waits. Full disks refuse puts for seconds, but serve deletes.
enum class RequestCategory : uint8_t { kRead, kPut, kDelete, kCount };

struct RequestDescription {
  RequestKind kind = RequestKind::kRead;
  GroupId group = 0;
  size_t payload_size = 0;    // For a read, the most that it can return.
  bool is_urgent = false;     // Its first lease is granted at once, and its latency says nothing about the load.
  bool lacks_quorum = false;  // By the map.
  bool is_delete = false;
};

// The state that AdmissionControl keeps in each request.
class AdmissionTicket {
 public:
  bool IsSubmitted() const { return state_ != State::kUnsubmitted; }
  bool IsQueued() const { return state_ == State::kQueued; }
  bool WasAdmitted() const { return lease_end_ != kNever; }
  // kNever before the first lease.
  TimePoint GetLeaseEnd() const { return lease_end_; }
  GroupId GetGroup() const { return group_; }
  // After a split. The request stays in the lane of the parent.
  void SetGroup(GroupId group) { group_ = group; }

 private:
  friend class AdmissionControl;

  enum class State : uint8_t { kUnsubmitted, kQueued, kRunning };
  // The part of the window that a running request uses.
  enum class Share : uint8_t { kNew, kBacklog, kLane, kProbe, kCount };

  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  RequestKind GetKind() const { return static_cast<RequestKind>(lane_index_ % 2); }
  bool IsRefusedWrite() const { return was_refused_ && GetKind() == RequestKind::kWrite; }

  Hook hook_;
  TimePoint arrival_time_;
  TimePoint lease_start_;
  TimePoint lease_end_ = kNever;
  TimePoint first_send_time_;
  TimePoint send_time_;      // From which its latency is measured.
  Duration paused_time_{};   // Of the PauseMeter at `send_time_`, or at `arrival_time_` before the first lease.
  uint32_t sequence_ = 0;    // Its lane's `started_cost` at the start of its lease.
  uint32_t poll_count_ = 0;  // Of the PauseMeter at `send_time_`.
  GroupId group_ = 0;
  uint32_t lane_index_ = 0;
  uint32_t payload_size_ = 0;
  uint32_t cost_ = 0;
  State state_ = State::kUnsubmitted;
  Share share_ = Share::kNew;
  RequestCategory category_ = RequestCategory::kRead;
  bool is_sampled_ = true;    // Whether its latency shows the load.
  bool was_refused_ = false;  // During this lease.
  bool has_reply_ = false;    // Since its last message.
  bool is_in_lane_ = true;    // Otherwise it waits in the common queue.
};

// The one policy that limits the load of a client (journal/admission.md). A request may send only while it has a lease
// on a part of the window. Without one it waits here, where it costs the nodes nothing.
//
// - Requests beyond the window wait in one common queue, in order. Once that holds a backlog, the newest requests and
//   the oldest get half of the window each, and all that the others leave. Reads, puts and deletes each get an eighth
//   first. New requests are refused only while the client's thread cannot serve the queue within the timeout.
// - A request whose lease ends waits in its lane: the reads, or the writes, of one group. A lane that completed nothing
//   during that lease, or whose group lacks a quorum, is stalled. It then runs only a few probes, outside the window,
//   until one of them completes. The stalled lanes take turns, but those whose group has just changed go first.
// - Each lease earns credit, which pays for hedges, and for repeated messages during congestion.
// - The chunks of transfers have a scheduler for each direction, so that no small request waits behind them.
class AdmissionControl {
 public:
  AdmissionControl(const Clock& clock, const ClientCoreOptions& options, ClientMemory& memory);
  AdmissionControl(const AdmissionControl&) = delete;
  AdmissionControl& operator=(const AdmissionControl&) = delete;
  ~AdmissionControl() { memory_.queued_requests->ReplaceCharge(charged_size_, 0); }

  TransferScheduler& GetTransferScheduler(RequestKind kind) { return transfer_schedulers_[static_cast<size_t>(kind)]; }

  // Call before a caller's request is created. Returns whether it must fail at once.
  bool RefuseNewRequest(RequestCategory category) const;
  void RecordBusyTime(Duration time) { window_.RecordBusyTime(time, clock_.now); }
  PauseMeter& GetPauseMeter() { return pause_meter_; }

  // Gives `ticket` a lease or queues it. It must stay alive until Remove.
  void Submit(AdmissionTicket& ticket, const RequestDescription& request);
  // Returns a queued request that now has a lease, or null.
  AdmissionTicket* AdmitNext();
  // Call at the end of a running request's lease. An ended lease queues the request again.
  void ExtendOrEndLease(AdmissionTicket& ticket);
  // `is_answered` is false after a timeout or a cancellation.
  void Remove(AdmissionTicket& ticket, bool is_answered);
  // Records that the group of `ticket` serves its kind of request, although this one is not complete.
  void RecordProgress(const AdmissionTicket& ticket);
  // Probes the stalled lanes of `group` ahead of the others for a few leases, since it may be about to serve.
  void PrioritizeProbes(GroupId group);
  // Records that full disks refused a put. It runs for seconds, so its lane gets the whole span for the other writes.
  void RecordNoSpace(const AdmissionTicket& ticket);

  // Records that a node refused the request or lost its connection. So it does not wait in the network.
  // Unless `is_overload`, its latency is that of a failover or of its own retries, and says nothing about the load.
  void RecordRefusal(AdmissionTicket& ticket, bool is_overload = false);
  // Records that a node refused a write as overloaded. Fewer writes of its lane then run at a time.
  void RecordOverload(const AdmissionTicket& ticket);
  // A reply shows that a message has left the network, so the next one needs no credit.
  static void RecordReply(AdmissionTicket& ticket) { ticket.has_reply_ = true; }

  // Records the bytes that a read for a payload returned. Later ones are expected to return the recent mean.
  void RecordReadSize(size_t size);

  // Return whether a running request may hedge around a node that has not failed, or may send any message.
  bool TryHedge(const AdmissionTicket& ticket);
  bool TrySend(AdmissionTicket& ticket);
  // Makes the next messages of a running request count as its first ones. For a new row of its group.
  void ResetSendTime(AdmissionTicket& ticket) const {
    ticket.first_send_time_ = clock_.now;
    StartSample(ticket);
  }

  // Calls `visit` for each request that has a lease, and was submitted for `group`. It must not change any request.
  template <typename Visit>
  void VisitRunningRequests(GroupId group, Visit visit) {
    const auto first_lane = first_lane_indexes_.find(group);
    if (first_lane == first_lane_indexes_.end()) return;
    for (const uint32_t index : {first_lane->second, first_lane->second + 1}) {
      for (AdmissionTicket& ticket : lanes_[index].running) visit(ticket);
    }
  }

  // Returns a request that was never admitted and must be failed, if the queue exceeds its memory, or null.
  AdmissionTicket* FindExcessRequest();
  bool IsStalled(const AdmissionTicket& ticket) const { return lanes_[ticket.lane_index_].is_stalled; }
  bool IsCongested() const { return window_.IsCongested(); }
  // Whether a request has waited for the window for a whole `window_update_interval`.
  bool HasStandingQueue() const;
  size_t GetQueuedCount() const { return queued_count_; }
  // Returns when AdmitNext or a window's TakeNext may succeed although no lease has ended.
  TimePoint GetNextTime() const;

 private:
  using Share = AdmissionTicket::Share;
  using TicketList = boost::intrusive::list<
      AdmissionTicket, boost::intrusive::member_hook<AdmissionTicket, AdmissionTicket::Hook, &AdmissionTicket::hook_>,
      boost::intrusive::constant_time_size<false>>;

  // What a lane with queued requests waits for.
  enum LaneClass : uint8_t {
    kServingLane,
    kStalledLane,
    kRenewedLane,   // It is stalled, and has prioritized probes left.
    kResumingLane,  // It has refused writes, which must end before their group forgets them (rule D).
    kLaneClassCount,
  };

  struct Lane {
    bool HasQueuedRequests() const { return !suspended.empty() || !unsent.empty(); }

    bool HasRefusedWrite() const { return !suspended.empty() && suspended.front().IsRefusedWrite(); }

    TicketList running;    // In the order of their leases.
    TicketList suspended;  // Refused writes come first.
    TicketList unsent;
    TimePoint progress_time = TimePoint::min();
    uint32_t started_cost = 0;  // Modulo 2^32.
    uint32_t running_count = 0;
    float span_reduction = 0;         // Of `max_group_write_span`, since the group was overloaded.
    uint32_t reduction_sequence = 0;  // `started_cost` at that time.
    uint8_t prioritized_probe_count = 0;
    bool is_stalled = false;
    bool probes_with_unsent = false;
    bool is_listed_as_stalled = false;              // In `stalled_lane_indexes_`.
    std::array<bool, kLaneClassCount> is_listed{};  // In `ready_lanes_`.
  };

  struct CategoryState {
    TicketList queue;  // In the order of arrival.
    size_t queue_length = 0;
    size_t running_cost = 0;  // Without probes.
  };

  CategoryState& GetCategory(const AdmissionTicket& ticket) {
    return categories_[static_cast<size_t>(ticket.category_)];
  }
  // Both require that the common queue is not empty.
  AdmissionTicket& FindOldestRequest();
  AdmissionTicket& FindNewestRequest();
  Duration GetRunningWait(const AdmissionTicket& ticket) const {
    return clock_.now - ticket.arrival_time_ - (pause_meter_.GetPausedTime() - ticket.paused_time_);
  }
  bool HasBacklog() const;
  bool IsOldWorkBelowShare() const {
    return 2 * (GetCost(Share::kBacklog) + GetCost(Share::kLane)) < window_.GetLimit();
  }
  void StartSample(AdmissionTicket& ticket) const {
    ticket.send_time_ = clock_.now;
    ticket.poll_count_ = pause_meter_.GetPollCount();
    ticket.paused_time_ = pause_meter_.GetPausedTime();
  }
  size_t GetCost(Share share) const { return running_costs_[static_cast<size_t>(share)]; }
  size_t GetRunningCost() const { return GetCost(Share::kNew) + GetCost(Share::kBacklog) + GetCost(Share::kLane); }
  uint32_t EstimateCost(const AdmissionTicket& ticket) const;
  static uint32_t GetWriteSpan(uint32_t lane_index, const Lane& lane);
  uint32_t GetMaxWriteSpan(const Lane& lane) const {
    return options_.max_group_write_span - static_cast<uint32_t>(lane.span_reduction);
  }
  bool HasRoom(uint32_t lane_index) const;
  bool AcceptsNewRequest(uint32_t lane_index) const;
  void ListIfReady(uint32_t lane_index);
  LaneClass GetLaneClass(uint32_t lane_index) const;
  Lane* FindReadyLane(LaneClass lane_class);
  AdmissionTicket& AdmitFromLane(LaneClass lane_class);
  AdmissionTicket* ChooseFromQueue(Share& share, const Lane* ready_lane);
  void StallLane(uint32_t lane_index);
  void ListIfStalled(uint32_t lane_index);
  static size_t EstimateMemory(const AdmissionTicket& ticket);
  void MarkQueued(AdmissionTicket& ticket);
  void QueueInLane(AdmissionTicket& ticket);
  void StartLease(AdmissionTicket& ticket, Share share);
  void Detach(AdmissionTicket& ticket);
  bool TrySpendCredit(const AdmissionTicket& ticket);
  void UpdateWindow();

  const Clock& clock_;
  const ClientCoreOptions& options_;
  ClientMemory& memory_;
  PauseMeter pause_meter_{clock_};
  RequestWindow window_;
  std::array<TransferScheduler, 2> transfer_schedulers_;
  std::array<CategoryState, static_cast<size_t>(RequestCategory::kCount)> categories_;
  size_t queue_length_ = 0;  // Of the common queue.
  size_t queue_size_ = 0;    // Its part of `queued_size_`.
  std::vector<Lane> lanes_;
  boost::unordered_flat_map<GroupId, uint32_t> first_lane_indexes_;  // Each group has two adjacent lanes.
  // By class, the lanes that had room for a queued request, served in turn.
  std::array<std::deque<uint32_t>, kLaneClassCount> ready_lanes_;
  std::array<size_t, static_cast<size_t>(Share::kCount)> running_costs_{};
  size_t queued_count_ = 0;
  size_t queued_size_ = 0;
  size_t charged_size_ = 0;  // `queued_size_`, when it was last charged to `memory_`.
  uint32_t last_queued_lane_index_ = 0;
  std::vector<uint32_t> stalled_lane_indexes_;  // Includes each stalled lane that has unsent requests.
  size_t credit_percent_;
  double mean_read_size_ = UINT32_MAX;  // Until the first reply, each read is as large as it can be.
  uint32_t read_size_count_ = 0;

  TimePoint update_time_;          // Of `window_`.
  Duration update_paused_time_{};  // Of `pause_meter_` at that time.
};

}  // namespace kaskade
