#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "base/clock.h"

namespace kaskade {

// A listing or one of its requests that waits or runs. It leaves its queue when it is unlinked or destroyed.
class ListTicket : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // It may destroy any ticket, and submit others.
  virtual void HandleAdmission() = 0;

 protected:
  ~ListTicket() = default;

 private:
  friend class ListingQueue;
  friend class ListScheduler;

  TimePoint submit_time_;   // Of a listing.
  size_t group_count_ = 0;  // Of a request.
};

using ListTicketList = boost::intrusive::list<ListTicket, boost::intrusive::constant_time_size<false>>;

// Lets a limited number of listings run.
class ListingQueue {
 public:
  ListingQueue(const Clock& clock, size_t max_running_count, Duration timeout)
      : clock_(clock), max_running_count_(max_running_count), timeout_(timeout) {}

  // Requires: `ticket` is not linked.
  void Submit(ListTicket& ticket) {
    ticket.submit_time_ = clock_.now;
    waiting_.push_back(ticket);
  }

  bool CanAdmit() const { return !waiting_.empty() && running_.size() < max_running_count_; }

  // In a lasting overload the oldest listing would always start just before its timeout, and none would finish.
  void AdmitNext() {
    if (!CanAdmit()) return;
    const bool is_backlogged = clock_.now - waiting_.front().submit_time_ > timeout_ / 2;
    ListTicket& ticket = is_backlogged ? waiting_.back() : waiting_.front();
    ticket.unlink();
    running_.push_back(ticket);
    ticket.HandleAdmission();
  }

 private:
  const Clock& clock_;
  const size_t max_running_count_;
  const Duration timeout_;
  ListTicketList waiting_;
  ListTicketList running_;
};

}  // namespace kaskade
