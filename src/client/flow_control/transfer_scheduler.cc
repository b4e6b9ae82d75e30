#include "client/flow_control/transfer_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxSize = size_t{256} << 20;
// The three nodes of a popular object must not fill the client's window at its largest, however fast they are.
constexpr size_t kMaxSizeToNodeSizeRatio = 8;
// A node's latency counts toward its load for this many times `max_transfer_queueing_delay`.
constexpr int kLatencyLifetimeFactor = 4;
constexpr int kMaxBackoffCount = 3;
// A delivery that is this fast shows the round trip, and not the rate of the link.
constexpr Duration kRoundTripAllowance = 2ms;
constexpr double kDeliveryDecay = 0.875;

}  // namespace

TransferScheduler::TransferScheduler(const Clock& clock, const ClientCoreOptions& options, size_t max_size)
    : clock_(clock),
      options_(options),
      max_size_(std::min(max_size, kMaxSize)),
      client_window_(options.min_transfer_window_size, max_size_),
      delivered_size_(options.initial_unleased_size),
      delivery_seconds_(ToSeconds(options.max_unleased_time)) {}

TransferScheduler::NodeState& TransferScheduler::GetNode(NodeId node) {
  const size_t min_size = options_.min_transfer_window_size;
  return nodes_.try_emplace(node, min_size, std::max(max_size_ / kMaxSizeToNodeSizeRatio, 2 * min_size)).first->second;
}

const TransferScheduler::NodeState* TransferScheduler::FindNode(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() ? &entry->second : nullptr;
}

double TransferScheduler::EstimateLoad(NodeId node) const {
  const NodeState* state = FindNode(node);
  if (state == nullptr) return 0;
  const size_t size = state->window.running_bytes.GetSize() + state->waiting_bytes.GetSize();
  // Only the latency shows the load of other clients.
  const bool is_recent =
      state->delivery_time > clock_.now - kLatencyLifetimeFactor * options_.max_transfer_queueing_delay;
  return static_cast<double>(size) / static_cast<double>(state->window.GetLimit()) +
         (is_recent ? state->latency_ratio : 0);
}

bool TransferScheduler::HasQueue(NodeId node) const {
  const NodeState* state = queued_nodes_.empty() ? nullptr : FindNode(node);
  return state != nullptr && state->window.HasTickets();
}

// A node that has a queue is never overrun by a later ticket, since that queue could starve.
NodeId TransferScheduler::FindLimitingNode(ChunkNodes nodes) const {
  const auto find_busiest = [&] {
    return std::ranges::max_element(nodes, {},
                                    [&](NodeId node) { return std::pair(HasQueue(node), EstimateLoad(node)); });
  };
  if (nodes.size() == kReplicaCount && !HasQueue(*find_busiest())) nodes.erase(find_busiest());
  return nodes.empty() ? kNoNode : *find_busiest();
}

std::unique_ptr<ChunkLease> TransferScheduler::TryAdmit(TransferTicket& ticket, size_t size, const ChunkNodes& nodes) {
  if (&ticket == next_ticket_) {
    next_ticket_ = nullptr;
  } else {
    const bool was_queued = ticket.IsQueued();
    if (was_queued && (ticket.is_probe || ticket.node == kNoNode || Contains(nodes, ticket.node))) return nullptr;
    ticket.unlink();
    ticket.charge.Release();
    ticket.node = FindLimitingNode(nodes);
    ticket.size = size;
    if (!was_queued) ticket.queue_time = clock_.now;
    if ((ticket.node != kNoNode && !IsOpen(GetNode(ticket.node).window)) || !IsOpen(client_window_) ||
        stalled_groups_.contains(ticket.group)) {
      KASKADE_COVER("client_queues_chunk");
      if (!SuspendIfStalled(ticket)) QueueAtNode(ticket, was_queued);
      return nullptr;
    }
  }
  ticket.has_started = true;
  auto lease = std::make_unique<ChunkLease>(ticket.group, size, clock_.now);
  leases_.push_back(*lease);
  lease->client_charge_.Acquire(client_window_.running_bytes, size);
  SetNodes(*lease, nodes);
  return lease;
}

void TransferScheduler::QueueAtNode(TransferTicket& ticket, bool is_oldest) {
  if (ticket.node == kNoNode) return client_window_.AddTicket(ticket, is_oldest);
  NodeState& state = GetNode(ticket.node);
  state.window.AddTicket(ticket, is_oldest);
  ticket.charge.Acquire(state.waiting_bytes, ticket.size);
  if (!std::exchange(state.is_listed, true)) queued_nodes_.push_back(&state);
}

// A ticket keeps its room at the node, or all of that node's would enter the client's queue.
void TransferScheduler::PassNodeWindows() {
  std::erase_if(queued_nodes_, [&](NodeState* state) {
    while (state->window.HasTickets() && HasRoom(state->window)) {
      TransferTicket& ticket = state->window.TakeTicket(GetUrgentTime());
      if (SuspendIfStalled(ticket)) continue;
      ticket.charge.Acquire(state->window.running_bytes, ticket.size);
      client_window_.AddTicket(ticket, /*is_oldest=*/false);
    }
    state->is_listed = state->window.HasTickets();
    return !state->is_listed;
  });
}

TransferTicket* TransferScheduler::TakeNext() {
  next_ticket_ = nullptr;
  ResumeGroups();
  while (true) {
    PassNodeWindows();
    QueueProbe();
    if (!client_window_.HasTickets() || !HasRoom(client_window_)) return nullptr;
    while (client_window_.HasTickets()) {
      TransferTicket& ticket = client_window_.TakeTicket(GetUrgentTime());
      if (SuspendIfStalled(ticket)) continue;
      ticket.charge.Release();
      ticket.is_probe = false;
      next_ticket_ = &ticket;
      return &ticket;
    }
  }
}

TimePoint TransferScheduler::GetNextTime() const {
  TimePoint time = GetProbeTime();
  const auto add_window = [&](const ByteWindow& window) {
    if (window.HasTickets()) time = std::min(time, window.HasRoom() ? clock_.now : GetExpiryTime());
  };
  add_window(client_window_);
  for (const NodeState* state : queued_nodes_) add_window(state->window);
  return time;
}

void TransferScheduler::SetNodes(ChunkLease& lease, const ChunkNodes& nodes) {
  for (ChunkLease::NodeShare& share : lease.shares_) {
    if (Contains(nodes, share.node)) continue;
    share.node = kNoNode;
    share.charge.Release();
  }
  for (const NodeId node : nodes) {
    if (std::ranges::find(lease.shares_, node, &ChunkLease::NodeShare::node) != lease.shares_.end()) continue;
    ChunkLease::NodeShare& share = *std::ranges::find(lease.shares_, kNoNode, &ChunkLease::NodeShare::node);
    NodeState& state = GetNode(node);
    share.node = node;
    share.start_time = clock_.now;
    share.end_position = state.leased_size += lease.size_;
    if (!lease.is_expired_) share.charge.Acquire(state.window.running_bytes, lease.size_);
  }
}

bool TransferScheduler::IsOvertaken(const ChunkLease& lease, NodeId node) const {
  const NodeState* state = FindNode(node);
  return state != nullptr && state->completed_start_time > lease.start_time_;
}

uint64_t TransferScheduler::GetLaterSize(const ChunkLease& lease, NodeId node) const {
  const auto share = std::ranges::find(lease.shares_, node, &ChunkLease::NodeShare::node);
  return share != lease.shares_.end() ? nodes_.at(node).leased_size - share->end_position : UINT64_MAX;
}

bool TransferScheduler::SuspendIfStalled(TransferTicket& ticket) {
  const auto stalled = stalled_groups_.find(ticket.group);
  if (stalled == stalled_groups_.end() || ticket.is_probe) return false;
  ticket.charge.Release();
  stalled->second.tickets.push_back(ticket);
  return true;
}

// Their tickets are older than most others.
void TransferScheduler::ResumeGroups() {
  for (auto group = stalled_groups_.begin(); group != stalled_groups_.end();) {
    auto& [expired_leases, tickets] = group->second;
    while (expired_leases.empty() && !tickets.empty()) {
      TransferTicket& ticket = tickets.back();
      ticket.unlink();
      QueueAtNode(ticket, /*is_oldest=*/true);
    }
    group = expired_leases.empty() ? stalled_groups_.erase(group) : std::next(group);
  }
}

TimePoint TransferScheduler::GetProbeTime() const {
  const auto has_tickets = [](const auto& entry) { return !entry.second.tickets.empty(); };
  return std::ranges::any_of(stalled_groups_, has_tickets) ? std::max(next_probe_time_, clock_.now) : kNever;
}

// A transfer that has not started comes first, since a started one may be the stuck one.
void TransferScheduler::QueueProbe() {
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
  client_window_.AddTicket(*probe, /*is_oldest=*/false);
  next_probe_time_ = clock_.now + GetLeaseTimeout();
}

Duration TransferScheduler::GetLeaseTimeout() const {
  return (options_.resend_interval * (1 << backoff_count_)) + (2 * smoothed_latency_);
}

bool TransferScheduler::HasRoom(const ByteWindow& window) {
  while (!window.HasRoom() && GetExpiryTime() <= clock_.now) {
    KASKADE_COVER("client_chunk_lease_expires");
    ChunkLease& lease = leases_.front();
    // Then the link may be too slow for the first delivery, and new chunks would add to its queue.
    if (delivery_time_ < lease.start_time_ && backoff_time_ <= lease.start_time_) {
      backoff_time_ = clock_.now;
      backoff_count_ = std::min(backoff_count_ + 1, kMaxBackoffCount);
    }
    lease.unlink();
    lease.client_charge_.Release();
    for (ChunkLease::NodeShare& share : lease.shares_) share.charge.Release();
    lease.is_expired_ = true;
    stalled_groups_[lease.group_].expired_leases.push_back(lease);
  }
  return window.HasRoom();
}

void TransferScheduler::CompleteNode(ChunkLease& lease, NodeId node, Duration base_delay) {
  const auto share = std::ranges::find(lease.shares_, node, &ChunkLease::NodeShare::node);
  if (share == lease.shares_.end()) return;
  NodeState& state = nodes_.at(node);
  const Duration latency = clock_.now - share->start_time;
  const Duration target = base_delay + options_.max_transfer_queueing_delay / 2;
  state.window.RecordLatency(lease.size_, latency, target);
  state.latency_ratio += (std::min(ToSeconds(latency) / ToSeconds(target), 4.0) - state.latency_ratio) / 4;
  state.delivery_time = clock_.now;
  state.completed_start_time = std::max(state.completed_start_time, lease.start_time_);
  share->node = kNoNode;
  share->charge.Release();
}

void TransferScheduler::CompleteLease(std::unique_ptr<ChunkLease> lease, Duration base_delay) {
  const Duration latency = std::max<Duration>(clock_.now - lease->start_time_, 1us);
  // The few chunks that waited for an unavailable group must not prolong all leases.
  smoothed_latency_ += (std::min(latency, (2 * smoothed_latency_) + options_.resend_interval) - smoothed_latency_) / 8;
  RecordDelivery(lease->size_, lease->start_time_);
  if (const auto stalled = stalled_groups_.find(lease->group_); stalled != stalled_groups_.end()) {
    stalled->second.expired_leases.clear();
  }
  client_window_.RecordLatency(lease->size_, latency, base_delay + options_.max_transfer_queueing_delay);
}

void TransferScheduler::RecordDelivery(size_t size, TimePoint send_time) {
  const TimePoint start_time = std::max(std::min(send_time + kRoundTripAllowance, clock_.now), delivery_time_);
  delivered_size_ = (kDeliveryDecay * delivered_size_) + static_cast<double>(size);
  // The lower bound keeps the quotient finite.
  delivery_seconds_ = (kDeliveryDecay * delivery_seconds_) + ToSeconds(clock_.now - start_time + 1us);
  delivery_time_ = clock_.now;
  backoff_count_ = 0;
}

Duration TransferScheduler::GetQueueingDelay() const {
  const bool has_queue = client_window_.HasTickets() || !queued_nodes_.empty();
  return has_queue ? std::min(smoothed_latency_, options_.max_transfer_queueing_delay) : Duration();
}

size_t TransferScheduler::GetMaxUnleasedSize() const {
  if (client_window_.HasTickets()) return 0;
  return static_cast<size_t>(delivered_size_ * (ToSeconds(options_.max_unleased_time) / delivery_seconds_));
}

}  // namespace kaskade
