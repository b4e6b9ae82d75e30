#include "client/operations/upload_operation.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstring>
#include <memory>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/put_request.h"
#include "client/operations/write_operation.h"
#include "map/quorum.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

// Going on with a single holder risks the upload, so the last but one gets this many lag timeouts.
constexpr int kLastSpareFactor = 8;
// A holder that was dropped counts as lagging for this many lag timeouts, in all uploads of the client.
constexpr int kLagMemoryFactor = 8;

}  // namespace

UploadOperation::UploadOperation(ClientContext& context, std::string key, bool is_replayable)
    : TransferOperation(context, 0, key),
      key_(std::move(key)),
      blob_(context.CreateRequestId()),
      is_replayable_(is_replayable),
      error_(ValidateKey(key_)) {}

void UploadOperation::Write(Bytes data, Callback<Status> done) {
  if (request_ || write_done_) {
    return context_.DeferCallback(std::move(done), Status(StatusCode::kInvalidArgument,
                                                          "Write after the end of the input, or during another call"));
  }
  write_done_ = std::move(done);
  if (error_.ok()) error_ = ValidateObjectSize(digest_.size + data.size());
  if (!error_.ok()) return ReportError(error_);
  digest_.size += data.size();
  if (is_replayable_) input_ = data;
  if (!data.empty()) pending_.push_back(std::move(data));
  progress_time_ = context_.clock.now;
  deadline_ = context_.ComputeDeadline();
}

void UploadOperation::Prepare(Callback<Status> done) {
  if (request_ || write_done_) {
    return context_.DeferCallback(
        std::move(done),
        Status(StatusCode::kInvalidArgument, "Prepare after the end of the input, or during another call"));
  }
  write_done_ = std::move(done);
  if (!error_.ok()) return ReportError(error_);
  request_.emplace();
  progress_time_ = context_.clock.now;
  deadline_ = context_.ComputeDeadline();
}

void UploadOperation::Finish(const PutOptions& options, Callback<Result<Version>> done) {
  if (is_finishing_) {
    return context_.DeferCallback(std::move(done), Status(StatusCode::kInvalidArgument, "Finish was already called"));
  }
  finish_done_ = std::move(done);
  Result<WriteRequest> request = MakeWriteRequest(EntryKind::kPut, key_, options);
  if (!error_.ok() || !request.ok()) return ReportError(error_.ok() ? request.status() : error_);
  request_ = *std::move(request);
  is_finishing_ = true;
  progress_time_ = context_.clock.now;
  deadline_ = context_.ComputeDeadline();
}

void UploadOperation::Abandon() {
  if (!is_finishing_) ReportError({StatusCode::kCancelled, "the upload was abandoned"});
}

void UploadOperation::ReportError(const Status& error) {
  if (IsRunning() && chunked_size_ > 0) DiscardStagedBytes();
  EndLease();
  Stop();
  error_ = error;
  request_.reset();
  is_finishing_ = false;
  pending_.clear();
  window_.clear();
  leases_.clear();
  if (write_done_) context_.DeferCallback(std::exchange(write_done_, nullptr), error_);
  if (finish_done_) context_.DeferCallback(std::exchange(finish_done_, nullptr), error_);
}

void UploadOperation::DiscardStagedBytes() {
  const StageRequest request = MakeDiscardRequest(MakeHeader(0), blob_);
  for (const Holder& holder : holders_) context_.network.Send(MakeNodePeer(holder.member.node), request);
  for (const Candidate& candidate : candidates_) context_.network.Send(MakeNodePeer(candidate.member.node), request);
}

void UploadOperation::Fail(const Status& cause) {
  if (write_ != nullptr) return Stop();  // The write reports its own outcome, and may use the blob.
  ReportError(MakeError(cause.code(), "upload: {}; not applied", cause.message()));
}

void UploadOperation::Advance() {
  if (write_ != nullptr && !NeedsCopies() && std::ranges::all_of(holders_, &Holder::complete)) return UpdateLease();
  const bool is_blob = chunked_size_ > 0 || digest_.size > context_.map.settings.inline_limit;
  if (is_blob) {
    if (chunked_size_ == 0) ticket_.group = group_ = context_.map.GetGroupOfKey(key_);
    DropHolders();
    if (window_offset_ == 0) AddHolders();
    AdvanceCandidates();
    if (AreStagedBytesLost()) {
      KASKADE_COVER("client_upload_loses_all_holders");
      return Fail({StatusCode::kUnavailable, "every node that held the staged bytes failed"});
    }
    if (LacksSpace()) return Fail({StatusCode::kNoSpace, "too few voters have disk space"});
    CompleteLeases();
    MoveWindow();
    UpdateLease();
    SendChunks();
    QueryIdleHolders();
    ReplaceFailedPrimary();
  }
  if (write_ != nullptr) return;
  const bool are_holders_complete = !holders_.empty() && std::ranges::all_of(holders_, &Holder::complete);
  // A write takes its timestamp at its start, and must not outlast the group's results while a voter copies (rule D).
  const bool is_copying =
      are_holders_complete && NeedsCopies() && std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
        return ShouldAwaitVoter(candidate.member, candidate.is_full);
      });
  const bool is_staged = request_ && (!is_blob || (are_holders_complete && !IsAwaitingSecondHolder() && !is_copying));
  const bool has_room = !is_blob || GetPendingSize() <= context_.options.chunk_size;
  if (write_done_ && (request_ && !is_finishing_ ? is_staged : has_room)) {
    context_.DeferCallback(std::exchange(write_done_, nullptr), Status());
  }
  if (is_finishing_ && is_staged) return StartWrite();
  if (write_done_ || is_finishing_) {
    if (!ticket_.IsQueued()) RefreshMapIfStuck(progress_time_);
  } else {
    deadline_ = kNever;  // It is the caller's turn.
  }
}

Bytes UploadOperation::TakePendingBytes(size_t size) {
  const auto take_from_front = [this](size_t limit) {
    Bytes& front = pending_.front();
    Bytes piece = front.Slice(0, std::min(limit, front.size()));
    front = front.Slice(piece.size(), front.size() - piece.size());
    if (front.empty()) pending_.pop_front();
    return piece;
  };
  if (size == 0) return {};
  if (pending_.front().size() >= size) return take_from_front(size);
  char* memory = nullptr;
  Bytes joined = Bytes::Allocate(size, &memory);
  for (size_t offset = 0; offset < size;) {
    const Bytes piece = take_from_front(size - offset);
    std::memcpy(memory + offset, piece.data(), piece.size());
    offset += piece.size();
  }
  return joined;
}

UploadOperation::VoterSpeed UploadOperation::GetVoterSpeed(NodeId node) {
  if (!IsDue(context_.health.GetUploadLagTime(node) + kLagMemoryFactor * context_.options.lag_timeout))
    return VoterSpeed::kLagging;
  return context_.map.GetNode(node).slow ? VoterSpeed::kMarkedSlow : VoterSpeed::kNormal;
}

// The node copies the blob later, at its own pace. Its window would otherwise set the pace of all its groups' uploads.
bool UploadOperation::ShouldSkipSlowVoter(const Member& voter) {
  const VoterSpeed speed = GetVoterSpeed(voter.node);
  const auto is_faster = [&](const Member& other) {
    const auto holder = std::ranges::find(holders_, other, &Holder::member);
    return GetVoterSpeed(other.node) > speed && context_.map.IsLive(other) && !context_.map.GetNode(other.node).full &&
           !context_.health.IsSuspect(other.node) && (holder == holders_.end() || holder->failure_count == 0);
  };
  return speed != VoterSpeed::kNormal && std::ranges::count_if(GetRow().voters, is_faster) >= 2;
}

// While the first chunk is still at hand and no voter has the whole blob, any live voter can join.
void UploadOperation::AddHolders() {
  if (std::ranges::any_of(holders_, [](const Holder& holder) { return holder.staged_size > 0; })) return;
  const GroupRow& row = GetRow();
  for (const Member& voter : row.voters) {
    if (holders_.size() == holders_.capacity() || !context_.map_cache.IsReachable(voter, row)) continue;
    if (std::ranges::find(holders_, voter, &Holder::member) != holders_.end()) continue;
    if (ShouldSkipSlowVoter(voter)) {
      has_skipped_voter_ = true;
      continue;
    }
    // If the primary fails, its replacement then overlaps that of the path.
    const bool is_first = voter == row.primary && std::ranges::none_of(holders_, &Holder::tag);
    holders_.insert(is_first ? holders_.begin() : holders_.end(),
                    {.member = voter, .rank = last_rank_, .progress_time = context_.clock.now});
  }
}

bool UploadOperation::IsIdle(const Holder& holder) const {
  const bool is_input_complete = request_ && GetPendingSize() == 0;
  return is_input_complete ? holder.complete : holder.staged_size == chunked_size_ && chunked_size_ > 0;
}

// A node whose disk hangs answers pings, but no chunks.
bool UploadOperation::IsBeingServed() const {
  if (write_ != nullptr) return true;  // The write is in the same scope, and decides.
  const auto is_receiving = [&](const Holder& holder) {
    return holder.barrier_tag != 0 && IsVoterAnswering(holder.member, GetRow());
  };
  const auto is_staging = [&](const Holder& holder) {
    if (is_receiving(holder) || (IsWaitingForForwarder(holder) && std::ranges::any_of(holders_, is_receiving)))
      return true;
    const bool has_replied = holder.complete || (holder.staged_size == chunked_size_ && holder.final_tag == 0);
    return has_replied ||
           context_.clock.now < context_.health.ComputeTransferDeadline(holder.member.node, holder.progress_time,
                                                                        kMaxSilence + GetLagTimeout());
  };
  return TransferOperation::IsBeingServed() && (chunked_size_ == 0 || std::ranges::count_if(holders_, is_staging) >= 2);
}

bool UploadOperation::IsOvertaken(const Holder& holder) const {
  const auto chunk = std::ranges::upper_bound(leases_, holder.staged_size, {}, &LeasedChunk::end_offset);
  return chunk != leases_.end() && GetScheduler().IsOvertaken(*chunk->lease, holder.member.node);
}

bool UploadOperation::ShouldDropLaggingHolder(const Holder& holder, bool is_last_spare) {
  NodeHealth& health = context_.health;
  const NodeId node = holder.member.node;
  const bool has_failed = holder.failure_count > 0 || health.IsSuspect(node);
  const bool has_left = !Contains(GetRow().voters, holder.member) && !KASKADE_PLANTED_BUG("client_keeps_last_spare");
  if (has_failed && (!is_last_spare || has_left)) return true;
  // A holder at the end of a path is always the last to answer, so PingHolders decides when to ping it.
  if (!is_last_spare && holder.path.empty()) health.ProbeNode(node, GetRow());
  if (!is_last_spare && HasNodeFailed(node)) return true;
  const Duration timeout = GetLagTimeout() * (is_last_spare ? kLastSpareFactor : 1);
  // On a slow link one chunk takes longer than that, and the first holder's reply is only just ahead of the others.
  const TimePoint wait_time = is_last_spare ? std::max(holder.progress_time, progress_time_) : holder.progress_time;
  TimePoint deadline = health.ComputeTransferDeadline(node, wait_time, timeout);
  // With two holders ahead, only the uploads that precede this one at the node are a reason to wait.
  if (!is_last_spare) {
    deadline = IsOvertaken(holder) ? wait_time + timeout : health.ComputeUploadDeadline(node, wait_time, timeout);
  }
  if (!IsDue(deadline)) return false;
  health.RecordOverdue(node, holder.progress_time);
  if (!is_last_spare || has_left) return true;
  // The write would wait for this voter anyway, and a drop would waste the chunks that are on their way to it.
  health.CheckSuspect(node, GetRow());
  return !ShouldAwaitVoter(holder.member, holder.is_full);
}

void UploadOperation::DropHolders() {
  const GroupRow& row = GetRow();
  const auto is_reachable = [&](const Holder& holder) { return context_.map_cache.IsReachable(holder.member, row); };
  const auto is_ahead = [&](const Holder& holder) { return IsIdle(holder) && is_reachable(holder); };
  for (size_t index = holders_.size(); index-- > 0;) {
    const Holder& holder = holders_[index];
    const size_t ahead_count = std::ranges::count_if(holders_, is_ahead);
    const size_t ahead_voter_count = std::ranges::count_if(
        holders_, [&](const Holder& other) { return is_ahead(other) && Contains(row.voters, other.member); });
    bool drop = false;
    const bool is_replaced = context_.map.GetMember(holder.member.node).generation > holder.member.generation &&
                             !Contains(row.voters, holder.member) &&
                             !KASKADE_PLANTED_BUG("client_waits_for_replaced_store");
    const bool has_lost_bytes = holder.staged_size < window_offset_ || (is_replaced && !holder.complete);
    if (has_lost_bytes || (chunked_size_ == 0 && ShouldSkipSlowVoter(holder.member))) {
      drop = true;
    } else if (ahead_count > 0 && !is_reachable(holder)) {
      drop = !holder.complete;
    } else if (ahead_count > 0 && !IsIdle(holder)) {
      const bool is_needed = !IsQuorum(Contains(row.voters, holder.member) ? ahead_voter_count : ahead_count);
      drop = ShouldDropLaggingHolder(holder, is_needed && !(has_skipped_voter_ && holders_.size() == 2));
      if (drop) {
        has_skipped_voter_ = false;
        if (!HasNodeFailed(holder.member.node)) context_.health.RecordUploadLag(holder.member.node);
        RecordFailure(candidates_.emplace_back(Candidate{.member = holder.member, .is_full = holder.is_full}));
      }
    } else {
      const bool has_complete_holder = std::ranges::any_of(holders_, &Holder::complete);
      drop = !holder.complete && ((window_offset_ == 0 && !Contains(row.voters, holder.member)) ||
                                  (has_complete_holder && !is_reachable(holder)));
    }
    if (!drop) continue;
    KASKADE_COVER("client_upload_drops_holder");
    holders_.erase(holders_.begin() + static_cast<ptrdiff_t>(index));
  }
}

// The takeover then overlaps the rest of the upload.
void UploadOperation::ReplaceFailedPrimary() {
  const GroupRow& row = GetRow();
  const auto is_responsive = [&](const Holder& holder) { return IsResponsive(holder.member.node); };
  if (HasNodeFailed(row.primary.node) && std::ranges::any_of(holders_, is_responsive))
    context_.health.RequestTakeover(row);
}

// While the caller pauses, this keeps the staged bytes from expiring, and finds a holder that has lost them.
void UploadOperation::QueryIdleHolders() {
  const ClientCoreOptions& options = context_.options;
  for (Holder& holder : holders_) {
    // After a crash the bytes must be copied to it before the other holders fail too.
    const Duration interval = holder.may_have_restarted ? options.probe_interval : options.blob_keep_alive_interval;
    const bool is_safe = holder.complete && (HasLease() || Contains(GetRow().voters, holder.member));
    if (!IsIdle(holder) || is_safe || !IsDue(std::max(holder.query_time, holder.progress_time) + interval)) continue;
    SendSizeQuery(holder);
    IsDue(holder.query_time + interval);
  }
}

// An upload whose whole input is at hand usually ends within moments.
void UploadOperation::UpdateLease() {
  if (chunked_size_ == 0 || !context_.map.HasVersion(ClusterVersion::kServersAfter030)) return;
  if (!HasLease() && (is_replayable_ || request_) && !IsDue(start_time_ + context_.options.blob_keep_alive_interval))
    return;
  boost::container::small_vector<NodeId, size_t{2} * kReplicaCount> nodes;
  for (const Holder& holder : holders_) nodes.push_back(holder.member.node);
  for (const Candidate& candidate : candidates_) nodes.push_back(candidate.member.node);
  KeepLease(blob_, blob_, {nodes.data(), nodes.size()});
}

// Each hop of a path takes a chunk's whole time, which is no queueing. The window would shrink below what a path needs.
void UploadOperation::CompleteLeases() {
  // Such chunks are not on their way, and the other uploads of a full group must get its refusal too.
  if (holders_.empty() || has_no_space_reply_) return leases_.clear();
  const TimePoint now = context_.clock.now;
  uint64_t first_hop_size = UINT64_MAX;
  int forward_count = 0;
  for (const Holder& holder : holders_) {
    if (holder.path.empty()) first_hop_size = std::min(first_hop_size, holder.staged_size);
    forward_count = std::max(forward_count, static_cast<int>(holder.path.size()));
  }
  const auto get_base_delay = [&](const LeasedChunk& chunk, int hop_count) {
    return context_.write_hedge_delay.GetDelay() +
           std::min(now - std::min(chunk.first_hop_time, now), (now - chunk.send_time) * hop_count / (hop_count + 1));
  };
  for (LeasedChunk& chunk : leases_) {
    if (chunk.end_offset <= first_hop_size) chunk.first_hop_time = std::min(chunk.first_hop_time, now);
    for (const Holder& holder : holders_) {
      if (holder.staged_size < chunk.end_offset) continue;
      GetScheduler().CompleteNode(*chunk.lease, holder.member.node,
                                  get_base_delay(chunk, static_cast<int>(holder.path.size())));
    }
    GetScheduler().SetNodes(*chunk.lease, ListReceivers(chunk.end_offset));
  }
  for (; !leases_.empty() && ListReceivers(leases_.front().end_offset).empty(); leases_.pop_front()) {
    GetScheduler().CompleteLease(std::move(leases_.front().lease), get_base_delay(leases_.front(), forward_count));
  }
}

ChunkNodes UploadOperation::ListReceivers(uint64_t end_offset) const {
  ChunkNodes nodes;
  for (const Holder& holder : holders_) {
    if (holder.staged_size < end_offset) nodes.push_back(holder.member.node);
  }
  return nodes;
}

void UploadOperation::SendSizeQuery(Holder& holder) {
  // The interval of those queries may be shorter than a round trip.
  if (holder.query_tag == 0 || !holder.may_have_restarted) holder.query_tag = CreateTag();
  holder.query_time = context_.clock.now;
  context_.network.Send(MakeNodePeer(holder.member.node), MakeSizeQuery(MakeHeader(holder.query_tag), blob_));
}

// With one reachable voter the group takes no write anyway. But the others may be unreachable only for this client, so
// the upload goes on before its timeout.
bool UploadOperation::IsAwaitingSecondHolder() {
  if (holders_.size() != 1) return accepts_one_holder_ = false;
  if (is_replayable_ || accepts_one_holder_ || KASKADE_PLANTED_BUG("client_trusts_one_holder")) return false;
  KASKADE_COVER("client_upload_awaits_second_holder");
  accepts_one_holder_ = IsHalfTimeoutDue();
  return !accepts_one_holder_;
}

bool UploadOperation::ShouldAwaitVoter(const Member& voter, bool is_full) {
  const GroupRow& row = GetRow();
  const auto is_silent = [&](const Member& other) {
    return context_.map_cache.IsReachable(other, row) && !IsVoterAnswering(other, row);
  };
  // LacksSpace ends the wait for a full voter, while a write would wait for its timeout.
  if (is_full && std::ranges::any_of(row.voters, is_silent)) return false;
  return Contains(row.voters, voter) && IsVoterAnswering(voter, row) && !IsHalfTimeoutDue();
}

bool UploadOperation::IsHalfTimeoutDue() {
  return (write_done_ || is_finishing_) && IsDue(progress_time_ + Duration(context_.options.client.timeout) / 2);
}

bool UploadOperation::NeedsCopies() const {
  const GroupRow& row = GetRow();
  const auto is_complete_voter = [&](const Holder& holder) {
    return holder.complete && Contains(row.voters, holder.member) && context_.map_cache.IsReachable(holder.member, row);
  };
  return std::ranges::any_of(holders_, &Holder::complete) &&
         !IsQuorum(std::ranges::count_if(holders_, is_complete_voter));
}

bool UploadOperation::LacksSpace() {
  const auto is_useful = [&](const Holder& holder) {
    return !holder.is_full && (!holder.complete || Contains(GetRow().voters, holder.member));
  };
  return has_no_space_reply_ && (write_done_ || is_finishing_) && std::ranges::count_if(holders_, is_useful) < 2 &&
         IsDue(progress_time_ + context_.options.refusal_timeout);
}

void UploadOperation::ChooseChunkSize() {
  const ClientCoreOptions& options = context_.options;
  // On an unknown link only an object of one chunk is split, which costs little if the link is fast.
  const bool is_slow = context_.chunk_delay.HasSamples() ? context_.chunk_delay.GetDelay() > options.slow_chunk_delay
                                                         : request_.has_value();
  const bool is_split = options.forwards_uploads && is_slow && GetScheduler().IsIdle();
  chunk_size_ = is_split ? std::min(options.small_chunk_size, options.chunk_size) : options.chunk_size;
  is_star_ = request_ && digest_.size <= uint64_t{options.max_star_chunks} * chunk_size_;
}

void UploadOperation::MoveWindow() {
  if (chunked_size_ == 0) {
    if (!request_ && digest_.size <= context_.options.chunk_size) return;
    ChooseChunkSize();
  }
  if (!holders_.empty() && !IsAwaitingSecondHolder() && !IsAwaitingCandidate()) {
    const uint64_t staged_size = std::ranges::min(holders_, {}, &Holder::staged_size).staged_size;
    // The last chunk stays, since it may have to be sent again with the digest.
    while (window_offset_ + chunk_size_ <= staged_size && window_offset_ + chunk_size_ < digest_.size) {
      window_.pop_front();
      window_offset_ += chunk_size_;
    }
  }
  const size_t max_count = size_t{context_.options.window_chunks} * context_.options.chunk_size / chunk_size_;
  while (!holders_.empty() && window_.size() < max_count && GetPendingSize() > (request_ ? 0 : chunk_size_)) {
    const uint64_t size = std::min<uint64_t>(chunk_size_, GetPendingSize());
    std::unique_ptr<ChunkLease> lease = GetScheduler().TryAdmit(ticket_, size, ListReceivers(chunked_size_ + size));
    if (!lease) break;
    leases_.push_back({chunked_size_ + size, std::move(lease), context_.clock.now});
    for (Holder& holder : holders_) {
      if (holder.staged_size == chunked_size_) holder.progress_time = context_.clock.now;
    }
    Bytes data = TakePendingBytes(size);
    context_.transfer_resend_budget.RecordChunk(data.size());
    chunked_size_ += data.size();
    const uint32_t crc32c = ComputeCrc32c(data.view());
    digest_.crc32c = CombineCrc32c(digest_.crc32c, crc32c, data.size());
    window_.push_back({.data = std::move(data), .crc32c = crc32c});
  }
}

void UploadOperation::SampleChunkDelay(const Holder& holder, uint64_t size) {
  if (4 * size < context_.options.chunk_size) return;
  Duration time = context_.clock.now - holder.wait_time;
  using enum NodeHealth::UploadSpeed;
  if (!holder.has_repeated_chunks) {
    context_.health.RecordUploadSpeed(holder.member.node, time <= context_.options.lag_timeout ? kFast : kSlow);
  }
  if (holder.complete) {
    // The reply has waited for a sync, as a write does. That estimate is used only where there is no other chunk.
    if (holder.staged_size != 0 || !context_.write_hedge_delay.HasSamples()) return;
    time -= std::min(time, context_.write_hedge_delay.GetDelay() / 2);
  }
  context_.chunk_delay.AddSample(time * context_.options.chunk_size / static_cast<int64_t>(size));
}

void UploadOperation::RecordStagedSize(Holder& holder, uint64_t staged_size) {
  RecordChunkTime(holder.wait_time);
  if (holder.path.empty()) {
    SampleChunkDelay(holder, staged_size - holder.staged_size);
    first_hop_time_ = context_.clock.now - holder.progress_time;
  }
  for (Holder& next : holders_) {
    // Its own time starts only now.
    if (!next.path.empty() && next.path.back() == holder.member.node && next.staged_size >= holder.staged_size) {
      next.progress_time = next.wait_time = context_.clock.now;
    }
  }
  holder.staged_size = staged_size;
  holder.failure_count = 0;
  holder.ResetBarrier();
  holder.progress_time = holder.wait_time = context_.clock.now;
  RecordProgress();
}

void UploadOperation::RecordProgress() {
  progress_time_ = context_.clock.now;
  has_no_space_reply_ = false;
  ExtendDeadline();
  if (write_ == nullptr) return;
  write_->RecordCopyProgress();
  if (const TargetSet nodes = ListCompleteHolders(); !nodes.empty()) write_->SetBlobHolders(nodes);
}

// A node that has left the group has deleted the staged bytes. One that is booting replies without a row version.
bool UploadOperation::HasLeftGroup(const Holder& holder, const ReplyHeader& reply) const {
  return reply.code == ReplyCode::kNotServing && reply.row_version != 0 &&
         !KASKADE_PLANTED_BUG("client_waits_for_former_holder") && !Contains(GetRow().voters, holder.member);
}

void UploadOperation::HandleReply(StageReply&& reply) {
  const uint64_t tag = reply.header.tag;
  if (tag == 0) return;
  const auto holder = std::ranges::find_if(holders_, [&](const Holder& other) {
    return other.tag == tag || other.final_tag == tag || other.query_tag == tag || other.barrier_tag == tag;
  });
  has_no_space_reply_ |= reply.header.code == ReplyCode::kNoSpace;
  if (holder == holders_.end()) return HandleCandidateReply(reply);
  if (holder->complete) return;
  if (reply.header.row) context_.map_cache.LearnRow(GetGroup(), *reply.header.row);
  if (tag == holder->barrier_tag) {
    holder->barrier_tag = 0;
    holder->has_passed_barrier = true;
    holder->wait_time = context_.clock.now;
    return;
  }
  const bool has_left = HasLeftGroup(*holder, reply.header);
  if (tag == holder->query_tag) {
    if (reply.header.code != ReplyCode::kOk && !has_left) return;
    *holder = {.member = holder->member,
               .rank = holder->rank,
               .staged_size = std::min(holder->staged_size, reply.staged_size),
               .progress_time = context_.clock.now};
    return;
  }
  // A node also counts chunks that still wait for its disk, so each reply may free only one chunk of the window.
  const uint64_t staged_size = std::min({reply.staged_size, chunked_size_, holder->staged_size + chunk_size_});
  holder->is_full = reply.header.code == ReplyCode::kNoSpace;
  if (reply.header.code == ReplyCode::kOk) {
    holder->complete = tag == holder->final_tag;
    if (!holder->complete && staged_size <= holder->staged_size) return;
    return RecordStagedSize(*holder, holder->complete ? digest_.size : staged_size);
  }
  if (reply.header.code == ReplyCode::kInterrupted && !context_.health.IsSuspect(holder->member.node)) {
    return SendDirectly(*holder);
  }
  if (reply.header.code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused a chunk as invalid", holder->member.node));
  }
  if (has_left) KASKADE_COVER("client_upload_holder_left_group");
  if (has_left || reply.header.code == ReplyCode::kPayloadMissing) holder->staged_size = staged_size;

  Rewind(*holder);
}

bool UploadOperation::HandleDisconnect(NodeId node) {
  bool was_waiting = false;
  for (Holder& holder : holders_) {
    if (holder.member.node != node || holder.complete) continue;
    holder.may_have_restarted = true;
    if (holder.tag != 0 || holder.query_tag != 0) Rewind(holder);
    was_waiting = true;
  }
  for (Candidate& candidate : candidates_) {
    if ((candidate.awaited_node != node && candidate.member.node != node) || candidate.tag == 0) continue;
    candidate.member.node == node ? RecordFailure(candidate) : LeaveSource(candidate);
    was_waiting = true;
  }
  return was_waiting;
}

TargetSet UploadOperation::ListCompleteHolders() const {
  TargetSet nodes;
  for (const Holder& holder : holders_) {
    if (holder.complete) nodes.push_back(holder.member.node);
  }
  return nodes;
}

void UploadOperation::StartWrite() {
  WriteRequest request = std::move(*request_);
  if (chunked_size_ == 0) {
    Stop();
    return StartInlinePut(context_, deadline_, std::move(request), TakePendingBytes(digest_.size),
                          std::exchange(finish_done_, nullptr));
  }
  request.request = blob_;
  request.digest = digest_;
  request.blob_holders = ListCompleteHolders();
  auto write = std::make_shared<WriteOperation>(
      context_, deadline_, std::move(request),
      [self = shared_from_this(), done = std::exchange(finish_done_, nullptr)](Result<Version> version) {
        self->EndLease();
        self->Stop();
        self->write_ = nullptr;
        self->window_.clear();
        self->leases_.clear();
        done(std::move(version));
      });
  write_ = write;
  context_.StartOperation(std::move(write));
}

}  // namespace kaskade
