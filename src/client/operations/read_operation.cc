#include "client/operations/read_operation.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/pair_read.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr uint32_t kRepliesPerBackoffStep = 6;
constexpr uint8_t kMaxPendingReplies = 5;
constexpr Duration kPrimaryOnlyTimeout = 1s;  // Longer than a failover.

}  // namespace

ReadOperation::ReadOperation(ClientContext& context, TimePoint deadline, std::string key, ByteRange range,
                             bool may_omit_blob)
    : ClientOperation(context, deadline), key_(std::move(key)), range_(range), may_omit_blob_(may_omit_blob) {}

void ReadOperation::Advance() {
  if (row_version_ == 0) {
    group_ = context_.map.GetGroupOfKey(key_);
    if (KASKADE_PLANTED_BUG("old_client_gets_split_map"))
      group_ = context_.map.groups.GetIds()[((GetKeyHash(key_) >> 32) * context_.map.groups.GetCount()) >> 32];
    start_time_ = context_.clock.now;
    if (may_omit_blob_) range_.length = context_.LimitReadLength(range_.length, GetRow());
    UpdateVoters();
    SendFirstRequests();
  } else if (row_version_ != GetRow().version) {
    UpdateVoters();
    escalated_ = true;
  }
  escalated_ = escalated_ || ShouldEscalate();
  if (escalated_) SendEscalatedRequests();
  RefreshMapIfStuck(start_time_);
}

void ReadOperation::UpdateVoters() {
  const GroupRow& row = GetRow();
  row_version_ = row.version;
  voters_.erase(std::remove_if(voters_.begin(), voters_.end(),
                               [&](const Voter& voter) { return !Contains(row.voters, voter.member); }),
                voters_.end());
  for (Voter& voter : voters_) {
    if (voter.reply && voter.reply->header.row_version != row.version) voter.reply.reset();
    if (voter.tag == 0) voter.next_send_time = TimePoint::min();
    voter.request_count = std::min(voter.request_count, 1U);
  }
  for (const Member& member : row.voters) {
    if (std::ranges::find(voters_, member, &Voter::member) == voters_.end()) voters_.emplace_back(member);
  }
}

bool ReadOperation::IsHealthy(const Voter& voter) {
  return context_.map_cache.IsReachable(voter.member, GetRow()) &&
         !context_.health.CheckSuspect(voter.member.node, GetRow());
}

// The nodes of a hot key that is being written cannot shed its load, so the reads of their other groups go around them
// (journal/hot-keys.md).
void ReadOperation::RemoveBusyVoter(VoterList& candidates) const {
  if (candidates.size() < kReplicaCount) return;
  for (auto voter = candidates.begin(); voter != candidates.end(); ++voter) {
    if (!context_.health.IsRecovering((*voter)->member.node) || (*voter)->member == GetRow().primary) continue;
    KASKADE_COVER("client_avoids_recovering_voter");
    candidates.erase(voter);
    return;
  }
  const auto get_count = [&](const Voter* voter) { return context_.health.GetPendingReadCount(voter->member.node); };
  const auto busiest = std::ranges::max_element(candidates, {}, get_count);
  if ((*busiest)->member == GetRow().primary && context_.hot_groups.NeedsPrimary(group_)) return;
  for (const Voter* other : candidates) {
    if (other != *busiest && get_count(*busiest) < (2 * get_count(other)) + context_.options.busy_voter_margin) return;
  }
  KASKADE_COVER("client_avoids_busy_voter");
  candidates.erase(busiest);
}

void ReadOperation::SendFirstRequests() {
  VoterList healthy;
  if (context_.options.client.read_policy == ReadPolicy::kPair) {
    for (Voter& voter : voters_) {
      if (IsHealthy(voter)) healthy.push_back(&voter);
    }
  }
  if (healthy.size() < 2) {
    escalated_ = true;
    return;
  }
  if (!has_restarted_) RemoveBusyVoter(healthy);
  const Member primary = GetRow().primary;
  size_t first = std::ranges::find(healthy, primary, &Voter::member) - healthy.begin();
  if ((!has_restarted_ && context_.hot_groups.RecordRead(group_)) || first == healthy.size())
    first = context_.random.DrawIndex(healthy.size());
  // A stand-in has few payloads.
  if (healthy[first]->member.node == GetRow().stand_in && healthy[first]->member != primary)
    first = (first + 1) % healthy.size();
  const size_t second = (first + 1 + context_.random.DrawIndex(healthy.size() - 1)) % healthy.size();
  if (healthy[first]->member != primary) payload_replica_ = healthy[first]->member.node;
  SendRequest(*healthy[first], ReadPath::kPair, true);
  SendRequest(*healthy[second], healthy[first]->member == primary ? ReadPath::kConfirm : ReadPath::kPair, false);
  hedge_time_ = context_.clock.now + context_.read_hedge_delay.GetDelay();
}

bool ReadOperation::ShouldEscalate() {
  if (std::ranges::all_of(voters_, [](const Voter& voter) { return voter.tag == 0; })) return true;
  if (!IsDue(hedge_time_)) return false;
  NodeId overdue_node = kNoNode;
  for (const Voter& voter : voters_) {
    if (voter.tag == 0) continue;
    overdue_node = voter.member.node;
    context_.health.RecordOverdue(overdue_node, voter.send_time);
  }
  const Duration age = context_.clock.now - start_time_;
  if (TryHedge(start_time_, overdue_node)) {
    KASKADE_COVER("client_hedges_read");
    return true;
  }
  hedge_time_ = context_.clock.now + std::max(age, context_.options.min_backoff);
  return IsDue(hedge_time_);
}

void ReadOperation::SendEscalatedRequests() {
  const GroupRow& row = GetRow();
  const auto has_current_reply = [&](const Voter& voter) {
    return voter.reply && voter.reply->header.row_version == row.version;
  };
  const bool has_primary_reply = std::ranges::any_of(
      voters_, [&](const Voter& voter) { return has_current_reply(voter) && voter.reply->from_primary; });
  const bool is_replica_pending = std::ranges::any_of(voters_, [&](const Voter& voter) {
    return voter.member != row.primary && (voter.tag != 0 || voter.request_count == 0) && IsHealthy(voter);
  });
  bool needs_payload = std::ranges::none_of(voters_, [&](const Voter& voter) {
    return voter.asked_for_payload && voter.member != row.primary && IsHealthy(voter);
  });
  // The voters do not replace a primary that only this client cannot reach.
  const bool asks_only_primary =
      context_.options.client.read_policy == ReadPolicy::kPrimary && !IsDue(start_time_ + kPrimaryOnlyTimeout);
  for (Voter& voter : voters_) {
    const bool is_primary = voter.member == row.primary;
    if (!context_.map_cache.IsReachable(voter.member, row)) continue;
    if (asks_only_primary) {
      if (is_primary && IsDue(voter.next_send_time)) SendRequest(voter, ReadPath::kPrimary, true);
    } else if (is_primary) {
      // A primary read succeeds in cases where no pair can, such as a voter change beside a dead voter.
      const bool reads_alone = has_primary_reply || voter.path == ReadPath::kPrimary;
      if (reads_alone && is_replica_pending && !IsDue(voter.send_time + context_.options.resend_interval)) continue;
      if (!IsDue(voter.next_send_time)) continue;
      if (reads_alone) KASKADE_COVER("client_falls_back_to_primary_read");
      SendRequest(voter, reads_alone ? ReadPath::kPrimary : ReadPath::kPair, true);
    } else if (has_primary_reply) {
      if (IsDue(voter.next_send_time)) SendRequest(voter, ReadPath::kConfirm, false);
    } else if ((voter.path == ReadPath::kConfirm && (voter.tag != 0 || voter.reply)) || IsDue(voter.next_send_time)) {
      if (DeferRepeatedRequest(voter)) continue;
      const bool with_payload = voter.asked_for_payload || (needs_payload && IsHealthy(voter));
      needs_payload = needs_payload && !with_payload;
      SendRequest(voter, ReadPath::kPair, with_payload);
    }
  }
}

// Asking a replica again while the primary's reply is pending is a hedge. Without the budget, reads that wait for a
// slow commit would keep the replicas too busy to acknowledge it (journal/cpu-per-operation.md).
bool ReadOperation::DeferRepeatedRequest(Voter& replica) {
  const auto primary = std::ranges::find(voters_, GetRow().primary, &Voter::member);
  if (!replica.reply || replica.path != ReadPath::kPair || primary == voters_.end() || primary->tag == 0) return false;
  const Duration age = context_.clock.now - start_time_;
  // Without a second replica, only the primary's reply can complete a pair.
  const bool has_partner = std::ranges::any_of(voters_, [&](const Voter& other) {
    return &other != &replica && &other != &*primary && context_.map_cache.IsReachable(other.member, GetRow());
  });
  if (has_partner && TryHedge(start_time_, primary->member.node)) return false;
  replica.next_send_time = context_.clock.now + std::max(age / 2, context_.options.min_backoff);
  return !IsDue(replica.next_send_time);
}

void ReadOperation::SendRequest(Voter& voter, ReadPath path, bool with_payload) {
  if (!TrySend(voter.next_send_time)) return;
  // A repeated request keeps its tag, so that a slow reply to the earlier one still counts.
  const bool is_resend = voter.tag != 0 && voter.path == path && voter.asked_for_payload == with_payload;
  if (!is_resend) {
    voter.tag = CreateTag();
    voter.send_time = context_.clock.now;
  }
  voter.path = path;
  voter.asked_for_payload = with_payload;
  voter.request_row_version = row_version_;
  voter.next_send_time = context_.ComputeResendTime(is_resend ? voter.request_count : 0);
  ++voter.request_count;
  IsDue(voter.next_send_time);
  context_.health.RecordReadRequest(voter.member.node);
  context_.network.Send(MakeNodePeer(voter.member.node),
                        ReadRequest{.header = {.tag = voter.tag, .group = group_, .row_version = row_version_},
                                    .path = path,
                                    .key = path == ReadPath::kConfirm ? std::string() : key_,
                                    .offset = with_payload ? range_.offset : 0,
                                    .length = with_payload ? static_cast<uint32_t>(range_.length) : 0,
                                    .relay_tail = voter.is_ahead,
                                    .allow_pending = pending_reply_count_ < kMaxPendingReplies});
}

void ReadOperation::HandleReply(ReadReply&& reply) {
  const auto voter = std::ranges::find(voters_, reply.header.tag, &Voter::tag);
  if (reply.header.tag == 0 || voter == voters_.end()) return;
  voter->tag = 0;
  if (reply.header.row) context_.map_cache.LearnRow(group_, *reply.header.row);
  const ReplyCode code = reply.header.code;
  if (code == ReplyCode::kDenied) return Fail(MakeKeyAccessError());
  if (code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused the read as invalid", voter->member.node));
  }
  // An entry is usually proven within one sync, so after a reply the backoff grows more slowly than after a refusal.
  const uint32_t failure_count = (voter->request_count - 1) / (code == ReplyCode::kOk ? kRepliesPerBackoffStep : 1);
  const bool is_row_newer = voter->request_row_version != GetRow().version;
  voter->next_send_time = is_row_newer ? TimePoint::min() : context_.ComputeRetryTime(failure_count);
  if (code != ReplyCode::kOk) {
    voter->reply.reset();
    escalated_ = true;
    return;
  }
  if (voter->request_count == 1) context_.read_hedge_delay.AddSample(context_.clock.now - voter->send_time);
  if (voter->asked_for_payload && range_.length != 0 && reply.committed && reply.record.kind == EntryKind::kPut &&
      !reply.chunk && !IsOmitted(reply.record) && voter->member.node != GetRow().stand_in) {
    context_.health.RecordMissingPayload(voter->member.node);
  }
  voter->reply = std::move(reply);
  TryDecide(*voter);
}

void ReadOperation::TryDecide(Voter& replied) {
  if (replied.path == ReadPath::kPrimary) return Finish(*replied.reply);
  for (Voter& other : voters_) {
    if (&other == &replied || !other.reply) continue;
    if (const ReadReply* winner = DecidePairRead(GetRow(), *replied.reply, *other.reply)) {
      return Finish(winner == &*replied.reply ? *replied.reply : *other.reply);
    }
    KASKADE_COVER("client_pair_is_undecided");
    if (DiscardIfPending(replied)) return;
    if (DiscardIfPending(other)) continue;
    RequestRelayIfAhead(replied, other);
    RequestRelayIfAhead(other, replied);
  }
}

// The primary is then asked again at once. The entry is already durable on one voter, so it commits sooner than the
// key's newest entry, for which the primary waits after kMaxPendingReplies (journal/recovery-pacing.md).
bool ReadOperation::DiscardIfPending(Voter& voter) {
  if (voter.reply->pending_index == 0) return false;
  KASKADE_COVER("client_rereads_after_pending_entry");
  ++pending_reply_count_;
  voter.reply.reset();
  voter.next_send_time = TimePoint::min();
  escalated_ = true;
  return true;
}

void ReadOperation::RequestRelayIfAhead(Voter& voter, const Voter& other) {
  if (voter.is_ahead || voter.reply->from_primary || !other.reply->record.ChangesKey()) return;
  // While the primary works, replicas differ only for a moment.
  const bool is_overdue = context_.clock.now - start_time_ >= context_.read_hedge_delay.GetDelay();
  if (!is_overdue && !context_.health.IsSuspect(GetRow().primary.node)) return;
  voter.is_ahead = voter.reply->record.position.index > other.reply->record.position.index;
  if (voter.is_ahead) voter.next_send_time = TimePoint::min();
}

bool ReadOperation::HandleDisconnect(NodeId node) {
  for (Voter& voter : voters_) {
    if (voter.member.node != node || voter.tag == 0) continue;
    voter.tag = 0;
    voter.reply.reset();
    voter.next_send_time = context_.ComputeRetryTime(voter.request_count);
    escalated_ = true;
    return true;
  }
  return false;
}

std::optional<Bytes> ReadOperation::TakeData(ReadReply& reply, const ObjectRecord& record) const {
  if (!reply.chunk || reply.record.position != record.position) return std::nullopt;
  const ByteRange range = ClipRange(range_, record.size);
  // A primary that had to wait sends the start of the payload unasked; that is of use if it is the whole payload.
  if (reply.chunk->data.size() == record.size) {
    if (!IsChunkValid(*reply.chunk, record, {.length = record.size})) return std::nullopt;
    if (range.length == record.size) return std::move(reply.chunk->data);
    return reply.chunk->data.Slice(range.offset, range.length);
  }
  const auto voter = std::ranges::find(voters_, reply.member, &Voter::member);
  const bool is_requested_range = voter != voters_.end() && voter->asked_for_payload && voter->tag == 0;
  if (!is_requested_range || !IsChunkValid(*reply.chunk, record, range)) return std::nullopt;
  return std::move(reply.chunk->data);
}

// A replica that is catching up lacks payloads. Reading again takes one round trip, while a download would first have
// to open a bulk connection (journal/scale.md).
bool ReadOperation::RestartAtPrimary() {
  const auto primary = std::ranges::find(voters_, GetRow().primary, &Voter::member);
  if (payload_replica_ == kNoNode || has_restarted_ || primary == voters_.end() || !IsHealthy(*primary)) {
    return false;
  }
  if (primary->asked_for_payload && primary->reply) return false;
  KASKADE_COVER("client_rereads_payload_at_primary");
  has_restarted_ = true;
  voters_.clear();
  row_version_ = 0;
  payload_replica_ = kNoNode;
  escalated_ = false;
  return true;
}

void ReadOperation::Finish(ReadReply& winner) {
  if (winner.record.kind != EntryKind::kPut) {
    Stop();
    return Complete(Status(StatusCode::kNotFound, "no such key"));
  }
  ReadOutcome outcome{.group = group_, .source = winner.member.node, .start_time = start_time_};
  if (ClipRange(range_, winner.record.size).length == 0) outcome.data.emplace();
  for (Voter& voter : voters_) {
    if (outcome.data || !voter.reply) continue;
    outcome.data = TakeData(*voter.reply, winner.record);
    if (outcome.data) {
      outcome.source = voter.member.node;
    } else if (winner.record.blob && voter.reply->chunk && voter.reply->record.position == winner.record.position) {
      context_.network.Send(MakeNodePeer(voter.member.node),
                            DamageReport{group_, *winner.record.blob, range_.offset, range_.length});
    }
  }
  const bool has_waited_for_commit = winner.from_primary && winner.chunk.has_value();
  const bool lacks_data = !outcome.data && !IsOmitted(winner.record);
  if (payload_replica_ != kNoNode && (escalated_ || lacks_data || has_waited_for_commit))
    context_.hot_groups.RecordReplicaMiss(group_);
  if (!outcome.data && !winner.record.blob && RestartAtPrimary()) return;
  Stop();
  outcome.key = std::move(key_);
  outcome.record = std::move(winner.record);
  Complete(std::move(outcome));
}

void ReadOperation::Fail(const Status& cause) {
  Stop();
  Complete(row_version_ == 0 ? cause : cause.AddContext(fmt::format("read in group {}", group_)));
}

}  // namespace kaskade
