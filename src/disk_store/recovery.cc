#include "disk_store/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/status.h"
#include "disk_store/blob_file.h"
#include "disk_store/sync_mark.h"

namespace kaskade {
namespace {

class Recovery {
 public:
  explicit Recovery(StoreState& state)
      : state_(state), context_(state.context), layout_(context_.layout), file_system_(context_.file_system) {}

  Result<std::vector<StoredGroup>> Run() {
    // CountBoot raises the format version, so an index that cannot be converted must fail before it.
    KASKADE_RETURN_IF_ERROR(LoadIndex());
    KASKADE_RETURN_IF_ERROR(context_.identity->CountBoot());
    for (const auto& directory : {layout_.segments(), layout_.staging(), layout_.blobs()}) {
      KASKADE_RETURN_IF_ERROR(file_system_.CreateDirectory(directory));
    }
    const auto mark_file = file_system_.CreateFile(layout_.sync_mark());
    if (!mark_file.ok()) return mark_file.status();
    known_durable_ = ReadSyncMark(**mark_file).sequence;
    const auto segment_ids = layout_.ListSegments();
    if (!segment_ids.ok()) return segment_ids.status();
    segment_ids_ = *segment_ids;

    KASKADE_RETURN_IF_ERROR(ReplayJournal());
    if (known_durable_ > state_.sequence) {
      KASKADE_RETURN_IF_ERROR(ReportDamage(
          fmt::format("the journal ends at sequence {}, but {} was durable", state_.sequence, known_durable_)));
    }
    KASKADE_RETURN_IF_ERROR(TrimSegments());
    KASKADE_RETURN_IF_ERROR(WriteSyncMark(file_system_, **mark_file, {state_.sequence, end_}));
    KASKADE_RETURN_IF_ERROR(file_system_.Sync(**mark_file));
    KASKADE_RETURN_IF_ERROR(file_system_.SyncDirectory(layout_.directory));
    context_.DelaySync();
    state_.journal = std::make_unique<JournalWriter>(context_, *mark_file, end_, state_.sequence);

    KASKADE_RETURN_IF_ERROR(CheckBlobFiles());
    std::vector<StoredGroup> groups;
    for (const auto& [id, group] : state_.groups) {
      KASKADE_RETURN_IF_ERROR(ExportGroup(*group, groups.emplace_back()));
    }
    std::ranges::sort(groups, {}, &StoredGroup::group);
    if (const auto reserve = File::Open(layout_.reserve()); reserve.ok()) {
      context_.reserve_file_bytes = (*reserve)->GetSize();
    }
    state_.journal->SyncAndWait();
    return groups;
  }

 private:
  Status ReportDamage(const std::string& description) {
    spdlog::error("store: {} is damaged: {}; the store gets a new ID", layout_.directory.string(), description);
    state_.damage_suspected = true;
    return std::exchange(damaged_, true) ? Status() : context_.identity->RenewStoreId();
  }

  // A damaged index is dropped. Replay then starts at the first segment, and restores as much as still exists.
  Status LoadIndex() {
    Status status(StatusCode::kCorrupted, "a read of the index failed before this start");
    const bool was_marked = context_.identity->GetRecord().index_damaged;
    if (!was_marked) status = state_.index.Open();
    if (status.ok()) status = ReadCheckpoint();
    if (status.code() == StatusCode::kCorrupted) {
      KASKADE_RETURN_IF_ERROR(ReportDamage(status.message()));
      // The flag makes a crash during the deletion repeat it.
      KASKADE_RETURN_IF_ERROR(context_.identity->SetIndexDamaged(true));
      KASKADE_RETURN_IF_ERROR(state_.index.directory().Destroy());
      status = context_.identity->SetIndexDamaged(false);
      checkpoint_ = {};
    }
    if (status.ok()) state_.LoadCheckpoint(checkpoint_);
    return status;
  }

  template <typename T>
  Status ReadIndexValue(const std::string& key, T& value) {
    const Result<std::string> bytes = state_.index.TryGet(key);
    if (!bytes.ok()) return bytes.status();
    std::optional<T> decoded = Decode<T>(*bytes);
    if (!decoded) return {StatusCode::kCorrupted, "the index holds a malformed checkpoint"};
    value = std::move(*decoded);
    return {};
  }

  Status ReadCheckpoint() {
    Status status = ReadIndexValue(MakeCheckpointKey(), checkpoint_);
    if (!status.ok()) return status.code() == StatusCode::kNotFound ? Status() : status;
    for (const SavedGroup& group : checkpoint_.groups) {
      for (const ResultChunk& chunk : group.header.result_chunks) {
        status = ReadIndexValue(MakeIndexKey(group.header.instance, IndexKeySpace::kResults, chunk.id),
                                result_chunks_[{group.header.instance, chunk.id}]);
        if (status.code() == StatusCode::kNotFound) return {StatusCode::kCorrupted, "the index lacks request results"};
        KASKADE_RETURN_IF_ERROR(status);
      }
    }
    return {};
  }

  // Sets `end_` to the end of the last batch of the unbroken run after the checkpoint.
  Status ReplayJournal() {
    end_ = checkpoint_.journal_end;
    for (Location position = end_; HasSegmentFile(GetSegment(position));) {
      const auto file = File::Open(layout_.GetSegmentPath(GetSegment(position)));
      if (!file.ok()) return file.status();
      // The previous process may have written this file without syncing it.
      KASKADE_RETURN_IF_ERROR(file_system_.Sync(**file));
      for (const uint64_t size = (*file)->GetSize(); GetOffset(position) < size; position = end_) {
        const Status status = ReplayBatch(**file, position);
        if (status.code() == StatusCode::kCorrupted) return FindLaterSyncs(position);
        KASKADE_RETURN_IF_ERROR(status);
      }
      position = MakeLocation(GetSegment(position) + 1, 0);
    }
    return FindLaterSyncs(end_);
  }

  Status ReplayBatch(const File& file, Location start) {
    const Result<ParsedBatch> batch = ReadBatch(file, context_.journal_salt, start);
    if (!batch.ok()) return batch.status();
    if (batch->header.first_sequence != state_.sequence + 1) return {StatusCode::kCorrupted, "a batch is absent"};
    // The payloads of a synced batch are not read: damage to one of them costs only that payload.
    if (known_durable_ <= state_.sequence) {
      const Status status = VerifyPayloads(file, *batch);
      if (status.code() == StatusCode::kCorrupted) KASKADE_RETURN_IF_ERROR(FindLaterSyncs(start));
      if (known_durable_ <= state_.sequence) KASKADE_RETURN_IF_ERROR(status);
    }
    end_ = start + batch->header.GetBatchSize();
    state_.segments.Extend(end_);
    for (const JournalOperation& operation : batch->operations) state_.Execute(operation);
    return {};
  }

  static Status VerifyPayloads(const File& file, const ParsedBatch& batch) {
    for (const JournalOperation& operation : batch.operations) {
      if (operation.payload_size == 0) continue;
      const RecordView record = RecordView::ParseTrusted(operation.data);
      KASKADE_RETURN_IF_ERROR(ReadInlinePayload(file, operation.location, record.size, record.crc32c).status());
    }
    return {};
  }

  // Raises `known_durable_` by the batch headers after `start`, since the sync mark may be stale after a power loss.
  Status FindLaterSyncs(Location start) {
    for (const SegmentId id : segment_ids_) {
      if (id < GetSegment(start) || id >= kFirstSurvivorSegment) continue;
      const auto file = File::Open(layout_.GetSegmentPath(id));
      if (!file.ok()) return file.status();
      const auto durable = FindDurableSequence(**file, context_.journal_salt, std::max(start, MakeLocation(id, 0)));
      if (!durable.ok()) return durable.status();
      known_durable_ = std::max(known_durable_, *durable);
    }
    return {};
  }

  bool HasSegmentFile(SegmentId id) const { return std::ranges::binary_search(segment_ids_, id); }

  // Makes the segment files match the segment table, so that no dropped batch can come back later.
  Status TrimSegments() {
    const auto& segments = state_.segments.segments();
    for (const SegmentId id : segment_ids_) {
      if (!segments.contains(id)) KASKADE_RETURN_IF_ERROR(file_system_.Remove(layout_.GetSegmentPath(id)));
    }
    for (const auto& [id, segment] : segments) {
      std::error_code error;
      const uint64_t size = std::filesystem::file_size(layout_.GetSegmentPath(id), error);
      if (!error && size == segment.size) continue;
      state_.damage_suspected |= error || size < segment.size;
      const auto file = file_system_.CreateFile(layout_.GetSegmentPath(id));
      if (!file.ok()) return file.status();
      KASKADE_RETURN_IF_ERROR(file_system_.Resize(**file, segment.size));
      KASKADE_RETURN_IF_ERROR(file_system_.Sync(**file));
    }
    return file_system_.SyncDirectory(layout_.segments());
  }

  Status CheckBlobFiles() {
    KASKADE_RETURN_IF_ERROR(file_system_.RemoveEntries(layout_.staging(), [](const auto& /*path*/) { return true; }));
    const auto directories = ListDirectory(layout_.blobs());
    if (!directories.ok()) return directories.status();
    for (const auto& directory : *directories) {
      const std::optional<GroupInstance> instance = ParseBlobDirectory(directory);
      if (!instance) continue;
      GroupStorage* group = state_.FindInstance(*instance);
      // The previous process may have renamed a file without syncing its directory.
      KASKADE_RETURN_IF_ERROR(group != nullptr ? file_system_.SyncDirectory(directory)
                                               : file_system_.Remove(directory));
      if (group != nullptr && damaged_) KASKADE_RETURN_IF_ERROR(RegisterUnknownBlobs(*group));
    }
    // A crash may have come between a blob's registration and its renaming.
    for (const auto& [id, group] : state_.groups) {
      for (const auto& [blob, size] : std::map(group->unused_blobs)) {
        const auto file = File::Open(layout_.GetBlobPath(group->header.instance, blob));
        if (file.code() != StatusCode::kNotFound) {
          KASKADE_RETURN_IF_ERROR(file.status());
        } else {
          state_.Commit({.kind = OperationKind::kReleaseBlob, .group = id, .request = blob});
        }
      }
    }
    return file_system_.SyncDirectory(layout_.blobs());
  }

  // Finds the blobs whose registration was lost with a damaged part of the journal.
  Status RegisterUnknownBlobs(GroupStorage& group) {
    std::set<RequestId> used_blobs;
    group.records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
      if (record.blob) used_blobs.insert(*record.blob);
      return true;
    });
    const auto paths = ListDirectory(layout_.GetBlobDirectory(group.header.instance));
    if (!paths.ok()) return paths.status();
    for (const auto& path : *paths) {
      const std::optional<RequestId> blob = ParseBlobPath(path);
      if (!blob || used_blobs.contains(*blob) || group.unused_blobs.contains(*blob)) continue;
      if (state_.released_blobs.contains({group.header.instance, *blob})) continue;
      const auto file = File::Open(path);
      if (!file.ok()) return file.status();
      state_.Commit({.kind = OperationKind::kRegisterBlob,
                     .group = group.header.id,
                     .request = *blob,
                     .blob_size = GetBlobSize((*file)->GetSize())});
    }
    return {};
  }

  Status ExportGroup(GroupStorage& group, StoredGroup& stored) {
    const CheckpointedGroup& header = group.header;
    stored = {header.id, header.snapshot};
    std::vector<RequestResult>& results = stored.snapshot.results;
    for (const ResultChunk& chunk : header.result_chunks) {
      std::ranges::copy_if(std::exchange(result_chunks_.at({header.instance, chunk.id}), {}),
                           std::back_inserter(results),
                           [&](const RequestResult& result) { return result.position.index > chunk.trimmed_through; });
    }
    results.insert(results.end(), group.new_results.begin(), group.new_results.end());

    for (const TailEntry& tail_entry : group.tail) {
      const RecordView record = tail_entry.record->Parse();
      LogEntry entry{record.ToRecord(), tail_entry.request, tail_entry.issued_unix_us, tail_entry.result};
      if (entry.record.HasInlinePayload() && !tail_entry.record->missing) {
        const Result<Bytes> payload = ReadInlinePayload(layout_, tail_entry.record->location, record);
        if (payload.ok()) {
          entry.payload = *payload;
        } else if (payload.code() == StatusCode::kCorrupted) {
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
  std::vector<SegmentId> segment_ids_;
  Checkpoint checkpoint_;
  std::map<std::pair<GroupInstance, Sequence>, std::vector<RequestResult>> result_chunks_;
  Sequence known_durable_ = 0;
  Location end_ = 0;
  bool damaged_ = false;
};

}  // namespace

Result<std::vector<StoredGroup>> RecoverStore(StoreState& state) { return Recovery(state).Run(); }

}  // namespace kaskade
