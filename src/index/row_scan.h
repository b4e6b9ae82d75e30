#pragma once

// The reads of an index server. They run outside the event loop.

#include <memory>
#include <string>
#include <vector>

#include "index/options.h"
#include "index/row_format.h"
#include "index/row_store.h"
#include "wire/index_messages.h"

namespace kaskade {

struct PageQuery {
  IndexListRequest request;
  ClusterMap map;  // Only its settings.
  std::shared_ptr<const StaleRanges> stale_ranges;
  StaleRanges omitted_ranges;
  std::vector<std::string> tail_keys;  // From `request.start_key` on, and with its prefix. In any order.
};

// Rule I3. Leaves `omitted_ranges` of the result empty.
Result<IndexPage> ScanPage(RowStore& store, const IndexOptions& options, PageQuery query);

// Sets `buckets` and `next_bucket` of `reply`.
Status ScanUsage(RowStore& store, const IndexOptions& options, std::string_view first_bucket, IndexStatusReply& reply);

}  // namespace kaskade
