#include "objects/uploads/stage_server.h"

#include <span>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "objects/uploads/blob_access.h"
#include "wire/stage_requests.h"

namespace kaskade {
namespace {

constexpr size_t kMaxStagingBytes = size_t{256} << 20;
constexpr size_t kChunkOverhead = 4096;       // Counts against kMaxStagingBytes, so that empty chunks are bounded too.
constexpr size_t kMaxUnusedBlobCount = 4096;  // Of one group. Each sweep visits all of them.
// Of forwarded chunks that wait for a link. The limit for one peer stays below the size at which appends to it pause.
constexpr size_t kMaxQueuedBytes = size_t{128} << 20;
constexpr size_t kMaxPeerQueuedBytes = size_t{24} << 20;

ReplyCode ToReplyCode(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return ReplyCode::kOk;
    case StatusCode::kNoSpace:
      return ReplyCode::kNoSpace;
    case StatusCode::kCorrupted:
      return ReplyCode::kBadChecksum;
    default:
      return ReplyCode::kPayloadMissing;
  }
}

bool IsIntact(const Chunk& chunk) { return ComputeCrc32c(chunk.data.view()) == chunk.crc32c; }

PeerId GetClient(const ForwardedStageRequest& request) { return {Role::kClient, *request.client}; }

RequestHeader MakeHopHeader(const ForwardedStageRequest& request, const StageHop& hop) {
  RequestHeader header = request.stage.header;
  header.tag = hop.tag;
  return header;
}

}  // namespace

StageServer::StageServer(NodeContext& context, GroupTable& groups)
    : context_(context), groups_(groups), queue_budget_(std::make_shared<ByteBudget>(kMaxQueuedBytes)) {}

void StageServer::HandleRequest(PeerId client, StageRequest&& request) {
  uploads_.RecordContact(client);
  if (IsDiscardRequest(request)) return uploads_.DiscardBlob(request.header.group, request.blob);
  const bool is_intact = IsIntact(request.chunk);
  StageChunk(client, std::move(request), is_intact);
}

void StageServer::HandleRequest(PeerId sender, ForwardedStageRequest&& request) {
  if (sender.role == Role::kClient) {
    uploads_.RecordContact(sender);
    request.client = sender.id;
  }
  if (!request.client) return;
  if (request.copy_length != 0) return CopyChunk(std::move(request));
  const bool is_intact = IsIntact(request.stage.chunk);
  ForwardChunk(request, is_intact);
  if (request.stage.header.tag != 0) StageChunk(GetClient(request), std::move(request.stage), is_intact);
}

void StageServer::HandleRequest(PeerId client, const LeaseRequest& request) {
  uploads_.RecordContact(client);
  Group* group = groups_.Find(context_.map.GetGroupOfHash(request.lease.key_hash));
  if (group == nullptr) return;
  Replica& replica = group->replica();
  replica.blob_leases.HandleRequest(client, request);
  // A former member also keeps its copy for a download whose lease exceeds the limit.
  if (!request.is_end && !request.lease.IsUpload()) replica.download_time = context_.clock.now;
}

void StageServer::Sweep() {
  for (const GroupId group : groups_.ids()) {
    groups_.Find(group)->replica().blob_leases.Sweep([this](PeerId client) { return uploads_.HasClientEnded(client); });
  }
  uploads_.ReleaseAbandonedBlobs();
}

void StageServer::ForwardChunk(const ForwardedStageRequest& request, bool is_intact) {
  for (std::span<const StageHop> hops(request.hops.data(), request.hops.size()); !hops.empty();) {
    const std::span<const StageHop> route = request.is_star ? hops.first(1) : hops;
    hops = hops.subspan(route.size());
    const NodeId node = route.front().node;
    if (std::optional<Chunk> chunk = is_intact ? AdmitToQueue(node, request.stage.chunk) : std::nullopt) {
      KASKADE_COVER("stage server: forward a chunk");
      ForwardedStageRequest forwarded{
          .stage = request.stage, .hops = {route.begin() + 1, route.end()}, .client = request.client};
      forwarded.stage.chunk = *std::move(chunk);
      forwarded.stage.header.tag = route.front().tag;
      context_.counters.forwarded_bytes += request.stage.chunk.size();
      context_.network.Send(MakeNodePeer(node), std::move(forwarded));
      continue;
    }
    KASKADE_COVER("stage server: refuse to forward");
    for (const StageHop& hop : route) {
      context_.network.Send(GetClient(request),
                            StageReply{groups_.MakeReplyHeader(MakeHopHeader(request, hop), ReplyCode::kInterrupted)});
    }
  }
}

std::optional<Chunk> StageServer::AdmitToQueue(NodeId node, Chunk chunk) {
  if (node == context_.self.node || node >= context_.map.nodes.size() ||
      context_.network.IsCongested(MakeNodePeer(node))) {
    return std::nullopt;
  }
  std::shared_ptr<ByteBudget>& peer_budget = peer_queue_budgets_[node];
  if (!peer_budget) peer_budget = std::make_shared<ByteBudget>(kMaxPeerQueuedBytes);
  struct ChargedBytes {
    Bytes data;
    ByteBudget::Reservation reservation;
    ByteBudget::Reservation peer_reservation;
  };
  const size_t size = chunk.data.size();
  const auto charged = std::make_shared<ChargedBytes>(
      ChargedBytes{chunk.data, queue_budget_->TryReserve(size), peer_budget->TryReserve(size)});
  if (!charged->reservation || !charged->peer_reservation) return std::nullopt;
  chunk.data = {std::shared_ptr<const char>(charged, chunk.data.data()), size};
  return chunk;
}

void StageServer::CopyChunk(ForwardedStageRequest&& request) {
  const auto refuse = [this, client = GetClient(request),
                       header = MakeHopHeader(request, request.hops[0])](ReplyCode code) {
    context_.network.Send(client, PayloadReply{groups_.MakeReplyHeader(header, code)});
  };
  const GroupId group = request.stage.header.group;
  if (groups_.Find(group) == nullptr || !MayReadBlob(context_, GetClient(request), group, request.stage.blob))
    return refuse(ReplyCode::kPayloadMissing);
  groups_.Find(group)->replica().upload_time = context_.clock.now;
  if (staging_bytes_ >= kMaxStagingBytes) return refuse(ReplyCode::kOverloaded);
  KASKADE_COVER("stage server: copy a staged chunk");
  staging_bytes_ += request.copy_length + kChunkOverhead;
  context_.store.ReadBlobUnverified(group, request.stage.blob, nullptr, request.stage.offset, request.copy_length,
                                    [this, request, refuse](Result<Chunk> chunk) mutable {
                                      staging_bytes_ -= request.copy_length + kChunkOverhead;
                                      if (!chunk.ok() || chunk->size() == 0) return refuse(ReplyCode::kPayloadMissing);
                                      request.stage.chunk = *std::move(chunk);
                                      ForwardChunk(request, /*is_intact=*/true);  // The receiver verifies it.
                                    });
}

void StageServer::StageChunk(PeerId client, StageRequest&& request, bool is_intact) {
  Store& store = context_.store;
  const GroupId group = request.header.group;
  const RequestId blob = request.blob;
  const auto send_reply = [this, client, header = request.header, blob](ReplyCode code) {
    context_.network.Send(
        client, StageReply{groups_.MakeReplyHeader(header, code), context_.store.GetStagedSize(header.group, blob)});
  };
  if (groups_.Find(group) == nullptr) return send_reply(ReplyCode::kNotServing);
  if (!is_intact) return send_reply(ReplyCode::kBadChecksum);
  if (store.HasCompleteBlob(group, blob)) {
    if (IsSizeQuery(request)) groups_.Find(group)->replica().upload_time = context_.clock.now;
    return send_reply(ReplyCode::kOk);
  }
  if (const ReplyCode code = CheckChunk(request); code != ReplyCode::kOk) return send_reply(code);
  if (IsSizeQuery(request) && store.GetStagedSize(group, blob) == 0) return send_reply(ReplyCode::kOk);

  const size_t size = request.chunk.data.size();
  staging_bytes_ += size + kChunkOverhead;
  store.StageChunk(group, blob, request.offset, std::move(request.chunk),
                   [this, size, is_last = request.digest.has_value(), send_reply](const Status& status) {
                     staging_bytes_ -= size + kChunkOverhead;
                     if (!status.ok() || !is_last) send_reply(ToReplyCode(status.code()));
                   });
  if (!request.digest) {
    Replica& replica = groups_.Find(group)->replica();
    replica.upload_time = context_.clock.now;
    if (replica.blob_leases.HasUploadLease(blob)) store.RetainBlob(group, blob);  // The lease may precede the chunks.
    return uploads_.RecordChunk(client, group, blob);
  }
  uploads_.RecordLastChunk(group, blob);
  if (store.GetStagedSize(group, blob) < request.offset + size) return;
  // The journal's sync overlaps the write of the last chunk.
  staging_bytes_ += kChunkOverhead;
  store.CompleteBlob(group, blob, request.digest->size, request.digest->crc32c,
                     [this, group, blob, digest = *request.digest, send_reply](const Status& status) {
                       staging_bytes_ -= kChunkOverhead;
                       if (status.ok()) context_.blob_digests.Add(group, blob, digest);
                       send_reply(ToReplyCode(status.code()));
                       // The write may have been applied before this copy was complete.
                       context_.host.RecoverPayloads(group, nullptr);
                     });
}

ReplyCode StageServer::CheckChunk(const StageRequest& request) const {
  const Store& store = context_.store;
  const GroupId group = request.header.group;
  if (uploads_.IsDiscarded(group, request.blob)) return ReplyCode::kInvalid;
  if (!store.HasCredit(SpaceUse::kNewPayload) && !IsSizeQuery(request))
    return store.GetSpaceState() == SpaceState::kNormal ? ReplyCode::kOverloaded : ReplyCode::kNoSpace;
  if (request.offset != 0 && request.offset > store.GetStagedSize(group, request.blob))
    return ReplyCode::kPayloadMissing;
  if (request.digest && store.ListUnusedBlobs(group).size() >= kMaxUnusedBlobCount) return ReplyCode::kOverloaded;
  return staging_bytes_ < kMaxStagingBytes ? ReplyCode::kOk : ReplyCode::kOverloaded;
}

}  // namespace kaskade
