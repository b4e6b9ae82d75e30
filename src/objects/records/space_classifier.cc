#include "objects/records/space_classifier.h"

#include <algorithm>

#include "map/record_metadata.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

constexpr uint64_t kRecordHeaderBytes = 64;
// Garbage collection leaves up to 1/32 of a store's bytes uncollected. At this rate, the records that those payloads
// have paid for take at most half of the maintenance reserve.
constexpr uint64_t kPayloadBytesPerRecordByte = 16;
constexpr uint64_t kAmpleBytes = uint64_t{128} << 20;  // For any checkpoint, beside a full backlog of the journal.

// Whether the side puts of the delete `request` add more than it removes. Tombstones do not count: they are purged.
// With `ignores_copies`, they may also copy the records whose versions it requires.
bool AddsBytes(const WriteRequest& request, const WriteEvaluator& evaluator, bool ignores_copies) {
  if (!request.batch) return false;
  const auto count_bytes = [&](std::string_view key) -> uint64_t {
    const std::optional<ObjectRecord> record = evaluator.FindObject(key);
    if (!record) return 0;
    return kRecordHeaderBytes + key.size() + record->metadata.size() + record->size / kPayloadBytesPerRecordByte;
  };
  uint64_t added_bytes = 0;
  uint64_t removed_bytes = count_bytes(request.key);
  for (const SideWrite& write : request.batch->side_writes) {
    if (write.kind == EntryKind::kPut) added_bytes += kRecordHeaderBytes + write.key.size() + write.metadata.size();
    if (!write.options.appends_version) removed_bytes += count_bytes(write.key);
  }
  for (const KeyCondition& condition : request.batch->conditions) {
    if (ignores_copies && condition.kind == KeyCondition::Kind::kVersionEquals)
      removed_bytes += count_bytes(condition.key);
  }
  return added_bytes > removed_bytes;
}

// Whether only their configured capacities limit the voters. The credit of deletes is what the file system has left.
bool HaveFileSystemsSpace(const Replica& replica) {
  const NodeContext& context = replica.context;
  const auto has_space = [&](Member voter) {
    const auto peer = context.peer_credits.find(voter.node);
    return peer == context.peer_credits.end() ||
           peer->second.notice.bytes[static_cast<size_t>(SpaceUse::kDelete)] >= kAmpleBytes;
  };
  const uint64_t min_bytes = std::max(kAmpleBytes, 4 * context.store.GetStatistics().reserve_bytes);
  return context.store.GetCredit(SpaceUse::kDelete) >= min_bytes &&
         std::ranges::all_of(replica.row().voters, has_space);
}

SpaceUse ClassifyDelete(const WriteRequest& request, const WriteEvaluator& evaluator) {
  const StatusCode result = evaluator.EvaluateConditions(request);
  if (result == StatusCode::kOk) {
    const bool adds_bytes = AddsBytes(request, evaluator, /*ignores_copies=*/HaveFileSystemsSpace(evaluator.replica()));
    return adds_bytes ? SpaceUse::kNewRecord : SpaceUse::kDelete;
  }
  // A refusal frees nothing until its result expires. But a client learns of a raised fence only from one.
  const std::optional<uint8_t> failed_index = ParseFailedCondition(result);
  const bool is_fenced = failed_index && IsGroupLocalKey(request.batch->conditions[*failed_index].key);
  return is_fenced ? SpaceUse::kDelete : SpaceUse::kUrgent;
}

}  // namespace

SpaceUse ClassifySpaceUse(const WriteRequest& request, const WriteEvaluator& evaluator) {
  if (request.abandon) return SpaceUse::kUrgent;
  if (request.kind != EntryKind::kPut) return ClassifyDelete(request, evaluator);
  if (!request.payload) return SpaceUse::kNewRecord;  // A blob has its space already.
  const bool is_conditional =
      request.condition.kind != Condition::Kind::kNone || (request.batch && !request.batch->conditions.empty());
  if (!is_conditional) return SpaceUse::kNewPayload;
  if (HasReclaimEntry(request.metadata)) return SpaceUse::kRecord;
  return HasReclaimEntry(request.metadata, kBulkReclaimValue) ? SpaceUse::kPayload : SpaceUse::kNewPayload;
}

}  // namespace kaskade
