#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

enum class FaultAction : uint8_t {
  kKill,
  kStop,
  kRestart,
  kPause,
  kResume,
  kPowerLoss,
  kIsolate,
  kHeal,
  kWipe,
  kSnapshot,
  kRollback,
  kSlowDisk,
  kCorrupt,
  kFillDisk,
  kIgnorePeers,
  kAccusePeers,
  kSlowNetwork,
  kLimitLink,
  kNone,
  kBlockDisk,
  kAgeStore,
  kStealCpu,
  kAddNodes,
  kSplit,
  kCloseConnections,
};

struct FaultTarget {
  enum class Kind : uint8_t { kNode, kRack, kMonitor, kMonitorLeader, kAll, kGateway, kIndex, kHost };

  Kind kind = Kind::kAll;
  uint32_t index = 0;  // For kNode, kRack, kMonitor, kIndex and kHost.

  bool operator==(const FaultTarget&) const = default;
};

// A fault as a command line or a workload file states it. docs/testbed.md describes the actions.
struct Fault {
  FaultAction action = FaultAction::kKill;
  FaultTarget target;
  bool incoming = true;  // For kIsolate and kHeal: the directions of traffic.
  bool outgoing = true;
  uint32_t sync_delay_us = 1'000'000;   // For kSlowDisk; 0 restores the cluster's delay.
  uint64_t seed = 0;                    // For kCorrupt and kPowerLoss.
  uint32_t network_delay_us = 100'000;  // For kSlowNetwork; 0 restores the cluster's delay.
  uint32_t split_count = UINT32_MAX;    // For kSplit: the most groups, of which it takes the widest.
  uint32_t link_kbit_per_s = 10'000;    // For kLimitLink; 0 ends the limit.
  uint32_t steal_permille = 200;        // For kStealCpu; 0 ends it.
  uint32_t mean_pause_us = 20'000;      // For kStealCpu.
  uint32_t added_node_count = 1;        // For kAddNodes.
};

inline uint32_t GetAddedNodeCount(const Fault& fault) {
  return fault.action == FaultAction::kAddNodes ? fault.added_node_count : 0;
}

// `direction` is empty, or for "isolate" and "heal" either "in" or "out". An error names the valid values.
Result<Fault> ParseFault(std::string_view action, std::string_view target, std::string_view direction);

std::string_view GetActionName(FaultAction action);
std::string FormatTarget(const FaultTarget& target);
// Returns the names of all actions, separated by commas.
std::string ListActionNames();

// Whether `action` concerns a node's data or peers, and so does not apply to monitors.
bool IsNodeAction(FaultAction action);
// Whether `action` ends an earlier fault.
bool IsRecoveryAction(FaultAction action);

inline constexpr double kMaxDelayMs = 600'000;
inline constexpr double kMaxLinkMbitPerS = 1'000'000;
inline constexpr double kMaxStealPercent = 90;

// Converts a delay that a user gave under `name`, and checks its range.
Result<uint32_t> ConvertDelayToMicroseconds(std::string_view name, double delay_ms);
// The same for a rate.
Result<uint32_t> ConvertRateToKilobits(std::string_view name, double mbit_per_s);
// The same for a share of the time.
Result<uint32_t> ConvertStealToPermille(std::string_view name, double percent);

}  // namespace kaskade
