#include "client/client_context.h"

#include <algorithm>
#include <type_traits>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "base/status.h"
#include "client/operations/read_operation.h"
#include "client/operations/write_operation.h"

namespace kaskade {
namespace {

Status MakeCancellation() { return {StatusCode::kCancelled, "the client was closed"}; }

}  // namespace

ClientContext::ClientContext(const Clock& driver_clock, Network& driver_network, const ClientCoreOptions& core_options,
                             uint64_t seed, std::shared_ptr<ClientMemory> client_memory)
    : clock(driver_clock),
      network(driver_network),
      options(core_options),
      memory(std::move(client_memory)),
      random(seed),
      read_hedge_delay(options.read_hedge_delay),
      health(clock, network, options, map, read_hedge_delay),
      map_cache(clock, network, options, mutable_map, health, random, memory->row_pages),
      write_hedge_delay(options.write_hedge_delay),
      client_id_(std::max<uint64_t>(random.DrawBits(), 1)),
      timers_(options.timer_resolution, clock.now) {
  KASKADE_CHECK(options.chunk_size > 0 && options.chunk_size <= kMaxChunkSize && options.window_chunks > 0);
}

ClientContext::~ClientContext() {
  for (const std::shared_ptr<ClientOperation>& operation : slots_) {
    if (!operation) continue;
    operation->unlink();
    operation->laneless_hook_.unlink();
    operation->LeaveScope();
    operation->DropCallbacks();
  }
}

void ClientContext::StartOperation(std::shared_ptr<ClientOperation> operation) {
  if (free_slots_.empty()) {
    KASKADE_CHECK(slots_.size() < (size_t{1} << kSlotBits));
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
    is_slot_active_.emplace_back();
  }
  ClientOperation& started = *operation;
  started.slot_ = free_slots_.back();
  free_slots_.pop_back();
  slots_[started.slot_] = std::move(operation);
  is_slot_active_[started.slot_] = true;
  JoinActiveScope(started);
  AdvanceOperation(started);
  if (started.IsRunning() && !started.IsSubmitted()) laneless_operations_.push_back(started);
}

void ClientContext::JoinActiveScope(ClientOperation& operation) {
  if (operation.scope_ || !operation.IsRunning()) return;
  operation.scope_ = CancellationScope::GetActive();
  if (!operation.scope_) return;
  if (!operation.scope_->IsCancelled()) return operation.scope_->Add(operation);
  Defer([cancelled = slots_[operation.slot_]] {
    if (cancelled->IsRunning()) cancelled->Fail(cancelled->scope_->GetCause());
  });
}

void ClientContext::WatchNode(ClientOperation& operation, NodeId node) {
  operation.watcher_hook_.unlink();
  watchers_.resize(std::max(watchers_.size(), map.nodes.size()));
  if (node < watchers_.size()) watchers_[node].push_back(operation);
}

void ClientContext::AdvanceWatchers() {
  for (const NodeId node : health.TakeCheckedNodes()) {
    if (node >= watchers_.size()) continue;
    ClientOperation::WatcherList watchers;
    watchers.swap(watchers_[node]);
    while (!watchers.empty()) {
      ClientOperation& operation = watchers.front();
      WatchNode(operation, node);
      AdvanceOperation(operation);
    }
  }
}

void ClientContext::SuspendOperation(ClientOperation& operation) {
  if (admission_.IsStalled(operation) && std::exchange(is_slot_active_[operation.slot_], false)) {
    operation.deactivation_time_ = clock.now;
  }
  SetQueueTimer(operation);
}

void ClientContext::DeliverMissedDisconnects(ClientOperation& operation) {
  const TimePoint start_time = std::exchange(operation.deactivation_time_, kNever);
  if (start_time == kNever) return;
  for (const Member voter : map.groups[operation.GetGroup()].voters) {
    if (health.GetDisconnectTime(voter.node) >= start_time) operation.HandleDisconnect(voter.node);
  }
}

void ClientContext::AdmitOperations() {
  while (AdmissionTicket* ticket = admission_.AdmitNext()) {
    KASKADE_COVER("client_admits_queued_request");
    auto& operation = static_cast<ClientOperation&>(*ticket);
    is_slot_active_[operation.slot_] = true;
    DeliverMissedDisconnects(operation);
    operation.unlink();
    AdvanceOperation(operation);
  }
  // This comes second, since a stalled group needs a queued request as its probe.
  // The count is fixed first, since a callback may queue its request again.
  for (size_t count = admission_.GetQueuedCount() + 1; count > 0; --count) {
    AdmissionTicket* ticket = admission_.FindExcessRequest();
    if (ticket == nullptr) break;
    static_cast<ClientOperation*>(ticket)->Cancel(MakeError(
        StatusCode::kUnavailable, "overload: {} queued requests fill the client's memory, and this one was not sent",
        admission_.GetQueuedCount()));
  }
  while (!buffer_queue.empty()) {
    TransferTicket& ticket = buffer_queue.front();
    AdvanceOperation(*ticket.operation);
    if (ticket.IsQueued()) break;
  }
  for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite}) {
    while (TransferTicket* ticket = GetTransferScheduler(kind).TakeNext()) AdvanceOperation(*ticket->operation);
  }
}

uint64_t ClientContext::LimitReadLength(uint64_t length, const GroupRow& row) {
  const uint64_t inline_limit = map.settings.inline_limit;
  if (length <= inline_limit) return length;
  const TransferScheduler& scheduler = GetTransferScheduler(RequestKind::kRead);
  const bool has_queue = std::ranges::any_of(row.voters, [&](Member voter) { return scheduler.HasQueue(voter.node); });
  const uint64_t size = std::max(has_queue ? 0 : scheduler.GetMaxUnleasedSize(), inline_limit);
  return size >= length ? length : size - ((size - inline_limit) % kAllOrNothingLengthStep) + 1;
}

void ClientContext::StopOperation(ClientOperation& operation) {
  if (!operation.IsRunning()) return;
  operation.unlink();
  operation.watcher_hook_.unlink();
  operation.laneless_hook_.unlink();
  operation.LeaveScope();
  const bool is_cancelled = cancelled_ || (operation.scope_ && operation.scope_->IsCancelled());
  admission_.Remove(operation, !is_cancelled && clock.now < operation.deadline_);
  is_slot_active_[operation.slot_] = false;
  stopped_operations_.push_back(std::move(slots_[operation.slot_]));
  free_slots_.push_back(std::exchange(operation.slot_, ClientOperation::kNoSlot));
}

void ClientContext::DestroyStoppedOperations() {
  // A destructor may release the handle of a transfer, which stops another operation.
  while (!stopped_operations_.empty()) {
    const std::shared_ptr<ClientOperation> operation = std::move(stopped_operations_.back());
    stopped_operations_.pop_back();
  }
}

void ClientContext::AdvanceOperation(ClientOperation& operation) {
  // Poll fails a cancelled operation.
  if (!operation.IsRunning() || cancelled_ || (operation.scope_ && operation.scope_->IsCancelled())) return;
  if (!operation.IsSubmitted() && map_cache.HasMap()) {
    if (std::optional<RequestDescription> request = operation.DescribeRequest()) {
      request->lacks_quorum = map_cache.LacksQuorum(map.groups[request->group]);
      admission_.Submit(operation, *request);
      operation.laneless_hook_.unlink();
      is_slot_active_[operation.slot_] = !operation.IsQueued();
    }
  }
  if (!operation.IsQueued() && clock.now >= operation.GetLeaseEnd()) admission_.ExtendOrEndLease(operation);
  if (operation.IsQueued()) return SuspendOperation(operation);
  operation.wake_time_ = kNever;
  const CancellationScope::Activation activation(operation.scope_.get());
  if (map_cache.HasMap()) operation.Advance();
  if (!operation.IsRunning()) return;
  const TimePoint time = std::min({operation.wake_time_, operation.deadline_, operation.GetLeaseEnd()});
  if (!operation.is_linked() || time != operation.expiry_time) timers_.SetTimer(operation, time);
}

// A request that started just before its deadline would probably time out in flight. That would waste the work of the
// nodes, and leave the outcome of a write unknown.
TimePoint ClientContext::GetExpiryTime(const ClientOperation& operation) const {
  if (!operation.IsQueued() || operation.WasAdmitted()) return operation.deadline_;
  return operation.deadline_ - std::min<Duration>(options.resend_interval, Duration(options.client.timeout) / 8);
}

void ClientContext::SetQueueTimer(ClientOperation& operation) {
  const TimePoint time = GetExpiryTime(operation);
  if (time - clock.now <= 2 * kQueueTimerResolution) return timers_.SetTimer(operation, time);
  queue_timers_.SetTimer(operation, time - 2 * kQueueTimerResolution);
}

void ClientContext::ExpireOrAdvance(ClientOperation& operation) {
  if (clock.now < GetExpiryTime(operation)) return AdvanceOperation(operation);
  operation.Cancel(DescribeExpiry(operation));
}

Status ClientContext::DescribeExpiry(const ClientOperation& operation) const {
  if (!map_cache.HasMap()) return map_cache.GetBootstrapStatus(/*is_expired=*/true);
  const TimePoint start_time = clock.now - options.client.timeout;
  const std::string failures = connection_failures_.DescribeSince(start_time);
  // Some nodes may have the wrong key themselves, so a rejection counts only if no node has answered.
  if (node_denial_time_ >= start_time && node_message_time_ < start_time) {
    return MakeError(StatusCode::kPermissionDenied, "no node accepted the client within {} ms{}",
                     options.client.timeout.count(), failures);
  }
  if (!operation.IsQueued() || operation.WasAdmitted()) {
    return MakeError(StatusCode::kUnavailable, "timeout after {} ms{}", options.client.timeout.count(), failures);
  }
  if (admission_.IsStalled(operation)) {
    return MakeError(StatusCode::kUnavailable, "timeout: group {} is unavailable, and the request was not sent{}",
                     operation.GetGroup(), failures);
  }
  return {StatusCode::kUnavailable, "overload: the request could not start before its timeout, and was not sent"};
}

void ClientContext::RunDeferredTasks() {
  for (const DeferredTask& task : std::exchange(deferred_tasks_, {})) {
    const CancellationScope::Activation activation(task.scope.get());
    task.function();
  }
}

template <typename Visit>
void ClientContext::VisitOperations(Visit visit) {
  // NOLINTNEXTLINE(modernize-loop-convert): `visit` may grow `slots_`.
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (is_slot_active_[slot] != 0) visit(*slots_[slot]);
  }
}

ClientOperation* ClientContext::FindOperation(uint64_t tag) const {
  const uint64_t slot = tag & ((uint64_t{1} << kSlotBits) - 1);
  return slot < slots_.size() ? slots_[slot].get() : nullptr;
}

void ClientContext::PrefetchMessages(std::span<const ReceivedMessage> messages) const {
  for (const ReceivedMessage& received : messages) {
    if (const auto* read = std::get_if<ReadReply>(&received.message)) {
      if (const auto* operation = FindOperation(read->header.tag)) PrefetchBytes(operation, sizeof(ReadOperation));
    } else if (const auto* write = std::get_if<WriteReply>(&received.message)) {
      if (const auto* operation = FindOperation(write->header.tag)) PrefetchBytes(operation, sizeof(WriteOperation));
    }
  }
}

template <typename Reply>
void ClientContext::DispatchReply(Reply&& reply) {
  ClientOperation* operation = FindOperation(reply.header.tag);
  if (operation == nullptr || cancelled_) return;
  if constexpr (std::is_same_v<std::decay_t<Reply>, WriteReply>) {
    // Deletes must not wait behind puts that full disks refuse.
    if (reply.header.code == ReplyCode::kNoSpace && operation->IsSubmitted()) admission_.RecordNoSpace(*operation);
    if (reply.header.code == ReplyCode::kOverloaded) admission_.RecordOverload(*operation);
  }
  AdmissionControl::RecordReply(*operation);
  if (reply.header.code != ReplyCode::kOk) {
    admission_.RecordRefusal(*operation, reply.header.code == ReplyCode::kOverloaded);
  }
  const CancellationScope::Activation activation(operation->scope_.get());
  operation->HandleReply(std::forward<Reply>(reply));
  AdvanceOperation(*operation);
}

void ClientContext::HandleMapUpdate(PeerId sender, MapUpdate&& update) {
  map_cache.HandleUpdate(sender, std::move(update));
  if (!map_cache.TakeGroupSetChanged()) return;
  KASKADE_COVER("client_follows_split");
  for (const std::shared_ptr<ClientOperation>& operation : slots_) {
    if (!operation) continue;
    if (const GroupId group = operation->IsSubmitted() ? operation->DescribeRequest()->group : operation->GetGroup();
        group != operation->GetGroup()) {
      operation->SetGroup(group);
      if (!operation->laneless_hook_.is_linked()) laneless_operations_.push_back(*operation);
    }
    operation->HandleSplit();
  }
}

void ClientContext::HandleMessage(PeerId sender, Message&& message) {
  if (const auto* denial = std::get_if<EpochDenial>(&message)) map_cache.HandleDenial(*denial);
  if (auto* update = std::get_if<MapUpdate>(&message)) HandleMapUpdate(sender, std::move(*update));
  if (auto* page = std::get_if<IndexListReply>(&message)) {
    index_router.RecordReply(sender.id);
    DispatchReply(std::move(*page));
    return DestroyStoppedOperations();
  }
  if (sender.role != Role::kNode) return;
  const auto node = static_cast<NodeId>(sender.id);
  node_message_time_ = clock.now;
  admission_.GetPauseMeter().RecordMessage();
  health.RecordMessage(node, message);
  if (std::holds_alternative<ReadReply>(message)) health.RecordReadReply(node);
  std::visit(
      [&]<typename Reply>(Reply& reply) {
        if constexpr (requires(ClientOperation& operation) { operation.HandleReply(std::move(reply)); }) {
          map_cache.LearnEpoch(node, reply.header.map_epoch);
          DispatchReply(std::move(reply));
        }
      },
      message);
  DestroyStoppedOperations();
}

void ClientContext::HandleDisconnect(PeerId peer, const Status& cause) {
  connection_failures_.RecordFailure(peer, cause, clock.now);
  map_cache.HandleDisconnect(peer, cause);
  if (peer.role == Role::kIndex) {
    VisitOperations([&](ClientOperation& operation) {
      if (operation.HandleIndexDisconnect(peer.id)) AdvanceOperation(operation);
    });
  }
  if (peer.role != Role::kNode) return;
  const auto node = static_cast<NodeId>(peer.id);
  if (cause.code() == StatusCode::kPermissionDenied) node_denial_time_ = clock.now;
  health.RecordDisconnect(node);
  VisitOperations([&](ClientOperation& operation) {
    if (!operation.HandleDisconnect(node)) return;
    admission_.RecordRefusal(operation);
    AdvanceOperation(operation);
  });
}

void ClientContext::HandleMapChanges() {
  const std::vector<GroupId> learned_groups = map_cache.TakeLearnedGroups();
  if (map_cache.TakeChanged()) {
    for (const GroupId group : map_cache.TakeRenewedGroups()) admission_.PrioritizeProbes(group);
    const Status bootstrap_status = map_cache.GetBootstrapStatus(/*is_expired=*/false);
    return VisitOperations([&](ClientOperation& operation) {
      if (bootstrap_status.code() == StatusCode::kPermissionDenied) return operation.Cancel(bootstrap_status);
      AdvanceOperation(operation);
    });
  }
  if (learned_groups.empty()) return;
  // Advancing changes the lists. An operation that stops meanwhile lives until DestroyStoppedOperations.
  std::vector<ClientOperation*> operations;
  for (const GroupId group : learned_groups) {
    admission_.VisitRunningRequests(
        group, [&](AdmissionTicket& ticket) { operations.push_back(static_cast<ClientOperation*>(&ticket)); });
  }
  for (ClientOperation& operation : laneless_operations_) {
    if (is_slot_active_[operation.slot_] != 0) operations.push_back(&operation);
  }
  for (ClientOperation* operation : operations) AdvanceOperation(*operation);
}

TimePoint ClientContext::Poll() {
  if (cancelled_) {
    CancelAll();
    return kNever;
  }
  HandleMapChanges();
  for (TimerWheel* wheel : {&queue_timers_, &timers_}) {
    wheel->FireTimers(clock.now, [this](Timer& timer) { ExpireOrAdvance(static_cast<ClientOperation&>(timer)); });
  }
  RunDeferredTasks();
  indexed_listings.AdmitNext();
  list_scheduler.AdmitTickets();
  AdmitOperations();
  health.UpdateLoad(admission_.IsCongested() || admission_.HasStandingQueue());
  AdvanceWatchers();
  DestroyStoppedOperations();
  const TimePoint next_time =
      std::min({map_cache.Poll(), list_scheduler.GetNextTime(), timers_.GetNextTime(), queue_timers_.GetNextTime(),
                admission_.GetNextTime(), buffer_pool->TrimMemory(clock.now)});
  const TimePoint deadline = deferred_tasks_.empty() && !indexed_listings.CanAdmit() ? next_time : clock.now;
  admission_.GetPauseMeter().RecordPollDeadline(deadline);
  return deadline;
}

void ClientContext::CancelAll() {
  cancelled_ = true;
  while (free_slots_.size() < slots_.size() || !deferred_tasks_.empty()) {
    std::ranges::transform(slots_, is_slot_active_.begin(), [](const auto& operation) { return operation != nullptr; });
    VisitOperations([](ClientOperation& operation) { operation.Cancel(MakeCancellation()); });
    RunDeferredTasks();
    DestroyStoppedOperations();
  }
}

TimePoint ClientContext::ComputeRetryTime(uint32_t failure_count) {
  const Duration backoff = options.min_backoff * (1 << std::min(failure_count, 16U));
  return clock.now + random.AddJitter(std::min(backoff, options.max_backoff));
}

TimePoint ClientContext::ComputeResendTime(uint32_t resend_count) {
  if (resend_count == 0) return clock.now + options.resend_interval;
  return clock.now + random.AddJitter(options.resend_interval * (1 << std::min(resend_count, 3U)));
}

}  // namespace kaskade
