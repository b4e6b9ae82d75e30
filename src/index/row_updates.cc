#include "index/row_updates.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

Status MakeMalformedError(std::string_view kind) {
  return MakeError(StatusCode::kCorrupted, "a stored {} is malformed", kind);
}

std::string MakeWriteMark(uint64_t write_number) { return MakeRowKey(kWriteMarkSpace, Encode(write_number)); }

// Returns the number of the latest write, or 0.
Result<uint64_t> ReadWriteCount(RowStore& store) {
  const auto values = store.ReadRows(std::array{std::string(kWriteCountKey)});
  KASKADE_RETURN_IF_ERROR(values.status());
  const std::optional<uint64_t> count = values->front() ? Decode<uint64_t>(*values->front()) : 0;
  if (!count) return MakeMalformedError("count of writes");
  return *count;
}

// Returns the first `max_count` keys from `start_key` on.
Result<std::vector<std::string>> ListRowKeys(RowStore& store, std::string_view start_key, size_t max_count) {
  std::vector<std::string> keys;
  const std::unique_ptr<RowIterator> iterator = store.OpenIterator(MakePrefixEnd(std::string(kWriteMarkSpace)));
  for (auto row = iterator->Seek(start_key); row && keys.size() < max_count; row = iterator->Next()) {
    keys.emplace_back(row->key);
  }
  KASKADE_RETURN_IF_ERROR(iterator->GetStatus());
  return keys;
}

// Rule I1: fails if a cursor may be past rows that the store has lost.
Status CheckWriteMarks(RowStore& store) {
  const Result<uint64_t> write_count = ReadWriteCount(store);
  KASKADE_RETURN_IF_ERROR(write_count.status());
  const Result<std::vector<std::string>> marks = ListRowKeys(store, kWriteMarkSpace, 3);
  KASKADE_RETURN_IF_ERROR(marks.status());
  if (KASKADE_PLANTED_BUG("index_ignores_lost_writes")) return {};
  if (*marks == std::vector{std::string(kOriginKey), MakeWriteMark(*write_count)}) return {};
  return MakeError(StatusCode::kCorrupted, "the index has write {}, but has lost earlier ones", *write_count);
}

Status WriteWithMark(RowStore& store, std::vector<RowWrite> writes) {
  const Result<uint64_t> write_count = ReadWriteCount(store);
  KASKADE_RETURN_IF_ERROR(write_count.status());
  writes.push_back({MakeWriteMark(*write_count), std::nullopt});
  writes.push_back({MakeWriteMark(*write_count + 1), std::string()});
  writes.push_back({std::string(kWriteCountKey), Encode(*write_count + 1)});
  return store.WriteRows(writes);
}

// Collects changes of object rows, and writes them with the new totals of their buckets.
class RowTransaction {
 public:
  RowTransaction(RowStore& store, const IndexOptions& options) : store_(store), options_(options) {}

  void AddWrite(std::string key, std::optional<std::string> value) {
    writes_.push_back({std::move(key), std::move(value)});
  }

  // A difference wraps around, and so does the sum that undoes it.
  void CountRecord(const ObjectRecord& record, uint64_t factor) {
    const std::optional<BucketUsage> usage = options_.measure_usage(record);
    if (!usage) return;
    StoredUsage& difference = differences_[MakeRowKey(kUsageSpace, usage->name)];
    difference.row_count += factor;
    difference.object_count += factor * usage->object_count;
    difference.byte_count += factor * usage->byte_count;
  }

  Status SubtractRow(std::string_view row_key, std::string_view value) {
    std::optional<ObjectRecord> record = Decode<ObjectRecord>(ObjectRow(value).encoded_record);
    if (!record) return MakeMalformedError("object row");
    record->key = row_key.substr(kObjectSpace.size());
    CountRecord(*record, UINT64_MAX);
    return {};
  }

  Status Commit() {
    std::vector<std::string> keys;
    keys.reserve(differences_.size());
    for (const auto& [key, difference] : differences_) keys.push_back(key);
    const auto values = store_.ReadRows(keys);
    KASKADE_RETURN_IF_ERROR(values.status());
    auto value = values->begin();
    for (const auto& [key, difference] : differences_) {
      std::optional<StoredUsage> usage = *value ? Decode<StoredUsage>(**value) : StoredUsage();
      ++value;
      if (!usage) return MakeMalformedError("usage row");
      usage->row_count += difference.row_count;
      usage->object_count += difference.object_count;
      usage->byte_count += difference.byte_count;
      AddWrite(key, usage->row_count == 0 ? std::nullopt : std::optional(Encode(*usage)));
    }
    return writes_.empty() ? Status() : WriteWithMark(store_, std::exchange(writes_, {}));
  }

 private:
  RowStore& store_;
  const IndexOptions& options_;
  std::vector<RowWrite> writes_;
  std::map<std::string, StoredUsage> differences_;
};

// Returns the last change of each key, in key order.
std::vector<IndexChange*> SortChanges(std::vector<IndexChange>& changes) {
  std::vector<IndexChange*> sorted(changes.size());
  std::ranges::transform(changes, sorted.begin(), [](IndexChange& change) { return &change; });
  std::ranges::sort(sorted, [](const IndexChange* left, const IndexChange* right) {
    const int order = left->record.key.compare(right->record.key);
    return order != 0 ? order < 0 : left > right;
  });
  const auto get_key = [](const IndexChange* change) -> const std::string& { return change->record.key; };
  sorted.erase(std::ranges::unique(sorted, {}, get_key).begin(), sorted.end());
  return sorted;
}

}  // namespace

Result<StoredIndex> LoadIndex(RowStore& store, const std::string& cluster_id) {
  StoredIndex index{.header = {.cluster_id = cluster_id}};
  const auto values = store.ReadRows(std::array{std::string(kHeaderKey)});
  KASKADE_RETURN_IF_ERROR(values.status());
  if (!values->front()) {
    const Result<std::vector<std::string>> keys = ListRowKeys(store, "", 1);
    KASKADE_RETURN_IF_ERROR(keys.status());
    if (!keys->empty()) return Status(StatusCode::kCorrupted, "the index has rows, but has lost its header");
    KASKADE_RETURN_IF_ERROR(
        WriteWithMark(store, {{std::string(kOriginKey), ""}, {std::string(kHeaderKey), Encode(index.header)}}));
    return index;
  }
  const std::optional<IndexHeader> header = Decode<IndexHeader>(*values->front());
  if (!header || header->format_version != kIndexFormatVersion) {
    return MakeError(StatusCode::kCorrupted, "the index does not have format {}", kIndexFormatVersion);
  }
  if (header->cluster_id != cluster_id) {
    return MakeError(StatusCode::kInvalidArgument, "the index belongs to cluster_id '{}', not to '{}'",
                     EscapeText(header->cluster_id), EscapeText(cluster_id));
  }
  KASKADE_RETURN_IF_ERROR(CheckWriteMarks(store));
  index.header = *header;
  const std::unique_ptr<RowIterator> iterator = store.OpenIterator(MakePrefixEnd(std::string(kCursorSpace)));
  for (auto row = iterator->Seek(kCursorSpace); row; row = iterator->Next()) {
    const std::optional<StoredCursor> cursor = Decode<StoredCursor>(row->value);
    if (!cursor) return MakeMalformedError("cursor");
    index.cursors.push_back(*cursor);
  }
  KASKADE_RETURN_IF_ERROR(iterator->GetStatus());
  return index;
}

Status WriteBatch(RowStore& store, const IndexOptions& options, IndexBatch batch) {
  RowTransaction transaction(store, options);
  for (const auto& [range, cursor] : batch.cursors) {
    transaction.AddWrite(MakeRowKey(kCursorSpace, Encode(range)),
                         cursor ? std::optional(Encode(*cursor)) : std::nullopt);
  }
  if (KASKADE_PLANTED_BUG("index_stores_cursor_without_rows")) {
    KASKADE_RETURN_IF_ERROR(transaction.Commit());
  }
  const std::vector<IndexChange*> changes = SortChanges(batch.changes);
  std::vector<std::string> keys;
  keys.reserve(changes.size());
  for (const IndexChange* change : changes) keys.push_back(MakeRowKey(kObjectSpace, change->record.key));
  const auto old_values = store.ReadRows(keys);
  KASKADE_RETURN_IF_ERROR(old_values.status());
  for (size_t index = 0; index < changes.size(); ++index) {
    const std::optional<std::string>& old_value = (*old_values)[index];
    if (old_value) KASKADE_RETURN_IF_ERROR(transaction.SubtractRow(keys[index], *old_value));
    ObjectRecord& record = changes[index]->record;
    if (record.kind == EntryKind::kPut) {
      transaction.CountRecord(record, 1);
      record.key.clear();
      transaction.AddWrite(std::move(keys[index]), EncodeObjectRow(changes[index]->generation, record));
    } else if (old_value) {
      transaction.AddWrite(std::move(keys[index]), std::nullopt);
    }
  }
  return transaction.Commit();
}

Result<std::optional<std::string>> SweepRows(RowStore& store, const IndexOptions& options, const StaleRanges& ranges,
                                             const std::string& start_key) {
  RowTransaction transaction(store, options);
  const std::unique_ptr<RowIterator> iterator = store.OpenIterator(MakePrefixEnd(std::string(kObjectSpace)));
  std::optional<RowIterator::Row> row = iterator->Seek(start_key);
  for (size_t count = 0; row && count < options.sweep_step_row_count; ++count, row = iterator->Next()) {
    if (!ranges.IsStale(row->key.substr(kObjectSpace.size()), ObjectRow(row->value).generation)) continue;
    KASKADE_COVER("index: sweep deletes a row");
    KASKADE_RETURN_IF_ERROR(transaction.SubtractRow(row->key, row->value));
    transaction.AddWrite(std::string(row->key), std::nullopt);
  }
  KASKADE_RETURN_IF_ERROR(iterator->GetStatus());
  KASKADE_RETURN_IF_ERROR(transaction.Commit());
  return row ? std::optional(std::string(row->key)) : std::nullopt;
}

Status WriteHeader(RowStore& store, const IndexHeader& header) {
  return WriteWithMark(store, {{std::string(kHeaderKey), Encode(header)}});
}

}  // namespace kaskade
