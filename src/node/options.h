#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"
#include "liveness/options.h"
#include "map/cluster_map.h"
#include "replication/options.h"

namespace kaskade {

// See PrimaryProber, and journal/takeover-trigger.md for the values.
struct TakeoverTriggerOptions {
  // The primary has this many times its successor's round trip to answer, and at least `min_timeout`. Queues make round
  // trips vary, so the longest recent one that two racks have reached counts as well.
  double round_trip_factor = 1.5;
  Duration round_trip_half_life = 700ms;
  Duration min_timeout = 3ms;
  Duration probe_interval = 20ms;   // The least time between two probes of a primary. A reset counts for as long.
  Duration probe_lifetime = 200ms;  // Unanswered probes are repeated on a hint after this time.
  Duration damping_time = 10s;  // Each takeover from the primary or its successor doubles the timeout for this time.
  Duration max_damping_delay = 8ms;  // What those doublings and the round trips of other racks add at most.
  // A node acts against `suspect_burst` primaries at once, and then against one in each `suspect_interval`.
  int suspect_burst = 16;
  Duration suspect_interval = 1s;
};

struct NodeOptions {
  NodeId id = 0;
  std::string address;
  std::string rack;
  std::string host;
  uint32_t weight = kDefaultWeight;
  uint32_t monitor_count = 0;
  uint64_t seed = 0;  // Must differ for each process: it is the boot nonce.

  GroupOptions group;
  LivenessOptions liveness;
  TakeoverTriggerOptions takeover_trigger;

  Duration monitor_retry_interval = 250ms;  // Repeats boot requests, subscriptions, and requests to go up or down.
  Duration status_check_interval = 100ms;   // The least time between checks for a change of its status.
  Duration status_interval = 5s;            // An unchanged status is repeated after this time.
  Duration snapshot_timeout = 2s;           // It asks another monitor if the first map with groups takes this long.
  Duration boot_map_timeout = 15s;          // It registers again if no map has reached its boot by then.
  size_t max_retained_delta_rows = 16384;   // Bounds the deltas that it keeps for clients.
  // The rows of other nodes' groups are applied after a random time between this and twice this.
  Duration foreign_row_delay = 1s;
  // A map with more groups is kept encoded. That saves 120 bytes a group, but a rack's failure then makes each node
  // decode and encode all pages (journal/map-pages.md).
  size_t max_decoded_group_count = 32768;

  // The disk is slow once a sync takes `slow_sync_time` and `slow_sync_factor` times as long as usual, and until no
  // sync has for `slow_disk_hold_time`.
  Duration slow_sync_time = 200ms;
  int slow_sync_factor = 4;
  Duration slow_read_time = 2s;  // A read that has run this long counts like a slow sync.
  Duration slow_disk_hold_time = 10s;

  Duration stop_redirect_time = 200ms;  // A stopping node redirects clients for this time after it is marked down.
  Duration epoch_mark_delay = 1s;       // An epoch that changes none of its groups reaches the disk after this time.
  Duration stop_timeout = 3s;           // It exits after this time even if no monitor answers.
};

}  // namespace kaskade
