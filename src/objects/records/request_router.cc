#include "objects/records/request_router.h"

#include <string>
#include <utility>

#include "base/checksum.h"
#include "objects/records/modification_clock.h"

namespace kaskade {
namespace {

// AdmitMessage has checked all that does not depend on the map or the payload's bytes.
ReplyCode CheckRequest(const ReadRequest& request, const NodeContext& context) {
  return request.length != 0 && context.HasTooManyPendingReads() ? ReplyCode::kOverloaded : ReplyCode::kOk;
}

ReplyCode CheckRequest(const WriteRequest& request, const NodeContext& context) {
  if (context.map.GetGroupOfKey(request.key) != request.header.group) return ReplyCode::kInvalid;
  if (request.batch) return ReplyCode::kInvalid;
  if (!request.payload) return ReplyCode::kOk;
  const BlobDigest digest{request.payload->size(), ComputeCrc32c(request.payload->view())};
  return digest == request.digest ? ReplyCode::kOk : ReplyCode::kBadChecksum;
}

bool NeedsLookup(const ReadRequest& request) { return request.path != ReadPath::kConfirm; }
bool NeedsLookup(const WriteRequest& request) {
  return request.kind == EntryKind::kDelete || request.condition.kind != Condition::Kind::kNone ||
         RequiresMonotonicTime(request.metadata);
}

}  // namespace

template <typename Reply, typename Request>
void RequestRouter::HandleRequest(PeerId client, Request& request) {
  const GroupId group = request.header.group;
  if (group >= context_.map.groups.size()) return Refuse<Reply>(client, request.header, ReplyCode::kNotServing);
  if (const ReplyCode code = CheckRequest(request, context_); code != ReplyCode::kOk) {
    return Refuse<Reply>(client, request.header, code);
  }
  if (!NeedsLookup(request) || groups_.Find(group) == nullptr || context_.store.IsCached(group, request.key)) {
    return Deliver<Reply>(client, request);
  }
  if (context_.HasTooManyPendingReads()) return Refuse<Reply>(client, request.header, ReplyCode::kOverloaded);
  ++context_.pending_reads;
  const std::string key = request.key;
  context_.store.Prefetch(group, key, [this, client, request = std::move(request)]() mutable {
    --context_.pending_reads;
    Deliver<Reply>(client, request);
  });
}

template <typename Reply, typename Request>
void RequestRouter::Deliver(PeerId client, Request& request) {
  const GroupId group_id = request.header.group;
  Group* group = groups_.Find(group_id);
  if (group == nullptr) return Refuse<Reply>(client, request.header, ReplyCode::kNotServing);
  if constexpr (std::is_same_v<Request, ReadRequest>) {
    if (group->HandleRead(client, std::move(request))) return;
  } else {
    group->HandleWrite(client, std::move(request));
  }
  groups_.Wake(group_id);
}

template <typename Reply>
void RequestRouter::Refuse(PeerId client, const RequestHeader& request, ReplyCode code) {
  ++context_.counters.refused_requests;
  context_.network.Send(client, Reply{groups_.MakeReplyHeader(request, code)});
}

void RequestRouter::HandleRead(PeerId client, ReadRequest& request) { HandleRequest<ReadReply>(client, request); }

void RequestRouter::HandleWrite(PeerId client, WriteRequest& request) { HandleRequest<WriteReply>(client, request); }

}  // namespace kaskade
