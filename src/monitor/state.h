#pragma once

// What the monitors store: the cluster map, and beside it what only they need to know about each node.

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/status.h"
#include "map/cluster_map.h"

namespace kaskade {

inline constexpr uint32_t kEpochFormat = 3;
inline constexpr uint32_t kNoMonitor = UINT32_MAX;
// As NodeLedger::boot_nonce: the map was rebuilt, and may lack boots after `boot_count`.
inline constexpr uint64_t kLostBootNonce = UINT64_MAX;

// A store that a node used before its current generation.
struct FormerStore {
  uint64_t store_id = 0;
  uint32_t generation = 0;
  uint64_t boot_count = 0;
  Sequence sequence = 0;  // The highest durable one that was seen.

  bool operator==(const FormerStore&) const = default;
};

struct NodeLedger {
  // Rule O: from the BootRequest of the current incarnation. `store_id` 0 means that the current generation has had no
  // store yet.
  uint64_t store_id = 0;
  uint64_t boot_count = 0;
  uint64_t boot_nonce = 0;
  uint32_t flap_count = 0;      // Recent failures; lengthens the probation.
  uint32_t load_percent = 100;  // Scales the weight; lowered each time that the disk fills.
  bool out_while_down = false;  // The monitor, not an operator, cleared `in`; it sets it again when the node returns.
  bool is_joining = false;      // It is new, and becomes `in` once no other new node has booted for a while.
  // Formats 1 and 2 lack the following.
  std::vector<FormerStore> former_stores;  // Those that rows may still name.
  std::vector<GroupId> held_groups;        // Rule E: their rows do not change until the node reports.
  std::vector<GroupId> settled_groups;  // Those of `held_groups` that may do without this node if no other is silent.

  void ClearHolds() {
    held_groups.clear();
    settled_groups.clear();
  }
  bool operator==(const NodeLedger&) const = default;
};

std::set<GroupId> ListHeldGroups(const std::vector<NodeLedger>& ledgers);

// Rule O: whether a node that boots with `store_id` becomes a new member.
inline bool NeedsNewGeneration(const NodeRecord& record, const NodeLedger& ledger, uint64_t store_id) {
  return record.generation == 0 || (ledger.store_id != 0 && ledger.store_id != store_id);
}

struct LedgerChange {
  NodeId node = 0;
  NodeLedger ledger;
};

// The epochs strictly between these two were skipped. A node that has seen one proves that the store has lost it.
struct EpochGap {
  Epoch before = 0;
  Epoch after = 0;

  bool operator==(const EpochGap&) const = default;
};

// Requires: `gaps` is in epoch order.
bool IsInGap(const std::vector<EpochGap>& gaps, Epoch epoch);

// One epoch, or with `delta.base_epoch` 0 the whole state.
struct EpochRecord {
  uint32_t format = kEpochFormat;
  uint32_t leader_index = kNoMonitor;  // The monitor that committed it.
  MapDelta delta;
  std::vector<LedgerChange> ledgers;
  std::vector<EpochGap> gaps;  // Only in a snapshot. Format 1 lacks the field.
};

// Uses the oldest format that can hold `record`, so that older monitors can follow during an upgrade.
std::string EncodeEpochRecord(const EpochRecord& record);
// Fails with kCorrupted for malformed input or an unknown format.
Result<EpochRecord> DecodeEpochRecord(std::string_view input);

struct MonitorState {
  ClusterMap map;
  std::vector<NodeLedger> ledgers;  // One for each of `map.nodes`.
  uint32_t leader_index = kNoMonitor;
  std::vector<EpochGap> gaps;     // The latest few thousand, in epoch order.
  std::set<GroupId> held_groups;  // Of all ledgers.

  bool IsSkipped(Epoch epoch) const { return IsInGap(gaps, epoch); }
  // Returns an empty ledger for an unknown `node`.
  const NodeLedger& GetLedger(NodeId node) const;
  // Applies `record` and returns true, unless it is not newer or does not follow `map.epoch`.
  bool ApplyRecord(const EpochRecord& record);
  EpochRecord MakeSnapshot() const;
};

}  // namespace kaskade
