#include "client/operation.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "client/client_context.h"

namespace kaskade {

uint64_t ClientOperation::CreateTag() { return (++context_.last_tag_serial_ << ClientContext::kSlotBits) | slot_; }

bool ClientOperation::IsDue(TimePoint time) {
  if (time <= context_.clock.now) return true;
  wake_time_ = std::min(wake_time_, time);
  return false;
}

bool ClientOperation::TryRepeat(TimePoint start_time, TimePoint& next_send_time) {
  const TimePoint now = context_.clock.now;
  if (now - start_time < context_.options.resend_interval || !context_.admission_queue_.IsCongested()) return true;
  if (context_.repeat_limiter_.TryAdmit(now, context_.options.congested_repeat_interval)) {
    // The wait for the limiter is no latency of the cluster. Counting it would prolong the congestion that caused it.
    if (ticket_) ticket_->start_time = now;
    return true;
  }
  KASKADE_COVER("client_defers_repeated_request");
  next_send_time = context_.ComputeResendTime(1);
  IsDue(next_send_time);
  return false;
}

bool ClientOperation::TryHedge(TimePoint start_time, NodeId node) {
  return context_.clock.now - start_time >= context_.options.resend_interval || context_.health.TryHedge(node);
}

void ClientOperation::RefreshMapIfStuck(TimePoint progress_time) {
  const Duration interval = context_.options.map_refresh_interval;
  if (!IsDue(progress_time + interval)) return;
  context_.map_cache.RequestRefresh();
  IsDue(context_.clock.now + interval);
}

void ClientOperation::Stop() { context_.StopOperation(*this); }

}  // namespace kaskade
