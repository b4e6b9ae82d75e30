#include "client/flow_control/admission_control.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr uint32_t kBytesPerCostUnit = 16 * 1024;
constexpr size_t kOperationSize = 1536;  // About that of a read with its key and callback.
constexpr float kSpanGrowth = 0.0625;    // In each round trip.
constexpr int kMaxLeaseFactor = 12;
constexpr uint32_t kMaxProbesPerLane = 4;
// They run one after another, and so cover the time in which a group peers after its change.
constexpr uint8_t kPrioritizedProbeCount = 4;
// A category whose requests hold less than this fraction of the running cost goes first.
constexpr size_t kCategoryShareDivisor = 8;
// Lets the PauseMeter see a pause that begins while the client only waits for replies.
constexpr Duration kSlowPollInterval = 5ms;

}  // namespace

AdmissionControl::AdmissionControl(const Clock& clock, const ClientCoreOptions& options, ClientMemory& memory)
    : clock_(clock),
      options_(options),
      memory_(memory),
      window_(options, std::clamp<size_t>(memory.max_window_size / kBytesPerCostUnit, 1, options.max_running_requests),
              clock.now),
      transfer_schedulers_{{{clock, options, memory.max_window_size}, {clock, options, memory.max_window_size}}},
      credit_percent_(size_t{100} * options.hedge_burst),
      update_time_(clock.now) {}

// A category with a short queue starts in time within its own share.
bool AdmissionControl::RefuseNewRequest(RequestCategory category) const {
  const size_t max_length = window_.GetMaxQueueLength();
  return queue_length_ >= max_length &&
         kCategoryShareDivisor * categories_[static_cast<size_t>(category)].queue_length >= max_length;
}

void AdmissionControl::Submit(AdmissionTicket& ticket, const RequestDescription& request) {
  UpdateWindow();
  const auto [first_lane, is_new] = first_lane_indexes_.try_emplace(request.group, lanes_.size());
  if (is_new) lanes_.resize(lanes_.size() + 2);
  ticket.group_ = request.group;
  ticket.lane_index_ = first_lane->second + static_cast<uint32_t>(request.kind);
  ticket.payload_size_ = static_cast<uint32_t>(request.payload_size);
  ticket.category_ = request.kind == RequestKind::kRead ? RequestCategory::kRead
                     : request.is_delete                ? RequestCategory::kDelete
                                                        : RequestCategory::kPut;
  ticket.is_sampled_ = !request.is_urgent;
  ticket.paused_time_ = pause_meter_.GetPausedTime();
  ticket.arrival_time_ = clock_.now;
  if (request.lacks_quorum) StallLane(ticket.lane_index_);
  if (request.is_urgent) return StartLease(ticket, IsStalled(ticket) ? Share::kProbe : Share::kNew);
  if (!AcceptsNewRequest(ticket.lane_index_)) return QueueInLane(ticket);
  // Otherwise it would take a freed slot from a queued request before the next call of AdmitNext.
  const bool is_next =
      queue_length_ == 0 && (ready_lanes_[kServingLane].empty() || 2 * GetCost(Share::kNew) < window_.GetLimit());
  if (is_next && GetRunningCost() < window_.GetLimit() && window_.MayStartRequest(clock_.now)) {
    return StartLease(ticket, Share::kNew);
  }
  MarkQueued(ticket);
  ticket.is_in_lane_ = false;
  GetCategory(ticket).queue.push_back(ticket);
  ++GetCategory(ticket).queue_length;
  ++queue_length_;
  queue_size_ += EstimateMemory(ticket);
}

AdmissionTicket* AdmissionControl::AdmitNext() {
  UpdateWindow();
  if (queued_count_ == 0) return nullptr;
  if (GetCost(Share::kProbe) < window_.GetLimit() && FindReadyLane(kRenewedLane) != nullptr) {
    return &AdmitFromLane(kRenewedLane);
  }
  if (2 * GetCost(Share::kProbe) < window_.GetLimit() && FindReadyLane(kStalledLane) != nullptr) {
    return &AdmitFromLane(kStalledLane);
  }
  if (GetCost(Share::kLane) < std::max<size_t>(window_.GetLimit(), options_.max_group_write_span) &&
      FindReadyLane(kResumingLane) != nullptr) {
    return &AdmitFromLane(kResumingLane);
  }
  while (GetRunningCost() < window_.GetLimit() && window_.MayStartRequest(clock_.now)) {
    Lane* lane = FindReadyLane(kServingLane);
    Share share = Share::kNew;
    AdmissionTicket* ticket = ChooseFromQueue(share, lane);
    if (ticket == nullptr) return lane != nullptr ? &AdmitFromLane(kServingLane) : nullptr;
    Detach(*ticket);
    if (AcceptsNewRequest(ticket->lane_index_)) {
      StartLease(*ticket, share);
      return ticket;
    }
    QueueInLane(*ticket);
  }
  return nullptr;
}

// Returns null if it is the turn of `ready_lane`, or if the common queue is empty.
AdmissionTicket* AdmissionControl::ChooseFromQueue(Share& share, const Lane* ready_lane) {
  if (queue_length_ == 0 || (ready_lane != nullptr && !ready_lane->suspended.empty())) return nullptr;
  const auto choose = [&](AdmissionTicket& ticket) {
    share = GetRunningWait(ticket) >= options_.backlog_age ? Share::kBacklog : Share::kNew;
    return &ticket;
  };
  for (CategoryState& category : categories_) {
    if (!category.queue.empty() && kCategoryShareDivisor * category.running_cost < GetRunningCost()) {
      return choose(category.queue.front());
    }
  }
  AdmissionTicket& oldest = FindOldestRequest();
  if (!IsOldWorkBelowShare()) {
    AdmissionTicket& ticket = HasBacklog() ? FindNewestRequest() : oldest;
    if (GetRunningWait(ticket) < options_.backlog_age) return choose(ticket);
  }
  if (ready_lane != nullptr && ready_lane->unsent.front().arrival_time_ <= oldest.arrival_time_) return nullptr;
  return choose(oldest);
}

AdmissionTicket& AdmissionControl::FindOldestRequest() {
  const auto get_time = [](const CategoryState& category) {
    return category.queue.empty() ? kNever : category.queue.front().arrival_time_;
  };
  return std::ranges::min_element(categories_, {}, get_time)->queue.front();
}

AdmissionTicket& AdmissionControl::FindNewestRequest() {
  const auto get_time = [](const CategoryState& category) {
    return category.queue.empty() ? TimePoint::min() : category.queue.back().arrival_time_;
  };
  return std::ranges::max_element(categories_, {}, get_time)->queue.back();
}

AdmissionTicket& AdmissionControl::AdmitFromLane(LaneClass lane_class) {
  Lane& lane = lanes_[ready_lanes_[lane_class].front()];
  // Probes alternate, so that requests that are stuck for reasons of their own cannot keep a lane stalled.
  lane.probes_with_unsent = lane.is_stalled && !lane.probes_with_unsent;
  AdmissionTicket& ticket = lane.probes_with_unsent && !lane.unsent.empty() ? lane.unsent.back()
                            : lane.suspended.empty()                        ? lane.unsent.front()
                                                                            : lane.suspended.front();
  ready_lanes_[lane_class].pop_front();
  lane.is_listed[lane_class] = false;
  if (lane_class == kRenewedLane) --lane.prioritized_probe_count;
  Detach(ticket);
  StartLease(ticket, lane.is_stalled ? Share::kProbe : Share::kLane);
  ListIfReady(ticket.lane_index_);
  return ticket;
}

void AdmissionControl::ExtendOrEndLease(AdmissionTicket& ticket) {
  if (ticket.share_ != Share::kProbe && !ticket.was_refused_ &&
      clock_.now < ticket.lease_start_ + kMaxLeaseFactor * options_.resend_interval) {
    // While other requests are slow too, an old one probably waits in the network, which it still loads. After a pause
    // of the client, its reply may wait in a socket.
    const Duration paused_time = pause_meter_.GetPausedTime() - ticket.paused_time_;
    const TimePoint end = window_.IsSlow()           ? clock_.now + options_.resend_interval
                          : paused_time > Duration{} ? ticket.lease_start_ + window_.GetLeaseTime() + paused_time
                                                     : clock_.now;
    if (end > clock_.now) {
      ticket.lease_end_ = end;
      return;
    }
  }
  Detach(ticket);
  QueueInLane(ticket);
  if (lanes_[ticket.lane_index_].progress_time < ticket.lease_start_) StallLane(ticket.lane_index_);
}

void AdmissionControl::StallLane(uint32_t lane_index) {
  Lane& lane = lanes_[lane_index];
  if (std::exchange(lane.is_stalled, true)) return;
  KASKADE_COVER("client_lane_stalls");
  while (!lane.running.empty()) {
    AdmissionTicket& other = lane.running.front();
    Detach(other);
    QueueInLane(other);
  }
  ListIfReady(lane_index);
  ListIfStalled(lane_index);
}

void AdmissionControl::ListIfStalled(uint32_t lane_index) {
  Lane& lane = lanes_[lane_index];
  if (lane.is_stalled && !std::exchange(lane.is_listed_as_stalled, true)) stalled_lane_indexes_.push_back(lane_index);
}

void AdmissionControl::Remove(AdmissionTicket& ticket, bool is_answered) {
  if (!ticket.IsSubmitted()) return;
  Detach(ticket);
  if (!is_answered || !ticket.WasAdmitted()) return ListIfReady(ticket.lane_index_);
  window_.RecordCompletion();
  if (ticket.is_sampled_) {
    window_.AddSample(ticket.GetKind(), ticket.cost_, ticket.send_time_, clock_.now,
                      pause_meter_.GetOwnDelay(ticket.poll_count_, ticket.paused_time_));
  }
  float& reduction = lanes_[ticket.lane_index_].span_reduction;
  reduction = std::max(reduction - (kSpanGrowth * static_cast<float>(ticket.cost_)), 0.0F);
  RecordProgress(ticket);
}

void AdmissionControl::RecordRefusal(AdmissionTicket& ticket, bool is_overload) {
  if (!is_overload) ticket.is_sampled_ = false;
  if (std::exchange(ticket.was_refused_, true) || !ticket.IsQueued() || !ticket.WasAdmitted()) return;
  // A late refusal changes the position of a suspended request, and the class of its lane.
  Detach(ticket);
  QueueInLane(ticket);
}

// The span halves once in each round trip. Refused writes would otherwise take most of the primary's time.
void AdmissionControl::RecordOverload(const AdmissionTicket& ticket) {
  if (ticket.state_ != AdmissionTicket::State::kRunning) return;
  Lane& lane = lanes_[ticket.lane_index_];
  if (lane.started_cost - ticket.sequence_ > lane.started_cost - lane.reduction_sequence) return;
  lane.reduction_sequence = lane.started_cost;
  const uint32_t span = std::min(GetMaxWriteSpan(lane), GetWriteSpan(ticket.lane_index_, lane));
  const uint32_t min_span = std::min(options_.min_running_requests, options_.max_group_write_span);
  lane.span_reduction = static_cast<float>(options_.max_group_write_span - std::max(span / 2, min_span));
}

void AdmissionControl::PrioritizeProbes(GroupId group) {
  const auto first_lane = first_lane_indexes_.find(group);
  if (first_lane == first_lane_indexes_.end()) return;
  for (const uint32_t index : {first_lane->second, first_lane->second + 1}) {
    if (!lanes_[index].is_stalled) continue;
    lanes_[index].prioritized_probe_count = kPrioritizedProbeCount;
    ListIfReady(index);
  }
}

void AdmissionControl::RecordNoSpace(const AdmissionTicket& ticket) {
  lanes_[ticket.lane_index_].span_reduction = 0;
  RecordProgress(ticket);
}

void AdmissionControl::RecordProgress(const AdmissionTicket& ticket) {
  Lane& lane = lanes_[ticket.lane_index_];
  lane.progress_time = clock_.now;
  lane.is_stalled = false;
  lane.prioritized_probe_count = 0;
  ListIfReady(ticket.lane_index_);
}

// During congestion, hedges leave some credit for the messages without which a request cannot complete.
bool AdmissionControl::TryHedge(const AdmissionTicket& ticket) {
  const size_t reserved_count = IsCongested() ? std::min(options_.min_running_requests, options_.hedge_burst) / 2 : 0;
  return credit_percent_ >= 100 * reserved_count && TrySpendCredit(ticket);
}

bool AdmissionControl::TrySend(AdmissionTicket& ticket) {
  if (std::exchange(ticket.has_reply_, false)) return true;
  if (!window_.IsCongested() || clock_.now < ticket.first_send_time_ + options_.resend_interval) return true;
  if (!TrySpendCredit(ticket)) return false;
  // The wait for credit is no latency of the cluster. Counting it would prolong the congestion that caused it.
  StartSample(ticket);
  return true;
}

bool AdmissionControl::TrySpendCredit(const AdmissionTicket& ticket) {
  const size_t price = size_t{100} * std::min(ticket.cost_, options_.hedge_burst);
  if (credit_percent_ < price) return false;
  credit_percent_ -= price;
  return true;
}

AdmissionTicket* AdmissionControl::FindExcessRequest() {
  memory_.queued_requests->ReplaceCharge(std::exchange(charged_size_, queued_size_), queued_size_);
  if (queued_count_ == 0 || (queued_count_ <= options_.max_queued_requests && !memory_.queued_requests->IsExceeded())) {
    return nullptr;
  }
  // Those that hold the most memory pay: the requests of unavailable groups must not fail those of others.
  if (2 * queue_size_ < queued_size_) {
    for (; !stalled_lane_indexes_.empty(); stalled_lane_indexes_.pop_back()) {
      Lane& lane = lanes_[stalled_lane_indexes_.back()];
      if (lane.is_stalled && !lane.unsent.empty()) return &lane.unsent.front();
      lane.is_listed_as_stalled = false;
    }
  }
  if (queue_length_ != 0) return &FindOldestRequest();
  TicketList& tickets = lanes_[last_queued_lane_index_].unsent;
  return tickets.empty() ? nullptr : &tickets.front();
}

void AdmissionControl::RecordReadSize(size_t size) {
  constexpr uint32_t kMaxSampleCount = 256;
  read_size_count_ = std::min(read_size_count_ + 1, kMaxSampleCount);
  mean_read_size_ += (static_cast<double>(size) - mean_read_size_) / read_size_count_;
}

uint32_t AdmissionControl::EstimateCost(const AdmissionTicket& ticket) const {
  const uint32_t limit = ticket.GetKind() == RequestKind::kRead ? static_cast<uint32_t>(mean_read_size_) : UINT32_MAX;
  return 1 + std::min(ticket.payload_size_, limit) / kBytesPerCostUnit;
}

bool AdmissionControl::HasBacklog() const {
  return std::ranges::any_of(categories_, [&](const CategoryState& category) {
    return !category.queue.empty() && GetRunningWait(category.queue.front()) >= options_.backlog_age;
  });
}

bool AdmissionControl::HasStandingQueue() const {
  return std::ranges::any_of(categories_, [&](const CategoryState& category) {
    return !category.queue.empty() &&
           category.queue.front().arrival_time_ + options_.window_update_interval <= clock_.now;
  });
}

TimePoint AdmissionControl::GetNextTime() const {
  TimePoint time = std::min(transfer_schedulers_[0].GetNextTime(), transfer_schedulers_[1].GetNextTime());
  if (!window_.MayStartRequest(clock_.now)) time = std::min(time, window_.GetNextStartTime());
  if (window_.IsSlow() && GetRunningCost() != 0) return std::min(time, clock_.now + kSlowPollInterval);
  return queue_length_ == 0 ? time : std::min(time, clock_.now + options_.window_update_interval / 2);
}

// The writes of a group form a sliding window, so that none is overtaken by more than the group remembers (rule D).
uint32_t AdmissionControl::GetWriteSpan(uint32_t lane_index, const Lane& lane) {
  if (lane.running.empty() || static_cast<RequestKind>(lane_index % 2) == RequestKind::kRead) return 0;
  return lane.started_cost - lane.running.front().sequence_;
}

bool AdmissionControl::HasRoom(uint32_t lane_index) const {
  const Lane& lane = lanes_[lane_index];
  if (lane.is_stalled) return lane.running_count < (lane.prioritized_probe_count != 0 ? 1 : kMaxProbesPerLane);
  // A write that was sent overtakes no other by being sent again.
  return lane.HasRefusedWrite() || GetWriteSpan(lane_index, lane) < GetMaxWriteSpan(lane);
}

// A new request may pass those that its lane has queued, unless it would take the room that they wait for.
bool AdmissionControl::AcceptsNewRequest(uint32_t lane_index) const {
  const Lane& lane = lanes_[lane_index];
  if (lane.is_stalled || !HasRoom(lane_index)) return false;
  if (static_cast<RequestKind>(lane_index % 2) == RequestKind::kRead) return true;
  return lane.suspended.empty() && (lane.unsent.empty() || 4 * GetWriteSpan(lane_index, lane) < GetMaxWriteSpan(lane));
}

AdmissionControl::LaneClass AdmissionControl::GetLaneClass(uint32_t lane_index) const {
  const Lane& lane = lanes_[lane_index];
  if (lane.is_stalled) return lane.prioritized_probe_count != 0 ? kRenewedLane : kStalledLane;
  return lane.HasRefusedWrite() ? kResumingLane : kServingLane;
}

void AdmissionControl::ListIfReady(uint32_t lane_index) {
  Lane& lane = lanes_[lane_index];
  if (!lane.HasQueuedRequests() || !HasRoom(lane_index)) return;
  const LaneClass lane_class = GetLaneClass(lane_index);
  if (!std::exchange(lane.is_listed[lane_class], true)) ready_lanes_[lane_class].push_back(lane_index);
}

// The result is the first of its list.
AdmissionControl::Lane* AdmissionControl::FindReadyLane(LaneClass lane_class) {
  for (std::deque<uint32_t>& indexes = ready_lanes_[lane_class]; !indexes.empty(); indexes.pop_front()) {
    const uint32_t index = indexes.front();
    Lane& lane = lanes_[index];
    if (GetLaneClass(index) == lane_class && lane.HasQueuedRequests() && HasRoom(index)) return &lane;
    lane.is_listed[lane_class] = false;
  }
  return nullptr;
}

size_t AdmissionControl::EstimateMemory(const AdmissionTicket& ticket) {
  return kOperationSize + (ticket.GetKind() == RequestKind::kWrite ? ticket.payload_size_ : 0);
}

void AdmissionControl::MarkQueued(AdmissionTicket& ticket) {
  ticket.state_ = AdmissionTicket::State::kQueued;
  ++queued_count_;
  queued_size_ += EstimateMemory(ticket);
}

void AdmissionControl::QueueInLane(AdmissionTicket& ticket) {
  Lane& lane = lanes_[ticket.lane_index_];
  TicketList& tickets = ticket.WasAdmitted() ? lane.suspended : lane.unsent;
  tickets.insert(ticket.IsRefusedWrite() ? tickets.begin() : tickets.end(), ticket);
  MarkQueued(ticket);
  last_queued_lane_index_ = ticket.lane_index_;
  ListIfStalled(ticket.lane_index_);
  ListIfReady(ticket.lane_index_);
}

void AdmissionControl::StartLease(AdmissionTicket& ticket, Share share) {
  Lane& lane = lanes_[ticket.lane_index_];
  ticket.state_ = AdmissionTicket::State::kRunning;
  ticket.share_ = share;
  ticket.cost_ = EstimateCost(ticket);
  ticket.was_refused_ = false;
  ticket.lease_start_ = clock_.now;
  ResetSendTime(ticket);
  ticket.lease_end_ = clock_.now + window_.GetLeaseTime();
  window_.RecordStart(clock_.now);
  ticket.sequence_ = lane.started_cost;
  lane.started_cost += ticket.cost_;
  lane.running.push_back(ticket);
  ++lane.running_count;
  running_costs_[static_cast<size_t>(share)] += ticket.cost_;
  if (share != Share::kProbe) GetCategory(ticket).running_cost += ticket.cost_;
  credit_percent_ =
      std::min(credit_percent_ + size_t{options_.hedge_percent} * ticket.cost_, size_t{100} * options_.hedge_burst);
}

void AdmissionControl::Detach(AdmissionTicket& ticket) {
  ticket.hook_.unlink();
  if (std::exchange(ticket.state_, AdmissionTicket::State::kUnsubmitted) == AdmissionTicket::State::kQueued) {
    --queued_count_;
    queued_size_ -= EstimateMemory(ticket);
    if (std::exchange(ticket.is_in_lane_, true)) return;
    --GetCategory(ticket).queue_length;
    --queue_length_;
    queue_size_ -= EstimateMemory(ticket);
    return;
  }
  --lanes_[ticket.lane_index_].running_count;
  running_costs_[static_cast<size_t>(ticket.share_)] -= ticket.cost_;
  if (ticket.share_ != Share::kProbe) GetCategory(ticket).running_cost -= ticket.cost_;
}

void AdmissionControl::UpdateWindow() {
  if (window_.IsCongested()) window_.StartDrainIfDue(clock_);
  if (clock_.now < update_time_ + options_.window_update_interval) return;
  const Duration paused_time = pause_meter_.GetPausedTime();
  window_.UpdateLimit(clock_.now - std::exchange(update_time_, clock_.now),
                      paused_time - std::exchange(update_paused_time_, paused_time), queue_length_ != 0);
  if (window_.IsCongested()) credit_percent_ = std::min(credit_percent_, 100 * window_.GetLimit());
}

}  // namespace kaskade
