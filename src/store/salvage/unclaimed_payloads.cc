#include "store/salvage/unclaimed_payloads.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "store/salvaged_position.h"

namespace kaskade {

Status VisitOperations(StoreState& state, SegmentId segment,
                       const std::function<void(const JournalOperation&, Sequence)>& visit) {
  const auto file = File::Open(state.context.layout.GetSegmentPath(segment));
  if (!file.ok()) return file.code() == StatusCode::kNotFound ? Status() : file.status();
  for (Location position = MakeLocation(segment, 0);; state.TrimCache()) {
    const Result<ParsedBatch> batch = ReadNextIntactBatch(**file, state.context.journal_salt, position);
    if (!batch.ok()) return batch.code() == StatusCode::kNotFound ? Status() : batch.status();
    position += batch->header.GetBatchSize();
    // Bytes past the size are from batches that were not synced, and are about to be cut off.
    if (GetOffset(position) > state.segments.segments().at(segment).size) return {};
    Sequence sequence = batch->header.first_sequence;
    for (const JournalOperation& operation : batch->operations) visit(operation, sequence++);
  }
}

Status FindUnclaimedPayloads(StoreState& state) {
  if (std::ranges::none_of(state.groups, [](const auto& item) { return item.second->IsDamaged(); })) return {};
  const auto add_if_unclaimed = [&](const JournalOperation& operation, Sequence /*sequence*/) {
    if (operation.payload_size == 0) return;
    const RecordView record = operation.GetPayloadRecord();
    GroupStorage* group = state.FindOwner(operation.group, record.key);
    if (group == nullptr || !group->IsDamaged() || state.IsPayloadLive(operation)) return;
    state.AddUnclaimedPayload(
        *group, record.position.index,
        {std::string(record.key), record.position.term, operation.location, operation.payload_size,
         operation.HasRecord() ? record.crc32c : operation.payload_crc32c});
  };
  for (const auto& [id, segment] : state.segments.segments()) {
    KASKADE_RETURN_IF_ERROR(VisitOperations(state, id, add_if_unclaimed));
  }
  return {};
}

std::optional<PayloadRange> FindSalvagedPayload(GroupStorage& group, const ObjectReference& object) {
  std::optional<PayloadRange> survivor;
  const auto [first, end] = group.unclaimed_payloads.equal_range(object.position.index);
  for (const auto& [index, payload] : std::ranges::subrange(first, end)) {
    if (payload.key != object.key) continue;
    if (payload.term == object.position.term) return PayloadRange{payload.location, payload.size};
    if (payload.term == 0) survivor = {payload.location, payload.size};
  }
  const CachedRecord* record = group.records.Find(object.key);
  if (record == nullptr || record->location == 0 || object.position.term == 0 ||
      !IsSalvagedPosition(record->Parse().position, object.position)) {
    return survivor;
  }
  return PayloadRange{record->location, record->inline_size};
}

Bytes ReadUnclaimedPayload(const StoreContext& context, const GroupStorage& group, const ObjectRecord& record) {
  if (!record.HasInlinePayload()) return {};
  const auto [first, end] = group.unclaimed_payloads.equal_range(record.position.index);
  for (const auto& [index, payload] : std::ranges::subrange(first, end)) {
    if (payload.key != record.key || payload.size != record.size) continue;
    const Result<Bytes> bytes =
        ReadInlinePayload(context.layout, payload.location, RecordView{.size = record.size, .crc32c = record.crc32c});
    if (bytes.ok()) return *bytes;
  }
  return {};
}

}  // namespace kaskade
