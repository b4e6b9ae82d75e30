#include "store/disk/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/status.h"
#include "store/blob/blob_recovery.h"
#include "store/blob/pack_store.h"
#include "store/index/checkpointer.h"
#include "store/journal/sync_mark.h"
#include "store/reserved_groups.h"
#include "store/salvage/commit_proof_file.h"
#include "store/salvage/read_error_guard.h"
#include "store/salvage/record_salvage.h"
#include "store/salvage/unclaimed_payloads.h"
#include "store/space/dead_payloads.h"

namespace kaskade {
namespace {

class Recovery {
 public:
  explicit Recovery(StoreState& state)
      : state_(state), context_(state.context), layout_(context_.layout), file_system_(context_.file_system) {}

  Result<std::vector<StoredGroup>> Run() {
    Result<std::vector<StoredGroup>> groups = RecoverGroups();
    KASKADE_RETURN_IF_ERROR(read_guard_.status());
    return groups;
  }

 private:
  Result<std::vector<StoredGroup>> RecoverGroups() {
    const Result<std::vector<BlobKey>> rebuilt_blobs = context_.packs->Load();
    if (!rebuilt_blobs.ok()) return rebuilt_blobs.status();
    LimitIndexSize();
    KASKADE_RETURN_IF_ERROR(LoadCheckpoint());
    KASKADE_RETURN_IF_ERROR(file_system_.Remove(layout_.directory / "truncated-entries"));  // Of release 34df209.
    KASKADE_RETURN_IF_ERROR(context_.identity->WriteUnchangedRecord());  // Creates or repairs its copies.
    for (const auto& directory : {layout_.segments(), layout_.staging(), layout_.blobs()}) {
      KASKADE_RETURN_IF_ERROR(file_system_.CreateDirectory(directory));
    }
    const auto mark_file = file_system_.CreateFile(layout_.sync_mark());
    if (!mark_file.ok()) return mark_file.status();
    const SyncMark mark = ReadSyncMark(**mark_file);
    const auto segment_ids = layout_.ListSegments();
    if (!segment_ids.ok()) return segment_ids.status();
    segment_ids_ = *segment_ids;

    LoadCommitProofs(state_);
    const Location start = index_.checkpoint.journal_end;
    const Result<ReplayedJournal> journal = ReplayJournal(state_, start, mark, segment_ids_);
    if (!journal.ok()) return journal.status();
    KASKADE_RETURN_IF_ERROR(read_guard_.status());
    KASKADE_RETURN_IF_ERROR(CheckSalvageAfterReadErrors(*journal));
    end_ = journal->end;
    KASKADE_RETURN_IF_ERROR(state_.unknown_blobs.Load());
    const bool needs_salvage = index_.is_salvaged || journal->has_lost_batches;
    KASKADE_RETURN_IF_ERROR(needs_salvage ? SalvageRecords(*journal, mark) : RemoveUnusedIndexFiles());
    KASKADE_RETURN_IF_ERROR(TrimSegments());
    KASKADE_RETURN_IF_ERROR(RewriteJournal(file_system_, layout_, std::max(mark.end, start), journal->end));
    KASKADE_RETURN_IF_ERROR(WriteSyncMark(file_system_, **mark_file, {state_.sequence, end_}));
    KASKADE_RETURN_IF_ERROR(file_system_.Sync(**mark_file));
    KASKADE_RETURN_IF_ERROR(file_system_.SyncDirectory(layout_.directory));
    context_.DelaySync();
    state_.journal = std::make_unique<JournalWriter>(context_, *mark_file, end_, state_.sequence);
    for (const auto& [id, group] : state_.groups) CollectResults(*group, results_[id]);
    index_.result_chunks.clear();
    if (needs_salvage) KASKADE_RETURN_IF_ERROR(CommitSalvage());
    if (context_.identity->GetRecord().index_damaged)
      KASKADE_RETURN_IF_ERROR(context_.identity->SetIndexDamaged(false));

    KASKADE_RETURN_IF_ERROR(RecoverBlobs(state_, has_lost_state_, *rebuilt_blobs));
    std::vector<StoredGroup> groups;
    for (const auto& [id, group] : state_.groups) {
      KASKADE_RETURN_IF_ERROR(ExportGroup(*group, groups.emplace_back()));
    }
    std::ranges::sort(groups, {}, &StoredGroup::group);
    AddCommitProofs(state_, groups);
    state_.journal->SyncAndWait();
    KASKADE_RETURN_IF_ERROR(FindUnclaimedPayloads(state_));
    if (!needs_salvage) KASKADE_RETURN_IF_ERROR(DeallocateDeadPayloads(state_, GetSegment(start)));
    return groups;
  }

  // A salvage writes the lost entries, and the intact ones of each damaged file, before it frees those files.
  void LimitIndexSize() {
    const DiskSpace disk = file_system_.GetSpace(layout_.directory);
    const bool is_half_full = disk.available_bytes < disk.total_bytes / 2;
    state_.index.directory().set_compresses(context_.options.compresses_index.value_or(is_half_full));
  }

  Status LoadCheckpoint() {
    Result<LoadedIndex> loaded = LoadIndex(state_.index);
    if (!loaded.ok()) return loaded.status();
    index_ = std::move(*loaded);
    if (index_.is_salvaged) return salvage_.LoadCheckpoint(index_);
    state_.LoadCheckpoint(index_.checkpoint);
    return {};
  }

  // A salvage cannot be undone once the read errors have ended.
  Status CheckSalvageAfterReadErrors(const ReplayedJournal& journal) const {
    if (read_guard_.unreadable_paths().empty()) return {};
    if (!journal.has_lost_batches && !salvage_.has_damaged_groups()) return {};
    return CheckSalvage(*read_guard_.unreadable_paths().begin(),
                        journal.has_lost_batches ? std::map<GroupId, LogPosition>() : salvage_.ListDamagedLogEnds());
  }

  // A payload whose location the index has lost is found only by the salvage's scan, which skips unreadable batches.
  Status CheckUnlocatedPayloadsAfterReadErrors() const {
    if (!salvage_.has_unlocated_payloads()) return {};
    for (const std::filesystem::path& path : read_guard_.unreadable_paths()) {
      if (path.parent_path() == layout_.segments()) return CheckSalvage(path, /*log_ends=*/{});
    }
    return {};
  }

  Status CheckSalvage(const std::filesystem::path& unreadable_path,
                      const std::map<GroupId, LogPosition>& log_ends) const {
    const Status status = context_.options.check_salvage ? context_.options.check_salvage(log_ends) : Status();
    if (status.ok()) return {};
    return MakeError(StatusCode::kIoError, "cannot read {}, which may hold the last copy of a write: {}",
                     unreadable_path.string(), status.message());
  }

  Status SalvageRecords(const ReplayedJournal& journal, const SyncMark& mark) {
    KASKADE_RETURN_IF_ERROR(state_.CountBootOnce());
    bool has_lost_index = false;
    if (journal.has_lost_batches) {
      KeepAllSegments(mark);
      const auto index_files = ListDirectory(layout_.index());
      if (!index_files.ok()) return index_files.status();
      const bool has_survivors = !segment_ids_.empty() && segment_ids_.back() >= kFirstSurvivorSegment;
      has_lost_index = index_.checkpoint.sequence == 0 && (has_survivors || !index_files->empty());
    }
    KASKADE_RETURN_IF_ERROR(salvage_.Finish(journal, has_lost_index));
    KASKADE_RETURN_IF_ERROR(read_guard_.status());
    KASKADE_RETURN_IF_ERROR(CheckUnlocatedPayloadsAfterReadErrors());
    if (journal.has_lost_batches) KASKADE_RETURN_IF_ERROR(LinkUnreadableSegments());
    state_.damage_suspected = true;
    has_lost_state_ = journal.has_lost_batches || salvage_.has_damaged_groups();
    return has_lost_state_ ? ReportLoss(journal) : Status();
  }

  // Their skipped batches may be intact last copies, which garbage collection would delete once the error has ended.
  Status LinkUnreadableSegments() {
    for (const SegmentId id : segment_ids_) {
      const std::filesystem::path path = layout_.GetSegmentPath(id);
      if (!read_guard_.unreadable_paths().contains(path)) continue;
      KASKADE_RETURN_IF_ERROR(file_system_.CreateDirectory(layout_.damaged()));
      KASKADE_RETURN_IF_ERROR(file_system_.CreateLink(path, layout_.GetDamagedSegmentPath(id)));
    }
    return {};
  }

  // The durable sequence does not show the loss, and a proof of an intact disk holds only for the next boot count.
  Status ReportLoss(const ReplayedJournal& journal) {
    spdlog::error("store: {} may have lost synced mutations; its groups must catch up before they count alone",
                  layout_.directory.string());
    KASKADE_RETURN_IF_ERROR(context_.identity->CountBoot());
    // Nothing shows which groups a lost batch belonged to, so no report of this store may stand for what it has
    // acknowledged. Under another ID it is a new member, which keeps its data.
    return journal.has_lost_batches ? context_.identity->RenewStoreId() : Status();
  }

  // Any segment that is newer than the checkpoint may hold a last copy. The journal continues in a new one.
  void KeepAllSegments(const SyncMark& mark) {
    const Checkpoint& checkpoint = index_.checkpoint;
    SegmentId last_journal_segment = GetSegment(std::max(end_, mark.end));
    for (const SegmentId id : segment_ids_) {
      const bool is_survivor = id >= kFirstSurvivorSegment;
      const SegmentId number = is_survivor ? id & ~kSortedSegmentFlag : id;
      if (number < (is_survivor ? checkpoint.next_survivor_segment : GetSegment(checkpoint.journal_end))) continue;
      if (is_survivor) {
        state_.next_survivor_segment = std::max(state_.next_survivor_segment, number + 1);
      } else {
        last_journal_segment = std::max(last_journal_segment, id);
      }
      const auto known = state_.segments.segments().find(id);
      const Result<uint64_t> size = GetFileSize(layout_.GetSegmentPath(id));
      if (size.ok() && *size > (known != state_.segments.segments().end() ? known->second.size : 0)) {
        state_.segments.Extend(MakeLocation(id, *size));
      }
    }
    end_ = MakeLocation(last_journal_segment + 1, 0);
  }

  // Until this checkpoint is committed, the next start would find the same damage and repeat the salvage.
  Status CommitSalvage() {
    salvage_.CommitUnprovenVersions();
    if (has_lost_state_) state_.Commit({.kind = OperationKind::kPurgeTombstones, .group = kLossMarkGroup});
    state_.index_file_bytes = ComputeSalvageFileBytes();
    KASKADE_RETURN_IF_ERROR(TruncateUnusableRuns());
    Checkpointer(state_, /*store=*/nullptr).RunNow();
    if (!has_lost_state_) return RemoveUnusedIndexFiles();
    // What the device could not read may become readable again.
    const auto paths = state_.index.directory().ListUnusedFiles();
    if (!paths.ok()) return paths.status();
    for (const std::filesystem::path& path : *paths) {
      KASKADE_RETURN_IF_ERROR(file_system_.CreateDirectory(layout_.damaged()));
      KASKADE_RETURN_IF_ERROR(file_system_.Rename(path, layout_.damaged() / path.filename()));
    }
    return {};
  }

  // A merge frees an input file only once it has passed all of it, so it would copy the whole of a run with one file.
  uint64_t ComputeSalvageFileBytes() const {
    constexpr uint64_t kMaxFileCount = 128;
    constexpr uint64_t kMinFileBytes = uint64_t{32} << 10;
    const DiskSpace disk = file_system_.GetSpace(layout_.directory);
    const uint64_t file_count =
        disk.total_inodes == 0 ? kMaxFileCount : std::clamp<uint64_t>(disk.available_inodes / 4, 1, kMaxFileCount);
    return std::max(kMinFileBytes, state_.CountPendingIndexBytes() / file_count);
  }

  // Frees the space of destroyed run files, or of an index that could not be loaded at all, if the checkpoint may need
  // it. No salvage uses those runs, and they hold no payload. The empty files show a repeated salvage the same loss.
  Status TruncateUnusableRuns() {
    const IndexDirectory& directory = state_.index.directory();
    // The estimate lacks the parity, and the first merge needs space too.
    const bool has_space =
        file_system_.GetSpace(layout_.directory).available_bytes >= 2 * state_.CountPendingIndexBytes();
    if (has_space) return {};
    const auto paths = directory.version_id() == 0 ? directory.ListUnusedFiles() : index_.destroyed_paths;
    if (!paths.ok() || paths->empty()) return paths.status();
    spdlog::warn("store: truncating the unusable runs in {} to make room for the new index", layout_.index().string());
    for (const std::filesystem::path& path : *paths) {
      if (path.extension() != ".run") continue;
      if (const auto file = file_system_.CreateFile(path); file.ok())
        KASKADE_RETURN_IF_ERROR(file_system_.Resize(**file, 0));
    }
    return {};
  }

  Status RemoveUnusedIndexFiles() {
    const auto paths = state_.index.directory().ListUnusedFiles();
    if (!paths.ok()) return paths.status();
    for (const std::filesystem::path& path : *paths) KASKADE_RETURN_IF_ERROR(file_system_.Remove(path));
    return {};
  }

  // FileSystem::Remove leaves a file after EIO. A later replay could reach it, so its batches are truncated instead.
  Status DropSegment(SegmentId id) {
    KASKADE_RETURN_IF_ERROR(file_system_.Remove(layout_.GetSegmentPath(id)));
    if (id < GetSegment(end_) || id >= kFirstSurvivorSegment) return {};
    const auto file = File::Open(layout_.GetSegmentPath(id));
    if (!file.ok()) return file.code() == StatusCode::kNotFound ? Status() : file.status();
    KASKADE_RETURN_IF_ERROR(file_system_.Resize(**file, 0));
    return file_system_.Sync(**file);
  }

  // Makes the segment files match the segment table, so that no dropped batch can come back later.
  Status TrimSegments() {
    const auto& segments = state_.segments.segments();
    for (const SegmentId id : segment_ids_) {
      if (!segments.contains(id)) KASKADE_RETURN_IF_ERROR(DropSegment(id));
    }
    for (const auto& [id, segment] : segments) {
      // The FileAuditor handles a file that is absent or too short.
      const Result<uint64_t> size = GetFileSize(layout_.GetSegmentPath(id));
      if (!size.ok() || *size <= segment.size) continue;
      const auto file = file_system_.CreateFile(layout_.GetSegmentPath(id));
      if (!file.ok()) return file.status();
      KASKADE_RETURN_IF_ERROR(file_system_.Resize(**file, segment.size));
      KASKADE_RETURN_IF_ERROR(file_system_.Sync(**file));
    }
    return file_system_.SyncDirectory(layout_.segments());
  }

  void CollectResults(const GroupStorage& group, std::vector<RequestResult>& results) {
    for (const ResultChunk& chunk : group.header.result_chunks) {
      const auto inherited = group.inherited_result_chunks.find(chunk.id);
      const GroupInstance holder =
          inherited != group.inherited_result_chunks.end() ? inherited->second : group.header.instance;
      std::ranges::copy_if(index_.result_chunks.at({holder, chunk.id}), std::back_inserter(results),
                           [&](const RequestResult& result) { return result.position.index > chunk.trimmed_through; });
    }
    results.insert(results.end(), group.new_results.begin(), group.new_results.end());
  }

  Status ExportGroup(GroupStorage& group, StoredGroup& stored) {
    const CheckpointedGroup& header = group.header;
    stored = {header.id, header.snapshot};
    stored.snapshot.results = std::move(results_[header.id]);
    for (const TailEntry& tail_entry : group.tail) {
      const RecordView record = tail_entry.record->Parse();
      LogEntry entry = tail_entry.ToLogEntry();
      const bool was_missing = tail_entry.record->missing;
      if (entry.record.HasInlinePayload() && (!was_missing || tail_entry.record->location != 0)) {
        const Result<Bytes> payload = ReadInlinePayload(layout_, tail_entry.record->location, record);
        if (payload.ok()) {
          entry.payload = *payload;
          if (was_missing)
            state_.Commit({.kind = OperationKind::kSetTailRecord, .group = header.id, .data = record.encoded},
                          *payload);
        } else if (IsDamage(payload.status())) {
          spdlog::warn("store: the payload of unapplied index {} in group {} is damaged", entry.index(), header.id);
          state_.damage_suspected = true;
          state_.Commit(
              {.kind = OperationKind::kSetTailRecord, .group = header.id, .data = record.encoded, .missing = true});
        } else {
          return payload.status();
        }
      }
      stored.tail.push_back(std::move(entry));
    }
    return {};
  }

  StoreState& state_;
  StoreContext& context_;
  const Layout& layout_;
  FileSystem& file_system_;
  ReadErrorGuard read_guard_{context_};
  std::vector<SegmentId> segment_ids_;
  LoadedIndex index_;
  RecordSalvage salvage_{state_};
  std::map<GroupId, std::vector<RequestResult>> results_;
  Location end_ = 0;
  bool has_lost_state_ = false;
};

}  // namespace

Result<std::vector<StoredGroup>> RecoverStore(StoreState& state) { return Recovery(state).Run(); }

}  // namespace kaskade
