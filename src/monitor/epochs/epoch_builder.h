#pragma once

#include <deque>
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

  size_t GetGroupCount() const { return edited_rows_.size(); }
  bool IsRowEdited(GroupId group) const { return edited_rows_[group] != nullptr; }
  const GroupRow& GetRow(GroupId group) const {
    return IsRowEdited(group) ? *edited_rows_[group] : base_.map.groups[group];
  }
  // Raises the row's version. A `group` equal to GetGroupCount adds a row.
  GroupRow& EditRow(GroupId group);
  void StartTerm(GroupId group, Member primary);

  void SetWitnesses(WitnessSet witnesses) { witnesses_ = std::move(witnesses); }

  bool HasChanges() const;
  EpochRecord MakeRecord() const;

 private:
  const MonitorState& base_;
  ClusterMap next_;  // Without groups.
  std::vector<NodeLedger> ledgers_;
  WitnessSet witnesses_;
  std::deque<GroupRow> row_storage_;
  std::vector<GroupRow*> edited_rows_;
};

}  // namespace kaskade
