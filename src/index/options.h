#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/records.h"
#include "wire/index_messages.h"

namespace kaskade {

// Returns what a put adds to a bucket, or nothing if it counts for none. It runs on any thread. Stored totals depend on
// it, so a change of its results needs a new kIndexFormatVersion.
using UsageFunction = std::function<std::optional<BucketUsage>(const ObjectRecord& record)>;

// Limits and timers of an index server. Safety holds for any positive values; the simulator uses tiny ones.
struct IndexOptions {
  uint32_t slice = 0;
  uint32_t slice_count = 1;
  uint32_t monitor_count = 3;
  uint64_t seed = 0;  // Must differ between runs of one server.
  UsageFunction measure_usage;

  // See PollRotation, and journal/index-servers.md for the cost of polls.
  Duration poll_cost = 50us;  // The mean time between two polls.
  Duration poll_timeout = 100ms;
  // While requests overlap, a node is polled at most once in this time for each node of the cluster, up to the maximum.
  Duration shared_poll_cost = 200us;
  Duration max_shared_poll_interval = 10ms;

  Duration idle_round_interval = 500ms;  // Without requests. Many writes shorten it.
  Duration min_repeat_delay = 5ms;  // Until the voters of a group that a round leaves unconfirmed are polled again.
  Duration omission_delay = 1s;     // Rule I4.

  // See PageFetcher.
  uint32_t page_limit = 1024;
  uint32_t max_urgent_lag = 256;  // In log entries. A group that lags more is copied.
  uint32_t max_copy_request_count = 16;
  Duration urgent_page_timeout = 20ms;
  Duration copy_page_timeout = 2s;

  // Of the records that wait for the row store. Copies pause at the first limit, and all pages at the second.
  size_t max_copy_backlog_bytes = size_t{1} << 20;
  size_t max_backlog_bytes = size_t{64} << 20;

  uint32_t max_request_count = 4096;
  uint32_t max_scan_count = 256;  // Of those requests, the ones whose groups are confirmed.
  // Rule I4. If scans wait and none ends for this long, the server refuses all requests as one that does not serve.
  Duration store_timeout = 1s;
  // A scan ends after it has passed this many rows. A seek counts as 16.
  uint32_t max_scan_row_count = 65536;
  size_t max_page_bytes = size_t{2} << 20;
  uint32_t max_usage_bucket_count = 10'000;  // In one reply.
  uint32_t sweep_step_row_count = 4096;
};

}  // namespace kaskade
