#include "store/journal/journal_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <set>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr uint64_t kReadaheadBytes = uint64_t{16} << 20;

// Keeps the device's queue filled with the journal's next bytes.
class JournalReadahead {
 public:
  JournalReadahead(const Layout& layout, const std::vector<SegmentId>& segment_ids)
      : layout_(layout), segment_ids_(segment_ids) {}

  // Call it before each read of the batch at `position`.
  void Advance(Location position) {
    while (!request_starts_.empty() && request_starts_.front() <= position) request_starts_.pop_front();
    next_ = std::max(next_, position);
    while (request_starts_.size() < kReadaheadBytes / ReadPlan::kMaxRequestBytes && OpenNextSegment()) {
      file_->StartReadahead(GetOffset(next_), ReadPlan::kMaxRequestBytes);
      request_starts_.push_back(std::exchange(next_, next_ + ReadPlan::kMaxRequestBytes));
    }
  }

 private:
  // Moves `next_` past the end of its segment if it is there. Returns false at the end of the journal.
  bool OpenNextSegment() {
    while (GetSegment(next_) != file_segment_ || GetOffset(next_) >= file_size_) {
      if (GetSegment(next_) == file_segment_) next_ = MakeLocation(file_segment_ + 1, 0);
      if (!std::ranges::binary_search(segment_ids_, GetSegment(next_))) return false;
      file_segment_ = GetSegment(next_);
      const auto file = File::Open(layout_.GetSegmentPath(file_segment_));
      file_ = file.ok() ? *file : nullptr;
      file_size_ = file.ok() ? file_->GetSize() : 0;
    }
    return true;
  }

  const Layout& layout_;
  const std::vector<SegmentId>& segment_ids_;
  std::deque<Location> request_starts_;  // Of the requests ahead of the reader.
  Location next_ = 0;
  std::shared_ptr<File> file_;
  SegmentId file_segment_ = 0;
  uint64_t file_size_ = 0;
};

// A group with blobs or missing records looks up the previous record of each change. One by one, those reads would take
// most of a start, so this queues them all in the index's order.
void PrefetchPredecessors(StoreState& state, Location start, const std::vector<SegmentId>& segment_ids) {
  const auto needs_lookups = [](const GroupStorage& group) {
    return group.records.counts().missing_or_blob_count != 0;
  };
  const StoreContext& context = state.context;
  if (std::ranges::none_of(state.groups, [&](const auto& item) { return needs_lookups(*item.second); })) return;
  ReadPlan plan;
  JournalReadahead readahead(context.layout, segment_ids);
  for (Location position = start;; position = MakeLocation(GetSegment(position) + 1, 0)) {
    const auto file = File::Open(context.layout.GetSegmentPath(GetSegment(position)));
    if (!file.ok()) break;
    for (;;) {
      readahead.Advance(position);
      const Result<ParsedBatch> batch = ReadBatch(**file, context.journal_salt, position);
      if (!batch.ok()) break;
      position += batch->header.GetBatchSize();
      for (const JournalOperation& operation : batch->operations) {
        const GroupStorage* group = operation.HasRecord() ? state.FindGroup(operation.group) : nullptr;
        if (group == nullptr || !needs_lookups(*group)) continue;
        const std::string_view key = RecordView::ParseTrusted(operation.data).key;
        group->records.index()->PlanLookup(key, plan);
      }
    }
  }
  plan.StartLoading();
}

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
    if (!context_.is_in_memory) readahead_.Advance(position_);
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
    if (operation.kind == OperationKind::kFork) state_.tree = {operation.root_count};
    // The lost batches held the forks that have created the group, or the deletions of its descendants.
    while (const GroupStorage* ancestor = state_.FindAncestor(id)) {
      if (KASKADE_PLANTED_BUG("salvage_ignores_lost_fork")) break;
      const GroupId parent = ancestor->header.id;
      state_.Execute({.kind = OperationKind::kFork, .group = parent, .root_count = state_.tree.root_count});
      --state_.sequence;
      PassLogStateToChildren(parent);
    }
    if (state_.FindGroup(id) == nullptr && !state_.ListLeaves(id).empty()) return false;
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
    if (operation.kind == OperationKind::kFork) PassLogStateToChildren(id);
    return operation.kind == OperationKind::kRegisterBlob || operation.kind == OperationKind::kFork;
  }

  void PassLogStateToChildren(GroupId parent) {
    const auto broken_log = result_.broken_logs.extract(parent);
    const bool is_continued = result_.continued_logs.erase(parent) != 0;
    for (const GroupId child : state_.tree.GetChildren(parent)) {
      if (broken_log) result_.broken_logs[child] = broken_log.mapped();
      if (is_continued) result_.continued_logs.insert(child);
    }
  }

  static LogPosition GetLastPosition(const GroupStorage& group) {
    return group.tail.empty() ? group.header.snapshot.applied : group.tail.back().record->Parse().position;
  }

  StoreState& state_;
  StoreContext& context_;
  const std::vector<SegmentId>& segment_ids_;
  JournalReadahead readahead_{context_.layout, segment_ids_};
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
  if (!state.context.is_in_memory) PrefetchPredecessors(state, start, segment_ids);
  return JournalReplay(state, start, mark, segment_ids).Run();
}

}  // namespace kaskade
