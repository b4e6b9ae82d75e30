// How an UploadOperation gains holders after its first chunks are gone (journal/surviving-uploads.md).

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "client/operations/upload_operation.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

// A request of a candidate is overdue after this many resend intervals.
constexpr int kTimeoutFactor = 4;
// The first step of a copy has this size. It doubles or halves until a step takes from half of that timeout to all.
constexpr uint32_t kMinCopySize = 64 * 1024;
// After repeated failures, copies go through the client for this many resend intervals.
constexpr int kDirectFactor = 32;

}  // namespace

void UploadOperation::AdvanceCandidates() {
  if (window_offset_ == 0 && std::ranges::none_of(holders_, &Holder::staged_size)) return candidates_.clear();
  const GroupRow& row = GetRow();
  const auto is_eligible = [&](const Member& member) {
    return Contains(row.voters, member) && context_.map_cache.IsReachable(member, row) &&
           std::ranges::find(holders_, member, &Holder::member) == holders_.end() && !ShouldSkipSlowVoter(member);
  };
  std::erase_if(candidates_, [&](const Candidate& candidate) { return !is_eligible(candidate.member); });
  for (const Member& voter : row.voters) {
    if (is_eligible(voter) && std::ranges::find(candidates_, voter, &Candidate::member) == candidates_.end()) {
      candidates_.push_back({.member = voter});
    }
  }
  // The third voter copies a complete blob by itself.
  if (std::ranges::any_of(holders_, &Holder::complete) && !NeedsCopies()) return;
  for (auto candidate = candidates_.begin(); candidate != candidates_.end();) {
    candidate = AdvanceCandidate(*candidate) ? candidates_.erase(candidate) : candidate + 1;
  }
}

bool UploadOperation::AdvanceCandidate(Candidate& candidate) {
  const NodeId node = candidate.member.node;
  const auto is_source = [&](const Holder& holder) { return holder.member.node == candidate.awaited_node; };
  if (candidate.tag != 0 && candidate.awaited_node != node && std::ranges::none_of(holders_, is_source)) {
    LeaveSource(candidate);
  }
  if (!IsDue(candidate.next_send_time)) return false;
  if (candidate.tag != 0) {
    const BulkProgress progress = context_.health.GetLinkProgress(candidate.awaited_node, candidate.send_time);
    if (IsLinkMoving(std::max(progress.send_time, progress.receive_time), context_.options.resend_interval))
      return false;
    RecordFailure(candidate);
  } else if (context_.health.CheckSuspect(node, GetRow()) && holders_.size() > 1) {
    candidate.next_send_time = context_.clock.now + context_.options.probe_interval;
  } else if (!candidate.staged_size) {
    candidate.tag = CreateTag();
    SendForCandidate(candidate, node, MakeSizeQuery(MakeHeader(candidate.tag), blob_));
  } else if (*candidate.staged_size >= window_offset_ && FreeHolderSlot()) {
    KASKADE_COVER("client_upload_gains_holder");
    holders_.push_back({.member = candidate.member,
                        .rank = ++last_rank_,
                        .staged_size = window_offset_,
                        .progress_time = context_.clock.now});
    return true;
  } else if (*candidate.staged_size < window_offset_ && !holders_.empty()) {
    if (IsAheadOfOtherCopies(candidate)) return false;  // Their replies and timeouts advance the upload.
    CopyNextChunk(candidate);
  } else {
    candidate.next_send_time = context_.clock.now + context_.options.resend_interval;
  }
  IsDue(candidate.next_send_time);
  return false;
}

// A former voter keeps its copy of the group for as long as it is a holder (rule C).
bool UploadOperation::FreeHolderSlot() {
  if (holders_.size() < holders_.capacity()) return true;
  const auto get_order = [&](const Holder& holder) {
    return std::pair(Contains(GetRow().voters, holder.member), holder.complete);
  };
  const auto former_voter = std::ranges::min_element(holders_, {}, get_order);
  if (Contains(GetRow().voters, former_voter->member)) return false;
  holders_.erase(former_voter);
  return true;
}

// If two copies are needed, the lead of one gains nothing, and occupies a source.
bool UploadOperation::IsAheadOfOtherCopies(const Candidate& candidate) const {
  const auto is_voter = [&](const Holder& holder) { return Contains(GetRow().voters, holder.member); };
  std::optional<uint64_t> other_size;
  for (const Candidate& other : candidates_) {
    if (other.tag != 0 && other.failure_count == 0) other_size = std::max(other_size, other.staged_size);
  }
  return std::ranges::none_of(holders_, is_voter) && other_size &&
         candidate.staged_size >= *other_size + context_.options.chunk_size;
}

void UploadOperation::CopyNextChunk(Candidate& candidate) {
  const NodeId node = candidate.member.node;
  const NodeId source = candidate.source = ChooseSource(candidate);
  const uint64_t offset = *candidate.staged_size;
  candidate.copy_size = std::min(std::max(candidate.copy_size, kMinCopySize), context_.options.chunk_size);
  const auto length = static_cast<uint32_t>(std::min<uint64_t>(candidate.copy_size, window_offset_ - offset));
  candidate.tag = CreateTag();
  // The write waits for this copy, and the holder may have failed.
  if (is_replayable_ && NeedsCopies()) {
    const Bytes data = input_.Slice(offset, length);
    return SendForCandidate(candidate, node,
                            StageRequest{.header = MakeHeader(candidate.tag),
                                         .blob = blob_,
                                         .offset = offset,
                                         .chunk = {.data = data, .crc32c = ComputeCrc32c(data.view())}});
  }
  if (AcceptsForwarding(source) && AcceptsForwarding(node) && context_.clock.now >= candidate.direct_end_time) {
    return SendForCandidate(candidate, source,
                            ForwardedStageRequest{.stage = {.header = MakeHeader(0), .blob = blob_, .offset = offset},
                                                  .hops = {{node, candidate.tag}},
                                                  .copy_length = length});
  }
  KASKADE_COVER("client_upload_copies_chunk");
  SendForCandidate(
      candidate, source,
      PayloadRequest{.header = MakeHeader(candidate.tag), .blob = blob_, .offset = offset, .length = length});
}

NodeId UploadOperation::ChooseSource(const Candidate& candidate) const {
  // A node that is no source yet comes first, so that concurrent copies use different links.
  const auto get_cost = [&](const Member& source) {
    const auto is_reader = [&](const Candidate& other) {
      return &other != &candidate && other.tag != 0 && other.source == source.node;
    };
    return std::pair(!context_.map.IsLive(source) || context_.health.IsSuspect(source.node),
                     candidate.failure_count == 0 ? std::ranges::count_if(candidates_, is_reader) : 0);
  };
  Member best = holders_[candidate.failure_count % holders_.size()].member;
  for (size_t count = 1; count < holders_.size(); ++count) {
    const Member source = holders_[(candidate.failure_count + count) % holders_.size()].member;
    if (get_cost(source) < get_cost(best)) best = source;
  }
  return best.node;
}

// That is no failure of `candidate`, so the window goes on waiting for it.
void UploadOperation::LeaveSource(Candidate& candidate) {
  candidate.tag = 0;
  candidate.next_send_time = context_.clock.now + context_.options.probe_interval;
}

void UploadOperation::SendForCandidate(Candidate& candidate, NodeId node, Message request) {
  candidate.awaited_node = node;
  candidate.send_time = context_.clock.now;
  // The timeout grows, so that a slow link works too.
  const int factor = kTimeoutFactor << std::min(candidate.failure_count, 2U);
  candidate.next_send_time = context_.clock.now + factor * context_.options.resend_interval + 2 * candidate.copy_time;
  context_.network.Send(MakeNodePeer(node), std::move(request));
}

void UploadOperation::HandleReply(PayloadReply&& reply) {
  const auto candidate = std::ranges::find(candidates_, reply.header.tag, &Candidate::tag);
  if (reply.header.tag == 0 || candidate == candidates_.end() || !candidate->staged_size) return;
  if (reply.header.code == ReplyCode::kPayloadMissing) {
    // The source may have lost its bytes, and these replies postpone its timeout. Another rewind before the chunks have
    // been sent again would postpone those.
    for (Holder& holder : holders_) {
      const bool owes_reply =
          KASKADE_PLANTED_BUG("client_rewinds_waiting_holder") ? !IsIdle(holder) : HasChunksInFlight(holder);
      if (holder.member.node == candidate->awaited_node && owes_reply) Rewind(holder);
    }
  }
  const Chunk& chunk = reply.chunk;
  if (reply.header.code != ReplyCode::kOk || chunk.data.empty() || ComputeCrc32c(chunk.data.view()) != chunk.crc32c) {
    return RecordFailure(*candidate);
  }
  candidate->tag = CreateTag();
  SendForCandidate(*candidate, candidate->member.node,
                   StageRequest{.header = MakeHeader(candidate->tag),
                                .blob = blob_,
                                .offset = *candidate->staged_size,
                                .chunk = std::move(reply.chunk)});
}

void UploadOperation::HandleCandidateReply(const StageReply& reply) {
  const auto candidate = std::ranges::find(candidates_, reply.header.tag, &Candidate::tag);
  if (candidate == candidates_.end()) return;
  if (reply.header.row) context_.map_cache.LearnRow(GetGroup(), *reply.header.row);
  if (candidate->staged_size) candidate->is_full = reply.header.code == ReplyCode::kNoSpace;
  if (reply.header.code != ReplyCode::kOk) return RecordFailure(*candidate);
  if (candidate->staged_size) {
    if (reply.staged_size <= *candidate->staged_size) return RecordFailure(*candidate);
    candidate->failure_count = 0;
    candidate->copy_time = context_.clock.now - candidate->send_time;
    const Duration timeout = kTimeoutFactor * context_.options.resend_interval;
    if (2 * candidate->copy_time < timeout) candidate->copy_size *= 2;
    if (candidate->copy_time > timeout) candidate->copy_size /= 2;
    if (holders_.size() == 1 || NeedsCopies()) RecordProgress();  // The window or the write waits for this copy.
  }
  candidate->staged_size = reply.staged_size;
  candidate->tag = 0;
  candidate->next_send_time = TimePoint::min();
}

void UploadOperation::RecordFailure(Candidate& candidate) {
  // The holders may not reach a node that answers the client.
  if (candidate.staged_size && candidate.failure_count > 0) {
    candidate.direct_end_time = context_.clock.now + kDirectFactor * context_.options.resend_interval;
  }
  candidate = {.member = candidate.member,
               .failure_count = candidate.failure_count + 1,
               .is_full = candidate.is_full,
               .next_send_time = context_.ComputeResendTime(candidate.failure_count),
               .direct_end_time = candidate.direct_end_time};
}

bool UploadOperation::IsAwaitingCandidate() const {
  return holders_.size() == 1 && std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
           return candidate.failure_count == 0 && !context_.health.IsSuspect(candidate.member.node);
         });
}

// A target that is restarting may still have the bytes.
bool UploadOperation::AreStagedBytesLost() const {
  if (!holders_.empty() || window_offset_ == 0) return false;
  return is_replayable_ || std::ranges::all_of(GetRow().targets, [&](NodeId target) {
           const auto candidate = std::ranges::find(candidates_, context_.map.GetMember(target), &Candidate::member);
           return candidate != candidates_.end() && candidate->staged_size.value_or(window_offset_) < window_offset_;
         });
}

}  // namespace kaskade
