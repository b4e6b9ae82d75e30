#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/committed_log.h"
#include "simulation/last_copy_check.h"

namespace kaskade::simulation {

// Watches every store, message and epoch, and throws a Failure as soon as one of the design's invariants is broken.
class Invariants final : public StoreObserver {
 public:
  explicit Invariants(Cluster& cluster);

  // Of a leaf of the map. It stops growing once the group is lost.
  const CommittedLog& GetLog(GroupId group) const { return logs_[group]; }
  bool HasInheritedVote(Member voter) const { return inheriting_voters_.contains(voter); }
  // Notes that somebody was told that the entry at `position` is committed. It must be on 2 voters now, and
  // CheckClaims verifies that it stayed.
  void ClaimCommitted(GroupId group, LogPosition position, const char* claimant);
  // Requires: every entry that will ever be committed has been applied.
  void CheckClaims() const;

  // In these, `group` may be retired. What its member does then holds for each of its leaves.
  void HandleApply(NodeId node, GroupId group, Epoch lineage, const LogEntry& entry) override;
  void HandleInstallRecord(NodeId node, GroupId group, const ObjectRecord& record) override;
  void HandleInstallSnapshot(NodeId node, GroupId group, const GroupSnapshot& snapshot) override;
  void HandlePurge(NodeId node, GroupId group, LogIndex purge_horizon) override;
  void HandleDrop(NodeId node, GroupId group, const ObjectRecord& record) override {
    last_copies_.HandleDrop(node, group, record);
  }
  void HandleEventEnd() override;
  void HandleDurableChange(NodeId node) override;

 private:
  struct Claim {
    GroupId group = 0;
    LogPosition position;
    const char* claimant = nullptr;
  };

  struct AppliedEntry {
    NodeId node = kNoNode;
    GroupId group = 0;
    Epoch lineage = 0;
    ObjectRecord record;
  };

  void ApplyToLeaf(NodeId node, GroupId group, Epoch lineage, const LogEntry& entry);
  void HandleMessage(PeerId sender, PeerId receiver, const Message& message);
  void HandleWriteReply(const NodeProcess& primary, PeerId client, const WriteReply& reply);
  // Rule E2: the witness file of `node` durably holds the promise of `reply`, or a later base.
  void CheckPromise(const NodeProcess& node, const WitnessReply& reply) const;
  void HandleEpoch(const ClusterMap& previous, const MapDelta& delta);
  // Checks that no rack holds two voters or two targets of a row in `delta`, while the cluster has had 3 racks.
  void CheckRacks(const MapDelta& delta);
  // Rules C and G: a copy that takes the position of `snapshot` has every record that is not replaced after it.
  // The node stores the leaf `group` under `stored_id`.
  void CheckCopiedRecords(NodeId node, GroupId group, GroupId stored_id, const GroupSnapshot& snapshot) const;
  void RecordInheritingVoters(const ClusterMap& previous, const RowChange& change);
  void CheckEntryCopies(GroupId group, LogPosition position) const;
  size_t CountCorruptedCopies(GroupId group, const ObjectRecord& record) const;
  void CheckPayloadCopies(GroupId group, const ObjectRecord& record) const;
  // Checks the payload of a put, and otherwise the entry. A destroyed disk counts only if `primary` has just received a
  // reply from it.
  void CheckAcknowledgedCopies(const NodeProcess& primary, GroupId group, const ObjectRecord& record) const;
  // Like CheckPayloadCopies, but a destroyed payload may commit as long as it is not acknowledged.
  void CheckCommittedPayload(GroupId group, const ObjectRecord& record) const;
  // Rule C: a copy whose backfill is complete has the newest record of each key, or may have purged its tombstone.
  void CheckBackfilledCopy(NodeId node, GroupId group) const;
  void CheckAllPayloadsPeriodically();
  bool IsLost(GroupId group) const { return cluster_.lost_groups.contains(group); }
  const LeafTable& GetRows() const { return cluster_.GetMap().groups; }

  Cluster& cluster_;
  mutable std::map<GroupId, CommittedLog> logs_;                                      // An absent one is empty.
  std::map<std::tuple<GroupId, Epoch, LogIndex>, ObjectRecord> restarted_histories_;  // By group, lineage and index.
  std::vector<AppliedEntry> unchecked_entries_;  // Applied to lost groups in the current event.
  std::optional<std::tuple<NodeId, GroupId, LogPosition>> saved_log_only_start_;  // Only during its event.
  std::map<RequestId, WriteRequest> requests_;
  std::map<std::pair<PeerId, uint64_t>, RequestId> requests_by_tag_;
  std::map<std::pair<PeerId, uint64_t>, RequestId> relayed_requests_;   // By client and tag.
  std::set<std::pair<RequestId, LogPosition>> relay_acknowledgements_;  // Sent by primaries to relaying nodes.
  std::vector<Claim> claims_;
  LastCopyCheck last_copies_{cluster_};
  // Rule O: the renewed stores that have become voters in place of their earlier generation, whose entries they count
  // for.
  std::set<Member> inheriting_voters_;
  bool has_lacked_racks_ = false;
};

}  // namespace kaskade::simulation
