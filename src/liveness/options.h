#pragma once

#include <cstddef>

#include "base/clock.h"

namespace kaskade {

// Timers of failure detection (docs/failure-detection.md). Safety depends on none of them.
struct LivenessOptions {
  size_t observer_count = 3;
  Duration heartbeat_interval = 200ms;          // To observers, and to monitors if the durable sequence has changed.
  Duration idle_heartbeat_interval = 1s;        // To monitors otherwise.
  Duration observer_timeout = 500ms;            // An observer probes a node whose heartbeats stop for this time.
  Duration monitor_heartbeat_timeout = 2500ms;  // So does a monitor.

  Duration report_delay = 15ms;      // A node reports a peer that leaves a probe unanswered for this time.
  Duration probe_interval = 50ms;    // The least time between probes of one peer.
  Duration report_interval = 200ms;  // An unchanged report is repeated after this time, and expires after 3 times it.

  Duration probe_timeout = 70ms;       // A monitor marks a reported node down if its own probe is unanswered this long.
  Duration partition_timeout = 250ms;  // Or if reports from two racks last this long, although its probe is answered.
  Duration boot_timeout = 5s;          // Replaces both until the first heartbeat of an incarnation.
  Duration max_rejoin_delay = 300s;    // Bounds the backoff after repeated `partition_timeout` verdicts.

  // Timeouts grow by `lag_factor` times the recent scheduling lag, which halves every `lag_half_life`.
  int lag_factor = 4;
  Duration lag_half_life = 2s;
  Duration max_lag = 2s;
};

}  // namespace kaskade
