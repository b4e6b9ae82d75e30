#pragma once

#include <cstddef>

#include "base/clock.h"

namespace kaskade {

// Timers of failure detection (docs/failure-detection.md). Safety depends on none of them.
struct LivenessOptions {
  size_t observer_count = 3;
  // Between heartbeats, and between repetitions of a probe or a report. The other periods are multiples of it.
  Duration heartbeat_interval = 200ms;
  Duration report_delay = 50ms;  // A node reports a peer that leaves a probe unanswered for this time.

  // How long reports must last about a node that the monitor cannot reach either.
  Duration failure_timeout = 1s;
  Duration short_failure_timeout = 200ms;  // If the node refuses connections, or a group waits for the mark.
  // For a voter of a group with 2 voters. With `report_delay`, it is about the time that its replacement takes.
  Duration pair_failure_timeout = 50ms;
  Duration lone_witness_timeout = 3s;  // If only one rack has a witness.
  // The same for a node that answers the monitor. On a saturated link, the probes of its peers queue for seconds.
  Duration partition_timeout = 6s;
  Duration boot_timeout = 5s;  // Added to these until a heartbeat shows the map of the node's boot.
  // A monitor with only one witness leaves the verdict to the other monitors for at most this time.
  Duration cut_off_timeout = 10s;

  // A partitioned node stays down for `failure_timeout`, doubled for each repetition up to this time.
  Duration max_rejoin_delay = 300s;

  // Rule O: the leading monitor echoes a node's heartbeat 3 times within this time, and the node expects one echo.
  Duration echo_timeout = 2500ms;

  // Timeouts grow by `lag_factor` times the recent scheduling lag or round trip, which halves every `lag_half_life`. A
  // lag above `max_lag` is a suspension of the process, and says nothing about load.
  int lag_factor = 4;
  Duration lag_half_life = 2s;
  Duration max_lag = 2s;

  // To the monitors, while the durable sequence does not change.
  Duration GetIdleHeartbeatInterval() const { return 5 * heartbeat_interval; }
};

// Returns how long a receiver waits for a message that is sent every `interval`, so that one may be lost.
constexpr Duration GetRepetitionTimeout(Duration interval) { return 5 * interval / 2; }

}  // namespace kaskade
