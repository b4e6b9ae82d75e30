#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// Limits and timers of the data path. Safety holds for any positive values; the simulator uses tiny ones.
struct GroupOptions {
  size_t max_retained_bytes = size_t{2} << 20;  // Committed entries that a group keeps in memory for lagging members.
  size_t max_uncommitted_bytes = size_t{8} << 20;  // Beyond this a primary refuses writes as overloaded.
  size_t max_message_bytes = size_t{256} << 10;    // Entries in one append or report; one entry always fits.
  size_t max_waiting_requests = 4096;              // Requests that a group keeps while it cannot answer them.
  size_t catch_up_page_records = 128;
  size_t refill_page_records = 256;     // Of a page with payloads.
  size_t max_running_catch_ups = 12;    // Groups whose metadata one node pulls at a time.
  size_t recovery_batch_objects = 128;  // Inline payloads in one recovery request; half with client traffic.
  uint64_t min_recovery_request_bytes = uint64_t{64} << 10;  // Requests grow from this size with the window.
  size_t max_recovery_batches = 128;       // Requests for inline payloads, and blobs that are being copied or synced.
  Duration client_traffic_timeout = 50ms;  // A node has client traffic for this time after each request.
  // Pulls slow down while replies or syncs exceed their delay without a queue by this time, and by half.
  Duration recovery_queueing_delay = 3ms;
  // What a node with client traffic serves for recovery, with 4 KiB added for each inline payload. It pulls at most as
  // many payloads as those 4 KiB allow.
  uint64_t busy_source_bytes_per_s = 400'000'000;
  uint64_t rack_recovery_bytes_per_s = 5'000'000'000;  // Into one rack, and likewise out of it.
  uint64_t min_rack_share_bytes_per_s = 1'000'000;     // The rack's limit leaves each node at least this.
  // Between the pages that a node pulls for all groups of which it is the stand-in, unless a second voter has
  // failed.
  Duration stand_in_page_interval = 3ms;
  size_t max_results = 16384;  // Retained request results of one group.
  // A group with a hot key keeps up to 8 times as many, so that it remembers a write through a slow failover.
  Duration min_result_retention = 10s;
  Duration result_retention = 120s;
  // Entries for which a tombstone is kept unless space is short, so that past holders catch up cheaply.
  LogIndex tombstone_retention = 65536;
  // A member that cannot catch up for lack of space tries again after this time. A learner then delays no purge.
  Duration full_voter_timeout = 30s;
  // A full store evicts only payloads of over this many times their record's size, since the index repeats the record.
  size_t min_eviction_ratio = 3;
  Duration damaged_file_retention = 24h;  // From the boot. See DamagedFileExpiry.
  Duration blob_expiry = 300s;            // After this time a complete blob that no write used is released.
  // An incomplete blob is deleted this long after its client has closed a connection, unless that client sends again.
  Duration abandoned_blob_timeout = 5s;
  // A lease ends after that time too. A reset may come from a partition, so it takes a client's default timeout more.
  Duration reset_client_timeout = 65s;
  Duration silent_client_timeout = 10min;  // Of a lease whose client has closed no connection, and may be suspended.

  // The next append carries the commit index. A sweep sends it alone if there was none for this time; no reply to a
  // client waits for that, and each notice wakes two nodes (journal/wake-ups.md).
  Duration commit_notice_delay = 3s;
  // With syncs this slow, a primary answers a read at once although the key has an uncommitted write. With faster ones,
  // waiting for the commit is cheaper than the second request that such an answer may need (journal/reads.md).
  Duration pending_read_sync_time = 2ms;
  Duration suspicion_delay = 40ms;  // A member whose reply is overdue by this time is probed.
  Duration resend_interval = 200ms;
  Duration request_hold_time = 1s;  // How long a request may wait for peering, a failover or a quorum.
  // Rule A: a voter's reply counts for an acknowledgement for this time. After it, the primary asks again.
  Duration confirmation_lifetime = 50ms;
  // Rule V: what a voter has read for the release of a past member counts until this long after its latest progress.
  Duration verification_lifetime = 1h;
  bool starts_takeovers = true;      // Rule T. Without it, only the monitors replace a primary.
  Duration takeover_timeout = 50ms;  // A voter that expects a ballot repeats its offer after this time.
  // The least distance from one ballot to the next. Tests raise it to reach high ballots in a few takeovers.
  uint64_t ballot_increment = 1;
  // Without monitors, a primary hands its groups over once a sync or a read of its disk has run for this time.
  Duration hung_disk_timeout = 2s;
  Duration voter_change_timeout = 5s;
  // A learner that lacks payloads replaces a complete voter only once new blobs have outrun its pulls for this time.
  Duration payload_copy_timeout = 60s;
  Duration sweep_interval = 1s;  // Between checks of all groups for expiry, missing payloads and lost notices.
};

}  // namespace kaskade
