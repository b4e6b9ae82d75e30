#include "data/payload_server.h"

#include <memory>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "group/read.h"

namespace kaskade {
namespace {

constexpr size_t kMaxStagingBytes = size_t{256} << 20;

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

// Runs `task` once the record of `key` can be looked up without waiting for the disk.
template <typename Task>
void RunWhenCached(Store& store, GroupId group, std::string_view key, Task task) {
  if (store.IsCached(group, key)) return task();
  store.Prefetch(group, key, std::move(task));
}

}  // namespace

void PayloadServer::HandleStage(PeerId client, StageRequest&& request) {
  Store& store = context_.store;
  const GroupId group = request.header.group;
  const auto send_reply = [this, client, header = request.header, blob = request.blob](ReplyCode code) {
    context_.network.Send(
        client, StageReply{groups_.MakeReplyHeader(header, code), context_.store.GetStagedSize(header.group, blob)});
  };
  if (const ReplyCode code = CheckChunk(request); code != ReplyCode::kOk) return send_reply(code);
  if (store.HasCompleteBlob(group, request.blob)) return send_reply(ReplyCode::kOk);

  const size_t size = request.chunk.data.size();
  staging_bytes_ += size;
  const RequestId blob = request.blob;
  store.StageChunk(group, blob, request.offset, std::move(request.chunk),
                   [this, size, is_last = request.digest.has_value(), send_reply](const Status& status) {
                     staging_bytes_ -= size;
                     if (!status.ok() || !is_last) send_reply(ToReplyCode(status.code()));
                   });
  if (!request.digest || store.GetStagedSize(group, blob) < request.offset + size) return;
  // The journal's sync overlaps the write of the last chunk.
  store.CompleteBlob(group, blob, request.digest->size, request.digest->crc32c,
                     [this, group, send_reply](const Status& status) {
                       send_reply(ToReplyCode(status.code()));
                       // The write may have been applied before this copy was complete.
                       context_.host.RecoverPayloads(group, nullptr);
                     });
}

void PayloadServer::HandlePayloadRequest(PeerId sender, const PayloadRequest& request) {
  const bool is_recovery = sender.role == Role::kNode && request.position != LogPosition{};
  is_recovery ? Enqueue(sender, request) : SendPayload(sender, request);
}

void PayloadServer::HandleRecoveryRequest(PeerId sender, RecoveryRequest&& request) {
  Enqueue(sender, std::move(request));
}

// The sender gives up after the whole hold time. A refusal lets it turn to another source before that.
void PayloadServer::Enqueue(PeerId sender, std::variant<PayloadRequest, RecoveryRequest> request) {
  recovery_queue_.push_back({sender, std::move(request), context_.clock.now + context_.options.request_hold_time / 2});
}

TimePoint PayloadServer::ServeRecoveryQueue() {
  for (; !recovery_queue_.empty(); recovery_queue_.pop_front()) {
    QueuedRequest& queued = recovery_queue_.front();
    if (context_.clock.now < pacer_.next_serve_time()) {
      if (context_.clock.now < queued.deadline) return std::min(queued.deadline, pacer_.next_serve_time());
      Refuse(queued);
    } else if (const auto* request = std::get_if<PayloadRequest>(&queued.request)) {
      pacer_.CountServedBytes(std::min(request->length, kMaxChunkSize));
      SendPayload(queued.sender, *request);
    } else {
      SendInlinePayloads(queued.sender, std::get<RecoveryRequest>(std::move(queued.request)));
      // Client requests that have arrived meanwhile come before the next batch.
      if (!pacer_.HasClientTraffic()) continue;
      recovery_queue_.pop_front();
      return recovery_queue_.empty() ? kNever : context_.clock.now;
    }
  }
  return kNever;
}

void PayloadServer::Refuse(const QueuedRequest& queued) {
  KASKADE_COVER("payload server: refuse recovery at the rate limit");
  if (const auto* request = std::get_if<PayloadRequest>(&queued.request)) {
    return context_.network.Send(queued.sender,
                                 PayloadReply{groups_.MakeReplyHeader(request->header, ReplyCode::kOverloaded)});
  }
  context_.network.Send(queued.sender, RecoveryReply{std::get<RecoveryRequest>(queued.request).tag});
}

void PayloadServer::SendPayload(PeerId sender, const PayloadRequest& request) {
  const auto send_reply = [this, sender, header = request.header](Result<Chunk> chunk) {
    PayloadReply reply{groups_.MakeReplyHeader(header, chunk.ok() ? ReplyCode::kOk : ReplyCode::kPayloadMissing)};
    if (chunk.ok()) {
      ++context_.counters.payload_reads;
      reply.chunk = *std::move(chunk);
    }
    context_.network.Send(sender, std::move(reply));
  };
  const GroupId group_id = request.header.group;
  if (request.length > kMaxChunkSize) {
    return context_.network.Send(sender, PayloadReply{groups_.MakeReplyHeader(request.header, ReplyCode::kInvalid)});
  }
  if (groups_.Find(group_id) == nullptr) return send_reply(Status(StatusCode::kNotFound, {}));
  if (request.blob) {
    return ReadBlobFor(context_, sender, group_id, *request.blob, nullptr, request.offset, request.length, send_reply);
  }
  RunWhenCached(context_.store, group_id, request.key, [this, request, send_reply] {
    Group* group = groups_.Find(request.header.group);
    if (group == nullptr) return send_reply(Status(StatusCode::kNotFound, {}));
    ReadInlinePayload(group->replica(), request.key, request.position, request.offset, request.length, send_reply);
  });
}

void PayloadServer::HandleDamageReport(const DamageReport& report) {
  if (groups_.Find(report.group) == nullptr) return;
  KASKADE_COVER("payload server: verify a blob after a damage report");
  const auto length = static_cast<uint32_t>(std::min<uint64_t>(report.length, kMaxChunkSize));
  context_.store.ReadBlob(report.group, report.blob, report.offset, length, [](const Result<Chunk>& /*chunk*/) {});
}

void PayloadServer::SendInlinePayloads(PeerId sender, RecoveryRequest&& request) {
  const Group* group = groups_.Find(request.group);
  if (group == nullptr) return context_.network.Send(sender, RecoveryReply{request.tag});
  pacer_.CountServedObjects(request.objects.size());
  RecoveryReply reply{request.tag};
  // The log has payloads that the store does not return: those that are not applied yet, or already replaced.
  for (const ObjectReference& object : request.objects) {
    const LogEntry* entry = FindEntryWithPayload(group->replica().log, object.key, object.position);
    reply.payloads.push_back(entry != nullptr ? entry->payload : std::nullopt);
  }
  auto send_reply = [this, sender, reply = std::move(reply)](const PackedPayloads& packed) mutable {
    std::vector<Bytes> stored = packed.SplitChunk();
    uint64_t size = 0;
    for (size_t index = 0; index < stored.size(); ++index) {
      std::optional<Bytes>& payload = reply.payloads[index];
      if (!stored[index].empty()) payload = std::move(stored[index]);
      if (payload) size += payload->size();
    }
    pacer_.CountServedBytes(size);
    context_.network.Send(sender, std::move(reply));
  };
  context_.store.ReadPackedPayloads(request.group, std::move(request.objects), std::move(send_reply));
}

ReplyCode PayloadServer::CheckChunk(const StageRequest& request) const {
  const Store& store = context_.store;
  const Bytes& data = request.chunk.data;
  if (request.blob == RequestId{} || data.size() > kMaxChunkSize || request.offset > kMaxObjectSize - data.size()) {
    return ReplyCode::kInvalid;
  }
  if (groups_.Find(request.header.group) == nullptr) return ReplyCode::kNotServing;
  if (ComputeCrc32c(data.view()) != request.chunk.crc32c) return ReplyCode::kBadChecksum;
  if (store.HasCompleteBlob(request.header.group, request.blob)) return ReplyCode::kOk;
  if (store.GetSpaceState() != SpaceState::kNormal) return ReplyCode::kNoSpace;
  if (request.offset > store.GetStagedSize(request.header.group, request.blob)) return ReplyCode::kPayloadMissing;
  return staging_bytes_ < kMaxStagingBytes ? ReplyCode::kOk : ReplyCode::kOverloaded;
}

}  // namespace kaskade
