#pragma once

// The writes of an index server. They run outside the event loop, one at a time.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "index/options.h"
#include "index/row_format.h"
#include "index/row_store.h"

namespace kaskade {

struct StoredIndex {
  IndexHeader header;
  std::vector<StoredCursor> cursors;
};

// Starts an empty store. Fails with kCorrupted unless the store has this format, and all its writes through some one.
// Fails with kInvalidArgument if it belongs to another cluster.
Result<StoredIndex> LoadIndex(RowStore& store, const std::string& cluster_id);

struct IndexChange {
  ObjectRecord record;  // A put or a delete.
  Generation generation = 0;
};

// Rule I1: records and the cursors that have passed them.
struct IndexBatch {
  std::vector<IndexChange> changes;                          // Those of one key in their order.
  std::map<HashRange, std::optional<StoredCursor>> cursors;  // Unset to remove one.
};

// Applies `batch` and its effect on the usage in one atomic write.
Status WriteBatch(RowStore& store, const IndexOptions& options, IndexBatch batch);

// Deletes stale rows from the row key `start_key` on, and returns where to continue, or nothing at the end.
Result<std::optional<std::string>> SweepRows(RowStore& store, const IndexOptions& options, const StaleRanges& ranges,
                                             const std::string& start_key);

Status WriteHeader(RowStore& store, const IndexHeader& header);

}  // namespace kaskade
