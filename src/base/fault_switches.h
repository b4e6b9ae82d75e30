#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/clock.h"
#include "kaskade/status.h"

namespace kaskade {

enum class DeviceKind : uint8_t { kNone, kFlash, kHardDisk };

// What a modeled device has done (store/files/modeled_device.h).
struct DeviceCounters {
  std::atomic<uint64_t> read_count;
  std::atomic<uint64_t> read_bytes;
  std::atomic<uint64_t> write_count;
  std::atomic<uint64_t> written_bytes;
  std::atomic<uint64_t> flush_count;
  std::atomic<uint64_t> busy_ns;
  std::atomic<bool> is_suspended;  // Requests are counted, but take no time. A start of the model clears it.
};

// Faults that the test bed switches in a running process, through a small shared file. A process maps that file only if
// it was started with --fault-file. All zeros means no fault.
struct FaultSwitches {
  std::atomic<uint32_t> sync_delay_us;  // If not 0, replaces the configured sync delay.
  std::atomic<bool> drop_incoming;
  std::atomic<bool> drop_outgoing;
  std::atomic<bool> disk_full;             // The disk has no free space beyond what the store frees from now on.
  std::atomic<bool> drop_peer_messages;    // A node drops the messages of other nodes, but not of monitors and clients.
  std::atomic<bool> accuse_peers;          // A node reports all its peers as crashed.
  std::atomic<uint32_t> network_delay_us;  // One way. Replaces the configured delay if it is longer.
  std::atomic<uint32_t> link_kbit_per_s;   // If not 0, limits the traffic in each direction.
  std::atomic<bool> block_syncs;           // A node's syncs wait until this is cleared.
  // Not a fault. A node sets it from before it listens until its store is open, so that the test bed can await both.
  std::atomic<bool> is_opening_store;
  // A node reads these two at its start. They and the counters outlast restarts.
  std::atomic<DeviceKind> device_kind;
  std::atomic<uint32_t> page_cache_mb;
  DeviceCounters device_counters;
  // Not a fault. A node does at once what it would do to its store as that ages, and then clears this.
  std::atomic<bool> ages_store;
  std::atomic<uint32_t> steal_permille;  // The share of the time in which a node does not run.
  std::atomic<uint32_t> mean_pause_us;
};

// Maps `path`, creating it with zeros if it does not exist.
Result<std::shared_ptr<FaultSwitches>> MapFaultSwitches(const std::filesystem::path& path);

// An injected `delay` ends on a multiple of the result, and so never early. The processes on one core then share their
// timer interrupts (journal/wake-ups.md).
inline Duration GetInjectionResolution(Duration delay) { return std::clamp<Duration>(delay / 4, 1ns, 250us); }

// Sleeps for `configured_delay`, or as `switches` say, which may be null.
void SleepForSyncDelay(Duration configured_delay, const FaultSwitches* switches);

// Sleeps if `switches` suspend `node` at this time. Pauses start at random, and their lengths are exponentially
// distributed. Half of them hit all nodes of `rack` at once.
void SleepForStolenTime(const FaultSwitches& switches, std::string_view rack, uint32_t node);

}  // namespace kaskade
