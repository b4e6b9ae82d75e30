#include "simulation/scenario.h"

#include "map/ballot.h"
#include "map/index_slices.h"
#include "simulation/keyed_random.h"

namespace kaskade::simulation {
namespace {

// Leaves `limit` at its default, or with equal probability draws a small one.
template <typename T>
void ShrinkLimit(KeyedRandom& random, T& limit, double min, double max) {
  KeyedRandom fork = random.Fork("limit", limit, min, max);
  if (fork.DrawFlag(0.5)) limit = static_cast<T>(fork.DrawScale(min, max));
}

void ShrinkTimer(KeyedRandom& random, Duration& timer, Duration min) {
  KeyedRandom fork = random.Fork("timer", timer, min);
  if (fork.DrawFlag(0.5)) timer = fork.DrawDuration(min, timer);
}

void DrawGroupOptions(KeyedRandom& random, GroupOptions& group) {
  ShrinkLimit(random, group.max_retained_bytes, 1, 5000);
  if (random.DrawFlag(0.3)) ShrinkLimit(random, group.max_uncommitted_bytes, 1, 5000);
  ShrinkLimit(random, group.max_message_bytes, 1, 2000);
  if (random.DrawFlag(0.3)) ShrinkLimit(random, group.max_waiting_requests, 1, 16);
  ShrinkLimit(random, group.catch_up_page_records, 1, 5);
  ShrinkLimit(random, group.refill_page_records, 1, 6);
  ShrinkLimit(random, group.max_results, 1, 40);
  group.min_result_retention = random.Fork("min_result_retention").DrawFlag(0.2) ? 100ms : 0ms;
  ShrinkLimit(random, group.tombstone_retention, 1, 20);
  if (auto ballot_random = random.Fork("ballot_increment"); ballot_random.DrawFlag(0.3)) {
    group.ballot_increment = ballot_random.DrawInteger(1, kWideEpochStride >> ballot_random.DrawInteger(0, 12));
  }
  if (random.DrawFlag(0.3)) group.result_retention = random.DrawDuration(100ms, 5s);
  group.full_voter_timeout = random.Fork("full voter").DrawDuration(1ms, 300ms);
  group.min_eviction_ratio = 0;  // Its payloads are small.
  group.blob_expiry = random.DrawDuration(200ms, 2s);
  group.abandoned_blob_timeout = random.Fork("abandoned blobs").DrawDuration(10ms, 1s);
  group.reset_client_timeout = 13 * group.abandoned_blob_timeout;
  group.silent_client_timeout = random.Fork("leases").DrawDuration(10ms, 2s);
  group.sweep_interval = random.DrawDuration(20ms, 500ms);
  ShrinkLimit(random, group.max_running_catch_ups, 1, 3);
  ShrinkLimit(random, group.recovery_batch_objects, 1, 4);
  ShrinkLimit(random, group.min_recovery_request_bytes, 16, 1000);
  ShrinkLimit(random, group.max_recovery_batches, 1, 8);
  if (random.DrawFlag(0.2)) group.busy_source_bytes_per_s = random.DrawInteger(50'000, 1'000'000);
  if (random.DrawFlag(0.2)) group.rack_recovery_bytes_per_s = random.DrawInteger(5'000, 100'000);
  group.min_rack_share_bytes_per_s = 5'000;
  group.commit_notice_delay = random.DrawDuration(1ms, 500ms);
  group.pending_read_sync_time = random.DrawFlag(0.7) ? 0ms : 1h;
  group.client_traffic_timeout = random.DrawOneOf<Duration>({1ms, 50ms, 400ms});
  if (group.busy_source_bytes_per_s != GroupOptions().busy_source_bytes_per_s) group.client_traffic_timeout = 1s;
  ShrinkTimer(random, group.suspicion_delay, 5ms);
  ShrinkTimer(random, group.resend_interval, 30ms);
  ShrinkTimer(random, group.request_hold_time, 100ms);
  ShrinkTimer(random, group.voter_change_timeout, 200ms);
  ShrinkTimer(random, group.takeover_timeout, 5ms);
}

void DrawNodeOptions(KeyedRandom& random, NodeOptions& node) {
  DrawGroupOptions(random, node.group);
  ShrinkTimer(random, node.monitor_retry_interval, 30ms);
  ShrinkTimer(random, node.status_check_interval, 5ms);
  node.status_interval = random.DrawDuration(300ms, 1s);
  ShrinkLimit(random, node.max_retained_delta_rows, 1, 20);
  ShrinkTimer(random, node.foreign_row_delay, 5ms);
  node.max_decoded_group_count = 0;  // Compaction invalidates references to rows, so it is the stricter case.
  node.snapshot_timeout = 300ms;
  node.slow_sync_time = random.DrawDuration(50ms, 200ms);
  node.slow_disk_hold_time = random.DrawDuration(100ms, 1s);
  node.stop_redirect_time = random.DrawDuration(1ms, 200ms);
  node.stop_timeout = random.DrawDuration(100ms, 1s);
  node.liveness.boot_timeout = random.DrawDuration(200ms, 1s);
  ShrinkTimer(random, node.liveness.echo_timeout, 300ms);
  ShrinkTimer(random, node.liveness.failure_timeout, 70ms);
  ShrinkTimer(random, node.liveness.short_failure_timeout, 20ms);
  ShrinkTimer(random, node.liveness.lone_witness_timeout, 300ms);
  node.liveness.partition_timeout = random.DrawDuration(300ms, 3s);
  ShrinkTimer(random, node.liveness.cut_off_timeout, 600ms);
  node.liveness.max_rejoin_delay = 1s;
  node.liveness.lag_half_life = 100ms;
}

void DrawMonitorOptions(KeyedRandom& random, MonitorOptions& monitor) {
  monitor.monitor_count = random.DrawOneOf({1, 1, 2, 3});
  monitor.group_count = random.DrawOneOf({1, 1, 2, 2, 3, 5});
  monitor.initial_settings.inline_limit = random.DrawOneOf({16, 64});
  if (random.DrawFlag(0.2)) {
    monitor.initial_settings.serial_steps =
        random.DrawFlag(0.3) ? uint32_t{kAllSerialSteps} : random.DrawInteger(1, kAllSerialSteps);
  }
  if (random.DrawFlag(0.2)) monitor.initial_settings.SetRecoveryLimit(random.DrawInteger(5'000, 100'000));
  monitor.stand_in_voters = random.DrawFlag(0.7);
  monitor.boot_epoch_interval = random.DrawDuration(1ms, 50ms);
  monitor.background_epoch_interval = random.DrawDuration(1ms, 100ms);
  monitor.policy_interval = random.DrawDuration(20ms, 200ms);
  ShrinkLimit(random, monitor.retained_epoch_count, 1, 20);
  ShrinkLimit(random, monitor.retained_row_count, 1, 20);
  monitor.sequence_save_interval = random.DrawDuration(50ms, 500ms);
  monitor.witness_retry_interval = random.DrawDuration(30ms, 200ms);
  monitor.witness_timeout = random.DrawDuration(200ms, 1s);
  monitor.witness_replacement_delay = monitor.monitor_drop_delay = random.DrawDuration(100ms, 5s);
  monitor.cold_start_timeout = random.DrawDuration(10ms, 500ms);
  monitor.eviction_delay = random.DrawDuration(5ms, 2s);
  monitor.retarget_delay = monitor.eviction_delay + random.DrawDuration(10ms, 5s);
  monitor.max_down_percent = random.DrawOneOf({10, 100});
  monitor.probation = random.DrawDuration(10ms, 500ms);
  monitor.max_probation = 1s;
  monitor.flap_memory = random.DrawDuration(100ms, 5s);
  monitor.flag_clear_delay = random.DrawDuration(20ms, 500ms);
  ShrinkLimit(random, monitor.handoffs_per_node, 1, 3);
  ShrinkLimit(random, monitor.retargets_per_epoch, 1, 3);
  monitor.status_expiry = 3s;
  monitor.join_delay = 100ms;
  monitor.displacement_probation = 100ms;
  ShrinkTimer(random, monitor.ratification_delay, 5ms);
  monitor.routine_appointment_interval = 2 * monitor.ratification_delay;
  ShrinkLimit(random, monitor.ratifications_per_epoch, 1, 2);
  ShrinkTimer(random, monitor.store_read_interval, 100ms);
}

void DrawClientOptions(KeyedRandom& random, ClientCoreOptions& client) {
  if (random.DrawFlag(0.3)) {
    client.read_hedge_delay = {.initial = 1ms, .min = 100us, .max = 2ms};
    client.write_hedge_delay = {.initial = 2ms, .min = 1ms, .max = 10ms};
  }
  ShrinkTimer(random, client.max_backoff, 20ms);
  ShrinkTimer(random, client.resend_interval, 30ms);
  ShrinkTimer(random, client.refusal_timeout, 200ms);
  ShrinkTimer(random, client.lag_timeout, 10ms);
  ShrinkTimer(random, client.blob_keep_alive_interval, 50ms);
  ShrinkLimit(random, client.max_running_requests, 1, 3);
  ShrinkLimit(random, client.min_running_requests, 1, 2);
  ShrinkTimer(random, client.max_queueing_delay, 1ms);
  ShrinkLimit(random, client.hedge_burst, 1, 10);
  ShrinkLimit(random, client.hot_group_window, 4, 64);
  ShrinkLimit(random, client.busy_voter_margin, 1, 4);
  ShrinkLimit(random, client.list_window_groups, 1, 10);
  ShrinkLimit(random, client.max_running_listings, 1, 3);
  client.chunk_size = random.DrawOneOf({64, 100, 512});
  ShrinkLimit(random, client.window_chunks, 1, 4);
  ShrinkLimit(random, client.min_transfer_window_size, 16, 512);
  ShrinkLimit(random, client.initial_unleased_size, 1, 128);
  KeyedRandom fork = random.Fork("forwarding");
  client.forwards_uploads = fork.DrawFlag(0.8);
  client.small_chunk_size = fork.DrawOneOf({32, 512});
  client.slow_chunk_delay = fork.DrawDuration(100us, 20ms);
  client.max_star_chunks = fork.DrawOneOf({0, 1, 8});
}

void DrawWorkload(KeyedRandom& random, Scenario& scenario) {
  scenario.client_count = random.DrawInteger(1, 3);
  scenario.requests_per_client = random.DrawInteger(1, 3);
  scenario.key_count = scenario.monitor.group_count * random.DrawOneOf({1, 2, 3, 6});
  const uint32_t concurrency = scenario.client_count * scenario.requests_per_client;
  scenario.request_gap = scenario.fault_time * concurrency / static_cast<int>(random.DrawScale(40, 600));
  scenario.request_weights = {6, 1, 2, 4, 1, 1, 0.5};
  for (double& weight : scenario.request_weights) weight *= random.DrawScale(0.2, 2);
  scenario.conditional_probability = random.DrawOneOf({0.0, 0.2, 0.7});
  scenario.blob_probability = random.DrawOneOf({0.0, 0.1, 0.6});
  scenario.read_probe_probability = random.DrawOneOf({0.0, 0.03, 0.3});
}

double& GetWeight(Scenario& scenario, FaultKind kind) { return scenario.fault_weights[static_cast<size_t>(kind)]; }

void DrawFaults(KeyedRandom& random, Scenario& scenario) {
  scenario.fault_gap = scenario.fault_time / static_cast<int>(random.DrawScale(3, 50));
  scenario.max_fault_duration = std::min(scenario.fault_time, scenario.fault_gap * random.DrawOneOf({1, 3, 10}));
  const double kind_probability = random.DrawOneOf({0.1, 0.3, 0.6});
  for (double& weight : scenario.fault_weights) {
    KeyedRandom fork = random.Fork("fault kind");
    weight = fork.DrawFlag(kind_probability) ? fork.DrawScale(1, 5) : 0;
  }
  // Most protocol states are reached through a change of primary or of voters.
  for (const FaultKind kind : {FaultKind::kKill, FaultKind::kAppointPrimary, FaultKind::kMarkDown, FaultKind::kRetarget,
                               FaultKind::kCutOffFollowers}) {
    if (random.DrawFlag(0.4)) GetWeight(scenario, kind) = random.DrawScale(2, 15);
  }
  GetWeight(scenario, FaultKind::kPowerLossEverywhere) *= 0.2;
  if (random.DrawFlag(0.7)) GetWeight(scenario, FaultKind::kDestroyVoters) = 0;

  for (auto* probabilities : {&scenario.loss_probabilities, &scenario.delay_probabilities}) {
    const double common = random.DrawFlag(0.4) ? random.DrawScale(0.002, 0.1) : 0;
    const double special_fraction = random.DrawOneOf({0.0, 0.05, 0.2});
    KeyedRandom fork = random.Fork("message types");
    for (double& probability : *probabilities) {
      probability = fork.DrawFlag(special_fraction) ? fork.DrawScale(0.05, 0.6) : common;
    }
  }
  scenario.trigger_probability = random.DrawOneOf({0.0, 0.02, 0.1, 0.3});
  scenario.etcd_failure_probability = random.DrawOneOf({0.0, 0.0, 0.02, 0.2});
}

// Blobs expire, and their expiry is forgotten, while their writes are still on the way.
void FocusOnBlobExpiry(KeyedRandom& random, Scenario& scenario) {
  scenario.blob_probability = 0.7;
  scenario.node.group.blob_expiry = random.DrawDuration(5ms, 100ms);
  scenario.node.group.sweep_interval = random.DrawDuration(5ms, 30ms);
  scenario.node.group.max_results = random.DrawInteger(1, 4);
  scenario.client.resend_interval = random.DrawDuration(30ms, 100ms);
  scenario.delay_probabilities[Message(WriteRequest()).index()] = 0.5;
  scenario.delay_probabilities[Message(StageRequest()).index()] =
      scenario.delay_probabilities[Message(ForwardedStageRequest()).index()] = random.DrawScale(0.02, 0.5);
}

// Members leave and join again while a blob write waits for its holders.
void FocusOnBlobHolders(KeyedRandom& random, Scenario& scenario) {
  scenario.blob_probability = 0.7;
  scenario.monitor.background_epoch_interval = random.DrawDuration(1ms, 10ms);
  scenario.node.group.suspicion_delay = 40ms;
  scenario.loss_probabilities[Message(BlobReply()).index()] = random.DrawScale(0.6, 0.95);
  GetWeight(scenario, FaultKind::kRetarget) = 40;
}

// Full targets evict payloads on late confirmations, while the targets change.
void FocusOnEvictions(KeyedRandom& random, Scenario& scenario) {
  scenario.fault_time = 4s;
  scenario.max_fault_duration = random.DrawDuration(200ms, 2s);
  scenario.node.group.sweep_interval = random.DrawDuration(5ms, 30ms);
  scenario.delay_probabilities[Message(EvictionReply()).index()] = random.DrawScale(0.05, 0.8);
  GetWeight(scenario, FaultKind::kFullDisk) = 60;
  GetWeight(scenario, FaultKind::kRetarget) = random.DrawOneOf({0, 15});
}

// Voters skip records for long, beside failures of the others.
void FocusOnSkippedRecords(KeyedRandom& random, Scenario& scenario) {
  scenario.fault_time = 4s;
  scenario.fault_gap = random.DrawDuration(50ms, 400ms);
  scenario.max_fault_duration = random.DrawDuration(500ms, 3s);
  scenario.node.group.sweep_interval = random.DrawDuration(5ms, 30ms);
  scenario.node.group.tombstone_retention = 1;
  scenario.backfill_loss_probability = random.DrawOneOf({0.0, 0.5, 1.0});
  scenario.read_probe_probability = random.DrawOneOf({0.03, 0.3});
  GetWeight(scenario, FaultKind::kFullDisk) = 60;
  GetWeight(scenario, FaultKind::kKill) = GetWeight(scenario, FaultKind::kPowerLoss) = random.DrawOneOf({5, 20});
}

// Members return behind the purge horizon, with a tail that was committed without their knowledge.
void FocusOnRebuilds(KeyedRandom& random, Scenario& scenario) {
  scenario.node.group.tombstone_retention = 1;
  scenario.node.group.max_retained_bytes = 1;
  scenario.node.group.sweep_interval = random.DrawDuration(5ms, 30ms);
  scenario.node.group.commit_notice_delay = 500ms;
  scenario.monitor.eviction_delay = 5ms;
  scenario.loss_probabilities[Message(RecoveryReply()).index()] = 0.9;
  GetWeight(scenario, FaultKind::kKill) = GetWeight(scenario, FaultKind::kMarkDown) = 20;
}

// Nodes die with entries that few others hold, and return with damaged payloads in their log tails.
void FocusOnDamagedTails(KeyedRandom& random, Scenario& scenario) {
  scenario.blob_probability = 0.05;
  scenario.request_gap /= 3;
  scenario.delay_probabilities[Message(Append()).index()] = random.DrawScale(0.05, 0.6);
  scenario.loss_probabilities[Message(Append()).index()] = random.DrawScale(0.05, 0.5);
  GetWeight(scenario, FaultKind::kCorruptTail) = 60;
}

// Primaries learn late that they were deposed.
void FocusOnDeposedPrimaries(KeyedRandom& random, Scenario& scenario) {
  scenario.read_probe_probability = 0.3;
  scenario.request_gap /= 2;
  for (const Message& notice : {Message(RowNotice()), Message(ReportRequest()), Message(Append())}) {
    scenario.delay_probabilities[notice.index()] = random.DrawScale(0.05, 0.6);
  }
  for (const FaultKind kind : {FaultKind::kAppointPrimary, FaultKind::kIsolate, FaultKind::kDelayMaps}) {
    GetWeight(scenario, kind) = kind == FaultKind::kAppointPrimary ? 60 : 20;
  }
}

// A disk loses synced writes that no monitor knows of, while the other voters fail too.
void FocusOnUndetectedRollback(KeyedRandom& random, Scenario& scenario) {
  scenario.hides_rollbacks = true;
  scenario.monitor.sequence_save_interval = 500ms;
  scenario.loss_probabilities[Message(Append()).index()] = random.DrawScale(0.05, 0.5);
  for (const FaultKind kind : {FaultKind::kRollBack, FaultKind::kKill, FaultKind::kIsolate, FaultKind::kGracefulStop})
    GetWeight(scenario, kind) = 30;
}

// Voters take over without a cause, while they restart and while their rows change.
void FocusOnTakeovers(KeyedRandom& random, Scenario& scenario) {
  GetWeight(scenario, FaultKind::kOfferBallot) = 100;
  scenario.fault_gap /= 2;
  scenario.read_probe_probability = random.DrawOneOf({0.03, 0.3});
  scenario.node.group.takeover_timeout = random.DrawDuration(20ms, 1s);
  scenario.monitor.ratification_delay = random.DrawDuration(200ms, 2s);
  scenario.monitor.boot_epoch_interval = 1ms;
  for (const FaultKind kind : {FaultKind::kRetarget, FaultKind::kMarkDown, FaultKind::kDelayMaps, FaultKind::kCutLink})
    GetWeight(scenario, kind) = random.DrawOneOf({0, 10, 40});
}

// Several members pull payloads from busy sources, whose rate limit delays a request beyond its hold time.
void FocusOnThrottledRecovery(KeyedRandom& random, Scenario& scenario) {
  scenario.node.group.busy_source_bytes_per_s = random.DrawInteger(10'000, 50'000);
  scenario.node.group.request_hold_time = 100ms;
  scenario.node.group.max_retained_bytes = 1;
  GetWeight(scenario, FaultKind::kRetarget) = 20;
}

// Nodes are evicted at once, and their stand-ins stay log-only through the next faults.
void FocusOnLogOnlyVoters(KeyedRandom& random, Scenario& scenario) {
  scenario.node_count = random.DrawInteger(4, 6);
  scenario.rack_count = random.DrawInteger(3, scenario.node_count);
  scenario.monitor.initial_node_count = scenario.node_count;
  scenario.monitor.stand_in_voters = true;
  scenario.monitor.eviction_delay = random.DrawDuration(1ms, 50ms);
  scenario.node.group.max_retained_bytes = 1;
  scenario.node.group.catch_up_page_records = 1;
  scenario.node.group.stand_in_page_interval = random.DrawDuration(10ms, 500ms);
  scenario.node.group.tombstone_retention = 1;
  scenario.node.group.sweep_interval = random.DrawDuration(5ms, 50ms);
  scenario.fault_time = 4s;
  scenario.backfill_loss_probability = random.DrawOneOf({0.0, 0.5, 1.0});
  scenario.monitor.retarget_delay = random.DrawOneOf<Duration>({500ms, 5s});
  scenario.monitor.max_down_percent = 100;
  scenario.read_probe_probability = random.DrawOneOf({0.03, 0.3});
  scenario.max_fault_duration = random.DrawDuration(1s, 4s);
  scenario.fault_gap = random.DrawDuration(100ms, 800ms);
  for (const FaultKind kind :
       {FaultKind::kKill, FaultKind::kAppointPrimary, FaultKind::kOfferBallot, FaultKind::kCutLink})
    GetWeight(scenario, kind) = random.DrawOneOf({5, 20});
  GetWeight(scenario, FaultKind::kDamageGroups) = random.DrawOneOf({0, 10});
  scenario.makes_log_only_pairs = scenario.node_count >= 5 && random.Fork("log-only pairs").DrawFlag(0.2);
}

// etcd is restored while at most f witnesses lose their state. The sequences that it loses would reveal rollbacks.
void AddEtcdRestores(KeyedRandom& random, Scenario& scenario) {
  scenario.restores_etcd = scenario.hides_rollbacks = true;
  scenario.ballot_interruption_probability = random.DrawOneOf({0.0, 0.01, 0.05});
  if (random.DrawFlag(0.8)) {
    scenario.forgetful_witness = random.DrawInteger(0, 2);
  } else {
    GetWeight(scenario, FaultKind::kRollBack) = 0;
    GetWeight(scenario, FaultKind::kWipe) = 10;
  }
  GetWeight(scenario, FaultKind::kDestroyVoters) = 0;
}

// Several monitors propose at once, and most ballots meet a restore. Few other faults keep them from a quorum.
void FocusOnBallots(KeyedRandom& random, Scenario& scenario) {
  scenario.ballot_interruption_probability = random.DrawOneOf({0.05, 0.2, 0.5});
  scenario.fault_time = 4s;
  scenario.fault_gap = random.DrawDuration(20ms, 200ms);
  scenario.request_gap = 200ms;
  scenario.trigger_probability = scenario.etcd_failure_probability = 0;
  scenario.fault_weights = {};
  scenario.loss_probabilities = scenario.delay_probabilities = {};
  GetWeight(scenario, FaultKind::kAppointPrimary) = 20;
  for (const FaultKind kind : {FaultKind::kWipe, FaultKind::kDrain, FaultKind::kRetarget, FaultKind::kKillMonitor})
    GetWeight(scenario, kind) = random.DrawOneOf({0, 0, 3});
  for (const Message& message : {Message(MonitorBeacon()), Message(RelayedBeacon()), Message(EpochNotice())})
    scenario.loss_probabilities[message.index()] = random.DrawOneOf({0.0, 0.9, 1.0});
  for (const Message& message : {Message(WitnessRequest()), Message(WitnessReply()), Message(MapUpdate())})
    scenario.delay_probabilities[message.index()] = random.DrawOneOf({0.0, 0.1, 0.4});
  scenario.monitor.store_read_interval = random.DrawDuration(20ms, 200ms);
}

// The map forks, and no other disk is damaged.
void FocusOnSiteRestore(Scenario& scenario) {
  scenario.restores_site = true;
  scenario.unmounts_disks = scenario.trusts_disks = false;
  GetWeight(scenario, FaultKind::kAppointPrimary) = GetWeight(scenario, FaultKind::kRetarget) = 20;
  for (const FaultKind kind :
       {FaultKind::kWipe, FaultKind::kRollBack, FaultKind::kDestroyVoters, FaultKind::kDamageGroups,
        FaultKind::kDestroyUncommittedPayloads, FaultKind::kCorruptPayload, FaultKind::kCorruptTail}) {
    GetWeight(scenario, kind) = 0;
  }
}

// Voters lose power together, and an operator releases the groups that wait, in half of the runs after a rollback.
void FocusOnReleases(KeyedRandom& random, Scenario& scenario) {
  scenario.trusts_disks = true;
  scenario.fault_time = 4s;
  scenario.fault_gap = random.DrawDuration(100ms, 500ms);
  scenario.max_fault_duration = random.DrawDuration(1s, 3s);
  scenario.loss_probabilities[Message(Append()).index()] = random.DrawScale(0.05, 0.5);
  if (random.DrawFlag(0.5)) FocusOnUndetectedRollback(random, scenario);
  GetWeight(scenario, FaultKind::kPowerLoss) = 30;
  GetWeight(scenario, FaultKind::kPowerLossEverywhere) = 10;
  GetWeight(scenario, FaultKind::kDestroyVoters) = 0;
}

// Listings go through index servers, which fail and lag.
void AddIndexServers(KeyedRandom& random, Scenario& scenario) {
  ClientCoreOptions& client = scenario.client;
  client.index_server_count = std::min<uint32_t>(random.DrawOneOf({1, 1, 2, 2, 4}), 2 * scenario.monitor.group_count);
  ShrinkLimit(random, client.max_running_indexed_listings, 1, 3);
  ShrinkLimit(random, client.list_share_margin, 1, 2);
  client.max_omitted_groups = random.DrawOneOf({0, 4});
  ShrinkTimer(random, client.index_hedge_delay, 5ms);
  ShrinkTimer(random, client.index_silence_timeout, 50ms);
  ShrinkTimer(random, client.listing_outage_timeout, 50ms);

  IndexOptions& index = scenario.index;
  index.slice_count = GetSliceCount(client.index_server_count);
  index.monitor_count = client.monitor_count;
  index.poll_cost = random.DrawDuration(10us, 3ms);
  index.idle_round_interval = random.DrawDuration(100ms, 2s);
  ShrinkTimer(random, index.poll_timeout, 10ms);
  ShrinkTimer(random, index.omission_delay, 20ms);
  ShrinkTimer(random, index.copy_page_timeout, 20ms);
  ShrinkLimit(random, index.page_limit, 1, 3);
  ShrinkLimit(random, index.max_urgent_lag, 1, 4);
  ShrinkLimit(random, index.max_copy_request_count, 1, 2);
  ShrinkLimit(random, index.max_copy_backlog_bytes, 1, 500);
  ShrinkLimit(random, index.max_backlog_bytes, 1, 1000);
  ShrinkLimit(random, index.max_request_count, 1, 8);
  ShrinkLimit(random, index.max_scan_row_count, 1, 20);
  ShrinkLimit(random, index.max_page_bytes, 1, 200);
  ShrinkLimit(random, index.sweep_step_row_count, 1, 4);

  scenario.index_fault_gap = scenario.fault_time * 2 / static_cast<int>(random.DrawScale(1, 30));
  scenario.request_weights[static_cast<size_t>(RequestKind::kList)] = random.DrawScale(3, 15);
  for (const Message& message : {Message(FeedPollReply()), Message(FeedPageReply())}) {
    if (random.DrawFlag(0.3)) scenario.delay_probabilities[message.index()] = random.DrawScale(0.02, 0.4);
  }
}

// Groups split among the other faults, mostly several times. Some seeds split so often that a member misses several.
void AddSplits(KeyedRandom& random, Scenario& scenario) {
  scenario.max_group_count = scenario.monitor.group_count + random.DrawOneOf({1, 3, 3, 7, 12});
  scenario.key_count = std::max(scenario.key_count, random.DrawOneOf({2U, 4U, 12U}));
  double total_weight = 0;
  for (const double weight : scenario.fault_weights) total_weight += weight;
  GetWeight(scenario, FaultKind::kSplitGroup) = (1 + total_weight) * random.DrawScale(0.15, 1.5);
  scenario.fault_gap = std::min(scenario.fault_gap, scenario.fault_time / 8);
}

}  // namespace

Scenario DrawScenario(uint32_t seed) {
  KeyedRandom random(seed);
  Scenario scenario;
  scenario.node_count = random.DrawOneOf({3, 4, 4, 5, 5, 6});
  scenario.rack_count = random.DrawInteger(3, scenario.node_count);
  DrawNodeOptions(random, scenario.node);
  DrawMonitorOptions(random, scenario.monitor);
  DrawClientOptions(random, scenario.client);
  ShrinkLimit(random, scenario.client_memory_limit, 512, 65536);
  scenario.monitor.liveness = scenario.node.liveness;
  scenario.monitor.initial_node_count = scenario.node_count;
  scenario.node.monitor_count = scenario.client.monitor_count = scenario.monitor.monitor_count;
  scenario.store.late_callback_probability = random.DrawOneOf({0.0, 0.5, 1.0});
  scenario.store.cache_miss_probability = random.DrawOneOf({0.0, 0.3, 1.0});

  scenario.network_delay = random.DrawDuration(50us, 3ms);
  scenario.sync_delay = random.DrawDuration(100us, 15ms);
  scenario.etcd_delay = random.DrawDuration(100us, 10ms);
  scenario.batch_probability = random.DrawOneOf({0.0, 0.3, 0.9});
  scenario.encodes_messages = random.DrawFlag(0.1);

  scenario.fault_time = random.DrawDuration(500ms, 4s);
  DrawWorkload(random, scenario);
  DrawFaults(random, scenario);
  for (const auto focus : {FocusOnBlobExpiry, FocusOnBlobHolders, FocusOnRebuilds, FocusOnDamagedTails,
                           FocusOnDeposedPrimaries, FocusOnUndetectedRollback}) {
    KeyedRandom fork = random.Fork("focus");
    if (fork.DrawFlag(0.1)) focus(fork, scenario);
  }
  if (KeyedRandom fork = random.Fork("throttled recovery"); fork.DrawFlag(0.03))
    FocusOnThrottledRecovery(fork, scenario);
  if (KeyedRandom fork = random.Fork("payload evictions"); fork.DrawFlag(0.03)) FocusOnEvictions(fork, scenario);
  if (KeyedRandom fork = random.Fork("skipped records"); fork.DrawFlag(0.03)) FocusOnSkippedRecords(fork, scenario);
  if (KeyedRandom fork = random.Fork("takeovers"); fork.DrawFlag(0.25)) FocusOnTakeovers(fork, scenario);
  if (KeyedRandom fork = random.Fork("takeovers before rule X"); fork.DrawFlag(0.02)) {
    FocusOnTakeovers(fork, scenario);
    GetWeight(scenario, FaultKind::kDestroyVoters) = 40;
  }
  if (KeyedRandom fork = random.Fork("log-only voters"); fork.DrawFlag(0.15)) FocusOnLogOnlyVoters(fork, scenario);
  if (KeyedRandom fork = random.Fork("etcd restore"); fork.DrawFlag(0.3)) {
    AddEtcdRestores(fork, scenario);
    if (fork.DrawFlag(0.4)) FocusOnBallots(fork, scenario);
  }
  scenario.unmounts_disks = random.Fork("unmounted disks").DrawFlag(0.1) && !scenario.restores_etcd;
  if (scenario.hides_rollbacks && !scenario.restores_etcd && random.Fork("unmounted beside a rollback").DrawFlag(0.3))
    scenario.unmounts_disks = true;
  if (KeyedRandom fork = random.Fork("releases"); !scenario.restores_etcd && fork.DrawFlag(0.05))
    FocusOnReleases(fork, scenario);
  if (!scenario.restores_etcd && random.Fork("site restore").DrawFlag(0.04)) FocusOnSiteRestore(scenario);
  scenario.upgrades_nodes = !scenario.restores_etcd && !scenario.restores_site && seed < kFirstSplitSeed &&
                            random.Fork("upgrade").DrawFlag(0.1);
  GetWeight(scenario, FaultKind::kSplitGroup) = 0;
  if (KeyedRandom fork = random.Fork("splits");
      !scenario.upgrades_nodes && (fork.DrawFlag(0.3) || seed >= kFirstSplitSeed))
    AddSplits(fork, scenario);
  scenario.uses_batches = !scenario.upgrades_nodes && random.Fork("batches").DrawFlag(0.25);
  scenario.uses_moves = scenario.uses_batches && random.Fork("moves").DrawFlag(0.4);
  if (KeyedRandom fork = random.Fork("index servers"); fork.DrawFlag(0.15)) AddIndexServers(fork, scenario);
  if (KeyedRandom fork = random.Fork("map relays"); scenario.rack_count < scenario.node_count && fork.DrawFlag(0.2)) {
    scenario.monitor.max_direct_update_count = fork.DrawOneOf({0, 3});
    scenario.loss_probabilities[Message(RelayedMapUpdate()).index()] = fork.DrawOneOf({0.0, 0.3});
    scenario.delay_probabilities[Message(RelayedMapUpdate()).index()] = fork.DrawOneOf({0.0, 0.4});
  }
  return scenario;
}

}  // namespace kaskade::simulation
