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
  // Rule O: the leading monitor echoes a node's heartbeat this often, and the node expects an echo within the timeout.
  Duration echo_interval = 900ms;
  Duration echo_timeout = 2500ms;

  Duration probe_interval = 50ms;  // The least time between probes of one peer.
  // Suspicions from the data path trigger at most `probe_burst` probes at once, and then one per `probe_refill_time`.
  int probe_burst = 8;
  Duration probe_refill_time = 50ms;
  Duration report_delay = 15ms;        // A node reports a peer that leaves a probe unanswered for this time.
  Duration report_interval = 200ms;    // Unanswered probes and unchanged reports are repeated after this time.
  Duration evidence_lifetime = 700ms;  // A report, or a down node's answer, counts for this time.

  Duration arbiter_idle_interval = 20ms;  // How often a monitor reads heartbeats.
  Duration arbiter_busy_interval = 2ms;   // How often it checks timeouts while it suspects a node.
  Duration probe_timeout = 70ms;       // A monitor marks a reported node down if its own probe is unanswered this long.
  Duration partition_timeout = 500ms;  // Or if reports from two racks last this long, although its probe is answered.
  Duration lone_partition_timeout = 100ms;  // The same for three racks, if nobody else accuses the reporters.
  Duration boot_timeout = 5s;               // Added to all three until a heartbeat shows the map of its boot.
  // A monitor that hears only one rack leaves the verdict to the other monitors for at most this time.
  Duration cut_off_timeout = 10s;
  // After a verdict of partition a node stays down for a time that doubles with each repetition.
  Duration min_rejoin_delay = 1s;
  Duration max_rejoin_delay = 300s;

  // Timeouts grow by `lag_factor` times the recent scheduling lag, which halves every `lag_half_life`. A lag above
  // `max_lag` is a suspension of the process, and says nothing about load.
  int lag_factor = 4;
  Duration lag_half_life = 2s;
  Duration max_lag = 2s;
};

}  // namespace kaskade
