#include "client/upload_operation.h"

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/put_request.h"
#include "client/write_operation.h"

namespace kaskade {
namespace {

// Going on with a single holder risks the upload, so the last but one gets this many lag timeouts.
constexpr int kLastSpareFactor = 8;

}  // namespace

UploadOperation::UploadOperation(ClientContext& context, std::string key)
    : ClientOperation(context, kNever),
      key_(std::move(key)),
      blob_(context.CreateRequestId()),
      error_(ValidateKey(key_)) {}

void UploadOperation::Write(Bytes data, Callback<Status> done) {
  if (request_ || write_done_) {
    return context_.DeferCallback(std::move(done),
                                  Status(StatusCode::kInvalidArgument, "Write after Finish or during another Write"));
  }
  write_done_ = std::move(done);
  if (error_.ok()) error_ = ValidateObjectSize(digest_.size + data.size());
  if (!error_.ok()) return ReportError(error_);
  digest_.size += data.size();
  if (!data.empty()) pending_.push_back(std::move(data));
  progress_time_ = context_.clock.now;
  deadline_ = context_.ComputeDeadline();
}

void UploadOperation::Finish(const PutOptions& options, Callback<Result<Version>> done) {
  if (request_ || finish_done_) {
    return context_.DeferCallback(std::move(done), Status(StatusCode::kInvalidArgument, "Finish was already called"));
  }
  finish_done_ = std::move(done);
  Result<WriteRequest> request = MakePutRequest(key_, options);
  if (!error_.ok() || !request.ok()) return ReportError(error_.ok() ? request.status() : error_);
  request_ = *std::move(request);
  progress_time_ = context_.clock.now;
  deadline_ = context_.ComputeDeadline();
}

void UploadOperation::Abandon() {
  if (!request_) ReportError({StatusCode::kCancelled, "the upload was abandoned"});
}

void UploadOperation::ReportError(const Status& error) {
  Stop();
  error_ = error;
  request_.reset();
  pending_.clear();
  window_.clear();
  if (write_done_) context_.DeferCallback(std::exchange(write_done_, nullptr), error_);
  if (finish_done_) context_.DeferCallback(std::exchange(finish_done_, nullptr), error_);
}

void UploadOperation::Fail(const Status& cause) {
  ReportError(MakeError(cause.code(), "upload: {}; not applied", cause.message()));
}

void UploadOperation::Advance() {
  const bool is_blob = chunked_size_ > 0 || digest_.size > context_.map.settings.inline_limit;
  if (is_blob) {
    if (chunked_size_ == 0) group_ = context_.map.GetGroupOfKey(key_);
    DropHolders();
    if (window_offset_ == 0) AddHolders();
    if (holders_.empty() && window_offset_ > 0) {
      KASKADE_COVER("client_upload_loses_all_holders");
      return Fail({StatusCode::kUnavailable, "every node that held the staged bytes failed"});
    }
    const auto is_full = [&](const Holder& holder) {
      return holder.is_full && IsDue(holder.progress_time + context_.options.refusal_timeout);
    };
    if (std::ranges::count_if(holders_, is_full) * 2 > std::ssize(holders_)) {
      return Fail({StatusCode::kNoSpace, "too few voters have disk space"});
    }
    MoveWindow();
    for (Holder& holder : holders_) SendChunks(holder);
  }
  if (write_done_ && (!is_blob || GetPendingSize() <= context_.options.chunk_size)) {
    context_.DeferCallback(std::exchange(write_done_, nullptr), Status());
  }
  if (request_ && (!is_blob || (!holders_.empty() && std::ranges::all_of(holders_, &Holder::complete)))) {
    return StartWrite();
  }
  if (write_done_ || request_) {
    RefreshMapIfStuck(progress_time_);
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

// While the first chunk is still at hand and no voter has the whole blob, any live voter can join.
void UploadOperation::AddHolders() {
  if (std::ranges::any_of(holders_, [](const Holder& holder) { return holder.staged_size > 0; })) return;
  const GroupRow& row = GetRow();
  for (const Member& voter : row.voters) {
    if (holders_.size() == holders_.capacity() || !context_.map_cache.IsReachable(voter, row)) continue;
    if (std::ranges::find(holders_, voter, &Holder::member) != holders_.end()) continue;
    holders_.push_back({.member = voter, .progress_time = context_.clock.now});
  }
}

bool UploadOperation::IsIdle(const Holder& holder) const {
  const bool is_input_complete = request_ && GetPendingSize() == 0;
  return is_input_complete ? holder.complete : holder.staged_size == chunked_size_ && chunked_size_ > 0;
}

void UploadOperation::DropHolders() {
  const GroupRow& row = GetRow();
  for (size_t index = holders_.size(); index-- > 0;) {
    Holder& holder = holders_[index];
    const size_t idle_count = std::ranges::count_if(holders_, [&](const Holder& other) { return IsIdle(other); });
    // Bytes before the window are gone, so a holder that lost them can never complete.
    bool drop = holder.staged_size < window_offset_;
    if (!drop && !IsIdle(holder) && idle_count > 0) {
      const bool is_last_spare = idle_count == 1;
      const bool has_failed = holder.failure_count > 0 || context_.health.IsSuspect(holder.member.node);
      const Duration timeout = context_.options.lag_timeout * (is_last_spare ? kLastSpareFactor : 1);
      drop = !context_.map_cache.IsReachable(holder.member, row) ||
             (has_failed && (!is_last_spare || (!Contains(row.voters, holder.member) &&
                                                !KASKADE_PLANTED_BUG("client_keeps_last_spare")))) ||
             IsDue(context_.health.ComputeTransferDeadline(holder.member.node, holder.progress_time, timeout));
      if (drop) context_.health.RecordOverdue(holder.member.node, holder.progress_time, row);
    } else if (!drop && window_offset_ == 0 && !holder.complete) {
      drop = !Contains(row.voters, holder.member);
    }
    if (!drop) continue;
    KASKADE_COVER("client_upload_drops_holder");
    holders_.erase(holders_.begin() + static_cast<ptrdiff_t>(index));
  }
}

void UploadOperation::MoveWindow() {
  const uint32_t chunk_size = context_.options.chunk_size;
  if (!holders_.empty()) {
    const uint64_t staged_size = std::ranges::min(holders_, {}, &Holder::staged_size).staged_size;
    // The last chunk stays, since it may have to be sent again with the digest.
    while (window_offset_ + chunk_size <= staged_size && window_offset_ + chunk_size < digest_.size) {
      window_.pop_front();
      window_offset_ += chunk_size;
    }
  }
  while (window_.size() < context_.options.window_chunks && GetPendingSize() > (request_ ? 0 : chunk_size)) {
    for (Holder& holder : holders_) {
      if (holder.staged_size == chunked_size_) holder.progress_time = context_.clock.now;
    }
    Bytes data = TakePendingBytes(std::min<uint64_t>(chunk_size, GetPendingSize()));
    chunked_size_ += data.size();
    const uint32_t crc32c = ComputeCrc32c(data.view());
    digest_.crc32c = CombineCrc32c(digest_.crc32c, crc32c, data.size());
    window_.push_back({.data = std::move(data), .crc32c = crc32c});
  }
}

void UploadOperation::SendChunks(Holder& holder) {
  if (IsIdle(holder) || chunked_size_ == 0) return;
  const auto is_overdue = [&] {
    const Duration timeout = context_.options.resend_interval * (2 << std::min(holder.failure_count, 2U));
    return (holder.sent_size > holder.staged_size || holder.final_tag != 0) &&
           IsDue(context_.health.ComputeTransferDeadline(holder.member.node, holder.wait_time, timeout));
  };
  if (is_overdue()) Rewind(holder);
  if (!IsDue(holder.next_send_time)) return;
  if (holder.tag == 0) {
    // Resume at the start of a chunk, and at the last one at the latest.
    const uint64_t chunk_size = context_.options.chunk_size;
    holder.sent_size = std::min(holder.staged_size, digest_.size - 1) / chunk_size * chunk_size;
    holder.tag = CreateTag();
  }
  while (holder.sent_size < chunked_size_) {
    const Chunk& chunk = window_[(holder.sent_size - window_offset_) / context_.options.chunk_size];
    StageRequest request{.header = {.tag = holder.tag, .group = group_, .row_version = GetRow().version},
                         .blob = blob_,
                         .offset = holder.sent_size,
                         .chunk = chunk};
    if (holder.sent_size <= holder.staged_size) holder.wait_time = context_.clock.now;
    holder.sent_size += chunk.data.size();
    if (request_ && holder.sent_size == digest_.size) {
      request.header.tag = holder.final_tag = CreateTag();
      request.digest = digest_;
    }
    context_.network.Send(MakeNodePeer(holder.member.node), std::move(request));
  }
  is_overdue();  // Sets the timer.
}

void UploadOperation::Rewind(Holder& holder) {
  KASKADE_COVER("client_upload_rewinds");
  holder.tag = holder.final_tag = 0;
  holder.sent_size = holder.staged_size;
  holder.next_send_time = context_.ComputeRetryTime(holder.failure_count++);
}

void UploadOperation::HandleReply(StageReply&& reply) {
  const uint64_t tag = reply.header.tag;
  const auto holder =
      std::ranges::find_if(holders_, [&](const Holder& other) { return other.tag == tag || other.final_tag == tag; });
  if (tag == 0 || holder == holders_.end() || holder->complete) return;
  if (reply.header.row) context_.map_cache.LearnRow(group_, std::move(*reply.header.row));
  // A node also counts chunks that still wait for its disk, so each reply may free only one chunk of the window.
  const uint64_t staged_size =
      std::min({reply.staged_size, chunked_size_, holder->staged_size + context_.options.chunk_size});
  holder->is_full = reply.header.code == ReplyCode::kNoSpace;
  if (reply.header.code == ReplyCode::kOk) {
    holder->complete = tag == holder->final_tag;
    if (!holder->complete && staged_size <= holder->staged_size) return;
    holder->staged_size = holder->complete ? digest_.size : staged_size;
    holder->failure_count = 0;
    holder->progress_time = holder->wait_time = progress_time_ = context_.clock.now;

    if (deadline_ != kNever) deadline_ = context_.ComputeDeadline();
    return;
  }
  if (reply.header.code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused a chunk as invalid", holder->member.node));
  }
  // A node that has left the group has deleted the staged bytes. One that is booting replies without a row version.
  const bool has_left = reply.header.code == ReplyCode::kNotServing && reply.header.row_version != 0 &&
                        !KASKADE_PLANTED_BUG("client_waits_for_former_holder") &&
                        !Contains(GetRow().voters, holder->member);
  if (has_left) KASKADE_COVER("client_upload_holder_left_group");
  if (has_left || reply.header.code == ReplyCode::kPayloadMissing) holder->staged_size = staged_size;

  Rewind(*holder);
}

bool UploadOperation::HandleDisconnect(NodeId node) {
  for (Holder& holder : holders_) {
    if (holder.member.node != node || holder.tag == 0 || holder.complete) continue;
    Rewind(holder);
    return true;
  }
  return false;
}

void UploadOperation::StartWrite() {
  Stop();
  WriteRequest request = std::move(*request_);
  if (chunked_size_ == 0) {
    return StartInlinePut(context_, deadline_, std::move(request), TakePendingBytes(digest_.size),
                          std::exchange(finish_done_, nullptr));
  }
  window_.clear();
  request.request = blob_;
  request.digest = digest_;
  for (const Holder& holder : holders_) request.blob_holders.push_back(holder.member.node);
  context_.StartOperation(
      std::make_shared<WriteOperation>(context_, deadline_, std::move(request), std::exchange(finish_done_, nullptr)));
}

}  // namespace kaskade
