#pragma once

// Messages that nodes send to monitors about groups, and what a node tells an operator.

#include <optional>
#include <string>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// A primary's compare-and-swap on its row (rule V). There is no reply: the outcome is a newer row version. The monitor
// ignores a request whose `row_version` is not current, and otherwise raises the version, even if it refuses or nothing
// else changes. It never changes the term because of a request.
struct RowChangeRequest {
  GroupId group = 0;
  RowVersion row_version = 0;
  VoterSet voters;                  // Empty keeps the voters. Removed voters move to `past_members`.
  bool clear_past_members = false;  // All targets are voters, and none lacks a payload.
};

struct RowChangeBatch {
  std::vector<RowChangeRequest> requests;
};

enum class GroupState : uint8_t {
  kPeering,   // The primary waits for reports, or for the commit of its first entry.
  kDegraded,  // It serves, but is not clean.
  kClean,     // The voters are the 3 targets, all live and current, without missing payloads or past members.
  kStalled,   // It has peered, but its entries have stopped committing.
};

// A primary's view of its group under the row `row_version`.
struct GroupHealth {
  GroupId group = 0;
  RowVersion row_version = 0;
  GroupState state = GroupState::kPeering;
  uint64_t missing_count = 0;  // Payloads that live members lack, summed.
  TargetSet current_voters;    // Live voters that follow the log closely, and so can become primary at once.
  TargetSet complete_members;  // Those of `current_voters` that keep up durably, and lack no payload.

  bool operator==(const GroupHealth&) const = default;
};

// Rule O: the down voters that a group waits for, only because another voter cannot prove its disk intact.
struct AwaitedNodes {
  GroupId group = 0;
  RowVersion row_version = 0;
  TargetSet nodes;

  bool operator==(const AwaitedNodes&) const = default;
};

// Precedes each NodeStatus while the node leads such groups, and once more. It replaces the sender's previous report.
struct WaitReport {
  Epoch map_epoch = 0;
  std::vector<AwaitedNodes> groups;
};

// Precedes a NodeStatus whose complete copies may lack the commits of the last `lag_us`.
struct CopyLagReport {
  uint32_t lag_us = 0;
};

// The size of one copy of a group, as its primary last counted it.
struct GroupUsage {
  GroupId group = 0;
  uint64_t bytes = 0;  // Of payloads and records, without garbage.
  uint64_t object_count = 0;
  Extension<uint64_t> tombstone_bytes;     // From cluster version 4: what a copy frees once its disk is short of space.
  uint64_t largest_hash_object_count = 0;  // The most objects with one key hash, which no split separates.
  Extension<uint64_t> fork_bytes;          // From cluster version 4: the group-local records, which a fork copies.

  bool operator==(const GroupUsage&) const = default;
};

// Precedes each BootRequest, and is then repeated every few seconds.
struct StorageReport {
  uint64_t boot_nonce = 0;  // As in the BootRequest.
  std::string host;
  uint64_t capacity_bytes = 0;
  std::vector<GroupUsage> groups;     // Those that it leads and has counted, from cluster version 3.
  Extension<uint64_t> garbage_bytes;  // From cluster version 4: the part of the used bytes that it can free by itself.
};

// The gauge of an InspectReply that counts the requested groups that wait for a sync.
inline constexpr const char* kUnsyncedGroupsGauge = "unsynced_groups";
// Occurs once for each requested group that lacks the payload of an uncommitted entry. Its value is the group.
inline constexpr const char* kDamagedTailGauge = "group_with_damaged_tail";

struct Counter {
  std::string name;
  uint64_t value = 0;
};

// One member's state of a group.
struct GroupInspection {
  GroupId group = 0;
  Member member;
  RowVersion row_version = 0;
  Epoch lineage = 0;
  LogPosition last;
  LogIndex commit_index = 0;
  uint64_t missing_count = 0;
  std::vector<std::string> missing_keys;  // The first few.
  // Its role, and on whom it waits.
  std::string description;
};

// Needs the admin key.
struct InspectRequest {
  uint64_t tag = 0;
  std::vector<GroupId> groups;
};

// Rule X: like `inspection`, but each of its groups that has no entry of its term first promises to accept nothing more
// under its row.
struct FenceRequest {
  InspectRequest inspection;
};

// From cluster version 4, for `ok-to-stop`: the node syncs a write, and probes `peers`. It answers at once with the
// results so far, and the caller repeats the request.
struct PairCheckRequest {
  uint64_t tag = 0;
  uint64_t check_id = 0;  // Random, and equal in the repetitions.
  std::vector<NodeId> peers;
};

struct PairCheckReply {
  uint64_t tag = 0;
  bool is_synced = false;
  std::vector<NodeId> silent_peers;
};

struct InspectReply {
  uint64_t tag = 0;
  // The node's totals since boot; among them "recovery_bytes", the size of the catch-up and recovery messages that it
  // sent or received as the recovering side, and "recovered_payload_bytes".
  std::vector<Counter> counters;
  std::vector<Counter> gauges;          // Current values; among them "missing_payloads".
  std::vector<GroupInspection> groups;  // Those of the requested groups that the node stores.

  // A node that has not loaded its groups yet sends only `tag`, which says nothing about the groups on its disk. To a
  // monitor it sends `groups` too, without their members and rows.
  bool IsRefusal() const { return counters.empty(); }
};

}  // namespace kaskade
