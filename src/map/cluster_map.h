#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/records.h"
#include "base/types.h"
#include "kaskade/status.h"
#include "map/cluster_version.h"
#include "map/leaf_table.h"

namespace kaskade {

inline constexpr uint32_t kDefaultWeight = 100;

struct NodeRecord {
  std::string address;  // "host:port", for TCP and UDP. Empty if this ID is unused.
  std::string rack;
  // Its share in percent of what its disk's size gives it. 0 from when an operator gives up or removes its store until
  // its next boot.
  uint32_t weight = 0;
  uint32_t generation = 0;      // Of its store; starts at 1.
  Incarnation incarnation = 0;  // The epoch of its latest boot.
  bool up = false;
  bool in = false;       // Placement may choose it as a target.
  bool evicted = false;  // It has been down for so long that primaries drop it from their voters.
  bool slow = false;     // Its disk is slow; it gets no primaries.
  bool full = false;     // Its disk is full.
  // Its machine, from cluster version 3. A node without one counts as a host of its own.
  Extension<std::string> host;

  std::string_view GetHost() const { return host ? std::string_view(*host) : std::string_view(); }
  bool operator==(const NodeRecord&) const = default;
};

// The steps of classic peering, as bits of ClusterSettings::serial_steps.
enum SerialStep : uint8_t {
  kPeerOnEveryChange = 1 << 0,  // The monitor starts a new term whenever any voter fails or rejoins.
  kSyncMap = 1 << 1,            // A member syncs before it takes part in a new term.
  kQueryInfo = 1 << 2,          // The primary asks for reports instead of receiving them unasked.
  kFetchLog = 1 << 3,           // Reports carry no log tail; the primary fetches it if it is behind.
  kQueryMissing = 1 << 4,       // The primary asks members whose log differs from the adopted one for their state.
  kRecordAtMonitor = 1 << 5,    // The primary waits for the monitor to record the term.
  kActivate = 1 << 6,           // Requests wait until the term's first entry is committed.
  kAllSerialSteps = (1 << 7) - 1,
};

struct ClusterSettings {
  static constexpr uint64_t kMaxRecoveryLimit = (uint64_t{1} << 48) - 1;
  static constexpr uint64_t kVersion4Mark = uint64_t{0x7604} << 48;

  // Off by default: each step only adds stall. Turn steps on to measure the serial baseline (journal/peering.md).
  uint8_t serial_steps = 0;
  uint32_t inline_limit = 128 * 1024;  // Larger payloads are staged as blobs (rule L).
  // The recovery limit, and from version 4 kVersion4Mark above it. Clients of release 0.3.0 ignore this field, whereas
  // they would read a 4 in `encoded_version` as version 1.
  uint64_t encoded_recovery_limit = 0;
  bool maintenance = false;  // No data moves because of down nodes.
  // Clients of release 0.2.0 could not decode a further field, so this is their unused length of a read lease. At
  // version 1 it keeps what earlier releases wrote: 0, 1 or a multiple of 1,000. The upper 32 bits are the root
  // count, so those clients cannot decode a map with a split.
  uint64_t encoded_version = 0;

  ClusterVersion GetVersion() const {
    const auto version = static_cast<ClusterVersion>(encoded_version & UINT32_MAX);
    if (version == ClusterVersion::kUpgradedClients && (encoded_recovery_limit & ~kMaxRecoveryLimit) == kVersion4Mark)
      return ClusterVersion::kServersAfter030;
    const bool is_raised = version == ClusterVersion::kUpgradedServers || version == ClusterVersion::kUpgradedClients;
    return is_raised ? version : ClusterVersion::kMixedServers;
  }
  void SetVersion(ClusterVersion version) {
    encoded_recovery_limit = GetRecoveryLimit() | (version == ClusterVersion::kServersAfter030 ? kVersion4Mark : 0);
    encoded_version = (uint64_t{GetRootGroupCount()} << 32) |
                      static_cast<uint32_t>(std::min(version, ClusterVersion::kUpgradedClients));
  }
  // The bytes per second that one node may pull; 0 leaves the rate to the node's pacing.
  uint64_t GetRecoveryLimit() const { return std::min(encoded_recovery_limit - GetVersionMark(), kMaxRecoveryLimit); }
  void SetRecoveryLimit(uint64_t bytes_per_s) {
    encoded_recovery_limit = GetVersionMark() | std::min(bytes_per_s, kMaxRecoveryLimit);
  }
  // The number of groups before the first split, or 0 if there has been none.
  uint32_t GetRootGroupCount() const { return encoded_version >> 32; }
  void SetRootGroupCount(uint32_t count) { encoded_version = (uint64_t{count} << 32) | (encoded_version & UINT32_MAX); }

  bool operator==(const ClusterSettings&) const = default;

 private:
  uint64_t GetVersionMark() const { return GetVersion() == ClusterVersion::kServersAfter030 ? kVersion4Mark : 0; }
};

struct NodeChange {
  NodeId node = 0;
  NodeRecord record;
};

// Turns the map of `base_epoch` into that of `epoch`. With `base_epoch` 0 it is a snapshot and replaces any older map.
struct MapDelta {
  Epoch base_epoch = 0;
  Epoch epoch = 0;
  uint64_t commit_unix_us = 0;  // When the commit of `epoch` returned, by the monitor's clock; 0 if unknown.
  std::optional<ClusterSettings> settings;
  std::vector<NodeChange> nodes;
  // Rows for the descendants of a group retire it. A snapshot's are in ascending order of IDs.
  std::vector<RowChange> rows;
};

struct ClusterMap {
  Epoch epoch = 0;
  ClusterSettings settings;
  std::vector<NodeRecord> nodes;
  LeafTable groups;  // Empty until the monitor has placed the groups.

  // Whether the cluster version is at least `version`. A certified history never lowers it.
  bool HasVersion(ClusterVersion version) const { return settings.GetVersion() >= version; }

  // Returns an unused record for an unknown `node`.
  const NodeRecord& GetNode(NodeId node) const;
  Member GetMember(NodeId node) const { return {node, GetNode(node).generation}; }
  // Whether `member` is the current store of its node, up or not.
  bool IsCurrent(Member member) const { return GetMember(member.node) == member; }
  // Whether `member` is the current store of a node that is up.
  bool IsLive(Member member) const {
    const NodeRecord& record = GetNode(member.node);
    return record.up && record.generation == member.generation;
  }

  // Whether the current store of `node` is a voter of `row`.
  bool IsVoter(const GroupRow& row, NodeId node) const { return Contains(row.voters, GetMember(node)); }
  size_t CountLiveVoters(const GroupRow& row) const;
  bool AreTargetsLiveVoters(const GroupRow& row) const;

  // Whether the stores of a blocking set of `row`'s voters still exist, up or not. If not, only rule X restarts it.
  bool CanEverPeer(const GroupRow& row) const;

  // Whether the store from which rule X restarted `row` is gone while it is still a voter. The other voter may then
  // never have received the history.
  bool HasLostLineageSource(const GroupRow& row) const;

  // These require that `groups` is not empty.
  GroupId GetGroupOfHash(uint64_t hash) const { return groups.GetLeafOfHash(hash); }
  // Uses GetKeyHash from cluster version 3, and HashKey before.
  GroupId GetGroupOfKey(std::string_view key) const;

  // Applies `delta` and returns true, unless it is not newer, does not follow `epoch` or fails IsValidDelta.
  bool ApplyDelta(const MapDelta& delta);
  // The same for a snapshot whose rows are in `snapshot_groups`, and IsValidSnapshot. It ignores `snapshot.rows`.
  bool ApplySnapshot(const MapDelta& snapshot, LeafTable snapshot_groups);
  MapDelta MakeSnapshot() const;
  // Without the rows.
  MapDelta MakeSnapshotHeader() const;
  // Replaces `group` by its children, as a split in `epoch` does.
  void SplitGroup(GroupId group);

  bool operator==(const ClusterMap&) const = default;
};

// Returns `group` if it exists now, and otherwise kNotFound with the groups that have replaced it, if any.
Result<GroupId> FindLeaf(const ClusterMap& map, uint64_t group);

// Rule Y1: returns the rows of the two groups that replace `group` from `epoch`.
std::array<RowChange, 2> MakeChildRows(GroupTree tree, GroupId group, GroupRow row, Epoch epoch);

// Returns the groups of `map` that `delta` retires, in ascending order. Requires: `delta` is not applied yet.
std::vector<GroupId> ListRetiredGroups(const ClusterMap& map, const MapDelta& delta);

}  // namespace kaskade
