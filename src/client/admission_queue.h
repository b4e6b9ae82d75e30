#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "client/core_options.h"

namespace kaskade {

// Bounds the requests that a client has in flight, so that an overload queues here, where waiting costs the nodes
// nothing and a timeout means "not applied". New requests go first. Those that have queued for `backlog_age` drain
// through a small window beside them, so latency is normal again as soon as the overload ends (journal/overload.md).
template <typename Request>
class AdmissionQueue {
 public:
  // Identifies the window in which a running request counts.
  struct Ticket {
    int64_t period = -1;
    bool is_backlog = false;
  };

  AdmissionQueue(const Clock& clock, const ClientCoreOptions& options) : clock_(clock), options_(options) {}

  // Returns a ticket if a new request may run now. Otherwise the caller must Push it.
  std::optional<Ticket> TryAdmit() {
    arrival_time_ = clock_.now;
    if (CountRunning(false) >= options_.max_running_requests) return std::nullopt;
    return IssueTicket(false);
  }

  void Push(Request request) { queue_.push_back({std::move(request), clock_.now}); }

  // Returns a queued request that may run now.
  std::optional<std::pair<Request, Ticket>> Pop() {
    if (queue_.empty()) return std::nullopt;
    const TimePoint backlog_time = clock_.now - options_.backlog_age;
    if (queue_.front().time <= backlog_time && CountRunning(true) < options_.max_running_backlog)
      return PopOldest(true);
    if (CountRunning(false) >= options_.max_running_requests) return std::nullopt;
    if (arrival_time_ <= backlog_time) return PopOldest(false);  // There are no new requests to protect.
    if (queue_.back().time <= backlog_time) return std::nullopt;
    Request newest = std::move(queue_.back().request);
    queue_.pop_back();
    return std::pair(std::move(newest), IssueTicket(false));
  }

  // Removes the oldest request if it satisfies `predicate`.
  template <typename Predicate>
  std::optional<Request> PopOldestIf(Predicate predicate) {
    if (queue_.empty() || !predicate(queue_.front().request)) return std::nullopt;
    return TakeOldest();
  }

  void Release(Ticket ticket) {
    if (ticket.period >= 0 && ticket.period + 1 >= period_) --running_[ticket.period % 2][ticket.is_backlog];
  }

  // Returns when Pop may succeed although no request was released.
  TimePoint GetNextTime() const { return queue_.empty() ? kNever : clock_.now + options_.backlog_age / 2; }

 private:
  struct Item {
    Request request;
    TimePoint time;
  };

  // A request counts during its own period and the next. So requests that wait for an unavailable group block no
  // others.
  size_t CountRunning(bool is_backlog) {
    if (clock_.now >= period_end_) {
      running_[++period_ % 2] = {};
      period_end_ = clock_.now + options_.resend_interval;
    }
    return running_[0][is_backlog] + running_[1][is_backlog];
  }

  Ticket IssueTicket(bool is_backlog) {
    ++running_[period_ % 2][is_backlog];
    return {period_, is_backlog};
  }

  std::pair<Request, Ticket> PopOldest(bool is_backlog) { return {TakeOldest(), IssueTicket(is_backlog)}; }

  Request TakeOldest() {
    Request oldest = std::move(queue_.front().request);
    queue_.pop_front();
    return oldest;
  }

  const Clock& clock_;
  const ClientCoreOptions& options_;
  std::deque<Item> queue_;
  std::array<std::array<size_t, 2>, 2> running_{};  // By the parity of the period, and by `is_backlog`.
  int64_t period_ = 0;
  TimePoint period_end_;
  TimePoint arrival_time_;
};

}  // namespace kaskade
