#include "client/flow_control/transfer_window.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxSize = size_t{256} << 20;
constexpr int kMaxBackoffCount = 3;
// A delivery that is this fast shows the round trip, and not the rate of the link.
constexpr Duration kRoundTripAllowance = 2ms;
constexpr double kDeliveryDecay = 0.875;

}  // namespace

void ChunkLease::ReturnBytes() {
  if (!is_linked()) return;
  unlink();
  if (!is_expired_) window_.leased_size_ -= size_;
}

TransferWindow::TransferWindow(const Clock& clock, const ClientCoreOptions& options, size_t max_size)
    : clock_(clock),
      options_(options),
      max_limit_(static_cast<double>(std::max<size_t>(std::min(max_size, kMaxSize), options.min_transfer_window_size))),
      limit_(std::min(2.0 * options.min_transfer_window_size, max_limit_)),
      delivered_size_(options.initial_unleased_size),
      delivery_seconds_(ToSeconds(options.max_unleased_time)) {}

std::unique_ptr<ChunkLease> TransferWindow::TryAdmit(TransferTicket& ticket, size_t size) {
  if (&ticket == next_ticket_) {
    next_ticket_ = nullptr;
  } else if (ticket.IsQueued() || HasQueuedTickets() || !HasRoom() || stalled_groups_.contains(ticket.group)) {
    if (ticket.IsQueued()) return nullptr;
    KASKADE_COVER("client_queues_chunk");
    ticket.queue_time = clock_.now;
    if (!SuspendIfStalled(ticket)) queues_[ticket.has_started].push_back(ticket);
    return nullptr;
  }
  ticket.has_started = true;
  auto lease = std::make_unique<ChunkLease>(*this, ticket.group, size, clock_.now);
  leases_.push_back(*lease);
  leased_size_ += size;
  return lease;
}

TransferTicket* TransferWindow::TakeNext() {
  next_ticket_ = nullptr;
  ResumeGroups();
  QueueProbe();
  if (!HasQueuedTickets() || !HasRoom()) return nullptr;
  for (AutoUnlinkList<TransferTicket>& queue : queues_) {
    while (!queue.empty() && SuspendIfStalled(queue.front())) {
    }
  }
  QueueProbe();
  if (!HasQueuedTickets()) return nullptr;
  // In a long overload no more transfers start than can go on well within their timeout.
  const TimePoint urgent_time = clock_.now - Duration(options_.client.timeout) / 4;
  const bool continues =
      queues_[0].empty() ||
      (!queues_[1].empty() && queues_[1].front().queue_time <= std::max(queues_[0].front().queue_time, urgent_time));
  TransferTicket& ticket = queues_[continues].front();
  ticket.unlink();
  ticket.is_probe = false;
  next_ticket_ = &ticket;
  return &ticket;
}

bool TransferWindow::SuspendIfStalled(TransferTicket& ticket) {
  const auto stalled = stalled_groups_.find(ticket.group);
  if (stalled == stalled_groups_.end() || ticket.is_probe) return false;
  ticket.unlink();
  stalled->second.tickets.push_back(ticket);
  return true;
}

// Their tickets are older than most others.
void TransferWindow::ResumeGroups() {
  for (auto group = stalled_groups_.begin(); group != stalled_groups_.end();) {
    auto& [expired_leases, tickets] = group->second;
    while (expired_leases.empty() && !tickets.empty()) {
      TransferTicket& ticket = tickets.back();
      ticket.unlink();
      queues_[ticket.has_started].push_front(ticket);
    }
    group = expired_leases.empty() ? stalled_groups_.erase(group) : std::next(group);
  }
}

TimePoint TransferWindow::GetProbeTime() const {
  const auto has_tickets = [](const auto& entry) { return !entry.second.tickets.empty(); };
  return std::ranges::any_of(stalled_groups_, has_tickets) ? std::max(next_probe_time_, clock_.now) : kNever;
}

// A transfer that has not started comes first, since a started one may be the stuck one.
void TransferWindow::QueueProbe() {
  if (clock_.now < next_probe_time_) return;
  const auto get_rank = [](const TransferTicket& ticket) { return std::pair(ticket.has_started, ticket.queue_time); };
  TransferTicket* probe = nullptr;
  for (auto& [group, stalled] : stalled_groups_) {
    for (TransferTicket& ticket : stalled.tickets) {
      if (probe == nullptr || get_rank(ticket) < get_rank(*probe)) probe = &ticket;
    }
  }
  if (probe == nullptr) return;
  probe->unlink();
  probe->is_probe = true;
  queues_[probe->has_started].push_back(*probe);
  next_probe_time_ = clock_.now + GetLeaseTimeout();
}

Duration TransferWindow::GetLeaseTimeout() const {
  return (options_.resend_interval * (1 << backoff_count_)) + (2 * smoothed_latency_);
}

bool TransferWindow::HasRoom() {
  while (leased_size_ >= GetLimit() && GetExpiryTime() <= clock_.now) {
    KASKADE_COVER("client_chunk_lease_expires");
    ChunkLease& lease = leases_.front();
    // Then the link may be too slow for the first delivery, and new chunks would add to its queue.
    if (delivery_time_ < lease.start_time_ && backoff_time_ <= lease.start_time_) {
      backoff_time_ = clock_.now;
      backoff_count_ = std::min(backoff_count_ + 1, kMaxBackoffCount);
    }
    lease.ReturnBytes();
    lease.is_expired_ = true;
    stalled_groups_[lease.group_].expired_leases.push_back(lease);
  }
  return leased_size_ < GetLimit();
}

void TransferWindow::CompleteLease(std::unique_ptr<ChunkLease> lease, Duration request_delay) {
  const Duration latency = std::max<Duration>(clock_.now - lease->start_time_, 1us);
  // The few chunks that waited for an unavailable group must not prolong all leases.
  smoothed_latency_ += (std::min(latency, (2 * smoothed_latency_) + options_.resend_interval) - smoothed_latency_) / 8;
  RecordDelivery(lease->size_, lease->start_time_);
  if (const auto stalled = stalled_groups_.find(lease->group_); stalled != stalled_groups_.end()) {
    stalled->second.expired_leases.clear();
  }
  // In each round trip the limit changes by the factor that would meet the target, but at most by 2.
  const double factor = ToSeconds(request_delay + options_.max_transfer_queueing_delay) / ToSeconds(latency);
  const double max_gain = HasQueuedTickets() || 2 * leased_size_ >= GetLimit() ? 1 : 0;
  limit_ += static_cast<double>(lease->size_) * std::clamp(factor - 1, -0.5, max_gain);
  limit_ = std::clamp<double>(limit_, options_.min_transfer_window_size, max_limit_);
}

void TransferWindow::RecordDelivery(size_t size, TimePoint send_time) {
  const TimePoint start_time = std::max(std::min(send_time + kRoundTripAllowance, clock_.now), delivery_time_);
  delivered_size_ = (kDeliveryDecay * delivered_size_) + static_cast<double>(size);
  // The lower bound keeps the quotient finite.
  delivery_seconds_ = (kDeliveryDecay * delivery_seconds_) + ToSeconds(clock_.now - start_time + 1us);
  delivery_time_ = clock_.now;
  backoff_count_ = 0;
}

size_t TransferWindow::GetMaxUnleasedSize() const {
  if (HasQueuedTickets()) return 0;
  return static_cast<size_t>(delivered_size_ * (ToSeconds(options_.max_unleased_time) / delivery_seconds_));
}

}  // namespace kaskade
