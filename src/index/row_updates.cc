#include "index/row_updates.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

Status MakeMalformedError(std::string_view kind) {
  return MakeError(StatusCode::kCorrupted, "a stored {} is malformed", kind);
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
    return writes_.empty() ? Status() : store_.WriteRows(writes_);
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
    KASKADE_RETURN_IF_ERROR(WriteHeader(store, index.header));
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
  return store.WriteRows(std::array{RowWrite{std::string(kHeaderKey), Encode(header)}});
}

}  // namespace kaskade
