#include "objects/records/request_router.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "objects/records/write_evaluator.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

// AdmitMessage has checked all that does not depend on the map or the payload's bytes.
ReplyCode CheckRequest(const ReadRequest& request, const NodeContext& context) {
  // Rule Y6: another group would report the key as absent. Below version 3, the client's map may be the newer one.
  if (request.path != ReadPath::kConfirm && context.map.GetGroupOfKey(request.key) != request.header.group &&
      !KASKADE_PLANTED_BUG("read_ignores_range"))
    return context.map.HasVersion(ClusterVersion::kUpgradedClients) ? ReplyCode::kInvalid : ReplyCode::kNotServing;
  return request.length != 0 && context.HasTooManyPendingReads() ? ReplyCode::kOverloaded : ReplyCode::kOk;
}

ReplyCode CheckRequest(const WriteRequest& request, const NodeContext& context) {
  const bool is_in_group = context.map.GetGroupOfKey(request.key) == request.header.group;
  if (!context.map.HasVersion(ClusterVersion::kUpgradedClients)) {
    // The client's map is newer than this node's.
    if (request.batch || (!is_in_group && UsesReservedNames(request))) return ReplyCode::kNotServing;
  } else if (FindReservedNameViolation(request) != nullptr) {
    return ReplyCode::kInvalid;
  }
  if (!is_in_group) return ReplyCode::kInvalid;
  if (!context.map.HasVersion(ClusterVersion::kServersAfter030) && !FindMoveSource(request).empty())
    return ReplyCode::kNotServing;
  if (!request.payload) return ReplyCode::kOk;
  const BlobDigest digest{request.payload->size(), ComputeCrc32c(request.payload->view())};
  return digest == request.digest ? ReplyCode::kOk : ReplyCode::kBadChecksum;
}

// The hash of a group-local key has selected the group, which stores the key with hash 0.
void ClearGroupLocalHash(std::string& key) {
  if (IsGroupLocalKey(key)) std::fill_n(key.rbegin(), kKeyHashSize, '\0');
}

void ClearGroupLocalHashes(ReadRequest& request) { ClearGroupLocalHash(request.key); }

void ClearGroupLocalHashes(WriteRequest& request) {
  ClearGroupLocalHash(request.key);
  if (!request.batch) return;
  for (KeyCondition& condition : request.batch->conditions) ClearGroupLocalHash(condition.key);
  for (SideWrite& write : request.batch->side_writes) ClearGroupLocalHash(write.key);
}

bool ReadsPayload(const ReadRequest& request) { return request.length != 0; }
bool ReadsPayload(const WriteRequest& /*request*/) { return false; }

// Returns the key number `index` of those whose records `request` needs, or null after the last. It may be empty.
const std::string* FindNeededKey(const ReadRequest& request, size_t index) {
  return index == 0 && request.path != ReadPath::kConfirm ? &request.key : nullptr;
}

const std::string* FindNeededKey(const WriteRequest& request, size_t index) {
  if (request.batch) {
    const WriteBatch& batch = *request.batch;
    if (index < batch.conditions.size()) return &batch.conditions[index].key;
    index -= batch.conditions.size();
    if (index < batch.side_writes.size()) return &batch.side_writes[index].key;
    index -= batch.side_writes.size();
  }
  return index == 0 && NeedsReplacedRecord(request) ? &request.key : nullptr;
}

}  // namespace

template <typename Reply, typename Request>
void RequestRouter::HandleRequest(PeerId client, Request& request) {
  const GroupId group = request.header.group;
  if (!context_.map.groups.Contains(group)) return Refuse<Reply>(client, request.header, ReplyCode::kNotServing);
  if (const ReplyCode code = CheckRequest(request, context_); code != ReplyCode::kOk) {
    return Refuse<Reply>(client, request.header, code);
  }
  if (context_.map.HasVersion(ClusterVersion::kUpgradedClients)) ClearGroupLocalHashes(request);
  PrefetchAndDeliver<Reply>(client, request, 0);
}

template <typename Reply, typename Request>
void RequestRouter::PrefetchAndDeliver(PeerId client, Request& request, size_t key_index) {
  const GroupId group = request.header.group;
  const std::string* key = groups_.Find(group) != nullptr ? FindNeededKey(request, key_index) : nullptr;
  while (key != nullptr && (key->empty() || context_.store.IsCached(group, *key)))
    key = FindNeededKey(request, ++key_index);
  if (key == nullptr) return Deliver<Reply>(client, request);
  if (context_.HasTooManyPendingReads()) return Refuse<Reply>(client, request.header, ReplyCode::kOverloaded);
  ++context_.pending_reads;
  const std::string key_copy = *key;
  const auto prefetch = ReadsPayload(request) ? &Store::PrefetchForRead : &Store::Prefetch;
  (context_.store.*prefetch)(group, key_copy, [this, client, key_index, request = std::move(request)]() mutable {
    --context_.pending_reads;
    PrefetchAndDeliver<Reply>(client, request, key_index + 1);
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

void RequestRouter::HandleRead(PeerId client, ReadRequest& request) {
  const RequestHeader& header = request.header;
  if (KASKADE_PLANTED_BUG("parent_confirms_reads") && request.path == ReadPath::kConfirm &&
      context_.map.groups.IsRetired(header.group)) {
    return context_.network.Send(client, ReadReply{.header = {.tag = header.tag, .row_version = header.row_version},
                                                   .member = context_.self,
                                                   .durable_index = UINT32_MAX});
  }
  HandleRequest<ReadReply>(client, request);
}

void RequestRouter::HandleWrite(PeerId client, WriteRequest& request) { HandleRequest<WriteReply>(client, request); }

}  // namespace kaskade
