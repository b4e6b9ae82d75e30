#include "client/client_context.h"

#include <algorithm>
#include <type_traits>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "base/status.h"
#include "client/read_operation.h"
#include "client/write_operation.h"

namespace kaskade {
namespace {

constexpr const char* kOverloadMessage = "overload: the request could not start before its timeout, and was not sent";

Status MakeCancellation() { return {StatusCode::kCancelled, "the client was closed"}; }

}  // namespace

ClientContext::ClientContext(const Clock& driver_clock, Network& driver_network, const ClientCoreOptions& core_options,
                             uint64_t seed)
    : clock(driver_clock),
      network(driver_network),
      options(core_options),
      random(seed),
      health(clock, network, options, map),
      map_cache(clock, network, options, map, health, random),
      read_hedge_delay(options.read_hedge_delay),
      write_hedge_delay(options.write_hedge_delay),
      list_limiter(options.list_request_interval * (options.list_request_burst - 1)),
      client_id_(std::max<uint64_t>(random.DrawBits(), 1)),
      timers_(options.timer_resolution, clock.now) {
  KASKADE_CHECK(options.chunk_size > 0 && options.chunk_size <= kMaxChunkSize && options.window_chunks > 0);
}

ClientContext::~ClientContext() {
  for (const std::shared_ptr<ClientOperation>& operation : slots_) {
    if (!operation) continue;
    operation->unlink();
    operation->DropCallbacks();
  }
}

void ClientContext::StartOperation(std::shared_ptr<ClientOperation> operation) {
  if (free_slots_.empty()) {
    KASKADE_CHECK(slots_.size() < (size_t{1} << kSlotBits));
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  ClientOperation& started = *operation;
  started.slot_ = free_slots_.back();
  free_slots_.pop_back();
  slots_[started.slot_] = std::move(operation);
  if (cancelled_) return;  // Poll fails it.
  if (started.GetAdmissionKind()) {
    started.ticket_ = admission_queue_.TryAdmit();
    if (!started.ticket_) admission_queue_.Push(slots_[started.slot_], started.deadline_);
  }
  if (started.ticket_) health.RecordRequest();
  AdvanceOperation(started);
}

void ClientContext::AdmitOperations() {
  // Queued operations have no timer, since the timer wheel would revisit each of them several times a second.
  while (const auto expired = admission_queue_.PopExpired()) {
    if (!(*expired)->IsRunning()) continue;
    (*expired)->Fail(map_cache.HasMap() ? Status(StatusCode::kUnavailable, kOverloadMessage)
                                        : map_cache.GetBootstrapStatus());
  }
  while (const auto admitted = admission_queue_.Pop()) {
    const auto& [operation, ticket] = *admitted;
    if (!operation->IsRunning()) {
      admission_queue_.Release(ticket, std::nullopt);
      continue;
    }
    KASKADE_COVER("client_admits_queued_request");
    operation->ticket_ = ticket;
    health.RecordRequest();
    AdvanceOperation(*operation);
  }
}

void ClientContext::StopOperation(ClientOperation& operation) {
  if (!operation.IsRunning()) return;
  operation.unlink();
  if (operation.ticket_) {
    admission_queue_.Release(*operation.ticket_,
                             clock.now < operation.deadline_ ? operation.GetAdmissionKind() : std::nullopt);
  }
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
  if (!operation.IsRunning() || cancelled_ || !operation.ticket_) return;
  operation.wake_time_ = kNever;
  if (map_cache.HasMap()) operation.Advance();
  if (!operation.IsRunning()) return;
  const TimePoint time = std::min(operation.wake_time_, operation.deadline_);
  if (!operation.is_linked() || time != operation.expiry_time) timers_.SetTimer(operation, time);
}

void ClientContext::ExpireOrAdvance(ClientOperation& operation) {
  if (clock.now < operation.deadline_) return AdvanceOperation(operation);
  if (!map_cache.HasMap()) return operation.Fail(map_cache.GetBootstrapStatus());
  operation.Fail(MakeError(StatusCode::kUnavailable, "timeout after {} ms", options.client.timeout.count()));
}

template <typename Visit>
void ClientContext::VisitOperations(Visit visit) {
  // NOLINTNEXTLINE(modernize-loop-convert): `visit` may grow `slots_`.
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (ClientOperation* operation = slots_[slot].get()) visit(*operation);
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
void ClientContext::DispatchReply(NodeId sender, Reply&& reply) {
  map_cache.LearnEpoch(sender, reply.header.map_epoch);
  ClientOperation* operation = FindOperation(reply.header.tag);
  if (operation == nullptr || cancelled_) return;
  operation->HandleReply(std::forward<Reply>(reply));
  AdvanceOperation(*operation);
}

void ClientContext::HandleMessage(PeerId sender, Message&& message) {
  if (auto* update = std::get_if<MapUpdate>(&message)) map_cache.HandleUpdate(sender, std::move(*update));
  if (sender.role != Role::kNode) return;
  const auto node = static_cast<NodeId>(sender.id);
  health.RecordMessage(node,
                       std::holds_alternative<PayloadReply>(message) || std::holds_alternative<StageReply>(message));
  if (std::holds_alternative<ReadReply>(message)) health.RecordReadReply(node);
  std::visit(
      [&]<typename Reply>(Reply& reply) {
        if constexpr (requires(ClientOperation& operation) { operation.HandleReply(std::move(reply)); }) {
          DispatchReply(node, std::move(reply));
        }
      },
      message);
  DestroyStoppedOperations();
}

void ClientContext::HandleDisconnect(PeerId peer, const Status& cause) {
  map_cache.HandleDisconnect(peer, cause);
  if (peer.role != Role::kNode) return;
  const auto node = static_cast<NodeId>(peer.id);
  health.RecordDisconnect(node);
  VisitOperations([&](ClientOperation& operation) {
    if (operation.HandleDisconnect(node)) AdvanceOperation(operation);
  });
}

TimePoint ClientContext::Poll() {
  if (cancelled_) {
    CancelAll();
    return kNever;
  }
  if (map_cache.TakeChanged()) {
    const Status bootstrap_status = map_cache.GetBootstrapStatus();
    VisitOperations([&](ClientOperation& operation) {
      if (bootstrap_status.code() == StatusCode::kPermissionDenied) return operation.Fail(bootstrap_status);
      AdvanceOperation(operation);
    });
  }
  timers_.FireTimers(clock.now, [this](Timer& timer) { ExpireOrAdvance(static_cast<ClientOperation&>(timer)); });
  for (const auto& task : std::exchange(deferred_tasks_, {})) task();
  AdmitOperations();
  DestroyStoppedOperations();
  const TimePoint next_time = std::min({map_cache.Poll(), timers_.GetNextTime(), admission_queue_.GetNextTime()});
  return deferred_tasks_.empty() ? next_time : clock.now;
}

void ClientContext::CancelAll() {
  cancelled_ = true;
  while (free_slots_.size() < slots_.size() || !deferred_tasks_.empty()) {
    VisitOperations([](ClientOperation& operation) { operation.Fail(MakeCancellation()); });
    for (const auto& task : std::exchange(deferred_tasks_, {})) task();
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
