#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "kaskade/client.h"

namespace kaskade {

// A delay that follows the measured latency, within bounds.
struct AdaptiveDelayOptions {
  Duration initial;
  Duration min;
  Duration max;
};

// Limits and timers of the client. Safety holds for any positive values; the simulator uses tiny ones.
struct ClientCoreOptions {
  ClientOptions client;
  uint32_t monitor_count = 3;
  uint32_t index_server_count = 0;
  uint64_t first_request_sequence = 0;  // See kFirstPrivilegedSequence.

  Duration timer_resolution = 500us;  // Timers fire at most this late.
  AdaptiveDelayOptions read_hedge_delay = {.initial = 10ms, .min = 3ms, .max = 1s};
  AdaptiveDelayOptions write_hedge_delay = {.initial = 40ms, .min = 5ms, .max = 1s};
  Duration min_backoff = 2ms;  // Before a refused attempt is repeated; doubles each time.
  Duration max_backoff = 250ms;
  Duration resend_interval = 400ms;  // Before an unanswered attempt is repeated; doubles up to 8 times this value.
  Duration refusal_timeout = 4s;  // How long a write is retried while it is refused for lack of space or of its blob.

  // Reads and writes beyond a window between these two wait in the client, where each counts once, and once more for
  // each 16 KiB of its payload. See AdmissionControl.
  uint32_t min_running_requests = 32;
  uint32_t max_running_requests = 4096;
  uint32_t max_queued_requests = 8'000'000;
  // The writes to one group that may start after one that still runs. Far below GroupOptions::max_results.
  uint32_t max_group_write_span = 1024;
  Duration max_queueing_delay = 50ms;  // The window shrinks while the mean latency exceeds the normal one by more.
  Duration window_update_interval = 100ms;
  Duration backlog_age = 1s;  // The queue is served in order until its oldest request has waited this long.
  // What each request earns of a hedge, or of a repeated message during congestion. Failed nodes cost no credit.
  uint32_t hedge_percent = 10;
  uint32_t hedge_burst = 200;

  Duration false_alarm_interval = 10min;  // See FailureTimeout.
  Duration hint_delay = 15ms;  // From a node's failure to a takeover that no write waits for; between requests for one.
  Duration probe_interval = 100ms;  // Between pings to a failed node, and between hints about it.

  Duration map_refresh_interval = 100ms;  // While a request is older than this, the client polls for a newer map.
  uint32_t hot_group_window = 1024;       // The number of reads over which each group's share is measured.
  // A read avoids a voter that has this many more unanswered reads than twice those of each other voter.
  uint32_t busy_voter_margin = 8;
  // A replica that lacked a committed payload gets no reads for this time, if two other voters can answer.
  Duration recovering_node_time = 1s;

  uint32_t chunk_size = 1024 * 1024;  // At most kMaxChunkSize.
  uint32_t window_chunks = 4;         // Chunks that one transfer keeps in flight.
  // Transfers share windows for each direction: of the client, and of each node. They start at twice this size. See
  // TransferScheduler.
  uint32_t min_transfer_window_size = 2 * 1024 * 1024;
  Duration max_transfer_queueing_delay = 250ms;
  // A blob's bytes come with the reply to a read only if they take at most this time on the link.
  Duration max_unleased_time = 3ms;
  uint32_t initial_unleased_size = 256 * 1024;  // Until deliveries have shown the rate.
  // Follows the time in which an upload's first hop receives `chunk_size` bytes.
  AdaptiveDelayOptions chunk_delay = {.initial = 40ms, .min = 1ms, .max = 2s};
  // A node forwards only whole chunks. So while `chunk_delay` exceeds this, an upload that runs alone sends small ones.
  Duration slow_chunk_delay = 16ms;
  uint32_t small_chunk_size = 256 * 1024;
  bool forwards_uploads = true;  // See Config::forward_uploads.
  // Up to this many chunks, the first node forwards to both others, which saves a hop. Beyond it they form a chain.
  uint32_t max_star_chunks = 1;
  // How often an open transfer tells the holders to keep its blob. Below GroupOptions::abandoned_blob_timeout.
  Duration blob_keep_alive_interval = 3s;
  Duration lag_timeout = 150ms;  // A transfer leaves a node that makes no progress for this long, if it has others.

  // See ListScheduler.
  uint32_t max_running_listings = 32;
  uint32_t list_window_groups = 1024;

  // See IndexedListOperation and SliceRequest.
  uint32_t max_running_indexed_listings = 128;
  uint32_t list_share_margin = 4;
  Duration index_hedge_delay = 200ms;
  // A server that answers no listing for this time is not waited for. Above IndexOptions::omission_delay.
  Duration index_silence_timeout = 1500ms;
  uint32_t max_omitted_groups = 4;           // With more, another server of the slice is asked first.
  Duration listing_outage_timeout = 4500ms;  // Rule I5.
};

}  // namespace kaskade
