#include "index/index_writer.h"

#include <utility>

#include "base/instrumentation.h"

namespace kaskade {

IndexWriter::IndexWriter(const IndexOptions& options, RowStore& store, TaskRunner& runner, StoredIndex index)
    : options_(options),
      store_(store),
      runner_(runner),
      header_(std::move(index.header)),
      loaded_cursors_(std::move(index.cursors)),
      generation_(header_.swept_generation) {
  for (const auto& [cursor, first_generation] : loaded_cursors_) {
    generation_ = std::max(generation_, first_generation);
    if (first_generation > header_.swept_generation) first_generations_[cursor.range] = first_generation;
  }
}

std::vector<FeedCursor> IndexWriter::AssignRanges(std::span<const HashRange> ranges) {
  std::vector<FeedCursor> cursors;
  cursors.reserve(ranges.size());
  for (const HashRange range : ranges) cursors.push_back({range});
  for (const StoredCursor& stored : std::exchange(loaded_cursors_, {})) {
    const HashRange range = stored.cursor.range;
    const auto first =
        std::ranges::lower_bound(cursors, range.first, {}, [](const auto& own) { return own.range.last; });
    const auto end = std::ranges::upper_bound(cursors, range.last, {}, [](const auto& own) { return own.range.first; });
    const std::span overlapping(first, end);
    if (overlapping.empty()) {
      if (stored.cursor != FeedCursor{range}) AddStep({range}, {.reset = FeedReset::kLoss});
    } else if (range == HashRange{overlapping.front().range.first, overlapping.back().range.last}) {
      for (FeedCursor& cursor : overlapping) cursor = stored.cursor.MakeChild(cursor.range);
      if (overlapping.size() > 1) SplitCursor(range, overlapping);
    } else {
      // The store has the groups of another history. All its rows of `range` become stale, also outside the slice.
      RemoveCursor(range);
      const FeedStep loss{.reset = FeedReset::kLoss};
      for (FeedCursor& cursor : overlapping) AddStep(cursor = {cursor.range}, loss);
      const HashRange own_range{overlapping.front().range.first, overlapping.back().range.last};
      if (range.first < own_range.first) AddStep({{range.first, own_range.first - 1}}, loss);
      if (range.last > own_range.last) AddStep({{own_range.last + 1, range.last}}, loss);
    }
  }
  return cursors;
}

void IndexWriter::SplitCursor(HashRange parent, std::span<const FeedCursor> children) {
  KASKADE_COVER("index: a cursor is split");
  const Generation first_generation = RemoveCursor(parent);
  for (const FeedCursor& child : children) {
    if (first_generation != 0) first_generations_[child.range] = first_generation;
    AddStep(child, {});
  }
}

Generation IndexWriter::RemoveCursor(HashRange range) {
  batch_.cursors[range] = std::nullopt;
  const auto stale = first_generations_.extract(range);
  if (!stale) return 0;
  stale_ranges_.reset();
  return stale.mapped();
}

void IndexWriter::AddStep(const FeedCursor& cursor, const FeedStep& step) {
  if (step.reset != FeedReset::kNone && !KASKADE_PLANTED_BUG("index_keeps_rows_at_reset")) {
    first_generations_[cursor.range] = ++generation_;
    stale_ranges_.reset();
  }
  const auto stale = first_generations_.find(cursor.range);
  batch_.cursors[cursor.range] = StoredCursor{cursor, stale == first_generations_.end() ? 0 : stale->second};
  for (const ObjectRecord& record : step.records) {
    if (IsGroupLocalKey(record.key)) continue;
    batch_bytes_ += sizeof(IndexChange) + record.key.size() + record.metadata.size();
    batch_.changes.push_back({record, generation_});
  }
  record_count_ += step.records.size();
}

const std::shared_ptr<const StaleRanges>& IndexWriter::GetStaleRanges() {
  if (stale_ranges_) return stale_ranges_;
  auto ranges = std::make_shared<StaleRanges>();
  for (const auto& [range, first_generation] : first_generations_) ranges->AddRange(range, first_generation);
  return stale_ranges_ = std::move(ranges);
}

void IndexWriter::StartSweep() {
  if (!sweep_ && !first_generations_.empty()) sweep_ = {GetStaleRanges(), generation_, GetCurrentSequence()};
}

void IndexWriter::Poll() {
  if (is_running_ || !status_.ok()) return;
  const bool can_sweep = sweep_ && written_sequence_ >= sweep_->sequence;
  if (can_sweep && (is_sweep_next_ || batch_.cursors.empty())) return StartSweepStep();
  if (!batch_.cursors.empty()) StartBatch();
}

void IndexWriter::StartBatch() {
  is_running_ = true;
  ++started_sequence_;
  running_bytes_ = std::exchange(batch_bytes_, 0);
  const auto batch = std::make_shared<IndexBatch>(std::exchange(batch_, {}));
  const auto status = std::make_shared<Status>();
  runner_.RunWrite([this, batch, status] { *status = WriteBatch(store_, options_, std::move(*batch)); },
                   [this, status] {
                     is_running_ = false;
                     is_sweep_next_ = true;
                     running_bytes_ = 0;
                     status_ = *status;
                     if (status_.ok()) ++written_sequence_;
                   });
}

void IndexWriter::StartSweepStep() {
  is_running_ = true;
  is_sweep_next_ = false;
  IndexHeader header = header_;
  header.swept_generation = sweep_->generation;
  const auto result = std::make_shared<Result<std::optional<std::string>>>(std::nullopt);
  const auto run_step = [this, sweep = *sweep_, header, result] {
    *result = SweepRows(store_, options_, *sweep.ranges, sweep.next_key);
    if (!result->ok() || **result) return;
    if (const Status status = WriteHeader(store_, header); !status.ok()) *result = status;
  };
  runner_.RunWrite(run_step, [this, header, result] {
    is_running_ = false;
    status_ = result->status();
    if (!status_.ok()) return;
    if (**result) {
      sweep_->next_key = ***result;
      return;
    }
    header_ = header;
    std::erase_if(first_generations_, [&](const auto& entry) { return entry.second <= header_.swept_generation; });
    stale_ranges_.reset();
    sweep_.reset();
  });
}

}  // namespace kaskade
