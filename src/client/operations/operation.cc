#include "client/operations/operation.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "client/client_context.h"
#include "wire/pool_tag.h"

namespace kaskade {

constexpr uint64_t kGroupTagBit = uint64_t{1} << 63;

uint64_t ClientOperation::CreateTag() {
  constexpr uint64_t kMaxSerial = (uint64_t{1} << (kPoolTagShift - ClientContext::kSlotBits)) - 1;
  context_.last_tag_serial_ = (context_.last_tag_serial_ % kMaxSerial) + 1;
  return (context_.last_tag_serial_ << ClientContext::kSlotBits) | slot_;
}

uint64_t ClientOperation::MakeGroupTag(GroupId group) const {
  return kGroupTagBit | (uint64_t{group} << ClientContext::kSlotBits) | slot_;
}

std::optional<GroupId> ClientOperation::ParseGroupTag(uint64_t tag) {
  if ((tag & kGroupTagBit) == 0) return std::nullopt;
  return static_cast<GroupId>(tag >> ClientContext::kSlotBits);
}

bool ClientOperation::IsDue(TimePoint time) {
  if (time <= context_.clock.now) return true;
  wake_time_ = std::min(wake_time_, time);
  return false;
}

bool ClientOperation::TrySend(TimePoint& next_send_time) {
  const RowVersion row_version = context_.map.groups[GetGroup()].version;
  if (std::exchange(sent_row_version_, row_version) != row_version) context_.admission_.ResetSendTime(*this);
  if (context_.admission_.TrySend(*this)) return true;
  KASKADE_COVER("client_defers_repeated_request");
  next_send_time = context_.ComputeResendTime(1);
  IsDue(next_send_time);
  return false;
}

bool ClientOperation::TryHedge(TimePoint start_time, NodeId node) {
  return context_.clock.now - start_time >= context_.options.resend_interval ||
         context_.health.IsIsolatedSuspect(node) || context_.admission_.TryHedge(*this);
}

void ClientOperation::RefreshMapIfStuck(TimePoint progress_time) {
  const Duration interval = context_.options.map_refresh_interval;
  if (!IsDue(progress_time + interval)) return;
  context_.map_cache.RequestRefresh();
  IsDue(context_.clock.now + interval);
}

void ClientOperation::ExtendScopeDeadline() {
  if (scope_) scope_->RecordDeadlineExtension();
}

void ClientOperation::Stop() { context_.StopOperation(*this); }

bool ClientOperation::IsBeingServed() const { return IsSubmitted() && !context_.admission_.IsStalled(*this); }

bool ClientOperation::IsVoterAnswering(Member voter, const GroupRow& row) const {
  return context_.map_cache.IsReachable(voter, row) &&
         (!context_.health.IsSuspect(voter.node) ||
          context_.clock.now < context_.health.GetLastMessageTime(voter.node) + kMaxSilence);
}

void ClientOperation::Cancel(const Status& cause) {
  const CancellationScope::Activation activation(scope_.get());
  Fail(cause);
}

}  // namespace kaskade
