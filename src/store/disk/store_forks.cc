// The part of StoreState that forks groups, and that finds their descendants and relatives (journal/store-fork.md).

#include <algorithm>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "store/disk/store_state.h"
#include "store/fork.h"
#include "store/reserved_groups.h"

namespace kaskade {
namespace {

constexpr int kSequenceBitCount = 48;

RecordPointer CreateTailRecord(const ObjectRecord& record, bool missing, Location location) {
  return CachedRecord::Create(RecordView::ParseTrusted(Encode(record)), missing, location);
}

TailEntry RestrictTailEntry(const TailEntry& original, HashRange range) {
  LogEntry entry = original.ToLogEntry();
  RestrictEntry(entry, range);
  const CachedRecord& record = *original.record;
  const bool keeps_record = entry.record.kind == record.kind && entry.record.key == record.key();
  TailEntry restricted{keeps_record ? CreateTailRecord(entry.record, record.missing, record.location)
                                    : CreateTailRecord(entry.record, entry.record.HasInlinePayload(), 0),
                       entry.request, entry.issued_unix_us, entry.result};
  for (const ObjectRecord& side_record : entry.GetSideRecords())
    restricted.side_records.push_back(CreateTailRecord(side_record, /*missing=*/false, 0));
  return restricted;
}

// Returns the newest version of each shared key. A scan of the RecordTable would sort all of its changes.
std::map<std::string, RecordPointer> CollectSharedRecords(const GroupIndex& index, const ChangeList& changes) {
  std::map<std::string, RecordPointer> records;
  for (const std::string_view prefix : {kGroupLocalKeyPrefix, kReleasedBlobKeyPrefix}) {
    index.ScanValues({.first = std::string(prefix), .prefix = std::string(prefix)}, [&](std::string_view value) {
      const RecordView record = IndexedRecord::Parse(value).record;
      records[std::string(record.key)] = CachedRecord::Create(record, /*missing=*/false, 0);
      return true;
    });
  }
  for (const RecordPointer& record : changes) records[std::string(record->key())] = record;
  std::erase_if(records, [](const auto& item) { return !item.second->exists() || !IsSharedKey(item.first); });
  return records;
}

}  // namespace

// Its time grows with the tail, the retained results, the shared keys and the changes since the last checkpoint.
void StoreState::ForkGroup(GroupStorage& parent) {
  const std::array children{&CreateChild(parent, 0), &CreateChild(parent, 1)};
  const auto shared_records = CollectSharedRecords(
      *parent.records.index(), parent.records.SplitChanges({&children[0]->records, &children[1]->records}));
  RetireInstance(parent);
  for (GroupStorage* child : children) {
    UpdateSources(*child);
    for (const auto& [key, record] : shared_records) {
      accepted_index_bytes += record->GetIndexBytes();
      SetRecord(*child, CachedRecord::Create(record->Parse(), /*missing=*/false, 0));
    }
  }
  TruncateTail(parent, 0);
  DropUnclaimedPayloads(parent);
  RemoveGroup(parent);
}

GroupStorage& StoreState::CreateChild(const GroupStorage& parent, uint32_t side) {
  CheckpointedGroup header = parent.header;
  header.id = tree.GetChild(parent.header.id, side);
  header.instance = sequence | (2 * static_cast<uint64_t>(tree.GetDepth(header.id)) + side) << kSequenceBitCount;
  const HashRange range = tree.GetRange(header.id);
  std::vector<GroupInstance> sources = parent.records.index()->sources();
  sources.push_back(parent.header.instance);
  auto child = std::make_unique<GroupStorage>(std::make_shared<GroupIndex>(index, header.instance, sources, range),
                                              totals, header, RecordCounts{parent.records.counts().max_index});
  child->blob_instance = parent.blob_instance;
  child->is_salvaged_with_loss = parent.is_salvaged_with_loss;
  if (side == 0 || !KASKADE_PLANTED_BUG("claim_goes_to_one_child")) child->unused_blobs = parent.unused_blobs;
  child->first_unclaimed_release = parent.first_unclaimed_release;
  child->new_results = parent.new_results;
  child->inherited_result_chunks = parent.inherited_result_chunks;
  for (const ResultChunk& chunk : header.result_chunks)
    child->inherited_result_chunks.try_emplace(chunk.id, parent.header.instance);
  child->lowest_new_tombstone = parent.lowest_new_tombstone;
  for (const TailEntry& entry : parent.tail)
    AddLiveBytes(*child->tail.emplace_back(RestrictTailEntry(entry, range)).record);
  for (const auto& [log_index, payload] : parent.unclaimed_payloads) {
    if (IsKeyInRange(payload.key, range)) AddUnclaimedPayload(*child, log_index, payload);
  }
  return AddGroup(std::move(child));
}

void StoreState::RetireInstance(const GroupStorage& group) {
  const CheckpointedGroup& header = group.header;
  retired_instances[header.instance] = {header.id, header.instance, group.blob_instance, group.records.GetOwnCounts()};
}

GroupIndex::Pointer StoreState::PruneSources(const GroupIndex::Pointer& group) const {
  std::vector<GroupInstance> sources = group->sources();
  if (std::erase_if(sources, [this](GroupInstance source) { return retired_instances.at(source).is_separated; }) == 0)
    return group;
  return std::make_shared<GroupIndex>(index, group->instance(), std::move(sources), group->range());
}

void StoreState::UpdateSources(GroupStorage& group) {
  GroupIndex::Pointer pruned = PruneSources(group.records.index());
  RecordCounts counts;
  for (const GroupInstance source : pruned->sources()) counts.Add(retired_instances.at(source).counts, 1);
  if (KASKADE_PLANTED_BUG("fork_zeroes_missing_count")) counts = {};
  group.records.SetSources(std::move(pruned), counts);
}

void StoreState::UpdateSources() {
  for (const auto& [id, group] : groups) UpdateSources(*group);
  for (DeletedGroup& group : deleted_groups) group.index = PruneSources(group.index);
}

bool StoreState::HasRemovableInstances() const {
  return !deleted_groups.empty() || !checkpointed_deleted_instances.empty() ||
         std::ranges::any_of(retired_instances, [](const auto& item) { return item.second.is_separated; });
}

std::optional<GroupId> StoreState::FindParent(GroupId id) const {
  const bool has_parent = tree.root_count != 0 && IsPlacementGroup(id) && !tree.IsRoot(id);
  return has_parent ? std::optional(tree.GetParent(id)) : std::nullopt;
}

GroupStorage* StoreState::FindAncestor(GroupId id) const {
  for (std::optional<GroupId> ancestor = FindParent(id); ancestor; ancestor = FindParent(*ancestor)) {
    if (GroupStorage* group = FindGroup(*ancestor)) return group;
  }
  return nullptr;
}

GroupStorage* StoreState::FindOwner(GroupId id, std::string_view key) const {
  GroupStorage* group = FindGroup(id);
  if (group != nullptr || tree.root_count == 0 || !IsPlacementGroup(id) || !tree.IsValid(id)) return group;
  const uint64_t hash = GetKeyHash(key);
  if (!tree.ContainsHash(id, hash)) return nullptr;
  while (group == nullptr && tree.CanSplit(id)) {
    id = tree.GetGroupAtDepth(hash, tree.GetDepth(id) + 1);
    group = FindGroup(id);
    if (KASKADE_PLANTED_BUG("collector_descends_one_level")) break;
  }
  return group;
}

std::vector<GroupStorage*> StoreState::ListLeaves(GroupId id) const {
  if (GroupStorage* group = FindGroup(id)) return {group};
  std::vector<GroupStorage*> leaves;
  for (const auto& [other_id, group] : groups) {
    if (FindParent(other_id) && tree.IsAncestorOrSelf(id, other_id)) leaves.push_back(group.get());
  }
  return leaves;
}

std::span<GroupStorage* const> StoreState::ListRelatives(GroupInstance blob_instance) const {
  const auto found = relatives_.find(blob_instance);
  return found == relatives_.end() ? std::span<GroupStorage* const>() : found->second;
}

std::optional<uint64_t> StoreState::FindClaimedSize(BlobKey blob) const {
  for (const GroupStorage* group : ListRelatives(blob.instance)) {
    if (const auto claim = group->unused_blobs.find(blob.id); claim != group->unused_blobs.end()) return claim->second;
  }
  return std::nullopt;
}

std::set<RequestId> StoreState::ListClaimedBlobs(GroupInstance blob_instance) const {
  std::set<RequestId> blobs;
  for (const GroupStorage* group : ListRelatives(blob_instance)) {
    for (const auto& [blob, size] : group->unused_blobs) blobs.insert(blob);
  }
  return blobs;
}

std::map<GroupInstance, RecordCounts> StoreState::CountRecordsByBlobInstance() const {
  std::map<GroupInstance, RecordCounts> counts;
  for (const auto& [id, group] : groups) counts[group->blob_instance].Add(group->records.GetOwnCounts(), 1);
  for (const auto& [instance, retired] : retired_instances) {
    if (counts.contains(retired.blob_instance)) counts[retired.blob_instance].Add(retired.counts, 1);
  }
  return counts;
}

uint64_t StoreState::CountUsedBlobBytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, group] : groups) bytes += group->records.GetOwnCounts().blob_bytes;
  for (const auto& [instance, retired] : retired_instances)
    bytes += ListRelatives(retired.blob_instance).empty() ? 0 : retired.counts.blob_bytes;
  return bytes;
}

}  // namespace kaskade
