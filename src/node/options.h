#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"
#include "group/options.h"
#include "liveness/options.h"

namespace kaskade {

struct NodeOptions {
  NodeId id = 0;
  std::string address;
  std::string rack;
  uint32_t weight = 100;
  uint32_t monitor_count = 0;
  uint64_t seed = 0;  // Must differ for each process: it is the boot nonce.

  GroupOptions group;
  LivenessOptions liveness;

  Duration monitor_retry_interval = 250ms;  // Repeats boot requests, subscriptions, and requests to go up or down.
  Duration status_check_interval = 100ms;   // The least time between checks for a change of its status.
  Duration status_interval = 5s;            // An unchanged status is repeated after this time.
  Duration snapshot_timeout = 2s;           // It asks another monitor if the first map with groups takes this long.
  Duration boot_map_timeout = 15s;          // It registers again if no map has reached its boot by then.
  size_t max_retained_delta_rows = 16384;   // Bounds the deltas that it keeps for clients.
  // The rows of other nodes' groups are applied after a random time between this and twice this.
  Duration foreign_row_delay = 1s;

  // The disk is slow once a sync takes `slow_sync_time` and `slow_sync_factor` times as long as usual, and until no
  // sync has for `slow_disk_hold_time`.
  Duration slow_sync_time = 200ms;
  int slow_sync_factor = 4;
  Duration slow_disk_hold_time = 10s;

  Duration stop_redirect_time = 200ms;  // A stopping node redirects clients for this time after it is marked down.
  Duration epoch_mark_delay = 1s;       // An epoch that changes none of its groups reaches the disk after this time.
  Duration stop_timeout = 3s;           // It exits after this time even if no monitor answers.
};

}  // namespace kaskade
