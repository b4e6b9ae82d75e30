#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "base/clock.h"
#include "base/types.h"

namespace kaskade {

class ClientOperation;

using AutoUnlinkHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using AutoUnlinkList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// A sum of charges. Either may outlive the other.
class ByteCounter {
 public:
  // Destruction releases it.
  class Charge : public AutoUnlinkHook {
   public:
    Charge() = default;
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { Release(); }

    // Replaces the previous charge.
    void Acquire(ByteCounter& counter, size_t size) {
      Release();
      counter_ = &counter;
      size_ = size;
      counter.size_ += size;
      counter.charges_.push_back(*this);
    }
    void Release() {
      if (!is_linked()) return;
      unlink();
      counter_->size_ -= size_;
    }

   private:
    ByteCounter* counter_ = nullptr;  // Alive while this is linked.
    size_t size_ = 0;
  };

  size_t GetSize() const { return size_; }

 private:
  size_t size_ = 0;
  AutoUnlinkList<Charge> charges_;
};

// The position of one transfer in a queue. Destruction removes it.
struct TransferTicket : AutoUnlinkHook {
  explicit TransferTicket(ClientOperation* owner) : operation(owner) {}

  bool IsQueued() const { return is_linked(); }

  ClientOperation* operation;
  GroupId group = 0;
  bool has_started = false;

  // Only TransferScheduler uses these.
  bool is_probe = false;  // It gets its next lease although its group is stalled.
  NodeId node = kNoNode;  // Whose window it must pass.
  size_t size = 0;
  TimePoint queue_time;
  ByteCounter::Charge charge;  // As waiting bytes in that node's queue, and as running bytes in the client's.
};

// A limit on the bytes in flight over one link, which follows their latency, and the transfers that wait for it.
class ByteWindow {
 public:
  ByteWindow(size_t min_size, size_t max_size)
      : min_limit_(static_cast<double>(min_size)),
        max_limit_(static_cast<double>(std::max(min_size, max_size))),
        limit_(std::min(2 * min_limit_, max_limit_)) {}

  size_t GetLimit() const { return static_cast<size_t>(limit_); }
  bool HasRoom() const { return running_bytes.GetSize() < GetLimit(); }
  bool HasTickets() const { return !queues_[0].empty() || !queues_[1].empty(); }

  void AddTicket(TransferTicket& ticket, bool is_oldest) {
    AutoUnlinkList<TransferTicket>& queue = queues_.at(ticket.has_started);
    queue.insert(is_oldest ? queue.begin() : queue.end(), ticket);
  }

  // Transfers take turns, one chunk each. A started one that has waited since `urgent_time` goes before new ones, so
  // that in a long overload no more start than can go on. Requires: HasTickets.
  TransferTicket& TakeTicket(TimePoint urgent_time) {
    const bool continues =
        queues_[0].empty() ||
        (!queues_[1].empty() && queues_[1].front().queue_time <= std::max(queues_[0].front().queue_time, urgent_time));
    TransferTicket& ticket = queues_.at(continues).front();
    ticket.unlink();
    return ticket;
  }

  // In each round trip the limit changes by the factor that would meet `target`, but at most by 2.
  void RecordLatency(size_t size, Duration latency, Duration target) {
    const double factor = ToSeconds(target) / ToSeconds(std::max<Duration>(latency, std::chrono::microseconds(1)));
    const double max_gain = HasTickets() || 2 * running_bytes.GetSize() >= GetLimit() ? 1 : 0;
    limit_ += static_cast<double>(size) * std::clamp(factor - 1, -0.5, max_gain);
    limit_ = std::clamp(limit_, min_limit_, max_limit_);
  }

  ByteCounter running_bytes;

 private:
  const double min_limit_;
  const double max_limit_;
  double limit_;
  std::array<AutoUnlinkList<TransferTicket>, 2> queues_;  // By `has_started`.
};

}  // namespace kaskade
