#include "store/disk/store_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "base/instrumentation.h"
#include "map/record_metadata.h"
#include "store/salvaged_position.h"

namespace kaskade {
namespace {

constexpr uint64_t kMaxLoggedMissingCount = 100;     // A lost directory may hold millions of payloads.
constexpr uint64_t kMaxSearchedMissingCount = 1024;  // Bounds one step of the node's thread.

std::vector<RecordPointer> CreateSideRecords(const Extension<std::vector<std::string>>& encoded_records) {
  std::vector<RecordPointer> records;
  if (!encoded_records) return records;
  for (const std::string& encoded : *encoded_records)
    records.push_back(CachedRecord::Create(RecordView::ParseTrusted(encoded), /*missing=*/false, 0));
  return records;
}

uint64_t GetChargedBytes(const CachedRecord& record) {
  return kaskade::GetChargedBytes(record.location,
                                  {.encoded = record.encoded(), .key = record.key(), .size = record.inline_size});
}

uint64_t GetChargedBytes(const UnclaimedPayload& payload) {
  return kaskade::GetChargedBytes(payload.location, {.encoded = payload.key, .key = payload.key, .size = payload.size});
}

// Call it before `next` replaces the snapshot of `group`, or its applied position.
void RecordCommitProofs(StoreState& state, const GroupStorage& group, const GroupSnapshot& next) {
  constexpr size_t kMaxTermCount = 256;
  CommitProofs& proofs = state.commit_proofs;
  if (state.truncated_groups.erase(group.header.id) != 0 || group.IsDamaged()) {
    state.has_unsaved_proofs = state.context.has_background_event = true;
    proofs.AddTermEnds(group.header.id, next);
  }
  proofs.AddSnapshot(group.header.id, group.header.snapshot);
  proofs.AddSnapshot(group.header.id, next);
  proofs.LimitTermCount(group.header.id, kMaxTermCount);
}

void TrimResults(GroupStorage& group, LogIndex through_index) {
  std::erase_if(group.header.result_chunks, [&](ResultChunk& chunk) {
    chunk.trimmed_through = std::max(chunk.trimmed_through, through_index);
    if (chunk.last_index > through_index) return false;
    if (group.inherited_result_chunks.erase(chunk.id) == 0) group.dropped_result_chunks.push_back(chunk.id);
    return true;
  });
  std::deque<RequestResult>& results = group.new_results;
  while (!results.empty() && results.front().position.index <= through_index) results.pop_front();
}

// A blob that a record uses is unused or incomplete only while that record is missing. A voter that has not adopted it
// yet may expire it, and that refusal has an empty `key`. ReleaseBlob defers the search of many records.
bool MayMissingRecordUseBlob(GroupStorage& group, std::string_view key, RequestId blob) {
  const uint64_t missing_count = group.records.counts().missing_count;
  if (missing_count == 0) return false;
  if (!key.empty()) {
    const CachedRecord* current = group.records.Find(key);
    return current != nullptr && current->Parse().blob == blob;
  }
  if (!group.unused_blobs.contains(blob) || missing_count > kMaxSearchedMissingCount) return false;
  bool is_used = false;
  group.records.Scan({.kind = ScanQuery::Kind::kMissing, .limit = SIZE_MAX}, [&](const RecordView& record) {
    is_used = record.blob == blob;
    return !is_used;
  });
  return is_used;
}

}  // namespace

LogEntry TailEntry::ToLogEntry() const {
  LogEntry entry{record->Parse().ToRecord(), request, issued_unix_us, result};
  if (!side_records.empty()) entry.side_records.emplace();
  for (const RecordPointer& side_record : side_records) entry.side_records->push_back(side_record->Parse().ToRecord());
  return entry;
}

CachedRecord* GroupStorage::FindTailRecord(LogIndex index) const {
  const LogIndex applied_index = header.snapshot.applied.index;
  return index > applied_index && index - applied_index <= tail.size() ? tail[index - applied_index - 1].record.get()
                                                                       : nullptr;
}

UnclaimedPayload* GroupStorage::FindUnclaimedPayload(LogIndex index, Location location) {
  const auto [first, end] = unclaimed_payloads.equal_range(index);
  for (auto& [payload_index, payload] : std::ranges::subrange(first, end)) {
    if (payload.location == location) return &payload;
  }
  return nullptr;
}

StoreState::StoreState(StoreContext& store_context)
    : context(store_context), index(store_context), segments(store_context.layout) {
  if (const IdentityRecord identity = context.identity->GetRecord(); identity.root_group_count)
    tree.root_count = *identity.root_group_count;
}

void StoreState::LoadCheckpoint(const Checkpoint& checkpoint) {
  sequence = checkpoint_sequence = checkpoint.sequence;
  next_survivor_segment = checkpoint.next_survivor_segment;
  checkpointed_deleted_instances = checkpoint.deleted_instances;
  scrub_cursor = checkpoint.scrub_cursor;
  for (const SavedSegment& segment : checkpoint.segments) {
    segments.Extend(MakeLocation(segment.id, segment.size));
    segments.AddLiveBytes(segment.id, segment.live_bytes);
  }
  for (const SavedBlob& blob : checkpoint.released_blobs) {
    released_blobs[newly_released_blobs.emplace_back(BlobKey{blob.instance, blob.id})] = {blob.size};
  }
  if (checkpoint.moves) {
    for (const SavedMove& move : *checkpoint.moves) move_targets[{move.instance, move.blob}] = move.target_key;
  }
  if (checkpoint.forks) {
    tree = checkpoint.forks->tree;
    for (const RetiredInstance& retired : checkpoint.forks->retired_instances)
      retired_instances[retired.instance] = retired;
  }
  for (const SavedGroup& saved : checkpoint.groups) {
    const SavedInheritance inheritance =
        saved.inheritance ? *saved.inheritance : SavedInheritance{saved.header.instance};
    const HashRange range = inheritance.sources.empty() ? HashRange() : tree.GetRange(saved.header.id);
    auto group = std::make_unique<GroupStorage>(
        std::make_shared<GroupIndex>(index, saved.header.instance, inheritance.sources, range), totals, saved.header,
        saved.counts);
    group->blob_instance = inheritance.blob_instance;
    for (const SavedTailEntry& entry : saved.tail) {
      group->tail.push_back(
          {CachedRecord::Create(RecordView::ParseTrusted(entry.record), entry.missing, entry.location), entry.request,
           entry.issued_unix_us, entry.result, CreateSideRecords(entry.side_records)});
    }
    for (const SavedBlob& blob : saved.unused_blobs) group->unused_blobs[blob.id] = blob.size;
    UpdateSources(AddGroup(std::move(group)));
  }
}

Status StoreState::CountBootOnce() {
  return std::exchange(is_boot_counted, true) ? Status() : context.identity->CountBoot();
}

void StoreState::Commit(JournalOperation operation, const Bytes& payload) {
  // Otherwise repeated starts could raise the sequence of a rolled-back store to that of a proof (rule O).
  if (!is_boot_counted) context.RequireOk(CountBootOnce());
  // Garbage collection would look for the payloads of the descendants in the new group, and free them.
  KASKADE_CHECK(tree.root_count == 0 || groups.contains(operation.group) ||
                (ListLeaves(operation.group).empty() && FindAncestor(operation.group) == nullptr));
  journal->Add(operation, payload);
  segments.Extend(journal->end());
  Execute(operation);
}

void StoreState::Execute(const JournalOperation& operation) {
  ++sequence;
  payload_bytes_to_replay += operation.payload_size + operation.data.size();
  GroupStorage& group = GetOrCreateGroup(operation.group);
  GroupSnapshot& snapshot = group.header.snapshot;
  const auto create_record = [&] {
    RecordPointer record = CreateRecord(group, operation);
    AddLiveBytes(*record);
    accepted_index_bytes += record->GetIndexBytes();
    return record;
  };
  switch (operation.kind) {
    case OperationKind::kAppend: {
      RecordPointer record = create_record();
      KASKADE_CHECK(record->index > snapshot.applied.index);
      TruncateTail(group, record->index);
      KASKADE_CHECK(record->index == group.last_index() + 1);
      group.tail.push_back({std::move(record), operation.request, operation.unix_us, operation.result,
                            CreateSideRecords(operation.side_records)});
      for (const RecordPointer& side_record : group.tail.back().side_records) {
        accepted_index_bytes += side_record->GetIndexBytes();
        payload_bytes_to_replay += side_record->encoded().size();
      }
      return;
    }
    case OperationKind::kApply:
    case OperationKind::kApplyAtPosition:
      return ApplyFirstEntry(group, operation);
    case OperationKind::kSetRecord:
      return SetRecord(group, create_record(), operation.is_eviction.has_value());
    case OperationKind::kSetTailRecord: {
      RecordPointer record = create_record();
      const CachedRecord* previous = group.FindTailRecord(record->index);
      KASKADE_CHECK(previous != nullptr);
      RemoveLiveBytes(*previous);
      TailEntry& entry = group.tail[record->index - snapshot.applied.index - 1];
      entry.record = std::move(record);
      return;
    }
    case OperationKind::kInstallSnapshot: {
      GroupSnapshot installed;
      Decoder(operation.data).Read(installed);
      return InstallSnapshot(group, std::move(installed));
    }
    case OperationKind::kTrimResults:
      snapshot.result_horizon_unix_us = operation.unix_us;
      return TrimResults(group, operation.index);
    case OperationKind::kPurgeTombstones:
      snapshot.purge_horizon = std::max(snapshot.purge_horizon, operation.index);
      return;
    case OperationKind::kDeleteGroup:
      return DeleteGroup(group);
    case OperationKind::kFork:
      tree = {operation.root_count};
      return ForkGroup(group);
    case OperationKind::kTruncateTail:
      return TruncateTail(group, operation.index);
    case OperationKind::kRegisterBlob:
      released_blobs.erase({group.blob_instance, operation.request});
      group.unused_blobs[operation.request] = operation.blob_size;
      if (!journal) replayed_registrations.insert({group.blob_instance, operation.request});
      return;
    case OperationKind::kReleaseBlob:
      return ReleaseBlob(group, operation.request, operation.blob_size);
    case OperationKind::kSurvivorWithoutChecksum:
    case OperationKind::kSurvivor:
    case OperationKind::kCommittedSurvivor:
    case OperationKind::kSurvivorWithRecord:
      break;
  }
  FailCheck("the operation belongs in the journal", __FILE__, __LINE__);
}

GroupStorage* StoreState::FindGroup(GroupId id) const {
  const auto group = groups.find(id);
  return group == groups.end() ? nullptr : group->second.get();
}

GroupStorage* StoreState::FindGroup(GroupId id, GroupInstance instance) const {
  GroupStorage* group = FindGroup(id);
  return group != nullptr && group->header.instance == instance ? group : nullptr;
}

GroupStorage* StoreState::FindInstance(GroupInstance instance) const {
  for (const auto& [id, group] : groups) {
    if (group->header.instance == instance) return group.get();
  }
  return nullptr;
}

const CachedRecord* StoreState::FindRecord(GroupId id, std::string_view key) const {
  GroupStorage* group = FindGroup(id);
  return group != nullptr ? group->records.Find(key) : nullptr;
}

bool StoreState::IsPayloadLive(const JournalOperation& operation) const {
  const RecordView view = operation.GetPayloadRecord();
  GroupStorage* group = FindOwner(operation.group, view.key);
  if (group == nullptr) return false;
  const CachedRecord* entry = group->FindTailRecord(view.position.index);
  if (entry != nullptr && entry->location == operation.location) return true;
  if (group->FindUnclaimedPayload(view.position.index, operation.location) != nullptr) return true;
  const CachedRecord* record = group->records.Find(view.key);
  return record != nullptr && record->location == operation.location;
}

GroupStorage& StoreState::GetOrCreateGroup(GroupId id) {
  if (GroupStorage* group = FindGroup(id)) return *group;
  return AddGroup(std::make_unique<GroupStorage>(std::make_shared<GroupIndex>(index, sequence), totals,
                                                 CheckpointedGroup{id, sequence}, RecordCounts()));
}

GroupStorage& StoreState::AddGroup(std::unique_ptr<GroupStorage> group) {
  GroupStorage& added = *relatives_[group->blob_instance].emplace_back(group.get());
  KASKADE_CHECK(groups.try_emplace(added.header.id, std::move(group)).second);
  return added;
}

void StoreState::RemoveGroup(GroupStorage& group) {
  std::erase(relatives_.at(group.blob_instance), &group);
  if (relatives_.at(group.blob_instance).empty()) relatives_.erase(group.blob_instance);
  context.has_background_event = true;
  // Freeing touches every record, which takes milliseconds.
  context.maintenance.Submit([records = group.records.TakeCachedRecords()] {});
  groups.erase(GroupId{group.header.id});
}

RecordPointer StoreState::CreateRecord(GroupStorage& group, const JournalOperation& operation) {
  const RecordView record = RecordView::ParseTrusted(operation.data);
  if (!operation.missing) return CachedRecord::Create(record, /*missing=*/false, operation.location);
  const CachedRecord* previous = nullptr;
  if (operation.kind == OperationKind::kSetTailRecord) {
    previous = group.FindTailRecord(record.position.index);
  } else if (operation.kind == OperationKind::kSetRecord && record.position.index <= group.records.counts().max_index) {
    previous = group.records.Find(record.key);
  }
  if (previous == nullptr || previous->location == 0 || operation.is_eviction)
    return CachedRecord::Create(record, /*missing=*/true, 0);
  if (previous->encoded() == record.encoded) return CachedRecord::Create(record, /*missing=*/true, previous->location);
  // The PayloadRestorer verifies a survivor that has no checksum of its own.
  const RecordView old = previous->Parse();
  const bool is_survivor = IsSalvagedPosition(old.position, record.position) && !record.blob && old.size == record.size;
  const bool is_intact = is_survivor && !previous->missing && old.crc32c == record.crc32c;
  return CachedRecord::Create(record, !is_intact, is_survivor ? previous->location : 0);
}

void StoreState::ApplyFirstEntry(GroupStorage& group, const JournalOperation& operation) {
  KASKADE_CHECK(!group.tail.empty());
  TailEntry entry = std::move(group.tail.front());
  group.tail.pop_front();
  const RecordView record = entry.record->Parse();
  if (record.position.term != group.header.snapshot.applied.term)
    RecordCommitProofs(*this, group, {.applied = record.position});
  group.header.snapshot.applied = record.position;
  if (entry.request != RequestId()) {
    group.new_results.push_back({record.position, entry.request, entry.issued_unix_us, entry.result});
  }
  // It precedes the side records, one of which may be the source of its blob.
  ApplyOrdinaryRecord(group, entry, operation);
  uint32_t outdated_bits = operation.outdated_side_records ? *operation.outdated_side_records : 0;
  for (RecordPointer& side_record : entry.side_records) {
    if ((outdated_bits & 1) == 0) SetRecord(group, std::move(side_record));
    outdated_bits >>= 1;
  }
}

void StoreState::ApplyOrdinaryRecord(GroupStorage& group, TailEntry& entry, const JournalOperation& operation) {
  if (operation.replaces) {
    entry.record->missing = operation.missing;
    return SetRecord(group, std::move(entry.record));
  }
  const RecordView record = entry.record->Parse();
  TrackMovedBlob(group,
                 record);  // A catch-up may have installed it before an earlier entry gave the source its record.
  RemoveLiveBytes(*entry.record);
  const std::optional<RequestId> blob = record.kind == EntryKind::kRefusal ? entry.request : record.blob;
  if (!blob || operation.missing) return;
  // Only SetRecord releases a kept blob.
  const auto released = released_blobs.find({group.blob_instance, *blob});
  if (released != released_blobs.end() && released->second.is_kept) return;
  if (!MayMissingRecordUseBlob(group, record.key, *blob)) ReleaseBlob(group, *blob, std::nullopt);
}

void StoreState::SetRecord(GroupStorage& group, RecordPointer record, bool is_eviction) {
  const CachedRecord& current = *record;
  const RecordPointer previous = group.records.Set(std::move(record));
  has_unknown_predecessors |= current.predecessor == CachedRecord::Predecessor::kUnknown;
  if (current.kind == EntryKind::kDelete) {
    group.header.purged_through = std::min(group.header.purged_through, current.index - 1);
    group.lowest_new_tombstone = std::min(group.lowest_new_tombstone, current.index);
  }
  const std::optional<RequestId> blob = current.has_blob ? current.Parse().blob : std::nullopt;
  if (blob) TrackMovedBlob(group, current.Parse());
  size_t claim_count = 0;
  if (blob && !current.missing) {
    for (GroupStorage* relative : ListRelatives(group.blob_instance)) {
      if (relative == &group || !KASKADE_PLANTED_BUG("use_keeps_sibling_claims"))
        claim_count += relative->unused_blobs.erase(*blob);
    }
  }
  if (blob && !current.missing && claim_count == 0) {
    // The journal may be that of an earlier build, whose refusals released no blob that needed a search.
    const auto released = released_blobs.find({group.blob_instance, *blob});
    if (released != released_blobs.end() && released->second.needs_search) released_blobs.erase(released);
  }
  if (blob && current.missing && group.IsDamaged()) {
    // The rebuild may have erased a truncated entry of the same request, which shares the blob.
    const auto released = released_blobs.find({group.blob_instance, *blob});
    if (released != released_blobs.end() && !released->second.removing) {
      has_kept_payloads = released->second.is_kept = true;
    }
    // Or it has given up its claim on that blob, and only a relative has one.
    const std::optional<uint64_t> size = FindClaimedSize({group.blob_instance, *blob});
    if (size) has_kept_payloads |= group.unused_blobs.try_emplace(*blob, *size).second;
  }
  has_kept_payloads |= current.missing && current.location != 0;
  if (!previous) return;
  RemoveLiveBytes(*previous);
  if (!previous->has_blob) return;
  const RecordView old = previous->Parse();
  const bool payload_lost = current.missing && !previous->missing;
  if (!old.blob || (old.blob == blob && !payload_lost)) return;
  const CachedRecord* user = old.blob == blob ? &current : FindOtherBlobUser(group, old);
  if (old.blob != blob) move_targets.erase({group.blob_instance, *old.blob});
  if (user != nullptr && (!user->missing || previous->missing)) return;
  ReleaseBlob(group, *old.blob, previous->missing ? std::nullopt : std::optional(old.size));
  const auto released = released_blobs.find({group.blob_instance, *old.blob});
  if (released == released_blobs.end()) return;
  released->second.key = old.key;
  if (user != nullptr && !is_eviction) has_kept_payloads = released->second.is_kept = true;
}

const CachedRecord* StoreState::FindOtherBlobUser(GroupStorage& group, const RecordView& record) const {
  if (!record.blob) return nullptr;
  std::string_view key = FindBlobSource(record);
  if (const auto target = move_targets.find({group.blob_instance, *record.blob});
      key.empty() && target != move_targets.end()) {
    key = target->second;
  }
  const CachedRecord* other = key.empty() || key == record.key ? nullptr : group.records.Find(key);
  return other != nullptr && other->has_blob && other->Parse().blob == record.blob ? other : nullptr;
}

void StoreState::TrackMovedBlob(GroupStorage& group, const RecordView& target) {
  if (!FindBlobSource(target).empty() && FindOtherBlobUser(group, target) != nullptr)
    move_targets[{group.blob_instance, target.blob.value()}] = target.key;
}

void StoreState::TruncateTail(GroupStorage& group, LogIndex first_dropped_index) {
  while (!group.tail.empty() && group.last_index() >= first_dropped_index) {
    RemoveLiveBytes(*group.tail.back().record);
    truncated_groups.insert(group.header.id);
    group.tail.pop_back();
  }
}

void StoreState::InstallSnapshot(GroupStorage& group, GroupSnapshot snapshot) {
  if (!snapshot.KeepsTailOf(group.header.snapshot)) TruncateTail(group, 0);
  RecordCommitProofs(*this, group, snapshot);
  TrimResults(group, std::numeric_limits<LogIndex>::max());
  const std::vector<RequestResult> results = std::exchange(snapshot.results, {});
  group.new_results.assign(results.begin(), results.end());
  group.header.snapshot = std::move(snapshot);
  if (!group.IsDamaged()) DropUnclaimedPayloads(group);
}

void StoreState::DeleteGroup(GroupStorage& group) {
  TruncateTail(group, 0);
  DropUnclaimedPayloads(group);
  std::erase_if(move_targets, [&](const auto& item) {
    return item.first.instance == group.blob_instance && group.records.Find(item.second) != nullptr;
  });
  deleted_groups.push_back({group.records.index(), group.records.FreezeChanges()});
  if (group.blob_instance != group.header.instance) RetireInstance(group);
  if (ListRelatives(group.blob_instance).size() == 1) {
    std::erase_if(released_blobs, [&](const auto& item) { return item.first.instance == group.blob_instance; });
  } else {
    while (!group.unused_blobs.empty()) ReleaseBlob(group, group.unused_blobs.begin()->first, std::nullopt);
  }
  RemoveGroup(group);
}

void StoreState::ReleaseBlob(GroupStorage& group, RequestId blob, std::optional<uint64_t> used_size) {
  const auto unused = group.unused_blobs.extract(blob);
  const BlobKey key{group.blob_instance, blob};
  if (!unused && !used_size) {
    ReleaseKeptBlob(key);
  } else if (!FindClaimedSize(key) || KASKADE_PLANTED_BUG("release_ignores_sibling_claims")) {
    // A relative may have given up its claim without a search.
    const bool needs_search =
        !unused.empty() && std::ranges::any_of(ListRelatives(key.instance), [](const GroupStorage* relative) {
          return relative->records.counts().missing_count > kMaxSearchedMissingCount;
        });
    released_blobs[newly_released_blobs.emplace_back(key)] = {
        .size = used_size ? *used_size : unused.mapped(), .sequence = sequence, .needs_search = needs_search};
    has_kept_payloads |= needs_search;
  }
  context.has_background_event = true;
  if (on_blob_released) on_blob_released(group, blob);
}

void StoreState::ReleaseKeptBlob(BlobKey blob) {
  const auto kept = released_blobs.find(blob);
  if (kept == released_blobs.end() || !kept->second.is_kept) return;
  kept->second = {.size = kept->second.size, .sequence = sequence, .key = kept->second.key};
  newly_released_blobs.push_back(blob);
}

void StoreState::AddLiveBytes(const CachedRecord& record) {
  segments.AddLiveBytes(GetSegment(record.location), GetChargedBytes(record));
}

void StoreState::RemoveLiveBytes(const CachedRecord& record) {
  segments.RemoveLiveBytes(GetSegment(record.location), GetChargedBytes(record));
}

void StoreState::AddLiveBytes(const UnclaimedPayload& payload) {
  const uint64_t bytes = GetChargedBytes(payload);
  segments.AddLiveBytes(GetSegment(payload.location), bytes);
  unclaimed_bytes[GetSegment(payload.location)] += bytes;
}

void StoreState::RemoveLiveBytes(const UnclaimedPayload& payload) {
  const SegmentId segment = GetSegment(payload.location);
  const uint64_t bytes = GetChargedBytes(payload);
  segments.RemoveLiveBytes(segment, bytes);
  unclaimed_bytes.at(segment) -= bytes;
  if (unclaimed_bytes.at(segment) == 0) unclaimed_bytes.erase(segment);
}

bool StoreState::IsBlobUnclaimed(const GroupStorage* group, RequestId blob) const {
  if (group == nullptr || !group->IsDamaged()) return false;
  const auto released = released_blobs.find({group->blob_instance, blob});
  return released != released_blobs.end() && !released->second.removing && !released->second.is_kept &&
         released->second.sequence >= group->first_unclaimed_release;
}

bool StoreState::IsBlobUnclaimed(BlobKey blob) const {
  return std::ranges::any_of(ListRelatives(blob.instance),
                             [&](const GroupStorage* group) { return IsBlobUnclaimed(group, blob.id); });
}

void StoreState::AddUnclaimedPayload(GroupStorage& group, LogIndex log_index, UnclaimedPayload payload) {
  AddLiveBytes(group.unclaimed_payloads.emplace(log_index, std::move(payload))->second);
}

void StoreState::DropUnclaimedPayloads(GroupStorage& group, LogIndex after_index, LogIndex through_index) {
  auto& payloads = group.unclaimed_payloads;
  for (auto next = payloads.upper_bound(after_index); next != payloads.end() && next->first <= through_index;) {
    RemoveLiveBytes(next->second);
    next = payloads.erase(next);
  }
}

void StoreState::EraseRecord(GroupId id, std::string_view key) {
  Commit({.kind = OperationKind::kSetRecord, .group = id, .data = CachedRecord::CreateAbsent(key)->encoded()});
}

void StoreState::ReleaseUnusedBlob(GroupId id, RequestId blob) {
  GroupStorage* group = FindGroup(id);
  if (group == nullptr || !group->unused_blobs.contains(blob) || MayMissingRecordUseBlob(*group, {}, blob)) return;
  Commit(
      {.kind = OperationKind::kReleaseBlob, .group = id, .request = blob, .blob_size = group->unused_blobs.at(blob)});
}

void StoreState::MarkMissing(GroupId id, std::string_view key, LogPosition position, Location location) {
  if (const GroupStorage* owner = FindOwner(id, key)) id = owner->header.id;
  const CachedRecord* record = FindRecord(id, key);
  if (record == nullptr || record->missing || record->location != location || record->Parse().position != position) {
    return;
  }
  if (FindGroup(id)->records.counts().missing_count < kMaxLoggedMissingCount) {
    spdlog::warn("store: the payload of index {} in group {} is damaged and is now missing", position.index, id);
  }
  damage_suspected = context.has_background_event = true;
  const CachedRecord* other = FindOtherBlobUser(*FindGroup(id), record->Parse());
  const std::optional<ObjectRecord> other_user =
      other != nullptr ? std::optional(other->Parse().ToRecord()) : std::nullopt;
  Commit({.kind = OperationKind::kSetRecord, .group = id, .data = record->encoded(), .missing = true});
  if (other_user) MarkMissing(id, other_user->key, other_user->position, location);
}

void StoreState::EvictPayload(GroupId id, std::string_view key) {
  const CachedRecord* record = FindRecord(id, key);
  KASKADE_CHECK(record != nullptr && !record->missing && record->Parse().size != 0);
  const std::string encoded(record->encoded());
  if (FindOtherBlobUser(*FindGroup(id), RecordView::ParseTrusted(encoded)) != nullptr) return;
  Commit({.kind = OperationKind::kSetRecord, .group = id, .data = encoded, .missing = true, .is_eviction = true});
}

void StoreState::RelocatePayload(GroupStorage& group, std::string_view key, LogIndex log_index, Location from,
                                 Location to) {
  if (CachedRecord* entry = group.FindTailRecord(log_index); entry != nullptr && entry->location == from) {
    RemoveLiveBytes(*entry);
    entry->location = to;
    AddLiveBytes(*entry);
  } else if (UnclaimedPayload* payload = group.FindUnclaimedPayload(log_index, from)) {
    RemoveLiveBytes(*payload);
    payload->location = to;
    AddLiveBytes(*payload);
  } else if (const CachedRecord* record = group.records.Find(key); record != nullptr && record->location == from) {
    RecordPointer relocated = CachedRecord::Create(record->Parse(), record->missing, to);
    AddLiveBytes(*relocated);
    accepted_index_bytes += relocated->GetIndexBytes();
    SetRecord(group, std::move(relocated));
  }
}

uint64_t StoreState::CountPendingIndexBytes() const {
  uint64_t bytes = totals.change_index_bytes + totals.frozen_index_bytes;
  for (const auto& [id, group] : groups) {
    for (const TailEntry& entry : group->tail) {
      bytes += entry.record->GetIndexBytes();
      for (const RecordPointer& side_record : entry.side_records) bytes += side_record->GetIndexBytes();
    }
  }
  return bytes;
}

void StoreState::TrimCache() {
  constexpr size_t kStepCount = 128;
  constexpr size_t kMaxRoundCount = 64;  // Uncommitted records cannot be evicted, so the limit may be unreachable.
  const uint64_t limit = context.options.record_cache_bytes;
  for (size_t round = 0; round < kMaxRoundCount && totals.memory_bytes > limit && !groups.empty(); ++round) {
    auto group = groups.find(eviction_group_);
    if (group == groups.end()) group = groups.begin();
    if (group->second->records.Evict(kStepCount)) ++group;
    if (group == groups.end()) group = groups.begin();
    eviction_group_ = group->first;
  }
}

}  // namespace kaskade
