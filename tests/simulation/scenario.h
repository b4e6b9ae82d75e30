#pragma once

#include <array>
#include <cstdint>
#include <variant>

#include "client/core_options.h"
#include "index/options.h"
#include "memory_store/memory_store.h"
#include "monitor/options.h"
#include "node/options.h"
#include "simulation/random.h"
#include "wire/message.h"

namespace kaskade::simulation {

enum class FaultKind : uint8_t {
  kKill,
  kPowerLoss,
  kGracefulStop,
  kPause,
  kIsolate,
  kCutLink,
  kSplitNetwork,
  kResetConnections,
  kDelayMaps,
  kSlowDisk,
  kFullDisk,
  kBacklog,
  kCorruptPayload,
  kCorruptTail,
  kWipe,
  kRollBack,
  kDestroyVoters,
  kAppointPrimary,
  kMarkDown,
  kRetarget,
  kDrain,
  kKillMonitor,
  kEtcdOutage,
  kStepClock,
  kKillClient,
  kPowerLossEverywhere,
  kCutOffFollowers,
  kRestartBeforeReplies,
  kDestroyUncommittedPayloads,
  kOfferBallot,
  kDamageGroups,
  kSplitGroup,
  kCount,
};

enum class RequestKind : uint8_t { kPut, kUpload, kDelete, kGet, kDownload, kHead, kList, kCount };

inline constexpr size_t kMessageTypeCount = std::variant_size_v<Message>;

// What a seed chooses before the run. Each seed turns on only some fault kinds, so that one kind cannot mask another.
struct Scenario {
  uint32_t node_count = 0;
  uint32_t rack_count = 0;
  NodeOptions node;
  MonitorOptions monitor;
  ClientCoreOptions client;
  size_t client_memory_limit = SIZE_MAX;
  MemoryStoreOptions store;
  IndexOptions index;  // For `client.index_server_count` servers.

  Duration network_delay{};
  Duration sync_delay{};
  Duration etcd_delay{};
  double batch_probability = 0;  // That a process handles further events before it polls.
  bool encodes_messages = false;

  uint32_t client_count = 0;
  uint32_t requests_per_client = 0;  // In flight at once.
  uint32_t key_count = 0;
  Duration request_gap{};
  std::array<double, static_cast<size_t>(RequestKind::kCount)> request_weights{};
  double conditional_probability = 0;
  double blob_probability = 0;
  double read_probe_probability = 0;  // For each message between members; 0 turns probes off.

  Duration fault_time{};
  Duration fault_gap{};
  Duration max_fault_duration{};
  Duration index_fault_gap{};  // For each index server.
  std::array<double, static_cast<size_t>(FaultKind::kCount)> fault_weights{};
  // By message type, while faults are active.
  std::array<double, kMessageTypeCount> loss_probabilities{};
  std::array<double, kMessageTypeCount> delay_probabilities{};
  double backfill_loss_probability = 0;  // For the requests of backfills, in addition.
  // That a message which marks a narrow window, such as peering, starts a fault at its sender or receiver.
  double trigger_probability = 0;
  double etcd_failure_probability = 0;
  bool trusts_disks = false;
  bool hides_rollbacks = false;  // A disk loses only writes that no monitor knows of.
  bool restores_etcd = false;    // Any number of times, from snapshots of this run.
  // With `restores_etcd`, the only node whose witness file is wiped or rolled back. Without one, any file is wiped once
  // the others have recovered.
  NodeId forgetful_witness = kNoNode;
  double ballot_interruption_probability = 0;  // For each request to a witness.
  bool restores_site = false;
  bool upgrades_nodes = false;
  bool unmounts_disks = false;
  bool makes_log_only_pairs = false;  // See LogOnlyPairs.
  uint32_t max_group_count = 0;       // Splits end there.
  bool uses_batches = false;          // All keys are then routed, with few different hashes.
  bool uses_moves = false;            // Only with `uses_batches`.
};

// Every scenario from this seed on splits groups.
inline constexpr uint32_t kFirstSplitSeed = 1'000'000'000;

Scenario DrawScenario(uint32_t seed);

// Returns an index into `weights`, or its size if all weights are 0.
template <size_t Size>
size_t DrawWeightedIndex(Random& random, const std::array<double, Size>& weights) {
  double total = 0;
  for (const double weight : weights) total += weight;
  double rest = total * random.DrawFraction();
  for (size_t index = 0; index < Size; ++index) {
    rest -= weights[index];
    if (rest < 0) return index;
  }
  return Size;
}

}  // namespace kaskade::simulation
