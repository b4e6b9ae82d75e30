#include "replication/catch_up/blob_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "objects/records/read.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

constexpr size_t kMaxWaitingCount = 8;
constexpr uint64_t kMaxUnwrittenBytes = uint64_t{16} << 20;
// The timeouts of a request, as multiples of `request_hold_time`.
constexpr int kTimeoutFactor = 2;
constexpr int kLongTimeoutFactor = 30;

bool IsRecovery(const BlobSource& source) { return source.recovered_position != LogPosition{}; }
bool IsPaced(const BlobSource& source) { return IsRecovery(source) && !source.is_urgent; }

}  // namespace

void BlobFetcher::Fetch(BlobSource source, Callback done) {
  if (context_.store.HasCompleteBlob(source.group, source.blob)) {
    if (const std::optional<bool> matches = MatchDigest(source)) return done({.held = *matches});
  }
  for (auto& [id, transfer] : transfers_) {
    if (transfer.source.group == source.group && transfer.source.blob == source.blob) {
      if (transfer.source.digest != source.digest) return done({});
      if (!IsRecovery(source)) transfer.source.recovered_position = {};
      transfer.source.is_urgent |= source.is_urgent;
      return transfer.callbacks.push_back(std::move(done));
    }
  }
  KASKADE_COVER("blob fetcher: copy a blob");
  std::erase_if(source.nodes,
                [&](NodeId node) { return node == context_.self.node || !context_.map.GetNode(node).up; });
  const TransferId id = ++context_.last_tag;
  transfers_[id] = {.source = std::move(source), .callbacks = {std::move(done)}};
  Advance(id);
}

bool BlobFetcher::HasRoom(const BlobSource& source) const {
  constexpr size_t kMaxTransferCount = 1024;
  constexpr size_t kMaxCallbackCount = 64;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.source.group == source.group && transfer.source.blob == source.blob) {
      return transfer.callbacks.size() < kMaxCallbackCount;
    }
  }
  return transfers_.size() < kMaxTransferCount || context_.store.HasCompleteBlob(source.group, source.blob);
}

void BlobFetcher::HandleReply(PayloadReply&& reply) {
  const auto found = std::find_if(transfers_.begin(), transfers_.end(),
                                  [&](const auto& item) { return item.second.request_tag == reply.header.tag; });
  if (reply.header.tag == 0) return;
  if (found == transfers_.end()) return HandleProbeReply(reply);
  const TransferId id = found->first;
  Transfer& transfer = found->second;
  const BlobSource& source = transfer.source;
  const Chunk& chunk = reply.chunk;
  const bool is_read_error = reply.header.code == ReplyCode::kInterrupted;
  const bool is_denial = reply.header.code == ReplyCode::kPayloadMissing || is_read_error;
  transfer.has_read_error |= is_read_error;
  if (const std::unique_ptr<PullLease> lease = std::move(transfer.lease))
    is_denial ? lease->HandleDenial(0, sizeof(PayloadRequest) + sizeof(PayloadReply))
              : lease->HandleReply(chunk.data.size());
  if (is_denial) transfer.refusing_nodes.push_back(source.nodes.front());
  if (reply.header.code != ReplyCode::kOk || chunk.data.empty()) return SkipSource(id);
  if (ComputeCrc32c(chunk.data.view()) != chunk.crc32c) {
    context_.network.Send(MakeNodePeer(source.nodes.front()),
                          DamageReport{source.group, source.blob, transfer.request_offset, chunk.size()});
    transfer.refusing_nodes.push_back(source.nodes.front());
    return SkipSource(id);
  }
  transfer.request_tag = 0;
  transfer.deadline = kNever;
  context_.counters.recovery_bytes += chunk.data.size();
  context_.counters.recovered_payload_bytes += chunk.data.size();
  StageChunk(id, std::move(reply.chunk));
}

void BlobFetcher::StageChunk(TransferId id, Chunk chunk) {
  Transfer& transfer = transfers_.at(id);
  BlobSource& source = transfer.source;
  std::ranges::copy(std::exchange(transfer.refusing_nodes, {}), std::back_inserter(source.nodes));
  transfer.has_read_error = false;
  transfer.silent_nodes.clear();
  if (transfer.request_offset > context_.store.GetStagedSize(source.group, source.blob)) return Advance(id);
  // The completion need not wait for the write of the last chunk, and reports its error too.
  const bool is_last = transfer.request_offset + chunk.size() >= source.digest.size;
  const size_t size = chunk.data.size();
  unwritten_bytes_ += size;
  context_.store.StageChunk(source.group, source.blob, transfer.request_offset, std::move(chunk),
                            [this, size, is_last, advance = MakeStoreCallback(id, false)](const Status& status) {
                              unwritten_bytes_ -= size;
                              if (!is_last) advance(status);
                            });
  if (is_last) Advance(id);
}

void BlobFetcher::CancelGroup(GroupId group) {
  std::vector<TransferId> cancelled;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.source.group == group) cancelled.push_back(id);
  }
  for (const TransferId id : cancelled) Finish(id, false);
}

TimePoint BlobFetcher::SendWaitingRequests() {
  TimePoint deadline = kNever;
  for (size_t count = waiting_transfers_.size(); count != 0; --count) {
    const TransferId id = waiting_transfers_.front();
    waiting_transfers_.pop_front();
    const auto found = transfers_.find(id);
    if (found == transfers_.end()) continue;
    const BlobSource& source = found->second.source;
    const TimePoint time = !IsPaced(source) ? context_.clock.now
                           : IsDiskBehind() ? kNever
                                            : pacer_.GetPullTime(source.nodes.front());
    if (time <= context_.clock.now) {
      SendRequest(found->second);
    } else {
      waiting_transfers_.push_back(id);
      deadline = std::min(deadline, time);
    }
  }
  return deadline;
}

bool BlobFetcher::IsSaturated() const { return waiting_transfers_.size() >= kMaxWaitingCount || IsDiskBehind(); }

bool BlobFetcher::IsDiskBehind() const { return unwritten_bytes_ >= kMaxUnwrittenBytes; }

TimePoint BlobFetcher::Poll() {
  std::vector<TransferId> overdue;
  for (auto& [id, transfer] : transfers_) {
    if (context_.clock.now >= transfer.deadline && transfer.lease && transfer.lease->TryExtend()) {
      transfer.deadline = context_.clock.now + context_.options.request_hold_time;
    }
    const NodeRecord* source =
        transfer.request_tag != 0 ? &context_.map.GetNode(transfer.source.nodes.front()) : nullptr;
    const bool has_stopped =
        source != nullptr &&
        (!source->up || (transfer.has_long_timeout && source->incarnation != transfer.source_incarnation));
    if (has_stopped || context_.clock.now >= transfer.deadline) {
      overdue.push_back(id);
    } else if (source != nullptr && context_.clock.now >= transfer.probe_time) {
      ProbeOtherSources(transfer);
    }
  }
  for (const TransferId id : overdue) {
    Transfer& transfer = transfers_.at(id);
    const NodeId node = transfer.source.nodes.front();
    const TimePoint receive_time = context_.network.GetBulkProgress(MakeNodePeer(node)).receive_time;
    if (!transfer.has_long_timeout && receive_time > context_.clock.now - context_.options.request_hold_time)
      transfer.slow_nodes.push_back(node);
    SkipSource(id);
  }
  TimePoint deadline = SendWaitingRequests();
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.request_tag != 0) deadline = std::min({deadline, transfer.deadline, transfer.probe_time});
  }
  return deadline;
}

void BlobFetcher::Advance(TransferId id) {
  Transfer& transfer = transfers_.at(id);
  BlobSource& source = transfer.source;
  Store& store = context_.store;
  if (store.HasCompleteBlob(source.group, source.blob)) {
    const std::optional<bool> matches = MatchDigest(source);
    return matches ? Finish(id, *matches) : ComputeDigest(id, {});
  }
  const uint64_t staged_size = store.GetStagedSize(source.group, source.blob);
  if (staged_size >= source.digest.size) {
    return store.CompleteBlob(source.group, source.blob, source.digest.size, source.digest.crc32c,
                              MakeStoreCallback(id, /*completes_blob=*/true));
  }
  // If the staged bytes were dropped, the blob may have been released; the caller decides whether to start again.
  if ((staged_size < transfer.request_offset && !KASKADE_PLANTED_BUG("restart_dropped_blob_copy")) ||
      store.GetSpaceState() != SpaceState::kNormal)
    return Finish(id, false);
  transfer.request_offset = staged_size;
  // The write of this blob would otherwise fail, as if no node held it.
  if (source.nodes.empty() && !IsRecovery(source) && !std::exchange(transfer.has_long_timeout, true))
    source.nodes = std::exchange(transfer.slow_nodes, {});
  if (source.nodes.empty()) {
    if (!IsRecovery(source)) return Finish(id, false);
    if (staged_size >= transfer.block_mode_end) {
      transfer.block_mode_end = staged_size + GetRequestLength(transfer);
      source.nodes = std::exchange(transfer.refusing_nodes, {});
    }
  }
  if (source.nodes.empty()) return ReadOwnBlock(id, GetRequestLength(transfer));
  IsPaced(source) ? waiting_transfers_.push_back(id) : SendRequest(transfer);
}

// The digest of a recovery is that of a record, which its write has matched.
std::optional<bool> BlobFetcher::MatchDigest(const BlobSource& source) const {
  if (IsRecovery(source)) return true;
  const std::optional<BlobDigest> digest = context_.blob_digests.Find(source.group, source.blob);
  return digest ? std::optional(*digest == source.digest) : std::nullopt;
}

void BlobFetcher::ComputeDigest(TransferId id, BlobDigest prefix) {
  const BlobSource& source = transfers_.at(id).source;
  if (prefix.size == context_.store.GetStagedSize(source.group, source.blob)) {
    KASKADE_COVER("blob fetcher: read a complete blob for its digest");
    context_.blob_digests.Add(source.group, source.blob, prefix);
    return Finish(id, prefix == source.digest);
  }
  context_.store.ReadBlob(
      source.group, source.blob, prefix.size, kMaxChunkSize, [this, id, prefix](Result<Chunk> chunk) {
        if (!transfers_.contains(id)) return;
        if (!chunk.ok() || chunk->data.empty()) return Finish(id, false);
        ComputeDigest(id, {prefix.size + chunk->data.size(), ComputeCrc32c(chunk->data.view(), prefix.crc32c)});
      });
}

uint32_t BlobFetcher::GetRequestLength(const Transfer& transfer) const {
  const uint64_t offset = transfer.request_offset;
  const uint64_t remaining_size = transfer.source.digest.size - offset;
  const uint64_t max_size = std::min<uint64_t>(kMaxChunkSize, 4 * context_.options.max_message_bytes);
  uint64_t size = IsPaced(transfer.source) ? pacer_.GetRequestSize() : max_size;
  // A short rest is not worth a round trip.
  if (remaining_size <= std::min(size + size / 4, max_size)) size = remaining_size;
  if (offset < transfer.block_mode_end) size = std::min(size, kBlobBlockSize - offset % kBlobBlockSize);
  return static_cast<uint32_t>(size);
}

void BlobFetcher::SendRequest(Transfer& transfer) {
  const BlobSource& source = transfer.source;
  const uint32_t length = GetRequestLength(transfer);
  if (IsPaced(source)) transfer.lease = pacer_.StartPull(source.nodes.front(), length);
  transfer.request_tag = ++context_.last_tag;
  transfer.source_incarnation = context_.map.GetNode(source.nodes.front()).incarnation;
  const int timeout_factor = transfer.has_long_timeout ? kLongTimeoutFactor : kTimeoutFactor;
  transfer.request_time = context_.clock.now;
  transfer.deadline = context_.clock.now + timeout_factor * context_.options.request_hold_time;
  transfer.probe_time = IsPaced(source) ? kNever : context_.clock.now + context_.options.suspicion_delay;
  transfer.probes.clear();
  context_.network.Send(MakeNodePeer(source.nodes.front()),
                        PayloadRequest{.header = {transfer.request_tag, source.group},
                                       .position = IsPaced(source) ? source.recovered_position : LogPosition{},
                                       .blob = source.blob,
                                       .offset = transfer.request_offset,
                                       .length = length});
}

void BlobFetcher::ProbeOtherSources(Transfer& transfer) {
  const BlobSource& source = transfer.source;
  const TimePoint now = context_.clock.now;
  transfer.probe_time = now + (now - transfer.request_time);
  for (const NodeId node : source.nodes) {
    if (node == source.nodes.front() || Contains(transfer.silent_nodes, node)) continue;
    const uint64_t tag = ++context_.last_tag;
    transfer.probes.push_back({tag, node, now});
    context_.network.Send(
        MakeNodePeer(node),
        PayloadRequest{
            .header = {tag, source.group}, .blob = source.blob, .offset = transfer.request_offset, .length = 1});
  }
}

void BlobFetcher::HandleProbeReply(const PayloadReply& reply) {
  if (reply.header.code != ReplyCode::kOk) return;
  for (auto& [id, transfer] : transfers_) {
    const auto probe = std::ranges::find(transfer.probes, reply.header.tag, &SourceProbe::tag);
    if (probe == transfer.probes.end() || transfer.request_tag == 0) continue;
    std::vector<NodeId>& nodes = transfer.source.nodes;
    if (context_.network.GetBulkProgress(MakeNodePeer(nodes.front())).receive_time >= probe->send_time) return;
    KASKADE_COVER("blob fetcher: leave a silent source");
    transfer.silent_nodes.push_back(nodes.front());
    std::iter_swap(nodes.begin(), std::ranges::find(nodes, probe->node));
    transfer.request_tag = 0;
    transfer.deadline = kNever;
    return Advance(id);
  }
}

void BlobFetcher::ReadOwnBlock(TransferId id, uint32_t length) {
  const Transfer& transfer = transfers_.at(id);
  context_.store.ReadBlob(transfer.source.group, transfer.source.blob, transfer.request_offset, length,
                          [this, id](Result<Chunk> chunk) {
                            if (!transfers_.contains(id)) return;
                            transfers_.at(id).has_read_error |= IsReadError(chunk.code());
                            if (!chunk.ok() || chunk->data.empty()) return Finish(id, false);
                            StageChunk(id, *std::move(chunk));
                          });
}

void BlobFetcher::SkipSource(TransferId id) {
  Transfer& transfer = transfers_.at(id);
  transfer.request_tag = 0;
  transfer.deadline = kNever;
  if (const std::unique_ptr<PullLease> lease = std::move(transfer.lease)) lease->HandleReply(0);
  transfer.source.nodes.erase(transfer.source.nodes.begin());
  Advance(id);
}

std::function<void(Status)> BlobFetcher::MakeStoreCallback(TransferId id, bool completes_blob) {
  return [this, id, completes_blob](const Status& status) {
    if (!transfers_.contains(id)) return;
    const BlobSource& source = transfers_.at(id).source;
    if (completes_blob && status.ok() && !IsRecovery(source))
      context_.blob_digests.Add(source.group, source.blob, source.digest);
    if (completes_blob || !status.ok()) return Finish(id, status.ok());
    Advance(id);
  };
}

void BlobFetcher::Finish(TransferId id, bool held) {
  const auto transfer = transfers_.extract(id);
  const std::vector<NodeId>& nodes = transfer.mapped().source.nodes;
  const BlobOutcome outcome{held, std::move(transfer.mapped().refusing_nodes), transfer.mapped().has_read_error,
                            nodes.empty() ? kNoNode : nodes.front()};
  for (const Callback& callback : transfer.mapped().callbacks) callback(outcome);
}

}  // namespace kaskade
