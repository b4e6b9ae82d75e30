#include "store/salvage/record_salvage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "kaskade/batch.h"
#include "map/record_metadata.h"
#include "store/blob/blob_recovery.h"
#include "store/blob/pack_store.h"
#include "store/fork.h"
#include "store/reserved_groups.h"
#include "store/salvage/unclaimed_payloads.h"
#include "store/unproven_versions.h"

namespace kaskade {
namespace {

bool HasPayload(const RecordView& record) {
  return record.kind == EntryKind::kPut && (record.blob || record.size != 0);
}

bool ChangesKey(EntryKind kind) { return kind == EntryKind::kPut || kind == EntryKind::kDelete; }

bool WasSkipped(const ReplayedJournal& journal, const GroupStorage& group, Sequence sequence) {
  return sequence >= journal.first_lost_sequence && journal.broken_logs.contains(group.header.id);
}

// After a gap the replay runs the registration of a repaired blob, but not the operations on its record. The blob would
// expire as unused.
void UnregisterUsedBlobs(StoreState& state, GroupInstance blob_instance) {
  std::set<RequestId> unused_blobs = state.ListClaimedBlobs(blob_instance);
  EraseUsedBlobs(state, blob_instance, unused_blobs);
  for (GroupStorage* group : state.ListRelatives(blob_instance))
    std::erase_if(group->unused_blobs, [&](const auto& claim) { return !unused_blobs.contains(claim.first); });
}

// A salvage may find the record of a move's source after that of its target.
void TrackMovedBlobs(StoreState& state, GroupStorage& group) {
  std::vector<RecordPointer> targets;
  group.records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
    if (!FindBlobSource(record).empty()) targets.push_back(CachedRecord::Create(record, /*missing=*/false, 0));
    return true;
  });
  for (const RecordPointer& target : targets) state.TrackMovedBlob(group, target->Parse());
}

}  // namespace

Status RecordSalvage::LoadCheckpoint(LoadedIndex& loaded) {
  lost_keys_ = loaded.lost_keys;
  std::set<GroupInstance> damaged_instances;
  std::map<GroupInstance, std::vector<RecordPointer>> records;  // Of the instances that have lost entries.
  const auto check_instance = [&](GroupInstance instance, RecordCounts& counts) {
    const auto has_lost = [&](IndexKeySpace space) {
      return counts.max_index != 0 && lost_keys_.Overlaps(instance, space);
    };
    if (has_lost(IndexKeySpace::kByIndex) && has_lost(IndexKeySpace::kByKey)) damaged_instances.insert(instance);
    if (has_lost(IndexKeySpace::kByIndex) || has_lost(IndexKeySpace::kByKey) || has_lost(IndexKeySpace::kMissing)) {
      has_unlocated_payloads_ |= has_lost(IndexKeySpace::kByKey);
      records[instance] = CollectRecords(instance);
      counts = {.max_index = counts.max_index};
    }
  };
  std::set<GroupInstance> sources;
  for (SavedGroup& group : loaded.checkpoint.groups) {
    const GroupInstance instance = group.header.instance;
    const size_t lost_chunk_count = std::erase_if(group.header.result_chunks, [&](const ResultChunk& chunk) {
      return !loaded.result_chunks.contains({instance, chunk.id});
    });
    if (lost_chunk_count != 0) damaged_instances.insert(instance);
    check_instance(instance, group.counts);
    if (group.inheritance) sources.insert(group.inheritance->sources.begin(), group.inheritance->sources.end());
  }
  if (loaded.checkpoint.forks) {
    for (RetiredInstance& retired : loaded.checkpoint.forks->retired_instances) {
      if (!retired.is_separated && sources.contains(retired.instance)) check_instance(retired.instance, retired.counts);
    }
  }
  const auto rebuilt_instances = std::views::keys(records);
  state_.index.HideRecords({rebuilt_instances.begin(), rebuilt_instances.end()});
  for (SavedSegment& segment : loaded.checkpoint.segments) segment.live_bytes = 0;
  state_.LoadCheckpoint(loaded.checkpoint);
  KASKADE_RETURN_IF_ERROR(CountLiveBytes());
  for (const auto& [id, group] : state_.groups) {
    const auto is_damaged = [&](GroupInstance instance) { return damaged_instances.contains(instance); };
    if (is_damaged(group->header.instance) || std::ranges::any_of(group->records.index()->sources(), is_damaged))
      MarkDamaged(*group);
    for (const RecordPointer& record : std::exchange(records[group->header.instance], {}))
      RestoreRecord(*group, *record);
  }
  for (const auto& [instance, retired] : state_.retired_instances | std::views::reverse)
    DistributeRecords(retired, std::exchange(records[instance], {}));
  return {};
}

// If both key spaces have lost deletion markers, the source shows records again that have moved and may be outdated.
void RecordSalvage::DistributeRecords(const RetiredInstance& source, const std::vector<RecordPointer>& records) {
  for (const RecordPointer& record : records) {
    if (IsSharedKey(record->key())) continue;
    GroupStorage* owner = state_.FindOwner(source.group, record->key());
    if (owner != nullptr && std::ranges::count(owner->records.index()->sources(), source.instance) != 0) {
      if (owner->records.Find(record->key()) == nullptr) RestoreRecord(*owner, *record);
    } else if (const RecordView view = record->Parse(); record->has_blob) {
      // Its group was deleted.
      state_.released_blobs[state_.newly_released_blobs.emplace_back(BlobKey{source.blob_instance, *view.blob})] = {
          view.size};
    }
  }
}

void RecordSalvage::RestoreRecord(GroupStorage& group, const CachedRecord& record) {
  const RecordView view = record.Parse();
  const bool is_found_blob = view.blob && record.missing && FindBlob(group, *view.blob);
  SetRecord(group.header.id, view.encoded, record.missing && !is_found_blob, record.location);
}

void RecordSalvage::MarkDamaged(GroupStorage& group) { has_damaged_groups_ = group.is_salvaged_with_loss = true; }

// Outside `lost_keys_`, the key space kByKey is right. Inside, the location of a payload is unknown or may be outdated.
std::vector<RecordPointer> RecordSalvage::CollectRecords(GroupInstance instance) const {
  const auto scan = [&](IndexKeySpace space, const std::function<void(std::string_view)>& visit) {
    state_.index.Scan(MakeIndexKey(instance, space), MakeIndexLimit(instance, space), [&](std::string_view value) {
      visit(value);
      return true;
    });
  };
  const auto is_lost = [&](const RecordView& record) {
    return lost_keys_.Contains(MakeIndexKey(instance, IndexKeySpace::kByKey, record.key));
  };
  std::map<std::string, RecordPointer> unlocated_records;
  const auto add_unlocated = [&](const RecordView& record) {
    RecordPointer& newest = unlocated_records[std::string(record.key)];
    if (!newest || newest->index < record.position.index) newest = CachedRecord::Create(record, HasPayload(record), 0);
  };
  std::vector<RecordPointer> records;
  const bool has_lost_both = lost_keys_.Overlaps(instance, IndexKeySpace::kByIndex);
  scan(IndexKeySpace::kByKey, [&](std::string_view value) {
    const IndexedRecord indexed = IndexedRecord::Parse(value);
    if (!is_lost(indexed.record)) {
      records.push_back(CachedRecord::Create(indexed.record, indexed.missing, indexed.location));
    } else if (has_lost_both) {
      add_unlocated(indexed.record);
    }
  });
  scan(IndexKeySpace::kByIndex, [&](std::string_view value) {
    if (const RecordView record = RecordView::ParseTrusted(value); is_lost(record)) add_unlocated(record);
  });
  for (auto& [key, record] : unlocated_records) records.push_back(std::move(record));
  return records;
}

// The saved sums include the payloads of the lost entries, which would never count as garbage.
Status RecordSalvage::CountLiveBytes() {
  const auto add_payload = [&](const RecordView& record, Location location) {
    state_.segments.AddLiveBytes(GetSegment(location), GetChargedBytes(location, record));
  };
  std::set<GroupInstance> instances(state_.checkpointed_deleted_instances.begin(),
                                    state_.checkpointed_deleted_instances.end());
  for (const auto& [instance, retired] : state_.retired_instances) {
    instances.insert(instance);
    if (retired.is_separated) instances.erase(instance);
  }
  for (const auto& [id, group] : state_.groups) {
    instances.insert(group->header.instance);
    for (const TailEntry& entry : group->tail) add_payload(entry.record->Parse(), entry.record->location);
  }
  for (const GroupInstance instance : instances) {
    KASKADE_RETURN_IF_ERROR(state_.index.VisitEntries(MakeIndexKey(instance, IndexKeySpace::kByKey),
                                                      MakeIndexLimit(instance, IndexKeySpace::kByKey),
                                                      [&](std::string_view /*key*/, std::string_view value) {
                                                        const IndexedRecord indexed = IndexedRecord::Parse(value);
                                                        add_payload(indexed.record, indexed.location);
                                                      }));
  }
  return {};
}

std::map<GroupId, LogPosition> RecordSalvage::ListDamagedLogEnds() const {
  std::map<GroupId, LogPosition> log_ends;
  for (const auto& [id, group] : state_.groups) {
    if (!group->is_salvaged_with_loss) continue;
    const GroupSnapshot& snapshot = group->header.snapshot;
    const LogPosition last = group->tail.empty() ? snapshot.applied : group->tail.back().record->Parse().position;
    // The records of a catch-up or a rebuild are past the end of the log.
    const bool is_whole_log = snapshot.lineage != kNoLineage && snapshot.lineage != kDamagedLineage &&
                              group->records.counts().max_index <= last.index;
    log_ends[id] = is_whole_log ? last : LogPosition{UINT64_MAX, UINT64_MAX};
  }
  return log_ends;
}

Status RecordSalvage::Finish(const ReplayedJournal& journal, bool has_lost_index) {
  if (journal.has_lost_batches) KASKADE_RETURN_IF_ERROR(MoveUnknownBlobs());
  if (journal.has_lost_batches || has_damaged_groups()) KASKADE_RETURN_IF_ERROR(CollectProofs());
  for (const auto& [id, group] : state_.groups) {
    const auto last = journal.broken_logs.find(id);
    if (has_lost_index) MarkDamaged(*group);
    // The segments may hold later versions of a damaged group than such a tail, which would hide them.
    const bool may_end_early = journal.has_lost_batches && !journal.continued_logs.contains(id) && !group->tail.empty();
    if (last != journal.broken_logs.end()) {
      ReplaceLog(*group, last->second);
    } else if (may_end_early && (group->is_salvaged_with_loss || HasUnprovenTail(*group))) {
      ReplaceLog(*group, group->tail.back().record->Parse().position);
    }
  }
  if (journal.has_lost_batches || has_unlocated_payloads_)
    KASKADE_RETURN_IF_ERROR(ScanSegments(journal, has_lost_index));
  for (const auto& [blob_instance, counts] : state_.CountRecordsByBlobInstance()) {
    if (journal.has_lost_batches) UnregisterUsedBlobs(state_, blob_instance);
  }
  for (const auto& [id, group] : state_.groups) {
    if (!group->is_salvaged_with_loss) continue;
    EraseDuplicateIndexes(*group);
    TrackMovedBlobs(state_, *group);
    spdlog::error("store: group {} may lack records, and counts again once it has been compared with a peer", id);
    group->header.snapshot.lineage = kDamagedLineage;
  }
  return {};
}

std::set<SegmentId> RecordSalvage::ListSegments() const {
  std::set<SegmentId> segments;
  for (const auto& [id, segment] : state_.segments.segments()) segments.insert(id);
  return segments;
}

void RecordSalvage::CommitUnprovenVersions() {
  for (auto next = unproven_versions_.begin(); next != unproven_versions_.end(); ++next) {
    const auto& [id, key, index, term] = next->first;
    // A survivor is the moved payload of the entry with its key and index, which sorts after it.
    const auto entry = std::next(next);
    if (term == 0 && entry != unproven_versions_.end() && entry->first < std::tuple(id, key, index + 1, Epoch{0}))
      continue;
    for (GroupStorage* group : ListOwners(id, key)) {
      const CachedRecord* current = group->records.Find(key);
      if (current != nullptr && current->index >= index) continue;
      const GroupStorage* list = state_.FindGroup(kUnprovenGroup);
      const LogIndex list_index = (list != nullptr ? list->records.counts().max_index : 0) + 1;
      const ObjectRecord record = MakeUnprovenRecord(group->header.id, next->second->Parse().ToRecord(), list_index,
                                                     final_logs_.Contains(group->header.id, {term, index}));
      state_.Commit({.kind = OperationKind::kSetRecord, .group = kUnprovenGroup, .data = Encode(record)});
    }
  }
}

CommitProofs::Verdict RecordSalvage::JudgeEntry(const GroupStorage& group, LogPosition position) const {
  std::vector<GroupId> groups;
  for (std::optional<GroupId> id = group.header.id; id; id = state_.FindParent(*id)) groups.push_back(*id);
  return proofs_.JudgeEntry(groups, position);
}

bool RecordSalvage::HasUnprovenTail(const GroupStorage& group) const {
  return std::ranges::any_of(group.tail, [&](const TailEntry& entry) {
    return ChangesKey(entry.record->kind) &&
           JudgeEntry(group, entry.record->Parse().position) != CommitProofs::Verdict::kCommitted;
  });
}

Status RecordSalvage::CollectProofs() {
  proofs_ = state_.commit_proofs;
  final_logs_ = FinalLogs(state_.sequence);
  for (const auto& [id, group] : state_.groups) proofs_.AddSnapshot(id, group->header.snapshot);
  const auto add_operation = [this](const JournalOperation& operation, Sequence sequence) {
    proofs_.AddOperation(operation);
    final_logs_.AddOperation(operation, sequence);
  };
  for (const SegmentId id : ListSegments()) {
    if (id >= kFirstSurvivorSegment) break;
    KASKADE_RETURN_IF_ERROR(VisitOperations(state_, id, add_operation));
  }
  return {};
}

Status RecordSalvage::ScanSegments(const ReplayedJournal& journal, bool has_lost_index) {
  const auto salvage_operation = [&](const JournalOperation& operation, Sequence sequence) {
    SalvageOperation(operation, sequence, journal, has_lost_index);
  };
  for (const SegmentId id : ListSegments()) KASKADE_RETURN_IF_ERROR(VisitOperations(state_, id, salvage_operation));
  return {};
}

void RecordSalvage::EraseDuplicateIndexes(GroupStorage& group) {
  std::vector<RecordPointer> duplicates;
  std::vector<RecordPointer> records;  // Of the latest index.
  const auto finish_index = [&] {
    std::ranges::stable_sort(records, std::greater(),
                             [](const RecordPointer& record) { return record->Parse().position.term; });
    const Epoch term = records.empty() ? 0 : records.front()->Parse().position.term;
    bool has_payload = false;
    for (RecordPointer& record : records) {
      const RecordView view = record->Parse();
      // A survivor without a term may be the ordinary record of the entry that the others are side records of.
      const bool is_of_entry = view.position.term == term || view.position.term == 0;
      if (!is_of_entry || (HasPayload(view) && std::exchange(has_payload, true)))
        duplicates.push_back(std::move(record));
    }
    records.clear();
  };
  group.records.Scan({.kind = ScanQuery::Kind::kByIndex, .limit = SIZE_MAX}, [&](const RecordView& view) {
    if (!records.empty() && records.front()->index != view.position.index) finish_index();
    records.push_back(CachedRecord::Create(view, /*missing=*/false, 0));
    return true;
  });
  finish_index();
  for (const RecordPointer& record : duplicates) {
    SetRecord(group.header.id, CachedRecord::CreateAbsent(record->key())->encoded(), /*missing=*/false, 0);
    AddUnprovenVersion(group, record->Parse());
  }
}

void RecordSalvage::AddUnprovenVersion(GroupStorage& group, const RecordView& record) {
  if (record.blob) FindBlob(group, *record.blob);
  RecordPointer& version =
      unproven_versions_[{group.header.id, std::string(record.key), record.position.index, record.position.term}];
  // Of two copies of a survivor, the older may lack the checksum.
  if (!version || record.crc32c != 0) version = CachedRecord::Create(record, /*missing=*/false, 0);
}

void RecordSalvage::ReplaceLog(GroupStorage& group, LogPosition last) {
  const std::deque<TailEntry> tail = group.tail;
  GroupSnapshot snapshot = group.header.snapshot;
  snapshot.applied = last;
  snapshot.lineage = kDamagedLineage;
  MarkDamaged(group);
  Execute({.kind = OperationKind::kInstallSnapshot, .group = group.header.id, .data = Encode(snapshot)});
  for (const TailEntry& entry : tail) {
    SalvageRecord(group, entry.record->Parse(), entry.record->location, /*may_be_newest=*/true);
    for (const RecordPointer& record : entry.side_records)
      SalvageRecord(group, record->Parse(), 0, /*may_be_newest=*/true);
  }
}

// The operation that created their group may be lost, and with it the instance.
Status RecordSalvage::MoveUnknownBlobs() {
  const Layout& layout = context_.layout;
  const std::filesystem::path parent = layout.unknown_blobs();
  auto directories = ListDirectory(layout.blobs());
  if (!directories.ok()) return directories.status();
  const auto is_known = [this](GroupInstance instance) {
    const auto is_deleted = [&](const DeletedGroup& group) { return group.index->instance() == instance; };
    const auto has_blobs = [&](const auto& item) { return item.second.blob_instance == instance; };
    return instance == kUnknownInstance || !state_.ListRelatives(instance).empty() ||
           std::ranges::count(state_.checkpointed_deleted_instances, instance) != 0 ||
           std::ranges::any_of(state_.deleted_groups, is_deleted) ||
           std::ranges::any_of(state_.retired_instances, has_blobs);
  };
  for (const GroupInstance instance : context_.packs->ListInstances()) {
    if (is_known(instance)) continue;
    KASKADE_RETURN_IF_ERROR(context_.packs->KeepUnknownBlobs(context_.packs->ListBlobs(instance)));
  }
  for (const auto& directory : *directories) {
    const std::optional<GroupInstance> instance = ParseBlobDirectory(directory);
    if (!instance || is_known(*instance)) continue;
    KASKADE_RETURN_IF_ERROR(context_.file_system.CreateDirectory(parent));
    KASKADE_RETURN_IF_ERROR(context_.file_system.Rename(
        directory, parent / fmt::format("{}-{}", *instance, context_.identity->GetRecord().boot_count)));
  }
  return state_.unknown_blobs.Load();
}

void RecordSalvage::SalvageOperation(const JournalOperation& operation, Sequence sequence,
                                     const ReplayedJournal& journal, bool has_lost_index) {
  const auto may_lack_records = [](const GroupStorage& group) {
    return group.records.counts().missing_count != 0 || group.is_salvaged_with_loss;
  };
  if (operation.kind == OperationKind::kSetTailRecord && GetSegment(operation.location) >= kFirstSurvivorSegment) {
    const RecordView record = operation.GetPayloadRecord();
    JournalOperation survivor = operation;
    survivor.kind = OperationKind::kSurvivor;
    survivor.data = record.key;
    survivor.survivor_record = record.encoded;
    survivor.index = record.position.index;
    return SalvageOperation(survivor, sequence, journal, has_lost_index);
  }
  if (operation.IsSurvivor()) {
    if (has_lost_index) CreateOwner(operation.group, operation.data);
    GroupStorage* group = state_.FindOwner(operation.group, operation.data);
    if (group != nullptr && may_lack_records(*group))
      SalvageSurvivor(*group, operation, has_lost_index || IsRecordLost(*group, operation.data));
    return;
  }
  if (!operation.HasRecord()) return;
  const auto salvage_record = [&](std::string_view encoded, Location location) {
    const RecordView record = RecordView::ParseTrusted(encoded);
    for (GroupStorage* group : ListOwners(operation.group, record.key)) {
      // The blob instance is the sequence at which the store has created the group or its first ancestor.
      if (!may_lack_records(*group) || sequence < group->blob_instance) continue;
      SalvageRecord(*group, record, location,
                    has_lost_index || WasSkipped(journal, *group, sequence) || IsRecordLost(*group, record.key));
    }
  };
  salvage_record(operation.data, operation.location);
  if (!operation.side_records) return;
  for (const std::string& encoded : *operation.side_records) salvage_record(encoded, 0);
}

void RecordSalvage::CreateOwner(GroupId id, std::string_view key) {
  while (const GroupStorage* ancestor = state_.FindAncestor(id))
    state_.Execute({.kind = OperationKind::kFork, .group = ancestor->header.id, .root_count = state_.tree.root_count});
  if (state_.FindOwner(id, key) != nullptr) return;
  const GroupTree tree = state_.tree;
  while (!state_.ListLeaves(id).empty()) {
    if (!tree.ContainsHash(id, GetKeyHash(key))) return;
    id = tree.GetGroupAtDepth(GetKeyHash(key), tree.GetDepth(id) + 1);
  }
  state_.Execute({.kind = OperationKind::kPurgeTombstones, .group = id});  // Only creates it.
  MarkDamaged(*state_.FindGroup(id));
}

std::vector<GroupStorage*> RecordSalvage::ListOwners(GroupId id, std::string_view key) const {
  if (IsSharedKey(key)) return state_.ListLeaves(id);
  GroupStorage* owner = state_.FindOwner(id, key);
  return owner != nullptr ? std::vector{owner} : std::vector<GroupStorage*>();
}

bool RecordSalvage::IsRecordLost(const GroupStorage& group, std::string_view key) const {
  const auto has_lost_key = [&](GroupInstance instance) {
    return lost_keys_.Contains(MakeIndexKey(instance, IndexKeySpace::kByKey, key));
  };
  return group.is_salvaged_with_loss &&
         (has_lost_key(group.header.instance) || std::ranges::any_of(group.records.index()->sources(), has_lost_key));
}

// Outside sorted segments, a survivor has only the key, index and checksum of its record. If that is lost, one without
// a term or metadata stands in.
void RecordSalvage::SalvageSurvivor(GroupStorage& group, const JournalOperation& operation, bool may_be_newest) {
  const CachedRecord* current = group.records.Find(operation.data);
  if (current != nullptr && current->index > operation.index) return;
  if (current != nullptr && current->index == operation.index)
    return SalvageRecord(group, current->Parse(), operation.location, /*may_be_newest=*/false);
  const std::string record = Encode(ObjectRecord{.position = {0, operation.index},
                                                 .kind = EntryKind::kPut,
                                                 .key = std::string(operation.data),
                                                 .size = operation.payload_size,
                                                 .crc32c = operation.payload_crc32c});
  const bool has_record = !operation.survivor_record.empty();
  SalvageRecord(group, RecordView::ParseTrusted(has_record ? operation.survivor_record : record), operation.location,
                may_be_newest, operation.IsCommittedSurvivor());
}

void RecordSalvage::SalvageRecord(GroupStorage& group, const RecordView& record, Location location, bool may_be_newest,
                                  bool is_committed_survivor) {
  if (!ChangesKey(record.kind)) return;
  const CachedRecord* current = group.records.Find(record.key);
  const LogPosition position = current != nullptr ? current->Parse().position : LogPosition();
  const bool is_current = position == record.position;
  const bool is_newer = std::tie(record.position.index, record.position.term) > std::tie(position.index, position.term);
  const bool is_in_tail = !group.tail.empty() && record.position.index > group.header.snapshot.applied.index;
  if (is_current ? current == nullptr || !current->missing : !is_newer || is_in_tail || !may_be_newest) {
    return;
  }
  // The node's own records are in no log.
  if (!is_current && !is_committed_survivor && IsPlacementGroup(group.header.id)) {
    using enum CommitProofs::Verdict;
    const auto verdict = record.position.term == 0 ? kUnproven : JudgeEntry(group, record.position);
    if (verdict == kUnproven) AddUnprovenVersion(group, record);
    if (verdict != kCommitted) return;
  }
  const bool has_payload = record.blob ? FindBlob(group, *record.blob)
                                       : location != 0 && ReadInlinePayload(context_.layout, location, record).ok();
  if (is_current && !has_payload) return;
  SetRecord(group.header.id, record.encoded, HasPayload(record) && !has_payload, location);
}

bool RecordSalvage::FindBlob(const GroupStorage& group, RequestId blob) {
  const BlobKey key{group.blob_instance, blob};
  return !state_.released_blobs.contains(key) && state_.unknown_blobs.MoveToInstance(key);
}

void RecordSalvage::SetRecord(GroupId group, std::string_view encoded, bool missing, Location location) {
  // A missing record inherits its location from the same record, and so keeps bytes that may be the last copy.
  if (missing && location != 0) SetRecord(group, encoded, /*missing=*/false, location);
  Execute(
      {.kind = OperationKind::kSetRecord, .group = group, .data = encoded, .missing = missing, .location = location});
}

void RecordSalvage::Execute(const JournalOperation& operation) {
  const size_t released_count = state_.newly_released_blobs.size();
  --state_.sequence;
  state_.Execute(operation);
  // The version that was replaced may be the committed one. RecoverBlobs registers its blob as unused.
  for (auto& released = state_.newly_released_blobs; released.size() > released_count; released.pop_back()) {
    state_.released_blobs.erase(released.back());
  }
}

}  // namespace kaskade
