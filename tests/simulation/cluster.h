#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/etcd.h"
#include "simulation/fabric.h"
#include "simulation/map_history.h"
#include "simulation/monitor_process.h"
#include "simulation/node_process.h"

namespace kaskade::simulation {

// The processes of a run, and the damage that has been done to them.
struct Cluster {
  explicit Cluster(Environment& run_environment);

  const ClusterMap& GetMap() const { return history.GetState().map; }
  // Returns the group that stands for the leaf `group` in `image`: that, or an ancestor that it has yet to fork.
  GroupId FindStoredId(const MemoryImage& image, GroupId group) const;
  const MemoryGroup* FindCopy(const MemoryImage& image, GroupId group) const {
    return image.FindGroup(FindStoredId(image, group));
  }
  // Returns a random leaf whose range overlaps that of `group`.
  GroupId DrawLeaf(GroupId group) const;
  // Returns what `member` holds durably of `group`, or held when it was destroyed. Returns null if it holds nothing.
  const MemoryGroup* FindDurableGroup(Member member, GroupId group) const;
  // Returns what `member` held of `group` as `rolled_back_disk` or `salvaged_disk`, or null.
  const MemoryGroup* FindRolledBackGroup(Member member, GroupId group) const {
    if (salvaged_disk && salvaged_disk->first == member) return FindCopy(salvaged_disk->second, group);
    return rolled_back_disk && rolled_back_disk->first == member ? FindCopy(rolled_back_disk->second, group) : nullptr;
  }
  bool IsKeyInLostGroup(const std::string& key) const { return lost_groups.contains(GetMap().GetGroupOfKey(key)); }
  bool MayLoseWrites(const std::string& key) const {
    return IsKeyInLostGroup(key) && !intact_released_groups.contains(GetMap().GetGroupOfKey(key));
  }
  bool HasUntrustedStart() const { return std::ranges::any_of(nodes, &NodeProcess::HasBeenUntrusted); }
  bool MayBeUnreadable(const std::string& key) const {
    return destroyed_payloads.contains(key) || (damaged_sole_copies.contains(key) && HasUntrustedStart());
  }
  bool IsIntact(Member member) const {
    return GetMap().GetMember(member.node) == member && !destroyed_disks.contains(member);
  }
  // Returns a durable sequence of the store of `node` that every monitor knows, or will load from etcd.
  Sequence GetSavedSequence(NodeId node) const;
  // Whether over f witnesses of the newest epoch or of its base have lost state, if `lost_node` counts as one.
  bool HasExcessWitnessLoss(NodeId lost_node = kNoNode) const;
  // Whether the fault model lets `node` lose its witness file now.
  bool CanLoseWitnessFile(NodeId node) const;
  // Delivers `request` to every monitor.
  void SendCommand(const AdminRequest& request);

  Environment& environment;
  Fabric fabric;
  Etcd etcd;
  MapHistory history;
  std::deque<NodeProcess> nodes;
  std::deque<MonitorProcess> monitors;

  std::map<Member, MemoryImage> destroyed_disks;
  // What one member held before a rollback that the monitors may miss. No disk is damaged after it.
  std::optional<std::pair<Member, MemoryImage>> rolled_back_disk;
  bool has_lost_term_ends = false;  // By damage. That store can prove no older cursor of a feed.
  // The store that was salvaged beside that one, as it was then. Its rebuild drops the entries that are not yet
  // applied.
  std::optional<std::pair<Member, MemoryImage>> salvaged_disk;
  // The groups in this and the following members are leaves of the map. Children inherit their parent's entries.
  std::multiset<std::pair<GroupId, LogIndex>> corrupted_versions;
  // By key, the puts that may have lost every copy of their payload before they were committed.
  std::map<std::string, std::set<LogPosition>> destroyed_payloads;
  // By key, the uncommitted puts whose only copy on a voter was damaged. Peering keeps one without its payload if a
  // voter is untrusted, since that voter may have held a second copy.
  std::map<std::string, std::set<LogPosition>> damaged_sole_copies;
  // Groups that lost more copies than the fault model allows, so that acknowledged writes may be gone.
  std::set<GroupId> lost_groups;
  // Those of them that an operator released while all disks were intact. Their histories must stay linearizable.
  std::set<GroupId> intact_released_groups;
  // Groups to which a fault has given two targets in one rack.
  std::set<GroupId> misplaced_groups;
  NodeId late_node = kNoNode;  // Once a SiteRestore has forked the map, the node that it has left unchanged.
};

// Whether `group`, which may be null, has the log entry at `position` in its tail or has applied it.
bool HoldsEntry(const MemoryGroup* group, LogPosition position);

// Returns the index through which the copy of `group` says that it may lack records. A rebuild must lack none.
LogIndex FindLogOnlyIndex(const MemoryImage& image, GroupId group);

// Whether `group`, which may be null, has an undamaged payload for the put `record`.
bool HoldsPayload(const MemoryGroup* group, const ObjectRecord& record);

}  // namespace kaskade::simulation
