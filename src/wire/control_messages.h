#pragma once

// Messages about nodes: boot, status and graceful stop (rules B and O).

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/heap_optional.h"
#include "wire/monitor_messages.h"

namespace kaskade {

// Not a placement group. Its only record is the node's EpochMark; the term of its StoredLog is that epoch.
inline constexpr GroupId kEpochMarkGroup = UINT32_MAX;

// With lineage 0, stands for a copy that has records but no log, such as one that is being rebuilt.
inline constexpr LogPosition kUnfinishedCopyPosition = {0, 1};

// Where a store's log of a group ends.
struct StoredLog {
  GroupId group = 0;
  Epoch lineage = 0;
  LogPosition last;
};

// Rule O: what shows that a booting store has all that it acknowledged. It is the index in the StoredLog of
// kEpochMarkGroup.
enum class DiskProofScope : uint8_t {
  kNone,
  kPartial,   // A proof that excludes some groups, or a stop record, which says nothing about later boots.
  kComplete,  // A proof file that covers all groups.
};

// Sent to every monitor, and repeated until the node has a BootReply.
struct BootRequest {
  NodeId node = 0;
  std::string address;
  std::string rack;
  uint32_t weight = 0;
  uint64_t store_id = 0;    // Random; another value than the monitor knows raises the generation.
  uint64_t boot_count = 0;  // Of the store, raised durably before this request.
  uint64_t boot_nonce = 0;  // Random for each process; tells a repeated request from a rolled-back `boot_count`.
  Sequence durable_sequence = 0;
  Incarnation confirmed_incarnation = 0;  // From the latest BootReply with kConfirm, or 0.
  std::vector<StoredLog> logs;            // For monitors that have lost epochs.
};

inline DiskProofScope GetDiskProofScope(const BootRequest& request) {
  const auto mark = std::ranges::find(request.logs, kEpochMarkGroup, &StoredLog::group);
  return mark == request.logs.end() ? DiskProofScope::kNone : static_cast<DiskProofScope>(mark->last.index);
}

// A node ignores a reply with another `boot_nonce`, and every reply after the first with kRegistered.
struct BootReply {
  enum class Outcome : uint8_t {
    kRegistered,  // Committed in epoch `incarnation`. The node serves once its map is that new.
    kRolledBack,  // The store is older than one seen before. The node must renew its store ID and ask again.
    kRefused,     // See `reason`; the node exits.
    // The boot would raise the generation, or an earlier one has. The node asks again with `confirmed_incarnation` set
    // to `incarnation`, which proves that the request is not a delayed one of an earlier process.
    kConfirm,
    // The monitors may have lost later boots of the store. The node asks again with DiskProofScope::kNone.
    kDiscardProof,
    // Rule E6: the node has reported an epoch that the certified history has abandoned. It marks its copies as
    // diverged, resets its epoch mark and registers again. A running node gets it with the `incarnation` of its
    // NodeStatus, and without a `boot_nonce`.
    kDiverged,
  };

  Outcome outcome = Outcome::kRegistered;
  uint64_t boot_nonce = 0;
  Incarnation incarnation = 0;
  std::string reason;
  Extension<Epoch> return_epoch;  // NodeLedger::return_epoch, with kRegistered.
};

// Makes a monitor push a MapUpdate for all epochs after `known_epoch`, now and as they are committed, until the
// connection closes. A subscriber that sees a gap subscribes again.
struct MapSubscription {
  Epoch known_epoch = 0;
};

// Rule Q: what a node holds that may be the last copy of a write.
struct QuarantineStatus {
  bool HasSameCounts(const QuarantineStatus& other) const {
    return version_count == other.version_count && unchecked_copy_count == other.unchecked_copy_count;
  }
  bool operator==(const QuarantineStatus&) const = default;

  uint64_t version_count = 0;         // Without the truncated ones.
  uint64_t unchecked_copy_count = 0;  // Copies of groups from which it may yet quarantine versions.
  Incarnation incarnation = 0;
  uint64_t clock_us = 0;  // Orders the statuses of one incarnation.
};

// Sent to every monitor when it changes, and every few seconds. From a node that is marked down, it asks to be marked
// up.
struct NodeStatus {
  Incarnation incarnation = 0;
  Epoch map_epoch = 0;
  Sequence durable_sequence = 0;
  bool slow = false;
  bool stopping = false;  // Asks to be marked down, with its primaries moved, before it exits.
  SpaceState space = SpaceState::kNormal;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  std::vector<GroupHealth> groups;  // All that it leads.
  uint64_t store_id = 0;            // As in its BootRequest; for monitors that have lost their map.
  uint64_t boot_count = 0;
  Epoch newest_row_version = 0;            // Above `map_epoch` if a peer's message carried a newer row or incarnation.
  Extension<QuarantineStatus> quarantine;  // From cluster version 4, in place of a QuarantineReport.
};

// Asks a node to send its NodeStatus now.
struct StatusRequest {
  Epoch map_epoch = 0;              // Of the monitor.
  Extension<Epoch> override_epoch;  // MonitorState::override_epoch, in a request that precedes a map.
};

// Consecutive epochs of the certified history.
struct EpochRun {
  Epoch first = 0;
  Epoch last = 0;
};

// From cluster version 4, to a node that subscribes from before the newest run. Rule E6: the node may pass its map to a
// peer whose epoch is in one of `runs`.
struct HistoryNotice {
  std::vector<EpochRun> runs;  // The newest ones.
};

// Only release 34df209 sends it, and it is ignored.
struct KnownNodes {
  uint64_t boot_nonce = 0;
  bool is_store_intact = false;  // The store has served under its current ID.
  std::vector<NodeId> nodes;     // Those in the newest map and rows that the store has seen.
};

// Sent by each monitor to the others, several times within the leader timeout.
struct MonitorBeacon {
  Epoch epoch = 0;        // Of its map, or of its backup if that is newer.
  bool can_lead = false;  // It has loaded the map, and its store answers.
  // From cluster version 4, only ever true: it leads, reaches a quorum of the witnesses, and waits for their syncs.
  Extension<bool> awaits_syncs;
};

// Replaces the MonitorBeacon between two monitors that do not hear each other. A node forwards it.
struct RelayedBeacon {
  uint32_t monitor_index = 0;  // To the node, that of the receiver; from the node, that of the sender.
  bool can_lead = false;
};

// Asks another monitor for the next NodeStatus of each of `nodes`, which the sender does not hear.
struct StatusRelayRequest {
  std::vector<NodeId> nodes;
};

struct RelayedStatus {
  NodeId node = 0;
  std::optional<WaitReport> waits;  // If one preceded `status`.
  CopyLagReport copy_lag;
  NodeStatus status;
};

// Only release 34df209 sends it, and it is ignored.
struct BootHistoryRequest {
  uint64_t tag = 0;
};

struct BootHistoryReply {
  uint64_t tag = 0;
  Epoch newest_epoch = 0;
  std::vector<NodeId> forgotten_nodes;  // A monitor that has lost its backup may have committed their latest boots.
};

// Only release 34df209 sends it, and it is ignored.
struct KnownStates {
  std::string current;
  std::string backup;
};

// Passes a committed epoch to the other monitors.
struct EpochNotice {
  std::string record;  // As stored.
  uint64_t commit_unix_us = 0;
};

}  // namespace kaskade
