#pragma once

#include <boost/unordered_map.hpp>
#include <set>
#include <vector>

#include "map/ballot.h"
#include "monitor/state.h"

namespace kaskade {

// The changes of the next epoch, on top of a committed state that must not change meanwhile. References to nodes and
// ledgers are valid until AddNode; references to rows stay valid, but miss later edits unless they came from EditRow.
class EpochBuilder {
 public:
  // Requires: `epoch` is above that of `base`.
  EpochBuilder(const MonitorState& base, Epoch epoch);
  explicit EpochBuilder(const MonitorState& base) : EpochBuilder(base, GetFollowingEpoch(base.map.epoch)) {}

  Epoch GetEpoch() const { return next_.epoch; }
  const MonitorState& GetBase() const { return base_; }
  ClusterSettings& GetSettings() { return next_.settings; }
  const ClusterSettings& GetSettings() const { return next_.settings; }

  const std::vector<NodeRecord>& GetNodes() const { return next_.nodes; }
  const NodeRecord& GetNode(NodeId node) const { return next_.GetNode(node); }
  Member GetMember(NodeId node) const { return next_.GetMember(node); }
  bool IsLive(Member member) const { return next_.IsLive(member); }
  bool IsCurrent(Member member) const { return next_.IsCurrent(member); }
  bool IsVoter(const GroupRow& row, NodeId node) const { return next_.IsVoter(row, node); }
  bool AreTargetsLiveVoters(const GroupRow& row) const { return next_.AreTargetsLiveVoters(row); }
  bool CanEverPeer(const GroupRow& row) const { return next_.CanEverPeer(row); }
  bool HasLostLineageSource(const GroupRow& row) const { return next_.HasLostLineageSource(row); }
  size_t CountLiveVoters(const GroupRow& row) const { return next_.CountLiveVoters(row); }
  const NodeLedger& GetLedger(NodeId node) const { return ledgers_.at(node); }

  // Extends the node table so that it has `node`.
  void AddNode(NodeId node);
  NodeRecord& EditNode(NodeId node) { return next_.nodes.at(node); }
  NodeLedger& EditLedger(NodeId node) { return ledgers_.at(node); }

  // In ascending order. It has the groups that this epoch splits, and not their children.
  const std::vector<GroupId>& GetGroupIds() const {
    return added_roots_.empty() ? base_.map.groups.GetIds() : added_roots_;
  }
  size_t GetGroupCount() const { return GetGroupIds().size(); }
  bool IsRowEdited(GroupId group) const { return edited_rows_.contains(group); }
  const GroupRow& GetRow(GroupId group) const {
    const auto edited = edited_rows_.find(group);
    return edited != edited_rows_.end() ? edited->second : base_.map.groups[group];
  }
  // Raises the row's version.
  GroupRow& EditRow(GroupId group);
  // Adds a group with an empty row. Requires: the base has no groups.
  GroupId AddRootGroup();
  // Rule Y1: both children get the row that `group` has when the record is made. Requires: cluster version 3.
  void SplitGroup(GroupId group);
  bool IsSplit(GroupId group) const { return split_groups_.contains(group); }
  void StartTerm(GroupId group, Member primary);

  void SetWitnesses(WitnessSet witnesses) { witnesses_ = std::move(witnesses); }
  // Replaces MonitorState::releases. Requires: cluster version 4, and this epoch edits a row.
  void SetReleases(std::vector<ReleasedLineage> releases) { releases_ = std::move(releases); }

  bool HasChanges() const;
  EpochRecord MakeRecord() const;

 private:
  const MonitorState& base_;
  ClusterMap next_;  // Without groups.
  std::vector<NodeLedger> ledgers_;
  WitnessSet witnesses_;
  std::vector<ReleasedLineage> releases_;
  boost::unordered_map<GroupId, GroupRow> edited_rows_;
  std::vector<GroupId> added_roots_;
  std::set<GroupId> split_groups_;
};

}  // namespace kaskade
