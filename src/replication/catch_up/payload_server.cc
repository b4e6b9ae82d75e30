#include "replication/catch_up/payload_server.h"

#include <memory>

#include "base/instrumentation.h"
#include "objects/records/read.h"
#include "objects/uploads/blob_access.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxQueuedRecoveryRequests = 4096;
constexpr size_t kMaxVerificationCount = 4;
constexpr size_t kMaxRunningBatchCount = 64;  // Of inline payloads, which the store reads into one buffer each.

// Whether `request` comes from a client, directly or through a PayloadRelay. A node's own request names no row.
bool IsClientRead(PeerId sender, const PayloadRequest& request) {
  return sender.role != Role::kNode || request.header.row_version != RowVersion{};
}

// Returns whose rights apply. A former member checks a relayed read of a native key as that of a native client.
PeerId GetReader(PeerId sender, const ClusterMap& map, const PayloadRequest& request) {
  constexpr PeerId kNativeClient = {Role::kClient, 0};
  const bool is_relayed = sender.role == Role::kNode && IsClientRead(sender, request);
  return is_relayed && !request.key.empty() && MayAccessKey(kNativeClient, map, request.key) ? kNativeClient : sender;
}

// The receiver concludes from kPayloadMissing that the data is lost, so a read that has merely failed gets another
// code.
ReplyCode ToReplyCode(StatusCode code, bool is_client_read) {
  if (code == StatusCode::kOk) return ReplyCode::kOk;
  if (!IsReadError(code)) return ReplyCode::kPayloadMissing;
  return is_client_read ? ReplyCode::kOverloaded : ReplyCode::kInterrupted;
}

bool IsPacedRequest(PeerId sender, const PayloadRequest& request) {
  return sender.role == Role::kNode && request.position != LogPosition{};
}

// Runs `task` once the record of `key` can be looked up without waiting for the disk.
template <typename Task>
void RunWhenCached(Store& store, GroupId group, std::string_view key, Task task) {
  if (store.IsCached(group, key)) return task();
  store.Prefetch(group, key, std::move(task));
}

}  // namespace

void PayloadServer::HandlePayloadRequest(PeerId sender, const PayloadRequest& request) {
  if (request.blob && IsRestricted(GetReader(sender, context_.map, request), context_.map))
    return SendBlobIfPermitted(sender, request, *request.blob);
  IsPacedRequest(sender, request) ? Enqueue(sender, request) : SendPayload(sender, request);
}

// MayAccessKeys has checked the key. A keep-alive and the copy of an upload name none.
void PayloadServer::SendBlobIfPermitted(PeerId sender, const PayloadRequest& request, RequestId blob) {
  if (context_.HasTooManyPendingReads()) return Refuse({sender, request});
  ++context_.pending_reads;
  const auto send_blob = [this, sender, request, blob] {
    --context_.pending_reads;
    const GroupId group_id = request.header.group;
    Group* const group = groups_.Find(group_id);
    if (group != nullptr) {
      group->replica().download_time = context_.clock.now;
      const std::optional<StoredObject> stored =
          request.key.empty() ? std::nullopt : context_.store.Lookup(group_id, request.key);
      if ((stored && stored->record.blob == blob) ||
          MayReadBlob(context_, GetReader(sender, context_.map, request), group_id, blob)) {
        PayloadRequest checked = request;
        if (checked.key.empty()) checked.key = "-";  // Any native key makes a former member check it too.
        return SendPayload(sender, checked);
      }
    }
    context_.network.Send(sender, PayloadReply{groups_.MakeReplyHeader(request.header, ReplyCode::kPayloadMissing)});
  };
  if (request.key.empty() || groups_.Find(request.header.group) == nullptr) return send_blob();
  RunWhenCached(context_.store, request.header.group, request.key, send_blob);
}

void PayloadServer::HandleRecoveryRequest(PeerId sender, RecoveryRequest&& request) {
  if (IsPullNotice(request)) return pacer_.HandlePullNotice(static_cast<NodeId>(sender.id));
  Enqueue(sender, std::move(request));
}

// The sender gives up after the whole hold time. A refusal lets it turn to another source before that.
void PayloadServer::Enqueue(PeerId sender, std::variant<PayloadRequest, RecoveryRequest> request) {
  QueuedRequest queued{sender, std::move(request), context_.clock.now + context_.options.request_hold_time / 2};
  recovery_queue_.size() < kMaxQueuedRecoveryRequests ? recovery_queue_.push_back(std::move(queued)) : Refuse(queued);
}

TimePoint PayloadServer::ServeRecoveryQueue() {
  for (; !recovery_queue_.empty(); recovery_queue_.pop_front()) {
    QueuedRequest& queued = recovery_queue_.front();
    // The end of a batch causes a poll.
    const TimePoint serve_time = running_batch_count_ < kMaxRunningBatchCount ? pacer_.next_serve_time() : kNever;
    if (context_.clock.now < serve_time) {
      if (context_.clock.now < queued.deadline) return std::min(queued.deadline, serve_time);
      Refuse(queued);
    } else if (const auto* request = std::get_if<PayloadRequest>(&queued.request)) {
      pacer_.CountServedBytes(request->length);
      PrefetchAndSendPayload(queued.sender, *request);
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

void PayloadServer::PrefetchAndSendPayload(PeerId sender, const PayloadRequest& request) {
  if (!request.blob || context_.HasTooManyPendingReads()) return SendPayload(sender, request);
  ++context_.pending_reads;
  context_.store.PrefetchBlobForRebuild(request.header.group, *request.blob, request.offset, [this, sender, request] {
    --context_.pending_reads;
    SendPayload(sender, request);
  });
}

void PayloadServer::SendPayload(PeerId sender, const PayloadRequest& request) {
  if (context_.HasTooManyPendingReads()) {
    return context_.network.Send(sender, PayloadReply{groups_.MakeReplyHeader(request.header, ReplyCode::kOverloaded)});
  }
  ++context_.pending_reads;
  const auto send_reply = [this, sender, request = request](Result<Chunk> chunk) {
    --context_.pending_reads;
    if (!chunk.ok() && IsPacedRequest(sender, request)) pacer_.RefundServedBytes(request.length);
    const ReplyCode code = ToReplyCode(chunk.code(), IsClientRead(sender, request));
    if (code == ReplyCode::kPayloadMissing && sender.role != Role::kNode) return relay_.HandleMiss(sender, request);
    PayloadReply reply{groups_.MakeReplyHeader(request.header, code)};
    if (chunk.ok()) {
      ++context_.counters.payload_reads;
      reply.chunk = *std::move(chunk);
    }
    context_.network.Send(sender, std::move(reply));
  };
  const GroupId group_id = request.header.group;
  Group* const stored_group = groups_.Find(group_id);
  if (stored_group == nullptr) return send_reply(Status(StatusCode::kNotFound, {}));
  if (request.blob) {
    Replica& replica = stored_group->replica();
    Store& store = context_.store;
    if (IsClientRead(sender, request)) {
      replica.download_time = context_.clock.now;
    } else if (!NamesNode(replica.row(), context_.self.node) &&
               Contains(store.ListUnusedBlobs(group_id), *request.blob)) {
      replica.upload_time = context_.clock.now;  // A new voter copies it for a write.
    }
    // Otherwise each pass over a lost blob would send its damaged blocks again.
    if (IsPacedRequest(sender, request) && !store.HasCompleteBlob(group_id, *request.blob) &&
        request.offset >= store.GetStagedSize(group_id, *request.blob))
      return store.ReadBlob(group_id, *request.blob, request.offset, request.length, send_reply);
    return store.ReadBlobUnverified(group_id, *request.blob, nullptr, request.offset, request.length, send_reply);
  }
  ReadInlineRange(request, send_reply);
}

void PayloadServer::ReadInlineRange(const PayloadRequest& request, Store::ReadCallback done) {
  RunWhenCached(context_.store, request.header.group, request.key, [this, request, done = std::move(done)] {
    Group* group = groups_.Find(request.header.group);
    if (group == nullptr) return done(Status(StatusCode::kNotFound, {}));
    ReadInlinePayload(group->replica(), request.key, request.position, request.offset, request.length, done);
  });
}

void PayloadServer::HandleDamageReport(const DamageReport& report) {
  // The next reader of a damaged blob repeats a dropped report, and the scrub finds the damage too.
  if (groups_.Find(report.group) == nullptr || verification_count_ >= kMaxVerificationCount) return;
  ++verification_count_;
  KASKADE_COVER("payload server: verify a blob after a damage report");
  const auto length = static_cast<uint32_t>(std::min<uint64_t>(report.length, kMaxChunkSize));
  context_.store.ReadBlob(report.group, report.blob, report.offset, length,
                          [this](const Result<Chunk>& /*chunk*/) { --verification_count_; });
}

void PayloadServer::SendInlinePayloads(PeerId sender, RecoveryRequest&& request) {
  const Group* group = groups_.Find(request.group);
  RecoveryReply reply{request.tag};
  if (group == nullptr) {
    // Without the slots it is a refusal. An ancestor or a descendant of a group that is no leaf may hold the payloads.
    if (context_.map.groups.Contains(request.group) || KASKADE_PLANTED_BUG("deny_payloads_of_retired_group"))
      reply.payloads.resize(request.objects.size());
    return context_.network.Send(sender, std::move(reply));
  }
  pacer_.CountServedObjects(request.objects.size());
  // The log has payloads that the store does not return: those that are not applied yet, or already replaced.
  for (const ObjectReference& object : request.objects) {
    const LogEntry* entry = FindEntryWithPayload(group->replica().log, object.key, object.position);
    reply.payloads.push_back(entry != nullptr ? entry->payload : std::nullopt);
  }
  ++running_batch_count_;
  // Only a request for one object decides whether that is lost (PayloadRecovery::Pull).
  std::optional<PayloadRequest> single_read;
  if (request.objects.size() == 1) {
    const ObjectReference& object = request.objects.front();
    single_read = {.header = {.group = request.group}, .key = object.key, .position = object.position, .length = 1};
  }
  auto send_reply = [this, sender, single_read, reply = std::move(reply)](const PackedPayloads& packed) mutable {
    std::vector<Bytes> stored = packed.SplitChunk();
    uint64_t size = 0;
    for (size_t index = 0; index < stored.size(); ++index) {
      std::optional<Bytes>& payload = reply.payloads[index];
      if (!stored[index].empty()) payload = std::move(stored[index]);
      if (size >= kMaxPackedBytes) payload.reset();  // The sender asks again.
      if (payload) size += payload->size();
    }
    pacer_.CountServedBytes(size);
    if (!single_read || reply.payloads.front()) {
      --running_batch_count_;
      return context_.network.Send(sender, std::move(reply));
    }
    ReadInlineRange(*single_read,
                    [this, sender, reply, group_id = single_read->header.group](const Result<Chunk>& chunk) mutable {
                      --running_batch_count_;
                      if (chunk.ok() || IsReadError(chunk.code()) || context_.map.groups.IsRetired(group_id))
                        reply.payloads.clear();  // A refusal, and so no denial.
                      context_.network.Send(sender, std::move(reply));
                    });
  };
  context_.store.ReadPackedPayloads(request.group, std::move(request.objects), std::move(send_reply));
}

}  // namespace kaskade
