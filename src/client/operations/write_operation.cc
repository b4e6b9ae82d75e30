#include "client/operations/write_operation.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "base/status.h"
#include "wire/batch_rules.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

// The last voter gets the write this many hedge delays after the first successor.
constexpr int kSecondHedgeFactor = 3;
// Nodes hold a write for up to a second, so its reply is expected within this many resend intervals.
constexpr int kHoldTimeoutFactor = 4;
// Fewer unacknowledged bytes on a bulk connection, such as those of size queries, do not delay a write.
constexpr size_t kMinBacklogSize = 4096;

// Returns the stores that may take part in `row`, possibly with repetitions.
std::vector<Member> ListMemberStores(const ClusterMap& map, const GroupRow& row) {
  std::vector<Member> members;
  members.reserve(2 * kReplicaCount);
  members.insert(members.end(), row.voters.begin(), row.voters.end());
  members.insert(members.end(), row.past_members.begin(), row.past_members.end());
  for (const NodeId target : row.targets) members.push_back(map.GetMember(target));
  if (row.stand_in != kNoNode) members.push_back(map.GetMember(row.stand_in));
  return members;
}

Status CheckBatchSupport(const ClusterMap& map, const WriteRequest& request) {
  if (map.HasVersion(ClusterVersion::kUpgradedClients)) {
    const char* violation = FindReservedNameViolation(request);
    return violation == nullptr ? Status() : Status(StatusCode::kInvalidArgument, violation);
  }
  // An operator must be able to delete the keys with these prefixes that release 0.2.0 has written.
  if (!request.batch && (request.kind == EntryKind::kDelete || !UsesReservedNames(request))) return {};
  return {StatusCode::kInvalidArgument,
          "batches, routed keys and garbage keys need cluster version 3; run `kaskade finish-upgrade`"};
}

bool MayUseTimeFloor(const WriteRequest& request) {
  return request.kind == EntryKind::kDelete || request.batch ||
         request.metadata.find(kMonotonicTimeMetadataName) != std::string::npos;
}

}  // namespace

WriteOperation::WriteOperation(ClientContext& context, TimePoint deadline, WriteRequest&& request,
                               Callback<Result<Version>>&& done)
    : ClientOperation(context, deadline), request_(std::move(request)), done_(std::move(done)) {}

void WriteOperation::Advance() {
  if (term_ == 0) {
    if (const Status status = CheckBatchSupport(context_.map, request_); !status.ok()) {
      Stop();
      return context_.DeferCallback(std::move(done_), status);  // The caller may be StartOperation.
    }
    request_.header.group = context_.map.GetGroupOfKey(request_.key);
    request_.issued_unix_us = context_.group_clocks.GetUnixMicroseconds(request_.header.group);
    if (MayUseTimeFloor(request_) && context_.map.HasVersion(ClusterVersion::kServersAfter030))
      request_.client_unix_us = context_.clock.unix_us;
    start_time_ = context_.clock.now;
  }
  if (!request_.blob_holders.empty()) ExtendDeadlineBehindChunks();
  if (stale_deadline_ != kNever && !ResolveStaleTimestamp()) return;
  if (IsDue(refusal_deadline_)) {
    // An attempt in flight is awaited, since its reply decides between "not applied" and an unknown outcome.
    const TimePoint reply_deadline = refusal_deadline_ + kHoldTimeoutFactor * context_.options.resend_interval;
    if (!unanswered_attempts_.empty() && !IsDue(reply_deadline)) return;
    // An early failure for lack of space or of the payload is useful only if it can say "not applied". After a lost
    // attempt, the group settles that. A holder of the payload that is down is awaited, since it may return.
    const bool lacks_space = refusal_->code() == StatusCode::kNoSpace;
    if (!MayHaveEffect() || (!lacks_space && refusal_->code() != StatusCode::kUnavailable)) return Fail(*refusal_);
    // An older group would take a staged put's blob for lost, and not wait for all members (rule X).
    if (lacks_space ? request_.payload || context_.map.HasVersion(ClusterVersion::kServersAfter030)
                    : !std::exchange(was_holder_down_, false) && !KASKADE_PLANTED_BUG("client_retries_lost_blob")) {
      KASKADE_COVER("client_abandons_write");
      is_abandoned_ = true;
      abandon_cause_ = *refusal_;
    }
    refusal_deadline_ = kNever;
  }
  const GroupRow& row = GetRow();
  if (term_ != row.term) StartTerm();
  if (context_.map_cache.IsReachable(row.primary, row)) SendAttemptIfDue(row.primary.node, false);
  UpdateHedgeCount();
  size_t remaining_count = hedge_count_;
  for (const Member& voter : row.voters) {
    if (remaining_count == 0) break;
    // A voter that is marked down would probably not answer, which leaves a refused write with an unknown outcome.
    if (voter == row.primary || !context_.map_cache.MayBeUp(voter, row)) continue;
    SendAttemptIfDue(voter.node, true);
    if (!context_.health.IsSuspect(voter.node)) --remaining_count;
  }
  RefreshMapIfStuck(start_time_);
}

// On a slow link the last step of an upload may wait behind repeated chunks that are still on their way. That
// ends once no voter's connection has a moving backlog: later bytes are behind the write, whoever sends them.
void WriteOperation::ExtendDeadlineBehindChunks() {
  const Duration interval = context_.options.resend_interval;
  if (has_link_drained_ || !IsDue(start_time_ + interval)) return;
  TimePoint send_time = TimePoint::min();
  for (const Member& voter : GetRow().voters) {
    const BulkProgress progress = context_.health.GetLinkProgress(voter.node, start_time_);
    if (progress.unacknowledged_size >= kMinBacklogSize) send_time = std::max(send_time, progress.send_time);
  }
  has_link_drained_ = send_time < context_.clock.now - (kHoldTimeoutFactor * interval);
  if (has_link_drained_ || context_.map_cache.LacksQuorum(GetRow()) || IsGroupNotServing()) return;
  deadline_ = std::max(deadline_, send_time + context_.options.client.timeout);
}

void WriteOperation::RecordCopyProgress() {
  copy_progress_time_ = context_.clock.now;
  deadline_ = std::max(deadline_, context_.ComputeDeadline());
  // The primary reports the blob as missing also if the voters' requests for one chunk were only late.
  if (refusal_ && refusal_->code() == StatusCode::kUnavailable && !is_abandoned_) {
    refusal_.reset();
    refusal_deadline_ = kNever;
  }
}

// On a slow link the commit of a blob outlasts its lease, which stalls its lane although the group is available. So it
// also counts as being served while two voters answer chunks, as its upload did. A voter that lacks the blob must show
// progress of its own copy, since it may answer size queries and other chunks although that copy never completes.
bool WriteOperation::IsBeingServed() const {
  if (ClientOperation::IsBeingServed()) return true;
  if (term_ == 0 || request_.blob_holders.empty() || IsGroupNotServing()) return false;
  const Duration timeout = kMaxSilence + (kHoldTimeoutFactor * context_.options.resend_interval);
  const auto is_serving = [&](Member voter) {
    const TimePoint deadline = Contains(request_.blob_holders, voter.node)
                                   ? context_.health.ComputeTransferDeadline(voter.node, start_time_, timeout)
                                   : std::max(start_time_, copy_progress_time_) + timeout;
    return IsVoterAnswering(voter, GetRow()) && context_.clock.now < deadline;
  };
  return std::ranges::count_if(GetRow().voters, is_serving) >= 2;
}

bool WriteOperation::IsGroupNotServing() const {
  const Duration reply_timeout = kHoldTimeoutFactor * context_.options.resend_interval;
  return context_.clock.now < not_serving_time_ + context_.options.max_backoff + kMaxSilence + reply_timeout;
}

void WriteOperation::StartTerm() {
  term_ = GetRow().term;
  not_serving_time_ = TimePoint::min();
  refusal_.reset();
  refusal_deadline_ = kNever;
  hedge_count_ = 0;
  context_.WatchNode(*this, GetRow().primary.node);
  hedge_time_ = context_.clock.now + context_.write_hedge_delay.GetDelay();
  for (Target& target : targets_) {
    // A new primary runs the write that it holds. Every other attempt is as good as answered.
    if (target.tag != 0 && target.held && target.node == GetRow().primary.node) continue;
    target = {.node = target.node};
  }
}

// Returns whether the write goes on.
bool WriteOperation::ResolveStaleTimestamp() {
  if (!MayHaveEffect()) {
    KASKADE_COVER("client_refreshes_stale_timestamp");
    request_.issued_unix_us = context_.group_clocks.GetUnixMicroseconds(request_.header.group);
    stale_deadline_ = kNever;
    return true;
  }
  if (unanswered_attempts_.empty() || IsDue(stale_deadline_)) {
    KASKADE_COVER("client_outlives_duplicate_window");
    Fail({StatusCode::kUnavailable, "the write is too old for the group to detect a duplicate"});
  }
  return false;
}

void WriteOperation::UpdateHedgeCount() {
  const GroupRow& row = GetRow();
  const NodeId primary = row.primary.node;
  const Duration delay = context_.write_hedge_delay.GetDelay();
  const Target& target = GetTarget(primary);
  const bool is_overdue = target.tag != 0 && context_.clock.now >= hedge_time_;
  if (is_overdue) context_.health.RecordOverdue(primary, target.send_time);
  if (target.tag != 0) IsDue(context_.health.CheckWaitingWrite(primary, target.send_time, delay));
  context_.health.CheckSuspect(primary, row);
  const bool has_failed = IsDue(context_.health.GetFailureTime(primary)) || target.is_unbooted ||
                          !context_.map_cache.IsReachable(row.primary, row);
  if (has_failed) context_.health.RequestTakeover(row);
  if (hedge_count_ == kReplicaCount - 1 || !((has_failed && hedge_count_ == 0) || IsDue(hedge_time_))) return;
  if ((is_overdue || has_failed) && TryHedge(start_time_, primary)) {
    KASKADE_COVER("client_hedges_write");
    // A primary may answer this client but not its voters.
    context_.health.RequestTakeover(row);
    ++hedge_count_;
    hedge_time_ = context_.clock.now + kSecondHedgeFactor * delay;
  } else if (context_.clock.now >= hedge_time_) {
    hedge_time_ = context_.clock.now + delay;
  }
  IsDue(hedge_time_);
}

WriteOperation::Target& WriteOperation::GetTarget(NodeId node) {
  const auto target = std::ranges::find(targets_, node, &Target::node);
  return target != targets_.end() ? *target : targets_.emplace_back(Target{.node = node});
}

void WriteOperation::SendAttemptIfDue(NodeId node, bool hold) {
  Target& target = GetTarget(node);
  if (!IsDue(target.next_send_time) || !TrySend(target.next_send_time)) return;
  const NodeId receiver = hold ? node : context_.health.ChooseRouteToPrimary(GetRow(), target.attempt_count);
  if (target.attempt_count > 0 && context_.network.IsCongested(MakeNodePeer(receiver))) {
    target.next_send_time = context_.ComputeRetryTime(target.attempt_count++);
    IsDue(target.next_send_time);
    return;
  }
  if (KASKADE_PLANTED_BUG("client_retries_with_new_request_id") && MayHaveEffect() && request_.payload) {
    request_.request = context_.CreateRequestId();
  }
  target.next_send_time = context_.ComputeResendTime(target.tag != 0 ? target.attempt_count : 0);
  if (hold) target.next_send_time += (kHoldTimeoutFactor - 1) * context_.options.resend_interval;
  IsDue(target.next_send_time);
  target.tag = CreateTag();
  target.held = hold;
  target.term = term_;
  target.send_time = context_.clock.now;
  ++target.attempt_count;
  RecordPossibleHolders();
  unanswered_attempts_.push_back({.tag = target.tag, .node = node});

  const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - context_.clock.now);
  request_.header.tag = target.tag;
  request_.header.row_version = GetRow().version;
  request_.hold = hold;
  request_.abandon = is_abandoned_ && IsRefusalFinal();
  request_.lacks_space.reset();
  if (request_.abandon && !request_.payload && abandon_cause_.code() == StatusCode::kNoSpace)
    request_.lacks_space = true;
  request_.timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(remaining.count(), 1, UINT32_MAX));
  if (receiver != node) return context_.network.Send(MakeNodePeer(receiver), RelayRequest{node, request_});
  context_.network.Send(MakeNodePeer(node), request_);
  if (!hold) context_.health.RecordWriteRequest(node, context_.write_hedge_delay.GetDelay());
}

void WriteOperation::RecordPossibleHolders() {
  if (!MayHaveEffect()) possible_holders_.clear();
  for (const Member member : ListMemberStores(context_.map, GetRow())) {
    if (!Contains(possible_holders_, member)) possible_holders_.push_back(member);
  }
}

// Rule X may commit a put from any log that has an attempt and lacks the refusal, unless its blob is lost. A primary
// waits until the members of its row have the refusal.
bool WriteOperation::IsRefusalFinal() const {
  if (!request_.payload && abandon_cause_.code() != StatusCode::kNoSpace) return true;
  const std::vector<Member> members = ListMemberStores(context_.map, GetRow());
  return std::ranges::all_of(possible_holders_, [&](Member holder) { return Contains(members, holder); });
}

void WriteOperation::HandleReply(WriteReply&& reply) {
  const auto attempt = std::ranges::find(unanswered_attempts_, reply.header.tag, &Attempt::tag);
  if (attempt == unanswered_attempts_.end()) return;
  Target& target = GetTarget(attempt->node);
  unanswered_attempts_.erase(attempt);
  if (reply.header.row) context_.map_cache.LearnRow(request_.header.group, *reply.header.row);
  const bool is_latest = target.tag == reply.header.tag;
  if (reply.header.code == ReplyCode::kOk) {
    if (is_latest && !target.held) context_.write_hedge_delay.AddSample(context_.clock.now - target.send_time);
    if (reply.result == StatusCode::kUnavailable && !IsRefusalFinal()) return Fail(abandon_cause_);
    return Finish(reply);
  }
  if (is_latest) {
    target.tag = 0;
    // Before its boot a node answers pings, but serves no group and names no epoch or row. Without monitors that lasts.
    target.is_unbooted = reply.header.code == ReplyCode::kNotServing && reply.header.map_epoch == 0;
    target.next_send_time =
        target.term != GetRow().term ? TimePoint::min() : context_.ComputeRetryTime(target.attempt_count - 1);
  }
  HandleRefusal(reply, target.node);
}

void WriteOperation::HandleRefusal(const WriteReply& reply, NodeId node) {
  const TimePoint now = context_.clock.now;
  Duration retry_period = context_.options.refusal_timeout;
  switch (reply.header.code) {
    case ReplyCode::kNotServing:
      if (node == GetRow().primary.node) not_serving_time_ = now;
      return;
    case ReplyCode::kOverloaded:
    case ReplyCode::kSplit:
      return;
    case ReplyCode::kStaleRequest:
      context_.group_clocks.SetUnixMicroseconds(request_.header.group, reply.suggested_unix_us);
      stale_deadline_ = std::min(stale_deadline_, now + kHoldTimeoutFactor * context_.options.resend_interval);
      return;
    case ReplyCode::kNoSpace:
      refusal_ = MakeError(StatusCode::kNoSpace, "too few voters have disk space");
      break;
    case ReplyCode::kPayloadMissing:
      refusal_ = MakeError(StatusCode::kUnavailable, "no voter holds the uploaded payload");
      for (const NodeId holder : request_.blob_holders) was_holder_down_ |= !context_.map.GetNode(holder).up;
      break;
    case ReplyCode::kBadChecksum:
      refusal_ = MakeError(StatusCode::kCorrupted, "the payload failed its checksum at node {}", node);
      break;
    case ReplyCode::kDenied:
      refusal_ = MakeKeyAccessError();
      retry_period = {};
      break;
    case ReplyCode::kInvalid:
      refusal_ = MakeError(StatusCode::kInvalidArgument, "node {} refused the write as invalid", node);
      retry_period = {};
      break;
    default:  // kInterrupted, or a code whose meaning this client does not know.
      KASKADE_COVER("client_write_is_interrupted");
      interrupted_ = true;
      return;
  }
  refusal_deadline_ = std::min(refusal_deadline_, now + retry_period);
}

bool WriteOperation::HandleDisconnect(NodeId node) {
  const auto target = std::ranges::find(targets_, node, &Target::node);
  if (target == targets_.end() || target->tag == 0) return false;
  target->tag = 0;
  target->next_send_time = context_.ComputeRetryTime(target->attempt_count);
  return true;
}

void WriteOperation::Finish(const WriteReply& reply) {
  // The record of an expiry has no timestamp, so once the group forgets it, it would run a delayed attempt.
  if (reply.result == StatusCode::kCancelled && !KASKADE_PLANTED_BUG("client_trusts_blob_expiry")) {
    return Fail({StatusCode::kUnavailable, "the uploaded payload expired before the write"});
  }
  Stop();
  if (const std::optional<uint8_t> index = ParseFailedCondition(reply.result)) {
    return done_(
        Status(StatusCode::kConditionFailed, fmt::format("condition {} of the batch does not hold", *index), index));
  }
  switch (reply.result) {
    case StatusCode::kOk:
      return done_(reply.position);
    case StatusCode::kNotFound:
      return done_(Status(reply.result, "no such key"));
    case StatusCode::kUnavailable:
      return done_(MakeError(abandon_cause_.code(), "write in group {}: {}; not applied", request_.header.group,
                             abandon_cause_.message()));
    case StatusCode::kOutcomeUnknown:
      return done_(MakeError(reply.result, "write in group {}: disks that held it were lost; it may have been applied",
                             request_.header.group));
    default:
      return done_(Status(reply.result, DescribeStatusCode(reply.result)));
  }
}

void WriteOperation::Fail(const Status& cause) {
  Stop();
  if (term_ == 0) return done_(cause);
  const bool is_unknown = MayHaveEffect();
  const Status& reason = refusal_ && cause.code() == StatusCode::kUnavailable ? *refusal_ : cause;
  done_(MakeError(is_unknown ? StatusCode::kOutcomeUnknown : reason.code(), "write in group {}: {}; {}",
                  request_.header.group, reason.message(), is_unknown ? "it may have been applied" : "not applied"));
}

}  // namespace kaskade
