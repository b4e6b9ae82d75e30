#pragma once

// What the monitors store: the cluster map, and beside it what only they need to know about each node.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/status.h"
#include "map/cluster_map.h"
#include "wire/control_messages.h"
#include "wire/network.h"
#include "witness/quorum.h"

namespace kaskade {

inline constexpr uint32_t kEpochFormat = 4;
// Of a state without witnesses, which release 34df209 must be able to read.
inline constexpr uint32_t kEpochFormatWithoutWitnesses = 3;
inline constexpr uint32_t kNoMonitor = UINT32_MAX;
// As NodeLedger::boot_nonce: release 34df209 has rebuilt the map, which may lack boots after `boot_count`.
inline constexpr uint64_t kLostBootNonce = UINT64_MAX;

// A store that a node used before its current generation.
struct FormerStore {
  uint64_t store_id = 0;
  uint32_t generation = 0;
  uint64_t boot_count = 0;
  Sequence sequence = 0;  // The highest durable one that was seen.

  bool operator==(const FormerStore&) const = default;
};

// Rule Q: what one store has last reported.
struct StoreQuarantine {
  uint32_t store_origin = 0;  // GetStoreOrigin of its ID.
  QuarantineStatus status;
  Epoch lineage = 0;  // The latest that has started without this store. A status from an earlier map does not count.

  bool operator==(const StoreQuarantine&) const = default;
};

struct DiskProfile {
  uint64_t capacity_bytes = 0;
  uint32_t boot_weight = 0;  // The node's `--weight`. Only a change of it overrides `kaskade reweight`.
  // From cluster version 4: the current store once it has had a count above 0, and the former ones that still have.
  Extension<std::vector<StoreQuarantine>> quarantines;

  bool operator==(const DiskProfile&) const = default;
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
  // Rule Q, from cluster version 4: the epoch in which the current store has returned after it was given up.
  Extension<Epoch> return_epoch;
  std::vector<FormerStore> former_stores;  // Those that rows may still name.
  Extension<DiskProfile> disk;             // From cluster version 3.

  bool operator==(const NodeLedger&) const = default;
};

// Rule O: whether a node that boots with `store_id` becomes a new member.
inline bool NeedsNewGeneration(const NodeRecord& record, const NodeLedger& ledger, uint64_t store_id) {
  return record.generation == 0 || (ledger.store_id != 0 && ledger.store_id != store_id);
}

struct LedgerChange {
  NodeId node = 0;
  NodeLedger ledger;
};

// The epochs strictly between these two were skipped. They are not in the history of the state.
struct EpochGap {
  Epoch before = 0;
  Epoch after = 0;

  bool operator==(const EpochGap&) const = default;
};

// A lineage that `trust-disks` has started in `group`. Its descendants inherit it.
struct ReleasedLineage {
  GroupId group = 0;
  Epoch lineage = 0;
  Epoch previous_lineage = 0;  // The latest earlier one that no such entry has described.

  bool operator==(const ReleasedLineage&) const = default;
};

// One epoch, or with `delta.base_epoch` 0 the whole state.
struct EpochRecord {
  uint32_t format = kEpochFormatWithoutWitnesses;
  uint32_t leader_index = kNoMonitor;  // The monitor that committed it.
  MapDelta delta;
  std::vector<LedgerChange> ledgers;
  std::vector<EpochGap> gaps;  // Only in a snapshot. Format 1 lacks the field.
  // Format 4 stores each of the following in a tagged section, if it has changed.
  std::optional<WitnessSet> witnesses;
  Epoch override_epoch = 0;               // 0 if it has not changed.
  std::vector<ReleasedLineage> releases;  // Empty if they have not changed.
  Epoch tombstone_epoch = 0;              // 0 if it has not changed.
};

std::string EncodeEpochRecord(const EpochRecord& record);
StateRecord MakeStateRecord(const EpochRecord& record);
// Fails with kCorrupted for malformed input or an unknown format.
Result<EpochRecord> DecodeEpochRecord(std::string_view input);

struct MonitorState {
  ClusterMap map;
  std::vector<NodeLedger> ledgers;  // One for each of `map.nodes`.
  uint32_t leader_index = kNoMonitor;
  std::vector<EpochGap> gaps;             // The latest few thousand, in epoch order.
  WitnessSet witnesses;                   // Rule E1: they certify the successor of this state.
  Epoch override_epoch = 0;               // Rule E5: of the latest override at cluster version 4, or 0.
  std::vector<ReleasedLineage> releases;  // From cluster version 4. At most one for each group.
  // Rule Q: the epoch of the rise to cluster version 4 if a group had been restarted before it, or 0. Until then the
  // delete of an absent key may have left no tombstone.
  Epoch tombstone_epoch = 0;

  bool IsSkipped(Epoch epoch) const;
  // Whether the state is at `epoch`, or follows it as far as its gaps show. Each leader commits a run of consecutive
  // epochs at a random distance from the last, so a higher epoch of another history is told apart.
  bool MayDescendFrom(Epoch epoch) const { return epoch <= map.epoch && !IsSkipped(epoch); }
  bool HasWitnesses() const { return !witnesses.nodes.empty(); }
  bool IsOtherHistoryId(uint64_t id) const { return id != 0 && HasWitnesses() && id != witnesses.history_id; }
  // Both return null unless `witnesses` names the argument.
  const Witness* FindWitness(PeerId peer) const;
  const NamedMonitor* FindMonitor(uint64_t index) const;
  // Returns an empty ledger for an unknown `node`.
  const NodeLedger& GetLedger(NodeId node) const;
  // Applies `record` and returns true, unless it is not newer or does not follow `map.epoch`.
  bool ApplyRecord(const EpochRecord& record);
  EpochRecord MakeSnapshot() const;
  // Like MakeStateRecord of the snapshot, but it encodes only the pages of rows that have changed.
  StateRecord EncodeSnapshot() const;
};

}  // namespace kaskade
