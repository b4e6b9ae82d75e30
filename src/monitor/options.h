#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "liveness/options.h"
#include "map/cluster_map.h"

namespace kaskade {

struct EpochRecord;

// Limits and timers of a monitor. Safety holds for any positive values; the simulator uses tiny ones.
struct MonitorOptions {
  uint32_t index = 0;
  uint32_t monitor_count = 1;
  uint32_t group_count = 0;
  uint32_t initial_node_count = 0;
  ClusterSettings initial_settings;
  uint64_t seed = 0;  // Must differ between processes, since it yields their nonces and epochs.
  // For tests, which need the same targets in each run.
  std::optional<uint64_t> placement_seed;
  NodeId initial_primary = kNoNode;  // For tests. The node becomes the first target of each initial group that has it.
  // For tests. Runs for each certified record that the monitor applies, snapshots included.
  std::function<void(const EpochRecord&)> on_certified;
  LivenessOptions liveness;

  // Leadership.
  Duration beacon_interval = 30ms;
  // A standby takes over after this time without a beacon, plus twice the longest recent delay of one, and plus
  // `leader_timeout_per_group` for each group, since some steps of a monitor visit all groups.
  Duration leader_timeout = 150ms;
  Duration leader_timeout_per_group = 4us;
  Duration max_beacon_delay = 500ms;  // A longer delay counts as this long.
  Duration beacon_delay_half_life = 10s;
  // A standby also takes over if the leader ignores a boot or a failure for this time.
  Duration stalled_leader_timeout = 1500ms;
  Duration store_retry_interval = 50ms;
  Duration store_read_interval = 1s;        // Finds epochs whose notice was lost, and a store that was replaced.
  Duration store_probe_timeout = 500ms;     // A store that takes longer to confirm a write is reported as unavailable.
  Duration max_store_probe_extension = 3s;  // That timeout grows with the store's latency, by this time at most.
  Duration admin_request_expiry = 1s;       // An AdminRequest that awaits the store is dropped unless it is repeated.

  // Epochs. A failover starts its commit at once; other changes wait for these intervals since the last epoch.
  Duration boot_epoch_interval = 50ms;
  Duration background_epoch_interval = 200ms;
  Duration max_background_delay = 2s;  // Failures and boots postpone the other changes by this time at most.
  Duration policy_interval = 500ms;    // How often the timers below are checked.
  size_t retained_epoch_count = 512;   // Deltas kept in memory; the store is compacted after as many.
  size_t retained_row_count = 100000;  // Rows in all deltas kept in memory.
  Duration sequence_save_interval = 1s;

  // Rule E.
  Duration witness_retry_interval = 200ms;   // Of unanswered requests. Idle witnesses also learn an epoch after it.
  Duration witness_timeout = 1s;             // A witness that takes longer is reported as missing.
  Duration witness_replacement_delay = 30s;  // After this time down, a witness is replaced.
  // No monitor quorum forms beside a silent named monitor, so a leader that hears most drops it after this time.
  Duration monitor_drop_delay = 2s;

  // Start. While no group serves, boots are collected into one epoch until all nodes have asked, or none has for this
  // time. That lasts at most this time, and as much again for each 100 nodes.
  Duration cold_start_timeout = 1s;
  Duration boot_request_expiry = 5s;     // A BootRequest that is not repeated is forgotten after this time.
  Duration duplicate_node_timeout = 5s;  // A boot is refused if the node stays up at another address for this time.
  Duration settle_time = 500ms;          // A standby assumes that the leader has delivered an epoch after this time.
  // Nodes that an epoch does not name get it one after another during this time, so that its work comes in no burst.
  Duration unaffected_publish_spread = 180ms;
  // With more nodes than this, a whole map goes to one node of each rack, which passes it on (journal/map-relays.md).
  size_t max_direct_update_count = 128;
  size_t max_relay_receiver_count = 48;
  Duration snapshot_batch_delay = 20ms;  // In such a cluster a snapshot waits this long for more nodes of its rack.

  // Rule T. Without takeovers the monitor replaces every failed primary at once. Turn them off only to measure what
  // they gain (journal/takeover.md).
  bool uses_takeovers = true;
  // The winner of a ballot is appointed after this time at the earliest, so that it peers twice apart.
  Duration ratification_delay = 1s;
  size_t ratifications_per_epoch = 128;
  // The appointments that only a false takeover calls for share one epoch in this time (journal/false-takeovers.md).
  Duration routine_appointment_interval = 2s;
  // Hosts are noisy for minutes, and each early return costs a stall and an epoch (journal/noisy-hosts.md).
  Duration displacement_probation = 60s;  // Before a node that lost a ballot leads again; doubles with each repetition.

  // SplitPolicy.
  bool splits_automatically = false;  // Config::auto_split.
  uint32_t groups_per_node = 33;      // So a node has about 100 copies.
  uint64_t max_group_object_count = 3'000'000;
  uint32_t max_copies_for_split = 500;  // No group of a node with this many is split.
  Duration split_interval = 1s;
  size_t splits_per_epoch = 256;

  // Failure policy.
  Duration eviction_delay = 30s;
  // A group with an evicted target gets a metadata-only third voter, so that a second failure costs a failover and not
  // a catch-up. Turn it off only to save the metadata copy after each eviction (journal/third-voter.md).
  bool stand_in_voters = true;
  Duration join_delay = 10s;  // New nodes that boot within this time of each other get their groups in one step.
  Duration retarget_delay = 15min;
  uint32_t max_down_percent = 10;  // With more nodes down than this and than one, no data moves because of them.
  Duration probation = 25s;        // Before a returned node gets primaries back; doubles with each flap.
  Duration max_probation = 30min;
  Duration flap_memory = 10min;     // After this time up, a node's flaps are forgotten.
  Duration flag_clear_delay = 10s;  // `slow` and `full` are cleared after this time without the condition.
  size_t handoffs_per_node = 4;     // Primaries that one node takes over in one background epoch.
  size_t retargets_per_epoch = 500;
  // Moves and swaps that only even out. Each changes its row about 3 times, which costs every node and client.
  size_t optional_retargets_per_epoch = 100;
  // Groups that move to or from one host at once, or up to 8 times as many small ones. Rebuilds are not limited.
  double moves_per_host = 8;
  size_t placement_checks_per_epoch = 200'000;  // See PlacementLimits::max_checks.
  Duration status_expiry = 15s;                 // An older NodeStatus says nothing about its groups.
};

}  // namespace kaskade
