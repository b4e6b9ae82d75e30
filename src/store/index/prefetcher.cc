#include "store/index/prefetcher.h"

namespace kaskade {

// On a file system without non-blocking reads, no trial of a scan succeeds.
constexpr int kMaxScanAttemptCount = 3;
constexpr uint32_t kMissesPerAdmission = 8;

bool Prefetcher::ShouldAdmitRecord() {
  const bool is_full = state_.totals.memory_bytes > state_.context.options.record_cache_bytes / 16 * 15;
  return !is_full || random_() % kMissesPerAdmission == 0;
}

void Prefetcher::LoadRecord(GroupId group_id, std::string_view key, std::function<void()> done, Use use) {
  GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || group->records.IsCached(key)) return done();
  const GroupIndex::Pointer& index = group->records.index();
  if (RecordPointer record = index->ReadRecord(key, DiskWait::kForbidden)) {
    return RunWithRecord(*group, std::move(record), done, use);
  }
  ReadInBackground(*group, [index, key = std::string(key)] { return index->ReadRecord(key); }, std::move(done));
}

void Prefetcher::LoadRecordWithPayload(GroupId group_id, std::string_view key, std::function<void()> done) {
  GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || group->records.IsCached(key)) return done();
  if (state_.context.is_in_memory || state_.segments.sorted_count() == 0) {
    return LoadRecord(group_id, key, std::move(done), Use::kOnlyInCallback);
  }
  auto [locator, index_key] = group->records.index()->FindLocator(key);
  const auto file =
      locator.IsEmpty() ? Status(StatusCode::kNotFound, {}) : state_.segments.GetFile(locator.GetSegmentId());
  if (!file.ok()) return LoadRecord(group_id, key, std::move(done), Use::kOnlyInCallback);

  const uint64_t end = std::min(locator.GetEndOffset(), state_.segments.segments().at(locator.GetSegmentId()).size);
  const size_t size = SubtractOrZero(end, locator.GetStartOffset());
  buffer_.resize(std::max(buffer_.size(), size));
  if ((*file)->ReadIfCached(locator.GetStartOffset(), {buffer_.data(), size})) {
    RecordPointer record = locator.ParseRecord(index_key, {buffer_.data(), size});
    return record ? RunWithRecord(*group, std::move(record), done, Use::kOnlyInCallback)
                  : LoadRecord(group_id, key, std::move(done), Use::kOnlyInCallback);
  }
  ReadInBackground(
      *group,
      [index = group->records.index(), locator = locator, size, file = *file, index_key = std::move(index_key),
       key = std::string(key)] {
        const Result<Bytes> bytes = file->ReadBytes(locator.GetStartOffset(), size);
        RecordPointer record = bytes.ok() ? locator.ParseRecord(index_key, bytes->view()) : nullptr;
        return record ? record : index->ReadRecord(key);
      },
      std::move(done));
}

void Prefetcher::RunWithRecord(GroupStorage& group, RecordPointer record, const std::function<void()>& done, Use use) {
  if (use == Use::kAnyTime || ShouldAdmitRecord()) {
    group.records.AddFromIndex(std::move(record));
  } else {
    state_.totals.transient_instance = group.header.instance;
    state_.totals.transient_record = std::move(record);
  }
  done();
  state_.totals.transient_record = nullptr;
}

void Prefetcher::ReadInBackground(const GroupStorage& group, std::function<RecordPointer()> read,
                                  std::function<void()> done) {
  state_.context.RunInBackground(
      state_.context.readers, std::move(read),
      [this, group_id = group.header.id, instance = group.header.instance,
       generation = state_.totals.committed_generation, done = std::move(done)](RecordPointer record) mutable {
        GroupStorage* current = state_.FindGroup(group_id, instance);
        // After a checkpoint the record may be stale: a newer version may have been written, committed and evicted.
        if (generation != state_.totals.committed_generation || current == nullptr) {
          return LoadRecord(group_id, record->key(), std::move(done));
        }
        current->records.AddFromIndex(std::move(record));
        done();
      });
}

void Prefetcher::LoadPredecessors(GroupId group_id, std::span<const ObjectRecord> records, std::function<void()> done) {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr) return done();
  const auto pending_count = std::make_shared<size_t>(1);
  const auto finish_load = [pending_count, done = std::make_shared<std::function<void()>>(std::move(done))] {
    if (--*pending_count == 0) (*done)();
  };
  for (const ObjectRecord& record : records) {
    if (record.position.index > group->records.counts().max_index && group->records.CanSetWithoutIndex(record.key)) {
      continue;
    }
    ++*pending_count;
    LoadRecord(group_id, record.key, finish_load);
  }
  finish_load();
}

void Prefetcher::LoadScan(GroupId group_id, ScanQuery query, std::function<void()> done, int attempt_count) {
  GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || state_.context.is_in_memory || attempt_count == kMaxScanAttemptCount) return done();
  ScanTrial trial;
  group->records.Scan(query, [](const RecordView& /*record*/) { return true; }, &trial);
  if (!trial.needs_disk) return done();
  // The scan skips tombstones and replaced records, so it may need many more entries than it returns.
  const size_t entry_count = (trial.index_entry_count + std::min<size_t>(query.limit, UINT32_MAX))
                             << (4 * attempt_count + 1);
  state_.context.RunInBackground(
      state_.context.readers,
      [index = group->records.index(), trial = std::move(trial), entry_count] {
        size_t count = 0;
        return index->ScanValues(trial.range, [&](std::string_view /*value*/) { return ++count < entry_count; });
      },
      [=, this, query = std::move(query), done = std::move(done)](bool /*is_complete*/) mutable {
        LoadScan(group_id, std::move(query), std::move(done), attempt_count + 1);
      });
}

}  // namespace kaskade
