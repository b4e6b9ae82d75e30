#include "client/flow_control/list_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxBatchSize = 16;
// A request's own messages cost about as much as this many groups.
constexpr size_t kRequestCost = 2;
// The further requests of a batch need only scans, which are about this fraction of the cost.
constexpr size_t kScanCostDivisor = 4;
// A batch leaves the window after this time, so that silent nodes and long scans cannot stop other requests.
constexpr Duration kBatchLeaseTime = 100ms;
constexpr Duration kRowRequestInterval = 10ms;

}  // namespace

void ListScheduler::SubmitRequest(ListTicket& ticket, NodeId node, size_t group_count) {
  ticket.group_count_ = group_count;
  NodeState& state = nodes_[node];
  state.waiting_requests.push_back(ticket);
  if (!std::exchange(state.is_queued, true)) queued_nodes_.push_back(node);
}

TimePoint ListScheduler::PingNode(NodeId node, TimePoint message_time) {
  TimePoint& ping_time = nodes_[node].ping_time;
  if (ping_time > std::max(message_time, clock_.now - options_.probe_interval)) return ping_time;
  network_.Send(MakeNodePeer(node), MapRequest{.known_epoch = map_.epoch});
  return ping_time = clock_.now;
}

bool ListScheduler::TryRequestRows(NodeId node, size_t group_count) {
  TimePoint& next_time = nodes_[node].next_row_request_time;
  if (clock_.now < next_time || !row_request_limiter_.TryAdmit(clock_.now, kRowRequestCost * group_count)) return false;
  next_time = clock_.now + kRowRequestInterval;
  return true;
}

void ListScheduler::AdmitTickets() {
  listings_.AdmitNext();
  for (size_t cost = RemoveEndedBatches(); cost < options_.list_window_groups && !queued_nodes_.empty();) {
    cost += AdmitBatch();
  }
}

TimePoint ListScheduler::GetNextTime() {
  if (listings_.CanAdmit()) return clock_.now;
  if (queued_nodes_.empty()) return kNever;
  return RemoveEndedBatches() < options_.list_window_groups ? clock_.now : batches_.front().expiry_time;
}

size_t ListScheduler::RemoveEndedBatches() {
  batches_.remove_if([&](const Batch& batch) { return batch.requests.empty() || clock_.now >= batch.expiry_time; });
  size_t cost = 0;
  for (const Batch& batch : batches_) cost += batch.cost;
  return cost;
}

size_t ListScheduler::AdmitBatch() {
  const NodeId node = queued_nodes_.front();
  queued_nodes_.pop_front();
  NodeState& state = nodes_[node];
  Batch& batch = batches_.emplace_back();
  batch.expiry_time = clock_.now + kBatchLeaseTime;
  for (size_t size = 0; size < kMaxBatchSize && !state.waiting_requests.empty(); ++size) {
    if (size != 0) KASKADE_COVER("client_batches_list_requests");
    ListTicket& ticket = state.waiting_requests.front();
    ticket.unlink();
    batch.requests.push_back(ticket);
    batch.cost += kRequestCost + (ticket.group_count_ / (size == 0 ? 1 : kScanCostDivisor));
    ticket.HandleAdmission();
  }
  state.is_queued = !state.waiting_requests.empty();
  if (state.is_queued) queued_nodes_.push_back(node);
  return batch.cost;
}

}  // namespace kaskade
