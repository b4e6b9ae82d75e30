#include "store/journal/journal_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

class JournalReplay {
 public:
  JournalReplay(StoreState& state, Location start, const SyncMark& mark, const std::vector<SegmentId>& segment_ids)
      : state_(state),
        context_(state.context),
        segment_ids_(segment_ids),
        position_(start),
        known_durable_(mark.sequence),
        result_{.end = start} {}

  Result<ReplayedJournal> Run() {
    Status status;
    while (status.ok()) status = ReplayNextBatch();
    if (status.code() != StatusCode::kNotFound) return status;
    if (known_durable_ > state_.sequence) SkipLostOperations(known_durable_);
    return std::move(result_);
  }

 private:
  static Status MakeEndStatus() { return {StatusCode::kNotFound, "the journal ends"}; }
  bool IsNextBatchSynced() const { return known_durable_ > state_.sequence; }

  // Yields kNotFound at the end of the journal.
  Status ReplayNextBatch() {
    Result<ParsedBatch> batch = ReadNextBatch();
    if (IsDamage(batch.status())) {
      result_.has_lost_batches |= batch.code() == StatusCode::kUnavailable;
      KASKADE_RETURN_IF_ERROR(FindLaterSyncs());
      batch = IsNextBatchSynced() ? FindNextBatch() : MakeEndStatus();
    }
    if (!batch.ok()) return batch.status();
    const Sequence previous_sequence = batch->header.first_sequence - 1;
    if (previous_sequence > state_.sequence) {
      if (previous_sequence > known_durable_) return MakeEndStatus();
      SkipLostOperations(previous_sequence);
    }
    // The payloads of a synced batch are not read: damage to one of them costs only that payload.
    if (!IsNextBatchSynced() && HasWrongPayload(*batch)) {
      KASKADE_RETURN_IF_ERROR(FindLaterSyncs());
      if (!IsNextBatchSynced()) return MakeEndStatus();
    }
    result_.end = position_ += batch->header.GetBatchSize();
    state_.segments.Extend(position_);
    for (const JournalOperation& operation : batch->operations) {
      if (!is_after_gap_ || CanRunAfterGap(operation)) {
        state_.Execute(operation);
      } else {
        ++state_.sequence;
      }
    }
    return {};
  }

  Status OpenSegment() {
    if (file_ && file_segment_ == GetSegment(position_)) return {};
    const auto file = File::OpenRequired(context_.layout.GetSegmentPath(GetSegment(position_)));
    // A failed lookup is no evidence of a lost batch.
    if (file.code() == StatusCode::kUnavailable) return {StatusCode::kIoError, file.status().message()};
    if (!file.ok()) return file.status();
    file_ = *file;
    file_segment_ = GetSegment(position_);
    file_size_ = file_->GetSize();
    // The previous process may have written this file without syncing it.
    return context_.file_system.Sync(*file_);
  }

  // Reads the batch that follows the last one, and moves `position_` to its start.
  Result<ParsedBatch> ReadNextBatch() {
    for (;; position_ = MakeLocation(GetSegment(position_) + 1, 0)) {
      KASKADE_RETURN_IF_ERROR(OpenSegment());
      if (GetOffset(position_) < file_size_) break;
    }
    Result<ParsedBatch> batch = ReadBatch(*file_, context_.journal_salt, position_);
    if (!batch.ok() || batch->header.first_sequence == state_.sequence + 1) return batch;
    return Status(StatusCode::kCorrupted, "a batch is absent");
  }

  // The same for the first later batch that is intact or has one flipped bit.
  Result<ParsedBatch> FindNextBatch() {
    for (const SegmentId id : ListRemainingSegments()) {
      position_ = std::max(position_, MakeLocation(id, 0));
      KASKADE_RETURN_IF_ERROR(OpenSegment());
      for (;;) {
        Result<ParsedBatch> batch = ReadNextIntactBatch(*file_, context_.journal_salt, position_);
        if (batch.code() == StatusCode::kNotFound) break;
        if (!batch.ok() || batch->header.first_sequence > state_.sequence) return batch;
        position_ += batch->header.GetBatchSize();
      }
    }
    return MakeEndStatus();
  }

  std::vector<SegmentId> ListRemainingSegments() const {
    return {std::ranges::lower_bound(segment_ids_, GetSegment(position_)),
            std::ranges::lower_bound(segment_ids_, kFirstSurvivorSegment)};
  }

  // An unreadable payload may be intact, so it is no proof of a torn batch.
  bool HasWrongPayload(const ParsedBatch& batch) const {
    return std::ranges::any_of(batch.operations, [&](const JournalOperation& operation) {
      if (operation.payload_size == 0) return false;
      const RecordView record = RecordView::ParseTrusted(operation.data);
      return ReadInlinePayload(*file_, operation.location, record.size, record.crc32c).code() == StatusCode::kCorrupted;
    });
  }

  // Raises `known_durable_` by the later batch headers, since the sync mark may be stale after a power loss.
  Status FindLaterSyncs() {
    if (std::exchange(has_read_all_headers_, true)) return {};
    for (const SegmentId id : ListRemainingSegments()) {
      const auto file = File::Open(context_.layout.GetSegmentPath(id));
      if (file.code() == StatusCode::kNotFound) continue;
      if (!file.ok()) return file.status();
      const auto durable = FindDurableSequence(**file, context_.journal_salt, std::max(position_, MakeLocation(id, 0)));
      if (!durable.ok()) return durable.status();
      known_durable_ = std::max(known_durable_, *durable);
    }
    return {};
  }

  void SkipLostOperations(Sequence last) {
    spdlog::error("store: the journal of {} has lost the synced operations {} to {}",
                  context_.layout.directory.string(), state_.sequence + 1, last);
    result_.first_lost_sequence = std::min(result_.first_lost_sequence, state_.sequence + 1);
    state_.sequence = last;
    result_.has_lost_batches = is_after_gap_ = true;
    result_.continued_logs.clear();
  }

  bool CanRunAfterGap(const JournalOperation& operation) {
    const GroupId id = operation.group;
    if (operation.kind == OperationKind::kDeleteGroup) {
      result_.broken_logs.erase(id);
      result_.continued_logs.erase(id);
      return true;
    }
    const GroupStorage* group = state_.FindGroup(id);
    const LogPosition last = group != nullptr ? GetLastPosition(*group) : LogPosition();
    if (last.index == 0) result_.broken_logs.try_emplace(id);
    if (group == nullptr) {
      state_.Execute({.kind = OperationKind::kPurgeTombstones, .group = id});  // Only creates the group.
      --state_.sequence;
    }
    if (operation.kind == OperationKind::kInstallSnapshot) {
      result_.broken_logs[id] = Decode<GroupSnapshot>(operation.data).value_or(GroupSnapshot()).applied;
    } else if (operation.kind == OperationKind::kAppend) {
      // Two entries of one term are from one log.
      const LogPosition position = RecordView::ParseTrusted(operation.data).position;
      if (position == LogPosition{last.term, last.index + 1}) result_.continued_logs.insert(id);
      if (result_.continued_logs.contains(id) && !result_.broken_logs.contains(id)) return true;
      result_.broken_logs[id] = position;
    }
    return operation.kind == OperationKind::kRegisterBlob;
  }

  static LogPosition GetLastPosition(const GroupStorage& group) {
    return group.tail.empty() ? group.header.snapshot.applied : group.tail.back().record->Parse().position;
  }

  StoreState& state_;
  StoreContext& context_;
  const std::vector<SegmentId>& segment_ids_;
  Location position_;
  std::shared_ptr<File> file_;
  SegmentId file_segment_ = 0;
  uint64_t file_size_ = 0;
  Sequence known_durable_;
  bool has_read_all_headers_ = false;
  bool is_after_gap_ = false;
  ReplayedJournal result_;
};

}  // namespace

Result<ReplayedJournal> ReplayJournal(StoreState& state, Location start, const SyncMark& mark,
                                      const std::vector<SegmentId>& segment_ids) {
  return JournalReplay(state, start, mark, segment_ids).Run();
}

}  // namespace kaskade
