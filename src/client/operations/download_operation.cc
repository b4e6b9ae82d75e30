#include "client/operations/download_operation.h"

#include <algorithm>
#include <cmath>
#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"

namespace kaskade {
namespace {

// Refusals end rounds too, so without a limit one lost reply after a failover would cost most of the deadline.
constexpr Duration kMaxTimeout = 5s;
// Without credit for the repetition, a source gets this many timeouts.
constexpr int kUnbudgetedTimeoutFactor = 8;
constexpr double kLoadMargin = 0.5;      // See TransferScheduler::EstimateLoad.
constexpr size_t kMaxLateTagCount = 16;  // Of one piece.
// How long all holders must lack a current version before it counts as lost. A failed read may pass.
constexpr Duration kLossDelay = 4s;
// How long the holders of a replaced version get to answer, and an outdated map to show those that have restarted.
constexpr Duration kReplacementDelay = 10s;
// A caller that reads at once, also from another thread, does so within this time of opening its download.
constexpr Duration kFirstReadTimeout = 10ms;
constexpr std::string_view kRestoreHint =
    "if its write has lost it, `kaskade restore-previous` restores the value before that write";

Status MakeReplacementError() {
  return {StatusCode::kObjectChanged, "the object was replaced, and the old version is gone"};
}

// Returns a node that is down and whose stores no operator has given up, or kNoNode. It may hold a copy of any group as
// a former member (rule C), which no row shows, or on a store of an earlier generation.
NodeId FindDownNodeWithStore(const ClusterMap& map) {
  const auto record =
      std::ranges::find_if(map.nodes, [](const NodeRecord& node) { return !node.up && node.weight != 0; });
  return record == map.nodes.end() ? kNoNode : static_cast<NodeId>(record - map.nodes.begin());
}

}  // namespace

DownloadOperation::DownloadOperation(ClientContext& context, ReadOutcome&& outcome, ByteRange range,
                                     bool is_restartable)
    : TransferOperation(context, outcome.group, outcome.key),
      key_(std::move(outcome.key)),
      record_(std::move(outcome.record)),
      next_offset_(range.offset),
      end_offset_(range.offset + range.length),
      is_whole_object_(range.length == record_.size),
      is_restartable_(is_restartable),
      source_(outcome.source),
      progress_time_(context.clock.now),
      keep_alive_time_(context.clock.now + context.options.blob_keep_alive_interval) {
  ticket_.group = group_;
  if (record_.blob) initial_holders_ = ListLiveHolders();
  if (!outcome.data || outcome.data->empty()) return;
  const ByteRange first_range{.offset = next_offset_, .length = outcome.data->size()};
  // The read has verified a whole payload against the record.
  const uint32_t crc32c = first_range.length == record_.size ? record_.crc32c : ComputeCrc32c(outcome.data->view());
  pieces_.push_back({.range = first_range, .data = std::move(outcome.data), .crc32c = crc32c});
  next_offset_ += first_range.length;
  ticket_.has_started = true;
}

void DownloadOperation::Read(Callback<Result<Bytes>> done) {
  if (done_) {
    return context_.DeferCallback(std::move(done), Status(StatusCode::kInvalidArgument, "Read during another Read"));
  }
  WaitForData(std::move(done));
  consumes_ = true;
}

void DownloadOperation::WaitForData(Callback<Result<Bytes>> done) {
  if (!error_.ok()) return context_.DeferCallback(std::move(done), error_);
  done_ = std::move(done);
  consumes_ = false;
  first_read_deadline_ = kNever;
  deadline_ = context_.ComputeDeadline();
}

void DownloadOperation::Abandon() {
  abandoned_ = true;
  if (!done_) EndDownload();
}

void DownloadOperation::EndDownload() {
  EndLease();
  Stop();
}

void DownloadOperation::Fail(const Status& cause) {
  // The timeout also ends the wait for the holders of a replaced version.
  if (cause.code() == StatusCode::kUnavailable && replacement_time_ != kNever) return Fail(MakeReplacementError());
  EndDownload();
  error_ = cause.AddContext(fmt::format("download from group {}", group_));
  if (cause.code() == StatusCode::kUnavailable && ticket_.IsQueued() && pieces_.empty()) {
    error_ = error_.AddContext("overload: other transfers fill the client's window");
  } else if (cause.code() == StatusCode::kUnavailable && round_count_ > 0) {
    error_ = MakeError(cause.code(), "{}; no holder sent the data, and {}", error_.message(), kRestoreHint);
    if (const NodeId node = FindDownNodeWithStore(context_.map); node != kNoNode) {
      error_ = MakeError(cause.code(), "{}; node {} is down and may hold a copy", error_.message(), node);
    } else if (const NodeId changed_node = FindNodeWithEndedStore(); changed_node != kNoNode) {
      error_ = MakeError(cause.code(),
                         "{}; an earlier disk of node {} may hold a copy, so start the node on it, or give it up with "
                         "`kaskade declare-lost`",
                         error_.message(), changed_node);
    }
  }
  pieces_.clear();
  if (done_) context_.DeferCallback(std::exchange(done_, nullptr), error_);
}

bool DownloadOperation::HasAllPieces() const {
  return std::ranges::all_of(pieces_, [](const Piece& piece) { return piece.data.has_value(); });
}

void DownloadOperation::Advance() {
  DeliverData();
  if (abandoned_ && !done_) EndDownload();
  if (!IsRunning()) return;
  if (IsDue(first_read_deadline_)) ReserveUnreadPiece();
  if (done_ && stall_handler_) ReportStall();
  const bool was_idle = HasAllPieces();
  if (was_idle) progress_time_ = context_.clock.now;
  BalanceSource();
  AddPieces();
  // Before its first chunk, a replaced object only costs a restart.
  if (record_.blob && ticket_.has_started && (!HasAllPieces() || next_offset_ < end_offset_)) {
    context_.map.HasVersion(ClusterVersion::kServersAfter030) ? UpdateLease() : KeepBlobAlive();
  } else {
    EndLease();
  }
  if (HasAllPieces()) return;
  SendRequests();
  RefreshMapIfStuck(progress_time_);
}

// The piece that WaitForData has fetched counts as read ahead while no call takes it. Without room, Read fetches it
// again.
void DownloadOperation::ReserveUnreadPiece() {
  first_read_deadline_ = kNever;
  Piece& piece = pieces_.front();
  if (!piece.reservation) piece.reservation = context_.memory->read_ahead->TryReserve(piece.range.length);
  if (piece.reservation) return;
  next_offset_ = piece.range.offset;
  pieces_.clear();
}

void DownloadOperation::ReportStall() {
  const GroupRow& row = GetRow();
  if (std::ranges::none_of(row.voters, [&](Member voter) { return IsVoterAnswering(voter, row); })) stall_handler_();
  IsDue(context_.clock.now + (kMaxSilence / 2));
}

// A download keeps its source unless another voter is clearly less loaded, since that one may have to read its disk.
// After a failure it follows the rounds of ChooseSource.
void DownloadOperation::BalanceSource() {
  if (!record_.blob || source_ == kNoNode || has_left_source_ || next_offset_ == end_offset_ || !HasAllPieces()) return;
  const NodeHealth& health = context_.health;
  double min_load = health.IsSuspect(source_) ? HUGE_VAL : GetScheduler().EstimateLoad(source_) - kLoadMargin;
  if (min_load <= 0) return;
  for (const Member voter : GetRow().voters) {
    const NodeId node = voter.node;
    if (!context_.map.IsLive(voter) || health.IsSuspect(node) || health.IsRecovering(node) || node == GetRow().stand_in)
      continue;
    if (const double load = GetScheduler().EstimateLoad(node); load < min_load) {
      KASKADE_COVER("client_download_balances_source");
      std::tie(source_, min_load) = std::pair(node, load);
    }
  }
}

void DownloadOperation::AddPieces() {
  while (pieces_.size() < context_.options.window_chunks && next_offset_ < end_offset_) {
    // Nodes send aligned ranges without copying them.
    const uint64_t chunk_size = context_.options.chunk_size;
    const uint64_t length = std::min(chunk_size - next_offset_ % chunk_size, end_offset_ - next_offset_);
    Piece piece{.range = {.offset = next_offset_, .length = length}};
    if (!done_ || !pieces_.empty()) {
      piece.reservation = context_.memory->read_ahead->TryReserve(length);
      if (!piece.reservation) return;
    }
    if (record_.blob) {
      piece.lease = GetScheduler().TryAdmit(ticket_, length, GetSourceNodes());
      if (!piece.lease) return context_.WatchNode(*this, source_);
    }
    pieces_.push_back(std::move(piece));
    next_offset_ += length;
  }
}

void DownloadOperation::DeliverData() {
  if (!done_ || (pieces_.empty() ? next_offset_ < end_offset_ : !pieces_.front().data)) return;
  Bytes data;
  if (consumes_ && !pieces_.empty()) {
    data = *std::move(pieces_.front().data);
    if (const Status status = context_.memory->CheckHeadroom(data.size()); !status.ok()) return Fail(status);
    delivered_crc32c_ = CombineCrc32c(delivered_crc32c_, pieces_.front().crc32c, data.size());
    pieces_.pop_front();
    if (is_whole_object_ && pieces_.empty() && next_offset_ == end_offset_ && delivered_crc32c_ != record_.crc32c) {
      has_wrong_checksum_ = true;
      return Fail({StatusCode::kCorrupted, "the object does not match its checksum"});
    }
  }
  // Nodes keep only a blob for its readers once it is replaced.
  if (!consumes_ && !pieces_.empty() && record_.blob) first_read_deadline_ = context_.clock.now + kFirstReadTimeout;
  deadline_ = kNever;
  context_.DeferCallback(std::exchange(done_, nullptr), std::move(data));
}

uint64_t DownloadOperation::CountRequestedBytes() const {
  uint64_t size = 0;
  for (const Piece& piece : pieces_) size += piece.tag != 0 && !piece.data ? piece.range.length : 0;
  return size;
}

void DownloadOperation::SendRequests() {
  const bool is_waiting = CountRequestedBytes() != 0;
  if (!is_waiting) source_time_ = context_.clock.now;
  const bool is_overdue = is_waiting && IsSourceOverdue();
  if (is_overdue) context_.health.RecordOverdue(source_, source_time_);
  if (is_overdue || (source_ != kNoNode && HasSourceFailed())) {
    if (!Contains(late_nodes_, source_)) late_nodes_.push_back(source_);
    LeaveSource();
  }
  if (source_ == kNoNode) {
    if (!ChooseSource()) return;
    source_time_ = context_.clock.now;
    HasSourceFailed();  // Sets the timer.
  }
  if (source_time_ == context_.clock.now) IsSourceOverdue();  // Sets the timer.
  for (Piece& piece : pieces_) {
    if (piece.data || piece.tag != 0) continue;
    piece.tag = CreateTag();
    if (piece.lease) GetScheduler().SetNodes(*piece.lease, GetSourceNodes());
    context_.network.Send(MakeNodePeer(source_), PayloadRequest{.header = MakeHeader(piece.tag),
                                                                .key = key_,
                                                                .position = record_.position,
                                                                .blob = record_.blob,
                                                                .offset = piece.range.offset,
                                                                .length = static_cast<uint32_t>(piece.range.length)});
  }
}

// A small payload is as urgent as a read. Every unsuccessful round doubles the timeout, so a slow network works too.
bool DownloadOperation::IsSourceOverdue() {
  const auto is_due = [&](int factor) {
    const Duration base_timeout = record_.blob ? GetLagTimeout() : 2 * context_.read_hedge_delay.GetDelay();
    const Duration timeout =
        std::min(base_timeout * factor * (1 << std::min(round_count_, 8U)),
                 KASKADE_PLANTED_BUG("client_download_timeout_unbounded") ? Duration::max() : kMaxTimeout);
    return IsDue(context_.health.ComputeTransferDeadline(source_, source_time_, timeout));
  };
  if (!is_due(1)) return false;
  if (!record_.blob) return true;
  // The source may be slower than the client's link, so with credit it is left even while it sends.
  TimePoint receive_time = context_.health.GetLinkProgress(source_, source_time_).receive_time;
  for (const NodeId node : late_nodes_) {
    receive_time = std::max(receive_time, context_.health.GetLinkProgress(node, source_time_).receive_time);
  }
  const bool is_sending = IsLinkMoving(receive_time, std::min(kUnbudgetedTimeoutFactor * GetLagTimeout(), kMaxTimeout));
  if (is_sending && !IsOvertaken()) ExtendDeadline();
  return (is_due(kUnbudgetedTimeoutFactor) && !is_sending) ||
         context_.transfer_resend_budget.TrySpend(CountRequestedBytes());
}

// Then the bytes that arrive are those of other downloads.
bool DownloadOperation::IsOvertaken() const {
  const auto piece = std::ranges::find_if(pieces_, [](const Piece& other) { return !other.data; });
  if (piece == pieces_.end() || !piece->lease) return true;
  const auto has_overtaken = [&](NodeId node) { return GetScheduler().IsOvertaken(*piece->lease, node); };
  return has_overtaken(source_) || std::ranges::any_of(late_nodes_, has_overtaken);
}

bool DownloadOperation::HasSourceFailed() {
  if (!record_.blob) return false;
  NodeHealth& health = context_.health;
  const VoterSet& voters = GetRow().voters;
  const auto alternative = std::ranges::find_if(voters, [&](const Member& voter) {
    return voter.node != source_ && context_.map.IsLive(voter) && !health.IsSuspect(voter.node) &&
           !Contains(tried_nodes_, voter.node);
  });
  if (alternative == voters.end()) return false;
  if (!context_.map.GetNode(source_).up) return true;
  if (IsPingDue(source_time_)) {
    PingNode(source_);
    PingNode(alternative->node);
  }
  return HasNodeFailed(source_) && IsResponsive(alternative->node) &&
         context_.transfer_resend_budget.TrySpend(CountRequestedBytes());
}

// Such a node may be the last holder of a replaced blob.
bool DownloadOperation::MayLateNodeHoldBlob() const {
  if (!record_.blob) return false;
  if (context_.clock.now < progress_time_ + 2 * kMaxTimeout) {
    return std::ranges::any_of(late_nodes_, [&](NodeId node) { return context_.map.GetNode(node).up; });
  }
  // A streamed download can start again only during WaitForData. Later it waits for every node that it still asks.
  return !is_restartable_ && consumes_ &&
         std::ranges::any_of(ListLiveHolders(), [&](Member holder) { return Contains(late_nodes_, holder.node); });
}

bool DownloadOperation::HasUnconfirmedHolder() const {
  const auto is_unconfirmed = [&](const Member& holder) {
    return !Contains(lacking_nodes_, holder.node) && context_.map.GetNode(holder.node).generation <= holder.generation;
  };
  return std::ranges::any_of(initial_holders_, is_unconfirmed) ||
         std::ranges::any_of(ListLiveHolders(), is_unconfirmed);
}

void DownloadOperation::LeaveSource(bool is_lacking) {
  KASKADE_COVER("client_download_changes_source");
  std::erase(lacking_nodes_, source_);
  if (is_lacking) {
    lacking_nodes_.push_back(source_);
  } else {
    loss_time_ = kNever;
  }
  tried_nodes_.push_back(std::exchange(source_, kNoNode));
  has_left_source_ = true;
  for (Piece& piece : pieces_) {
    if (piece.lease) GetScheduler().SetNodes(*piece.lease, {});
    if (piece.tag == 0) continue;
    if (piece.late_tags.size() == kMaxLateTagCount) piece.late_tags.erase(piece.late_tags.begin());
    piece.late_tags.push_back(std::exchange(piece.tag, 0));
  }
}

std::vector<Member> DownloadOperation::ListHolders() const {
  const GroupRow& row = GetRow();
  std::vector<Member> holders(row.voters.begin(), row.voters.end());
  holders.insert(holders.end(), row.past_members.begin(), row.past_members.end());
  for (const NodeId target : row.targets) {
    if (!Contains(holders, context_.map.GetMember(target))) holders.push_back(context_.map.GetMember(target));
  }
  return holders;
}

std::vector<Member> DownloadOperation::ListLiveHolders() const {
  std::vector<Member> holders = ListHolders();
  for (const Member holder : initial_holders_) {
    if (!Contains(holders, holder) && context_.map.IsLive(holder)) holders.push_back(holder);
  }
  std::erase_if(holders, [&](const Member& holder) { return !context_.map.GetNode(holder.node).up; });
  return holders;
}

// Any holder may become the source. A download that can start again, or has requested all its bytes, takes a lease only
// if it is slow.
void DownloadOperation::UpdateLease() {
  const bool is_short = is_restartable_ || next_offset_ == end_offset_;
  if ((!HasLease() && is_short && !IsDue(keep_alive_time_)) || !IsLeaseDue()) return;
  if (!lease_id_) lease_id_ = context_.CreateRequestId();
  std::vector<NodeId> nodes;
  for (const Member holder : ListLiveHolders()) nodes.push_back(holder.node);
  KeepLease(*lease_id_, record_.blob.value(), nodes);
}

// Without leases, a node drops a replaced blob that nobody has read for a while. So each holder gets a read of one
// byte. No piece has tag 0, so the replies are ignored.
void DownloadOperation::KeepBlobAlive() {
  if (!IsDue(keep_alive_time_)) return;
  KASKADE_COVER("client_download_keeps_blob_alive");
  const bool is_waiting = !HasAllPieces();
  for (const Member holder : ListLiveHolders()) {
    // Its reply would count as progress, and postpone the timeout of a lost request.
    if (is_waiting && holder.node == source_) continue;
    context_.network.Send(MakeNodePeer(holder.node),
                          PayloadRequest{.header = MakeHeader(0), .blob = record_.blob, .length = 1});
  }
  keep_alive_time_ = context_.clock.now + context_.options.blob_keep_alive_interval;
  IsDue(keep_alive_time_);
}

bool DownloadOperation::ChooseSource() {
  if (!IsDue(next_round_time_)) return false;
  std::vector<Member> holders = ListLiveHolders();
  std::erase_if(holders, [&](const Member& holder) { return Contains(tried_nodes_, holder.node); });
  const auto healthy =
      std::ranges::find_if(holders, [&](const Member& holder) { return !context_.health.IsSuspect(holder.node); });
  // If no healthy node has the payload, it was probably replaced.
  if (healthy == holders.end() && !MayLateNodeHoldBlob()) CheckVersion();
  if (!holders.empty()) {
    source_ = (healthy != holders.end() ? *healthy : holders.front()).node;
    return true;
  }
  // A lost payload must not stall the other downloads of its group.
  for (Piece& piece : pieces_) {
    if (!lacking_nodes_.empty()) piece.lease.reset();
  }
  // Only a primary relays the reads that a former member must serve, and no write may be waiting to replace it.
  if (!lacking_nodes_.empty()) context_.health.ProbeNode(GetRow().primary.node, GetRow());
  tried_nodes_.clear();
  next_round_time_ = context_.ComputeRetryTime(++round_count_);
  IsDue(next_round_time_);
  return false;
}

void DownloadOperation::CheckVersion() {
  if (std::exchange(is_checking_version_, true)) return;
  StartRead(context_, context_.ComputeDeadline(), key_, {.length = 0},
            [self = shared_from_this()](Result<ReadOutcome>&& outcome) {
              self->is_checking_version_ = false;
              const bool is_replaced = outcome.ok() ? outcome->record.position != self->record_.position
                                                    : outcome.code() == StatusCode::kNotFound;
              if (outcome.ok() && !is_replaced && self->IsRunning()) return self->CheckForLostPayload();
              if (self->MayLateNodeHoldBlob()) return;
              // Bytes that arrived meanwhile show that some node still has the version.
              if (!is_replaced || !self->IsRunning() || (self->tried_nodes_.empty() && self->round_count_ == 0)) return;
              self->HandleReplacement();
            });
}

// Unless the caller starts again, the error ends its transfer, so a holder that is restarting is awaited.
void DownloadOperation::HandleReplacement() {
  replacement_time_ = std::min(replacement_time_, context_.clock.now);
  const bool can_restart = is_restartable_ || (done_ && !consumes_);
  if (record_.blob && !can_restart && context_.clock.now < replacement_time_ + kReplacementDelay &&
      HasUnconfirmedHolder()) {
    return;
  }
  KASKADE_COVER("client_download_finds_object_replaced");
  Fail(MakeReplacementError());
}

NodeId DownloadOperation::FindNodeWithEndedStore() const {
  for (const Member holder : ListHolders()) {
    const NodeRecord& node = context_.map.GetNode(holder.node);
    if (node.up && node.generation > holder.generation) return holder.node;
  }
  return kNoNode;
}

// Requires: a read has just found the version to be current, and so has updated the row.
void DownloadOperation::CheckForLostPayload() {
  const bool is_denied = std::ranges::all_of(ListHolders(),
                                             [&](const Member& holder) {
                                               // A member that was declared lost stays in the row while the group is
                                               // incomplete.
                                               const NodeRecord& node = context_.map.GetNode(holder.node);
                                               return node.up ? Contains(lacking_nodes_, holder.node)
                                                              : node.generation > holder.generation;
                                             }) &&
                         FindNodeWithEndedStore() == kNoNode;
  const bool is_lost = is_denied && FindDownNodeWithStore(context_.map) == kNoNode;
  loss_time_ = is_lost ? std::min(loss_time_, context_.clock.now) : kNever;
  if (!is_lost || context_.clock.now < loss_time_ + kLossDelay) return;
  Fail(MakeError(StatusCode::kCorrupted, "no node has an intact copy of the data; {}", kRestoreHint));
}

void DownloadOperation::HandleReply(PayloadReply&& reply) {
  const uint64_t tag = reply.header.tag;
  const auto piece = std::ranges::find_if(
      pieces_, [&](const Piece& other) { return other.tag == tag || Contains(other.late_tags, tag); });
  if (tag == 0 || piece == pieces_.end() || piece->data) return;
  if (reply.header.row) context_.map_cache.LearnRow(GetGroup(), *reply.header.row);
  if (reply.header.code != ReplyCode::kOk || !IsChunkValid(reply.chunk, record_, piece->range)) {
    if (tag != piece->tag) return;
    if (reply.header.code == ReplyCode::kOk && record_.blob) {
      context_.network.Send(MakeNodePeer(source_),
                            DamageReport{GetGroup(), *record_.blob, piece->range.offset, piece->range.length});
    }
    std::erase(late_nodes_, source_);
    const bool is_overloaded = reply.header.code == ReplyCode::kOverloaded;
    if (is_overloaded) late_nodes_.push_back(source_);
    const bool is_transient = reply.header.code == ReplyCode::kNotServing || reply.header.code == ReplyCode::kSplit;
    return LeaveSource(/*is_lacking=*/!is_overloaded && !is_transient);
  }
  lacking_nodes_.clear();
  loss_time_ = replacement_time_ = kNever;
  ExtendDeadline();
  context_.transfer_resend_budget.RecordChunk(piece->range.length);
  piece->data = std::move(reply.chunk.data);
  piece->crc32c = reply.chunk.crc32c;
  if (piece->lease) {
    const Duration delay = context_.read_hedge_delay.GetDelay();
    if (tag == piece->tag) GetScheduler().CompleteNode(*piece->lease, source_, delay);
    GetScheduler().CompleteLease(std::move(piece->lease), delay);
  }
  progress_time_ = context_.clock.now;
  if (tag != piece->tag) return;
  RecordChunkTime(std::exchange(source_time_, context_.clock.now));
  tried_nodes_.clear();
  round_count_ = 0;
  late_nodes_.clear();
}

bool DownloadOperation::HandleDisconnect(NodeId node) {
  if (node != source_) return false;
  LeaveSource();
  return true;
}

}  // namespace kaskade
