#include "store/disk/disk_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "base/status.h"
#include "map/record_metadata.h"
#include "store/blob/blob_store.h"
#include "store/blob/pack_store.h"
#include "store/disk/recovery.h"
#include "store/index/checkpointer.h"
#include "store/index/index_compactor.h"
#include "store/index/memory_prefetch.h"
#include "store/index/prefetcher.h"
#include "store/journal/payload_batch.h"
#include "store/journal/payload_reader.h"
#include "store/journal/sync_tracker.h"
#include "store/salvage/commit_proof_file.h"
#include "store/salvage/unclaimed_payloads.h"
#include "store/scrub/file_auditor.h"
#include "store/scrub/header_scrubber.h"
#include "store/scrub/index_scrubber.h"
#include "store/scrub/payload_restorer.h"
#include "store/scrub/scrubber.h"
#include "store/space/garbage_collector.h"
#include "store/space/segment_sorter.h"
#include "store/space/space_monitor.h"
#include "store/space/spare_reclaimer.h"
#include "store/space/survivor_converter.h"

namespace kaskade {
namespace {

constexpr uint64_t kMaxUnwrittenBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxUnwrittenBytesInBacklog = uint64_t{80} << 20;
constexpr Duration kPurgeInterval = 100ms;
constexpr Duration kMaxPollInterval = 250ms;  // Of background work, while the driver calls Flush anyway.
constexpr Duration kMaxSyncInterval = 100ms;
constexpr uint64_t kMaxUnpolledOperations = 128;

// Turns the calls of Store into journal operations and reads, and drives the background work.
class JournaledStore final : public DiskStore {
 public:
  JournaledStore(DiskStoreOptions options, std::unique_ptr<IdentityFile> identity, PostFunction post)
      : context_(std::move(options), std::move(identity), std::move(post)) {}

  ~JournaledStore() override {
    CloseJournal();
    context_.blob_writers.Stop();
    for (WorkerPool* pool : {&context_.collectors, &context_.pack_writers, &context_.remover, &context_.maintenance,
                             &context_.compactor, &context_.blob_readers, &context_.readers}) {
      pool->Stop();
    }
    scrubber_.FinishSaves();
    blobs_.SuspendStagedBlobs();
  }

  Status Recover() {
    previous_boot_nonce_ = GetBootNonce();
    is_tree_saved_ = state_.tree.root_count != 0;
    Result<std::vector<StoredGroup>> groups = RecoverStore(state_);
    if (!groups.ok()) return groups.status();
    recovered_groups_ = std::move(*groups);
    KASKADE_RETURN_IF_ERROR(blobs_.ResumeStagedBlobs());
    restorer_.FindKeptPayloads();
    blobs_.CheckUnusedBlobSizes();
    blobs_.LoadProvisionalBlobs();
    auditor_.AuditAtStart();
    const Duration scrub_delay = scrubber_.LoadCursor();
    index_scrubber_.SetFirstDelay(scrub_delay);
    header_scrubber_.SetFirstDelay(scrub_delay);
    CopyIdentity();
    space_.Poll(std::chrono::steady_clock::now());
    return {};
  }

  // Most calls follow a read or a heartbeat, on cold CPU caches, and must touch only `flush_` and one more flag.
  TimePoint Flush(TimePoint now) override {
    const bool is_due = now >= flush_.next_time || context_.has_background_event;
    if (!is_due && !flush_.has_new_calls) return flush_.deadline;
    if (is_due || state_.sequence >= flush_.next_sequence ||
        state_.segments.total_bytes() >= flush_.next_segment_bytes || space_.IsBelowFloor()) {
      PollBackgroundWork(now);
    }
    flush_.has_new_calls = false;
    state_.TrimCache();
    flush_.deadline = std::min(flush_.background_deadline, state_.journal->Flush(now));
    flush_.next_time = std::min(flush_.next_time, flush_.deadline);
    return flush_.deadline;
  }

  StoreIdentity GetIdentity() const override { return identity_; }

  void CountBoot() override {
    if (!std::exchange(state_.is_boot_counted, true)) context_.RequireOk(context_.identity->CountBoot(state_.sequence));
  }

  bool ReuseBootCount() override {
    const IdentityRecord record = context_.identity->GetRecord();
    if (state_.is_boot_counted || record.request_sequence != state_.sequence) return false;
    // A copy of this store may have served with that count. Its proof must not fit once this one has as many mutations.
    context_.RequireOk(context_.identity->RenewBootNonce());
    state_.is_boot_counted = true;
    previous_boot_nonce_ = record.previous_boot_nonce;
    CopyIdentity();
    return true;
  }

  void RaiseBootCount() override {
    context_.RequireOk(context_.identity->CountBoot());
    CopyIdentity();
  }

  uint64_t GetPreviousBootNonce() const override { return previous_boot_nonce_; }
  uint64_t GetBootNonce() const override { return context_.identity->GetRecord().boot_nonce; }

  bool CloseJournal() override {
    context_.closing = true;
    return state_.journal && state_.journal->Stop();
  }

  void RenewStoreId() override {
    context_.DelaySync();
    context_.RequireOk(context_.identity->RenewStoreId());
    CopyIdentity();
  }

  std::vector<StoredGroup> TakeRecoveredGroups() override { return std::exchange(recovered_groups_, {}); }

  void EnableCommitProofs() override {
    if (context_.writes_commit_proofs) return SaveEarlierCommitProofs();
    if (std::exchange(is_raising_format_, true)) return;
    context_.RunInBackground(
        context_.maintenance, [this] { return context_.identity->RaiseFormatVersion(kCommitProofFormatVersion); },
        [this](const Status& status) {
          is_raising_format_ = false;
          if (status.code() == StatusCode::kNoSpace) return;
          context_.RequireOk(status);
          context_.writes_commit_proofs = true;
          SaveEarlierCommitProofs();
        });
  }

  void SetGroupTree(GroupTree tree) override {
    if (state_.tree.root_count == 0) state_.tree = tree;
    if (std::exchange(is_tree_saved_, true)) return;
    context_.RunInBackground(
        context_.maintenance,
        [this, count = state_.tree.root_count] { return context_.identity->SetRootGroupCount(count); },
        [this](const Status& status) {
          is_tree_saved_ = status.ok();
          if (status.code() != StatusCode::kNoSpace) context_.RequireOk(status);
        });
  }

  void AppendEntry(GroupId group, const LogEntry& entry) override {
    const ObjectRecord& record = entry.record;
    KASKADE_CHECK(!entry.payload || (record.HasInlinePayload() && entry.payload->size() == record.size));
    RequireFormatOf(record);
    static const Bytes kNoPayload;
    JournalOperation operation{.kind = OperationKind::kAppend,
                               .group = group,
                               .data = EncodeRecord(record),
                               .request = entry.request,
                               .unix_us = entry.issued_unix_us,
                               .result = entry.result,
                               .missing = record.HasInlinePayload() && !entry.payload};
    if (entry.side_records) {
      RequireCommitProofs();
      std::ranges::transform(*entry.side_records, std::back_inserter(operation.side_records.emplace()),
                             Encode<ObjectRecord>);
    }
    Commit(std::move(operation), entry.payload ? *entry.payload : kNoPayload);
    entry.VisitChanges([&](const ObjectRecord& change) {
      if (!state_.FindGroup(group)->records.CanSetWithoutIndex(change.key))
        prefetcher_.LoadRecord(group, change.key, [] {});
    });
  }

  void ApplyTailEntry(GroupId group_id, const LogEntry& entry, bool keeps_blob) override {
    const ObjectRecord& record = entry.record;
    GroupStorage* group = state_.FindGroup(group_id);
    KASKADE_CHECK(group != nullptr && !group->tail.empty() && group->tail.front().record->index == entry.index());
    const auto is_outdated = [&](const ObjectRecord& change) {
      if (entry.index() > group->records.counts().max_index) return false;
      const CachedRecord* current = group->records.Find(change.key);
      return current != nullptr && current->index >= entry.index();
    };
    const bool replaces = record.ChangesKey() && !is_outdated(record);
    const bool has_payload = !record.blob && !group->tail.front().record->missing;
    JournalOperation operation{
        .kind = context_.writes_commit_proofs ? OperationKind::kApplyAtPosition : OperationKind::kApply,
        .group = group_id,
        .index = entry.index(),
        .term = record.position.term,
        .missing = replaces ? !has_payload && IsMissingWithoutPayload(group_id, record) : keeps_blob,
        .replaces = replaces};
    uint32_t outdated_bits = 0;
    for (const ObjectRecord& side_record : std::views::reverse(entry.GetSideRecords()))
      outdated_bits = (outdated_bits << 1) | (is_outdated(side_record) ? 1 : 0);
    if (outdated_bits != 0) operation.outdated_side_records = outdated_bits;
    Commit(std::move(operation));
  }

  void InstallObject(GroupId group_id, const ObjectRecord& record, bool replace_newer, const Bytes& payload) override {
    KASKADE_CHECK(record.ChangesKey());
    KASKADE_CHECK(payload.empty() || (record.HasInlinePayload() && payload.size() == record.size));
    GroupStorage* group = state_.FindGroup(group_id);
    if (group != nullptr && record.position.index <= group->records.counts().max_index) {
      const CachedRecord* current = group->records.Find(record.key);
      if (current != nullptr && (current->Parse().position == record.position ||
                                 (current->index > record.position.index && !replace_newer))) {
        return;
      }
    }
    RequireFormatOf(record);
    const Bytes stored = payload.empty() && group != nullptr ? ReadUnclaimedPayload(context_, *group, record) : payload;
    const bool missing = stored.empty() && IsMissingWithoutPayload(group_id, record);
    Commit({.kind = OperationKind::kSetRecord, .group = group_id, .data = EncodeRecord(record), .missing = missing},
           stored);
    blobs_.AdoptUnknownBlob(group_id, record);
  }

  void EraseRecord(GroupId group, std::string_view key) override {
    flush_.has_new_calls = true;
    state_.EraseRecord(group, key);
  }

  void ReleaseUnusedBlob(GroupId group, RequestId blob) override {
    flush_.has_new_calls = true;
    state_.ReleaseUnusedBlob(group, blob);
  }

  void DropUnclaimedPayloads(GroupId group_id, LogIndex after_index, LogIndex through_index) override {
    GroupStorage* group = state_.FindGroup(group_id);
    if (group != nullptr) state_.DropUnclaimedPayloads(*group, after_index, through_index);
  }

  bool HasUnclaimedBlob(GroupId group, RequestId blob) const override {
    return state_.IsBlobUnclaimed(state_.FindGroup(group), blob);
  }

  void DropUnclaimedBlobs(GroupId group_id) override {
    if (GroupStorage* group = state_.FindGroup(group_id)) group->first_unclaimed_release = state_.sequence + 1;
    context_.has_background_event = true;
  }

  void RemoveDamagedFiles() override {
    context_.remover.Submit([this] {
      if (GetFileSize(context_.layout.damaged()).code() == StatusCode::kNotFound) return;
      spdlog::info("store: removing {}, since all groups are complete", context_.layout.damaged().string());
      context_.RequireOk(context_.packs->RemoveInstance(kUnknownInstance));
      context_.RequireOk(context_.file_system.Remove(context_.layout.damaged()));
    });
  }

  void InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) override {
    Commit({.kind = OperationKind::kInstallSnapshot, .group = group, .data = Encode(snapshot)});
  }

  void TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) override {
    Commit({.kind = OperationKind::kTrimResults,
            .group = group,
            .index = through_index,
            .unix_us = result_horizon_unix_us});
  }

  void PurgeTombstones(GroupId group, LogIndex purge_horizon) override {
    Commit({.kind = OperationKind::kPurgeTombstones, .group = group, .index = purge_horizon});
  }

  void RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) override {
    const CachedRecord* current = state_.FindRecord(group, key);
    if (current == nullptr || !current->missing) return;
    const RecordView record = current->Parse();
    if (record.position != position || (record.blob && !HasCompleteBlob(group, *record.blob))) return;
    KASKADE_CHECK(payload.size() == (record.blob ? 0 : record.size));
    Commit({.kind = OperationKind::kSetRecord, .group = group, .data = record.encoded}, payload);
  }

  void EvictPayload(GroupId group, std::string_view key) override {
    RequireCommitProofs();
    context_.RequireOk(context_.identity->RaiseFormatVersion(kEvictionFormatVersion));
    flush_.has_new_calls = true;
    state_.EvictPayload(group, key);
  }

  void RepairTailEntry(GroupId group, const LogEntry& entry) override {
    KASKADE_CHECK(entry.payload && entry.payload->size() == entry.record.size);
    Commit({.kind = OperationKind::kSetTailRecord, .group = group, .data = EncodeRecord(entry.record)}, *entry.payload);
  }

  void ForkGroup(GroupId parent, GroupTree tree) override {
    RequireCommitProofs();
    SetGroupTree(tree);
    KASKADE_CHECK(tree == state_.tree && tree.CanSplit(parent));
    // A salvage needs the tree to repeat a lost fork, and its background write may still be queued.
    if (!context_.identity->GetRecord().root_group_count)
      context_.RequireOk(context_.identity->SetRootGroupCount(tree.root_count));
    const GroupStorage* group = state_.FindGroup(parent);
    const GroupInstance instance = group != nullptr ? group->header.instance : 0;
    Commit({.kind = OperationKind::kFork, .group = parent, .root_count = tree.root_count});
    scrubber_.HandleFork(instance, parent);
  }

  void DeleteGroup(GroupId group) override {
    blobs_.DropStagedBlobs(group);
    if (state_.FindGroup(group) != nullptr) Commit({.kind = OperationKind::kDeleteGroup, .group = group});
  }

  Sequence RequestSync() override {
    flush_.has_new_calls = has_sync_request_ = true;
    return state_.journal->RequestSync();
  }

  // The node detects a rollback by the sequence that a start finds, so the store's own repairs must not raise that.
  Sequence GetDurableSequence() const override {
    return has_sync_request_ ? state_.journal->durable_sequence() : state_.journal->initial_sequence();
  }

  bool IsBacklogged() const override {
    return state_.journal->unwritten_bytes() + blobs_.unwritten_bytes() > kMaxUnwrittenBytes || space_.IsBacklogged() ||
           checkpointer_.IsBacklogged() || compactor_.IsBacklogged();
  }

  uint64_t GetCredit(SpaceUse use) const override {
    const bool is_memory_full =
        state_.journal->unwritten_bytes() > kMaxUnwrittenBytesInBacklog || checkpointer_.HasMaxChanges();
    return is_memory_full ? 0 : space_.GetCredit(use);
  }

  SpaceState GetSpaceState() const override { return space_.state(); }

  StoreStatistics GetStatistics() const override {
    return {space_.used_bytes(),
            space_.available_bytes(),
            state_.journal->GetPendingSyncTime(),
            state_.journal->last_sync_time(),
            state_.journal->unwritten_bytes(),
            context_.readers.GetLongestTaskTime(),
            space_.capacity_bytes(),
            space_.reserve_bytes(),
            space_.GetGarbageBytes()};
  }

  bool IsCached(GroupId group_id, std::string_view key) const override {
    const GroupStorage* group = state_.FindGroup(group_id);
    return group == nullptr || group->records.IsCached(key);
  }

  void Prefetch(GroupId group, std::string_view key, std::function<void()> done) override {
    flush_.has_new_calls = true;
    prefetcher_.LoadRecord(group, key, std::move(done), Prefetcher::Use::kOnlyInCallback);
  }

  void PrefetchForRead(GroupId group, std::string_view key, std::function<void()> done) override {
    flush_.has_new_calls = true;
    prefetcher_.LoadRecordWithPayload(group, key, std::move(done));
  }

  void PrefetchForInstall(GroupId group, std::span<const ObjectRecord> records, std::function<void()> done) override {
    prefetcher_.LoadPredecessors(group, records, std::move(done));
  }

  void PrefetchScan(GroupId group, ScanQuery query, std::function<void()> done) override {
    prefetcher_.LoadScan(group, std::move(query), std::move(done));
  }

  void PrefetchMemory(std::span<const KeyAccess> accesses) const override {
    PrefetchStoreMemory(state_, payload_reader_.cache(), accesses);
  }

  std::optional<StoredObject> Lookup(GroupId group, std::string_view key) override {
    const CachedRecord* record = state_.FindRecord(group, key);
    if (record == nullptr) return std::nullopt;
    return StoredObject{record->Parse().ToRecord(), record->missing, record->location};
  }

  std::vector<ObjectRecord> ScanByIndex(GroupId group, LogIndex after_index, size_t limit) override {
    return Scan(group, {.kind = ScanQuery::Kind::kByIndex, .after_index = after_index, .limit = limit});
  }

  std::vector<ObjectRecord> ScanByKey(GroupId group, std::string_view prefix, std::string_view start_after,
                                      size_t limit) override {
    return Scan(group, {ScanQuery::Kind::kByKey, 0, std::string(prefix), std::string(start_after), limit});
  }

  KeyScan ScanKeys(GroupId group_id, std::string_view prefix, std::string_view start_after, bool may_wait,
                   const KeySelector& select) override {
    GroupStorage* group = state_.FindGroup(group_id);
    if (group == nullptr) return {};
    return group->records.ScanKeys(prefix, start_after, may_wait || context_.is_in_memory, select);
  }

  std::vector<ObjectRecord> ScanMissing(GroupId group, LogIndex after_index, size_t limit) override {
    return Scan(group, {.kind = ScanQuery::Kind::kMissing, .after_index = after_index, .limit = limit});
  }

  uint64_t GetMissingCount(GroupId group_id) const override {
    const GroupStorage* group = state_.FindGroup(group_id);
    return group != nullptr ? group->records.counts().missing_count : 0;
  }

  bool IsAudited(GroupId group) const override { return auditor_.IsAudited(group); }
  ScrubProgress GetScrubProgress() const override { return scrubber_.GetProgress(); }
  LogIndex GetScrubbedIndex(GroupId group) const override { return scrubber_.GetScrubbedIndex(group); }

  void ReadPayload(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                   ReadCallback done) override {
    const ObjectRecord& record = object.record;
    KASKADE_CHECK(record.kind == EntryKind::kPut);
    if (object.missing && !record.blob && object.location == 0) {
      GroupStorage* stored = state_.FindGroup(group);
      const auto range = stored != nullptr ? FindSalvagedPayload(*stored, {record.key, record.position}) : std::nullopt;
      if (range && range->size == record.size)
        return payload_reader_.Read(group, {record, /*missing=*/true, range->location}, offset, length,
                                    std::move(done));
    }
    if (object.missing && (record.blob || object.location == 0)) return done(Status(StatusCode::kNotFound, {}));
    if (record.blob)
      return blobs_.ReadBlob(group, *record.blob, &record, offset, length, BlobStore::Verifier::kStore,
                             std::move(done));
    payload_reader_.Read(group, object, offset, length, std::move(done));
  }

  void ReadPackedPayloads(GroupId group, std::vector<ObjectReference> objects,
                          std::function<void(PackedPayloads)> done) override {
    flush_.has_new_calls = true;
    ReadPayloadBatch(state_, prefetcher_, rebuild_reader_, group, std::move(objects), std::move(done));
  }

  void PrefetchBlobForRebuild(GroupId group, RequestId blob, uint64_t offset, std::function<void()> done) override {
    rebuild_reader_.PrefetchBlob(group, blob, offset, std::move(done));
  }

  void ReadBlob(GroupId group, RequestId blob, uint64_t offset, uint32_t length, ReadCallback done) override {
    blobs_.ReadBlob(group, blob, nullptr, offset, length, BlobStore::Verifier::kStore, std::move(done));
  }

  void ReadBlobUnverified(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                          ReadCallback done) override {
    blobs_.ReadBlob(group, blob, record, offset, length, BlobStore::Verifier::kReceiver, std::move(done));
  }

  void StageChunkFor(SpaceUse use, GroupId group, RequestId blob, uint64_t offset, Chunk chunk,
                     std::function<void(Status)> done) override {
    if (space_.GetCredit(use) == 0 && offset + chunk.data.size() > GetStagedSize(group, blob)) {
      return done({StatusCode::kNoSpace, "the disk is full"});
    }
    space_.CountWrite(chunk.data.size());
    context_.has_background_event = true;
    blobs_.StageChunk(group, blob, offset, chunk, std::move(done));
  }

  uint64_t GetStagedSize(GroupId group, RequestId blob) const override { return blobs_.GetStagedSize(group, blob); }

  void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                    std::function<void(Status)> done) override {
    blobs_.CompleteBlob(group, blob, size, crc32c, std::move(done));
  }

  bool HasCompleteBlob(GroupId group, RequestId blob) const override { return blobs_.HasCompleteBlob(group, blob); }
  std::vector<RequestId> ListUnusedBlobs(GroupId group) const override { return blobs_.ListUnusedBlobs(group); }

  bool RetainBlob(GroupId group, RequestId blob) override { return blobs_.RetainBlob(group, blob); }

  std::optional<std::string> FindReplacedKey(GroupId group, RequestId blob) const override {
    const GroupStorage* storage = state_.FindGroup(group);
    if (storage == nullptr) return std::nullopt;
    const auto released = state_.released_blobs.find({storage->blob_instance, blob});
    if (released == state_.released_blobs.end() || released->second.key.empty()) return std::nullopt;
    return released->second.key;
  }

 private:
  struct FlushSchedule {
    bool has_new_calls = false;  // A mutation, a sync request or a prefetch.
    TimePoint deadline;          // What Flush last returned.
    TimePoint background_deadline;
    // Background work is polled when any of these is reached.
    TimePoint next_time;
    Sequence next_sequence = 0;
    uint64_t next_segment_bytes = 0;
  };

  void PollBackgroundWork(TimePoint now) {
    context_.has_background_event = false;
    space_.Poll(now);
    PollCommitProofs();
    flush_.background_deadline = std::min(
        {blobs_.Poll(now), reclaimer_.Poll(now), compactor_.Poll(now), collector_.Poll(now), sorter_.Poll(now),
         scrubber_.Poll(now), index_scrubber_.Poll(now), header_scrubber_.Poll(now), survivor_converter_.Poll(now),
         auditor_.Poll(now), restorer_.Poll(now, space_.state()), PollCheckpointer(now)});
    const bool is_idle = checkpointer_.IsIdle() && compactor_.IsIdle() && collector_.IsIdle();
    flush_.background_deadline = std::min(flush_.background_deadline, space_.ReportBackgroundWork(now, is_idle));
    if (context_.IsAgingRequested()) AgeStore(now);
    ThrottleWrites();
    flush_.next_time = now + kMaxPollInterval;
    flush_.next_sequence = state_.sequence + std::min(kMaxUnpolledOperations, context_.options.checkpoint_records / 8);
    flush_.next_segment_bytes = state_.segments.total_bytes() + space_.reserve_bytes() / 16;
  }

  // Follows the sorter's Poll.
  void AgeStore(TimePoint now) {
    flush_.background_deadline = std::min(flush_.background_deadline, now + kPurgeInterval);
    if (!std::exchange(is_aging_, true)) return state_.journal->SealSegment();
    if (!sorter_.IsIdle() || state_.journal->unwritten_bytes() != 0) return;
    if (state_.totals.change_count != 0) checkpointer_.Request(now);
    if (checkpointer_.IsIdle() && compactor_.IsIdle() && collector_.IsIdle()) {
      context_.options.fault_switches->ages_store = is_aging_ = false;
    }
  }

  TimePoint PollCheckpointer(TimePoint now) {
    if (space_.GetCredit(SpaceUse::kDelete) == 0 && state_.totals.change_count != 0) checkpointer_.Request(now);
    if (space_.GetCredit(SpaceUse::kRetention) == 0 && checkpointer_.CanPurgeTombstones())
      checkpointer_.Request(now + kPurgeInterval);
    return checkpointer_.Poll(now);
  }

  SpaceMonitor::Usage GetUsage() const {
    return {blobs_.CountStoredBytes() + state_.removing_segment_bytes + auditor_.damaged_bytes(),
            blobs_.released_bytes() + compactor_.CountFreeingBytes(),
            state_.journal->unwritten_bytes() + blobs_.unwritten_bytes()};
  }

  // Fewer syncs slow the writers down by degrees. A backlog refuses them, and followers then fall behind.
  void ThrottleWrites() {
    const double lag = std::clamp(std::max(space_.GetCollectionLag(), compactor_.GetLag()), 0.0, 1.0);
    state_.journal->set_min_sync_interval(std::chrono::duration_cast<Duration>(kMaxSyncInterval * lag * lag));
  }

  void Commit(JournalOperation operation, const Bytes& payload = {}) {
    flush_.has_new_calls = true;
    state_.Commit(std::move(operation), payload);
  }

  // An earlier release has removed segments without saving their proofs, or has journaled none.
  void SaveEarlierCommitProofs() {
    if (std::exchange(has_saved_commit_proofs_, true)) return;
    const auto is_journal = [](const auto& item) { return item.first < kFirstSurvivorSegment; };
    const SegmentId last_segment = GetSegment(state_.journal->end() - 1);
    if (std::ranges::count_if(state_.segments.segments(), is_journal) >= last_segment) return;  // The journal is whole.
    state_.has_unsaved_proofs = context_.has_background_event = true;
  }

  void PollCommitProofs() {
    if (is_saving_proofs_ || !context_.writes_commit_proofs || !std::exchange(state_.has_unsaved_proofs, false)) return;
    is_saving_proofs_ = true;
    context_.RunInBackground(
        context_.maintenance,
        [this, content = EncodeCommitProofs(state_)] { return WriteCommitProofs(context_, content); },
        [this](const Status& status) {
          context_.RequireOk(status);
          is_saving_proofs_ = false;
        });
  }

  // Side records and forks need that format. Only a new store can get one before EnableCommitProofs has finished.
  void RequireCommitProofs() {
    if (context_.writes_commit_proofs) return;
    context_.RequireOk(context_.identity->RaiseFormatVersion(kCommitProofFormatVersion));
    context_.writes_commit_proofs = true;
  }

  // An earlier release would free a moved blob with the record of its source.
  void RequireFormatOf(const ObjectRecord& record) {
    if (FindBlobSource(record).empty()) return;
    RequireCommitProofs();
    context_.RequireOk(context_.identity->RaiseFormatVersion(kMovedBlobFormatVersion));
  }

  void CopyIdentity() {
    const IdentityRecord record = context_.identity->GetRecord();
    identity_ = {record.store_id, record.boot_count + (state_.is_boot_counted ? 0 : 1)};
  }

  // The result is valid until the next call.
  std::string_view EncodeRecord(const ObjectRecord& record) {
    encoding_buffer_.clear();
    Encoder(encoding_buffer_).Write(record);
    return encoding_buffer_;
  }

  bool IsMissingWithoutPayload(GroupId group, const ObjectRecord& record) const {
    return record.kind == EntryKind::kPut && (record.blob ? !HasCompleteBlob(group, *record.blob) : record.size != 0);
  }

  std::vector<ObjectRecord> Scan(GroupId group_id, const ScanQuery& query) {
    std::vector<ObjectRecord> records;
    GroupStorage* group = state_.FindGroup(group_id);
    if (group == nullptr) return records;
    records.reserve(std::min<size_t>(query.limit, 64));
    group->records.Scan(query, [&](const RecordView& record) {
      records.push_back(record.ToRecord());
      return true;
    });
    return records;
  }

  FlushSchedule flush_;
  bool has_sync_request_ = false;
  bool is_raising_format_ = false;
  bool has_saved_commit_proofs_ = false;
  bool is_saving_proofs_ = false;
  bool is_tree_saved_ = false;  // Or it is being saved.
  bool is_aging_ = false;
  StoreIdentity identity_;
  uint64_t previous_boot_nonce_ = 0;
  StoreContext context_;
  StoreState state_{context_};
  SpaceMonitor space_{state_, [this] { return GetUsage(); }};
  BlobStore blobs_{state_, space_};
  PayloadReader payload_reader_{state_};
  Prefetcher prefetcher_{state_};
  RebuildReader rebuild_reader_{state_};
  Checkpointer checkpointer_{state_, this};
  FileAuditor auditor_{state_, prefetcher_, checkpointer_};
  SpareReclaimer reclaimer_{context_, space_};
  IndexCompactor compactor_{state_, space_};
  GarbageCollector collector_{state_, prefetcher_, checkpointer_, compactor_, space_};
  SegmentSorter sorter_{state_, collector_, space_};
  Scrubber scrubber_{state_, checkpointer_, prefetcher_, blobs_};
  IndexScrubber index_scrubber_{state_.index.directory(), space_};
  HeaderScrubber header_scrubber_{state_};
  SurvivorConverter survivor_converter_{state_, space_};
  PayloadRestorer restorer_{state_, prefetcher_, blobs_};
  std::vector<StoredGroup> recovered_groups_;
  std::string encoding_buffer_;
};

}  // namespace

Result<std::unique_ptr<DiskStore>> DiskStore::Open(DiskStoreOptions options, const PostFunction& post) {
  if (!options.file_system && options.fault_switches)
    options.file_system = std::make_shared<SyncTracker>(Layout{options.directory});
  if (!options.file_system) options.file_system = std::make_shared<FileSystem>();
  auto identity =
      IdentityFile::Open(*options.file_system, Layout{options.directory}, options.cluster_id, options.node_id);
  if (!identity.ok()) return identity.status();
  auto store = std::make_unique<JournaledStore>(std::move(options), std::move(*identity), post);
  KASKADE_RETURN_IF_ERROR(store->Recover());
  return std::unique_ptr<DiskStore>(std::move(store));
}

}  // namespace kaskade
