// How an UploadOperation gets each chunk to its holders (journal/upload-forwarding.md). Holders forward in the order of
// `holders_`. A holder gets all chunks over one path, and so in order; a new path starts at its staged size.

#include <algorithm>

#include "base/instrumentation.h"
#include "client/operations/upload_operation.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

// A holder that another node does not reach is served by the client for this many lag timeouts.
constexpr int kDirectFactor = 8;

using enum NodeHealth::UploadSpeed;

}  // namespace

bool UploadOperation::AcceptsForwarding(NodeId node) const {
  return context_.options.forwards_uploads && context_.network.IsConnected(MakeNodePeer(node));
}

// A node answers a forwarded chunk on the client's own connection.
bool UploadOperation::NeedsConnection(const Holder& holder) const {
  return context_.options.forwards_uploads && !AcceptsForwarding(holder.member.node);
}

bool UploadOperation::HasChunksInFlight(const Holder& holder) {
  return !holder.complete && holder.tag != 0 && (holder.sent_size > holder.staged_size || holder.final_tag != 0);
}

bool UploadOperation::IsWaitingForForwarder(const Holder& holder) const {
  if (holder.path.empty()) return false;
  return std::ranges::any_of(holders_, [&](const Holder& other) {
    return other.member.node == holder.path.back() && !other.complete && other.staged_size <= holder.staged_size;
  });
}

void UploadOperation::SendDirectly(Holder& holder) {
  KASKADE_COVER("client_upload_sends_directly");
  holder.direct_size = chunked_size_;
  holder.direct_end_time = context_.clock.now + kDirectFactor * GetLagTimeout();
}

void UploadOperation::PingHolders() {
  TimePoint wait_time = kNever;
  for (const Holder& holder : holders_) {
    if (!holder.path.empty() && HasChunksInFlight(holder)) wait_time = std::min(wait_time, holder.wait_time);
  }
  if (wait_time == kNever || !IsPingDue(wait_time)) return;
  for (const Holder& holder : holders_) PingNode(holder.member.node);
}

// On a slow link one connection can starve the others, also with the chunks of an earlier path.
TimePoint UploadOperation::GetSendProgressTime(TimePoint wait_time) const {
  TimePoint time = TimePoint::min();
  for (const Holder& holder : holders_) {
    time = std::max(time, context_.health.GetLinkProgress(holder.member.node, wait_time).send_time);
  }
  return time;
}

// Leaving a forwarder costs the chunks that are in flight behind it.
bool UploadOperation::ShouldBypass(const Holder& forwarder) {
  const NodeId node = forwarder.member.node;
  const Holder* slowest = nullptr;
  bool has_responsive_receiver = false;
  bool has_fast_receiver = false;
  for (const Holder& holder : holders_) {
    if (!Contains(holder.path, node) || !HasChunksInFlight(holder)) continue;
    if (slowest == nullptr || holder.staged_size < slowest->staged_size) slowest = &holder;
    has_responsive_receiver |= IsResponsive(holder.member.node);
    has_fast_receiver |=
        IsResponsive(holder.member.node) && context_.health.GetUploadSpeed(holder.member.node) == kFast;
  }
  if (slowest == nullptr || KASKADE_PLANTED_BUG("client_keeps_silent_forwarder")) return false;
  // On saturated links each node in turn seems to be the slow one, and each bypass would add to their queues.
  if (slowest->staged_size < bypassed_size_ && IsVoterAnswering(forwarder.member, GetRow())) return false;
  if (HasChunksInFlight(forwarder) && !IsWaitingForForwarder(forwarder) &&
      IsDue(context_.health.ComputeTransferDeadline(node, forwarder.wait_time, GetLagTimeout()))) {
    context_.health.RecordUploadSpeed(node, kSlow);
    if (has_fast_receiver) return true;
  }
  // A ping is also late while its node's link carries a chunk.
  const Duration chunk_delay = context_.chunk_delay.GetDelay() * chunk_size_ / context_.options.chunk_size;
  const bool has_failed = HasNodeFailed(node) && IsDue(slowest->wait_time + chunk_delay);
  const bool is_overdue =
      IsDue(context_.health.ComputeTransferDeadline(node, slowest->wait_time, GetLagTimeout())) && !IsResponsive(node);
  if (!has_responsive_receiver) return false;
  const bool is_stalled = is_overdue && !IsLinkMoving(GetSendProgressTime(slowest->wait_time), GetLagTimeout());
  if (!is_stalled && !((is_overdue || has_failed) &&
                       context_.transfer_resend_budget.TrySpend(slowest->sent_size - slowest->staged_size))) {
    return false;
  }
  KASKADE_COVER("client_upload_bypasses_forwarder");
  context_.health.RecordUploadSpeed(node, kSlow);
  return true;
}

void UploadOperation::OrderHolders() {
  const bool is_free = std::ranges::none_of(holders_, HasChunksInFlight);
  const uint64_t previous_rank = last_rank_;
  for (Holder& holder : holders_) {
    const NodeId node = holder.member.node;
    if (is_free ? context_.health.CheckSuspect(node, GetRow()) || context_.map.GetNode(node).full ||
                      context_.health.GetUploadSpeed(node) == kSlow
                : ShouldBypass(holder)) {
      holder.rank = ++last_rank_;
    }
  }
  if (!is_free && last_rank_ != previous_rank) bypassed_size_ = chunked_size_;
  const auto get_order = [&](const Holder& holder) {
    return std::pair(!AcceptsForwarding(holder.member.node) || !context_.map_cache.IsReachable(holder.member, GetRow()),
                     holder.rank);
  };
  if (!std::ranges::is_sorted(holders_, {}, get_order)) std::ranges::stable_sort(holders_, {}, get_order);
}

// The client cannot see the links between nodes. They may be as slow as the first hop.
Duration UploadOperation::GetHopTimeout() const { return std::max(GetLagTimeout(), 2 * first_hop_time_); }

void UploadOperation::PlanPaths() {
  if (!context_.options.forwards_uploads) return;
  OrderHolders();
  const Duration hop_timeout = GetHopTimeout();
  Path path;
  for (Holder& holder : holders_) {
    const NodeId node = holder.member.node;
    if (!holder.path.empty() && HasChunksInFlight(holder) && !IsWaitingForForwarder(holder) &&
        !context_.health.IsSuspect(node) &&
        IsDue(IsOvertaken(holder) ? holder.wait_time + hop_timeout
                                  : context_.health.ComputeTransferDeadline(node, holder.wait_time, hop_timeout))) {
      SendDirectly(holder);
    }
    // A return to the path repeats the chunks in flight, so those that were repeated for leaving it must have arrived.
    const bool is_direct = context_.clock.now < holder.direct_end_time || holder.staged_size < holder.direct_size;
    if (!AcceptsForwarding(node) || is_direct) path.clear();
    if (holder.path != path) {
      // The tags stay, because the chunks on the old path may still arrive.
      holder.has_repeated_chunks |= HasChunksInFlight(holder);
      holder.path = path;
      holder.ResetBarrier();
      if (!KASKADE_PLANTED_BUG("client_keeps_offset_on_new_path")) holder.sent_size = GetResumeOffset(holder);
    }
    if (AcceptsForwarding(node) && (path.empty() || !is_star_)) path.push_back(node);
  }
}

// The start of a chunk, and of the last one at the latest.
uint64_t UploadOperation::GetResumeOffset(const Holder& holder) const {
  return std::min(holder.staged_size, digest_.size - 1) / chunk_size_ * chunk_size_;
}

// Returns whether the first chunks should wait, since a holder that connects later would need them again.
bool UploadOperation::ConnectToHolders() {
  bool should_wait = false;
  for (Holder& holder : holders_) {
    if (IsIdle(holder) || !NeedsConnection(holder)) continue;
    if (IsDue(holder.next_send_time)) {
      SendSizeQuery(holder);
      holder.next_send_time = context_.ComputeResendTime(0);
      IsDue(holder.next_send_time);
    }
    should_wait |= holder.failure_count == 0 && !context_.health.IsSuspect(holder.member.node) &&
                   !IsDue(holder.progress_time + context_.read_hedge_delay.GetDelay());
  }
  return should_wait && std::ranges::none_of(holders_, &Holder::tag);
}

// Otherwise the bytes that move are those of later uploads.
bool UploadOperation::HasUnacknowledgedBytes(const Holder& holder) const {
  const NodeId node = holder.member.node;
  return !leases_.empty() && context_.network.GetBulkProgress(MakeNodePeer(node)).unacknowledged_size >
                                 GetScheduler().GetLaterSize(*leases_.back().lease, node);
}

bool UploadOperation::IsOverdue(const Holder& holder) {
  const NodeId node = holder.member.node;
  Duration timeout = context_.options.resend_interval * (2 << std::min(holder.failure_count, 2U));
  if (holder.has_passed_barrier) timeout = GetLagTimeout();
  if (!holder.path.empty()) timeout = std::max(timeout, GetHopTimeout());
  if (!HasChunksInFlight(holder) || IsWaitingForForwarder(holder) ||
      !IsDue(context_.health.ComputeTransferDeadline(node, holder.wait_time, timeout))) {
    return false;
  }
  if (!IsLinkMoving(GetSendProgressTime(holder.wait_time), timeout)) return true;
  // Repetitions move too, also to a node that never answers.
  if (holder.failure_count == 0 && HasUnacknowledgedBytes(holder)) ExtendDeadline();
  return false;
}

// Buffers hide a slow link, so overdue chunks may still be on their way. The size query of a blob that does not exist
// follows them on their connection, and its reply waits for no disk.
void UploadOperation::SendBarrier(Holder& holder) {
  KASKADE_COVER("client_upload_sends_barrier");
  if (holder.barrier_tag == 0) holder.barrier_tag = CreateTag();
  ++holder.failure_count;
  holder.wait_time = context_.clock.now;
  context_.network.Send(MakeNodePeer(holder.member.node),
                        MakeSizeQuery(MakeHeader(holder.barrier_tag), context_.CreateRequestId()));
}

void UploadOperation::SendChunks() {
  if (chunked_size_ == 0) return;
  for (Holder& holder : holders_) {
    if (IsOverdue(holder)) holder.has_passed_barrier ? RepeatChunks(holder) : SendBarrier(holder);
    holder.sent_size = std::max(holder.tag == 0 ? 0 : holder.sent_size, GetResumeOffset(holder));
  }
  PingHolders();
  if (ConnectToHolders()) return;
  PlanPaths();
  for (auto first = holders_.begin(); first != holders_.end();) {
    const auto end = std::find_if(first + 1, holders_.end(), [](const Holder& holder) { return holder.path.empty(); });
    while (!NeedsConnection(*first) && SendNextChunk({&*first, static_cast<size_t>(end - first)})) {
    }
    first = end;
  }
  for (const Holder& holder : holders_) IsOverdue(holder);  // Sets the timer.
}

bool UploadOperation::SendNextChunk(std::span<Holder> route) {
  uint64_t offset = chunked_size_;
  for (const Holder& holder : route) {
    if (!IsIdle(holder) && holder.sent_size < offset && IsDue(holder.next_send_time)) offset = holder.sent_size;
  }
  if (offset == chunked_size_) return false;
  const Chunk& chunk = window_[(offset - window_offset_) / chunk_size_];
  ForwardedStageRequest request{.stage = {.blob = blob_, .offset = offset, .chunk = chunk}, .is_star = is_star_};
  if (request_ && offset + chunk.size() == digest_.size) request.stage.digest = digest_;
  for (Holder& holder : route) {
    const bool is_receiver = !IsIdle(holder) && holder.sent_size == offset;
    const uint64_t tag = is_receiver ? RecordSentChunk(holder, request.stage) : 0;
    if (holder.path.empty()) {
      request.stage.header = MakeHeader(tag);
    } else if (is_receiver || !is_star_) {
      request.hops.push_back({holder.member.node, tag});
    }
  }
  while (!request.hops.empty() && request.hops.back().tag == 0) request.hops.pop_back();
  context_.network.Send(MakeNodePeer(route.front().member.node),
                        request.hops.empty() ? Message(std::move(request.stage)) : Message(std::move(request)));
  return true;
}

uint64_t UploadOperation::RecordSentChunk(Holder& holder, const StageRequest& request) {
  if (holder.sent_size <= holder.staged_size) holder.wait_time = context_.clock.now;
  holder.sent_size += request.chunk.size();
  holder.query_tag = 0;
  holder.next_send_time = TimePoint::min();
  if (holder.tag == 0) holder.tag = CreateTag();
  if (request.digest && holder.final_tag == 0) holder.final_tag = CreateTag();
  return request.digest ? holder.final_tag : holder.tag;
}

void UploadOperation::Rewind(Holder& holder) {
  holder.tag = holder.final_tag = 0;
  RepeatChunks(holder);
}

void UploadOperation::RepeatChunks(Holder& holder) {
  KASKADE_COVER("client_upload_rewinds");
  holder.sent_size = GetResumeOffset(holder);
  holder.has_repeated_chunks = true;
  holder.ResetBarrier();
  holder.wait_time = context_.clock.now;
  holder.rank = ++last_rank_;
  holder.next_send_time = context_.ComputeRetryTime(holder.failure_count++);
}

}  // namespace kaskade
