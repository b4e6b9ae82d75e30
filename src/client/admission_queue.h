#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "client/concurrency_limiter.h"
#include "client/core_options.h"

namespace kaskade {

// Bounds the requests that a client has in flight, so that an overload queues here, where waiting costs the nodes
// nothing and a timeout means "not applied". New requests go first. Those that have queued for `backlog_age` drain in
// order through a window beside them, so latency is normal again as soon as the overload ends (journal/overload.md).
template <typename Request>
class AdmissionQueue {
 public:
  // Identifies the window in which a running request counts.
  struct Ticket {
    int64_t period = -1;
    TimePoint start_time;
    bool is_backlog = false;
  };

  AdmissionQueue(const Clock& clock, const ClientCoreOptions& options)
      : clock_(clock), options_(options), limiter_(options), update_time_(clock.now) {}

  // Returns a ticket if a new request may run now. Otherwise the caller must Push it.
  std::optional<Ticket> TryAdmit() {
    arrival_time_ = clock_.now;
    UpdateWindows();
    if (!HasRoomForNewRequest()) return std::nullopt;
    return IssueTicket(false);
  }

  void Push(Request request, TimePoint deadline) {
    queue_.push_back({std::move(request), clock_.now, deadline});
    push_time_ = clock_.now;
  }

  // Returns a queued request that may run now.
  std::optional<std::pair<Request, Ticket>> Pop() {
    UpdateWindows();
    if (queue_.empty()) return std::nullopt;
    if (CountRunning(false) + CountRunning(true) >= limiter_.GetTotalLimit()) return std::nullopt;
    if (HasBacklog() && CountRunning(true) < limiter_.GetBacklogLimit()) return PopOldest(true);
    // Without new requests, there is no latency to protect.
    if (arrival_time_ <= clock_.now - options_.backlog_age) return PopOldest(false);
    // A request that a short stall has queued must not wait behind the whole backlog of an earlier overload.
    if (queue_.back().time <= clock_.now - kRecentAgeFactor * options_.backlog_age) return std::nullopt;
    Request newest = std::move(queue_.back().request);
    queue_.pop_back();
    return std::pair(std::move(newest), IssueTicket(false));
  }

  // Removes the oldest request if the queue is full, or if it is so near its deadline that it would probably time out
  // in flight. That would waste the work of the nodes, and leave the outcome of a write unknown.
  std::optional<Request> PopExpired() {
    if (queue_.empty()) return std::nullopt;
    const Duration margin = std::min<Duration>(options_.resend_interval, Duration(options_.client.timeout) / 8);
    if (clock_.now + margin < queue_.front().deadline && queue_.size() <= options_.max_queued_requests)
      return std::nullopt;
    return TakeOldest();
  }

  // Call when a request has ended. `kind` is unset if its duration says nothing about the load, as after a timeout.
  void Release(Ticket ticket, std::optional<RequestKind> kind) {
    if (ticket.period < 0) return;
    if (ticket.period + 1 >= period_) --running_[ticket.period % 2][ticket.is_backlog];
    if (kind) limiter_.AddSample(*kind, clock_.now - ticket.start_time);
  }

  size_t GetQueuedCount() const { return queue_.size(); }
  bool IsCongested() const { return limiter_.IsCongested(); }

  // Returns when Pop or PopExpired may succeed although no request was released.
  TimePoint GetNextTime() const { return queue_.empty() ? kNever : clock_.now + options_.backlog_age / 2; }

 private:
  static constexpr int kCongestedPeriodFactor = 8;
  static constexpr int kRecentAgeFactor = 10;

  struct Item {
    Request request;
    TimePoint time;
    TimePoint deadline;
  };

  bool HasBacklog() const { return !queue_.empty() && queue_.front().time + options_.backlog_age <= clock_.now; }
  size_t CountRunning(bool is_backlog) const { return running_[0][is_backlog] + running_[1][is_backlog]; }

  // The backlog's window is reserved, since a new request can take a freed slot before the next call of Pop.
  bool HasRoomForNewRequest() const {
    const size_t reserved_count = HasBacklog() ? std::min(limiter_.GetBacklogLimit(), queue_.size()) : 0;
    return CountRunning(false) + std::max(CountRunning(true), reserved_count) < limiter_.GetTotalLimit();
  }

  void UpdateWindows() {
    // A request counts during its own period and the next. So requests that wait for an unavailable group block no
    // others. During congestion an old request is more likely to wait for a retransmission, and counts for longer.
    if (clock_.now >= period_start_ + (IsCongested() ? kCongestedPeriodFactor : 1) * options_.resend_interval) {
      running_[++period_ % 2] = {};
      period_start_ = clock_.now;
    }
    if (clock_.now < update_time_ + options_.backlog_age) return;
    limiter_.UpdateLimits(clock_.now - update_time_, {.running_count = CountRunning(false) + CountRunning(true),
                                                      .required_backlog_rate = ComputeRequiredRate(),
                                                      .is_overloaded = !queue_.empty() && push_time_ >= update_time_});
    update_time_ = clock_.now;
  }

  // Returns the rate that starts each queued request before the last sixth of its timeout. The oldest request of each
  // slice of the queue stands for the slice.
  double ComputeRequiredRate() const {
    constexpr size_t kSliceCount = 16;
    const size_t slice_size = queue_.size() / kSliceCount + 1;
    double rate = 0;
    for (size_t index = 0; index < queue_.size(); index += slice_size) {
      const Duration remaining = queue_[index].deadline - Duration(options_.client.timeout) / 6 - clock_.now;
      const auto count = static_cast<double>(std::min(index + slice_size, queue_.size()));
      rate = std::max(rate, count / ToSeconds(std::max(remaining, options_.backlog_age)));
    }
    return rate;
  }

  Ticket IssueTicket(bool is_backlog) {
    ++running_[period_ % 2][is_backlog];
    return {period_, clock_.now, is_backlog};
  }

  std::pair<Request, Ticket> PopOldest(bool is_backlog) { return {TakeOldest(), IssueTicket(is_backlog)}; }

  Request TakeOldest() {
    Request oldest = std::move(queue_.front().request);
    queue_.pop_front();
    return oldest;
  }

  const Clock& clock_;
  const ClientCoreOptions& options_;
  ConcurrencyLimiter limiter_;
  std::deque<Item> queue_;
  std::array<std::array<size_t, 2>, 2> running_{};  // By the parity of the period, and by `is_backlog`.
  int64_t period_ = 0;
  TimePoint period_start_;
  TimePoint update_time_;
  TimePoint arrival_time_;
  TimePoint push_time_;
};

}  // namespace kaskade
