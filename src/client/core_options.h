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

  Duration timer_resolution = 500us;  // Timers fire at most this late.
  AdaptiveDelayOptions read_hedge_delay = {.initial = 10ms, .min = 3ms, .max = 1s};
  AdaptiveDelayOptions write_hedge_delay = {.initial = 40ms, .min = 15ms, .max = 1s};
  Duration min_backoff = 2ms;  // Before a refused attempt is repeated; doubles each time.
  Duration max_backoff = 250ms;
  Duration resend_interval = 400ms;  // Before an unanswered attempt is repeated; doubles up to 8 times this value.
  Duration refusal_timeout = 4s;  // How long a write is retried while it is refused for lack of space or of its blob.

  // Reads and writes beyond a limit between these two wait in the client. See AdmissionQueue and ConcurrencyLimiter.
  uint32_t min_running_requests = 32;
  uint32_t max_running_requests = 4096;
  uint32_t max_queued_requests = 8'000'000;
  Duration max_queueing_delay = 50ms;  // The limit falls while the mean latency exceeds the normal one by more.
  Duration backlog_age = 100ms;        // Also the interval at which the limits are recomputed.

  // During congestion, all requests older than `resend_interval` together send one more message in this time.
  Duration congested_repeat_interval = 20ms;

  uint32_t hedge_percent = 10;  // Hedges that requests earn, apart from those caused by failed nodes.
  uint32_t hedge_burst = 200;
  Duration hint_delay = 15ms;       // From the first ping to a suspect node to the first hint about it.
  Duration probe_interval = 100ms;  // Between pings to a suspect node, and between hints about it.

  Duration map_refresh_interval = 100ms;  // While a request is older than this, the client polls for a newer map.
  uint32_t hot_group_window = 1024;       // The number of reads over which each group's share is measured.
  // A read avoids a voter that has this many more unanswered reads than twice those of each other voter.
  uint32_t busy_voter_margin = 8;
  // A replica that lacked a committed payload gets no reads for this time, if two other voters can answer.
  Duration recovering_node_time = 1s;

  uint32_t chunk_size = 1024 * 1024;  // At most kMaxChunkSize.
  uint32_t window_chunks = 4;         // Chunks that one transfer keeps in flight.
  // How often an open download tells the holders to keep its version. Well below DiskStoreOptions::blob_retention.
  Duration blob_keep_alive_interval = 3s;
  Duration lag_timeout = 150ms;  // A transfer leaves a node that makes no progress for this long, if it has others.

  Duration list_request_interval = 50us;  // Rate limit for the ListRequests of all listings together.
  uint32_t list_request_burst = 2048;
};

}  // namespace kaskade
