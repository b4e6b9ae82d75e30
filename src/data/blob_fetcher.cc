#include "data/blob_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"

namespace kaskade {

void BlobFetcher::Fetch(BlobSource source, std::function<void(bool)> done) {
  if (context_.store.HasCompleteBlob(source.group, source.blob)) return done(true);
  for (auto& [id, transfer] : transfers_) {
    if (transfer.source.group == source.group && transfer.source.blob == source.blob) {
      if (source.recovered_position == LogPosition{}) transfer.source.recovered_position = {};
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

void BlobFetcher::HandleReply(PayloadReply&& reply) {
  const auto found = std::find_if(transfers_.begin(), transfers_.end(),
                                  [&](const auto& item) { return item.second.request_tag == reply.header.tag; });
  if (found == transfers_.end() || reply.header.tag == 0) return;
  const TransferId id = found->first;
  Transfer& transfer = found->second;
  const BlobSource& source = transfer.source;
  const Chunk& chunk = reply.chunk;
  if (reply.header.code != ReplyCode::kOk || chunk.data.empty()) return SkipSource(id);
  if (ComputeCrc32c(chunk.data.view()) != chunk.crc32c) {
    context_.network.Send(MakeNodePeer(source.nodes.front()),
                          DamageReport{source.group, source.blob, transfer.request_offset, chunk.size()});
    return SkipSource(id);
  }
  transfer.request_tag = 0;
  transfer.deadline = kNever;
  context_.counters.recovery_bytes += chunk.data.size();
  context_.counters.recovered_payload_bytes += chunk.data.size();
  if (transfer.request_offset > context_.store.GetStagedSize(source.group, source.blob)) return Advance(id);
  // The completion need not wait for the write of the last chunk, and reports its error too.
  const bool is_last = transfer.request_offset + chunk.size() >= source.digest.size;
  context_.store.StageChunk(
      source.group, source.blob, transfer.request_offset, std::move(reply.chunk),
      is_last ? [](const Status& /*status*/) {} : MakeStoreCallback(id, /*completes_blob=*/false));
  if (is_last) Advance(id);
}

void BlobFetcher::CancelGroup(GroupId group) {
  std::vector<TransferId> cancelled;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.source.group == group) cancelled.push_back(id);
  }
  for (const TransferId id : cancelled) Finish(id, false);
}

TimePoint BlobFetcher::Poll() {
  std::vector<TransferId> overdue;
  for (const auto& [id, transfer] : transfers_) {
    const bool is_down = transfer.request_tag != 0 && !context_.map.GetNode(transfer.source.nodes.front()).up;
    if (is_down || context_.clock.now >= transfer.deadline) overdue.push_back(id);
  }
  for (const TransferId id : overdue) SkipSource(id);
  TimePoint deadline = kNever;
  for (const auto& [id, transfer] : transfers_) deadline = std::min(deadline, transfer.deadline);
  return deadline;
}

void BlobFetcher::Advance(TransferId id) {
  Transfer& transfer = transfers_.at(id);
  const BlobSource& source = transfer.source;
  Store& store = context_.store;
  if (store.HasCompleteBlob(source.group, source.blob)) return Finish(id, true);
  const uint64_t staged_size = store.GetStagedSize(source.group, source.blob);
  if (staged_size >= source.digest.size) {
    return store.CompleteBlob(source.group, source.blob, source.digest.size, source.digest.crc32c,
                              MakeStoreCallback(id, /*completes_blob=*/true));
  }
  // If the staged bytes were dropped, the blob may have been released; the caller decides whether to start again.
  if ((staged_size < transfer.request_offset && !KASKADE_PLANTED_BUG("restart_dropped_blob_copy")) ||
      source.nodes.empty() || store.GetSpaceState() != SpaceState::kNormal)
    return Finish(id, false);
  transfer.request_tag = ++context_.last_tag;
  transfer.request_offset = staged_size;
  transfer.deadline = context_.clock.now + 2 * context_.options.request_hold_time;
  const auto length = static_cast<uint32_t>(
      std::min<uint64_t>({kMaxChunkSize, 4 * context_.options.max_message_bytes, source.digest.size - staged_size}));
  context_.network.Send(MakeNodePeer(source.nodes.front()),
                        PayloadRequest{.header = {transfer.request_tag, source.group},
                                       .position = source.recovered_position,
                                       .blob = source.blob,
                                       .offset = staged_size,
                                       .length = length});
}

void BlobFetcher::SkipSource(TransferId id) {
  Transfer& transfer = transfers_.at(id);
  transfer.request_tag = 0;
  transfer.deadline = kNever;
  transfer.source.nodes.erase(transfer.source.nodes.begin());
  Advance(id);
}

std::function<void(Status)> BlobFetcher::MakeStoreCallback(TransferId id, bool completes_blob) {
  return [this, id, completes_blob](const Status& status) {
    if (!transfers_.contains(id)) return;
    if (completes_blob || !status.ok()) return Finish(id, status.ok());
    Advance(id);
  };
}

void BlobFetcher::Finish(TransferId id, bool held) {
  const auto transfer = transfers_.extract(id);
  for (const auto& callback : transfer.mapped().callbacks) callback(held);
}

}  // namespace kaskade
