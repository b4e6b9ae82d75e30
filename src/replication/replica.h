#pragma once

#include <map>
#include <memory>
#include <utility>

#include "map/quorum.h"
#include "objects/uploads/blob_leases.h"
#include "replication/catch_up/log_only.h"
#include "replication/log/log.h"
#include "replication/node_context.h"

namespace kaskade {

// The state of this node's member of one group, which outlives terms. The roles of each term operate on it. Each change
// checks its preconditions, in release builds too.
class Replica {
 public:
  Replica(NodeContext& node_context, StoredGroup stored, GroupRow row);
  // Rule Y4: the descendant `child` of `parent`, as after a change of term to `row`.
  Replica(const Replica& parent, GroupId child, GroupRow row);

  TimePoint now() const { return context.clock.now; }
  const GroupOptions& options() const { return context.options; }

  // The newest known, from the map or from a message.
  const GroupRow& row() const { return row_; }
  // Rule V: the mark of the row's version, or empty.
  const VoterSet& pending_voters() const { return pending_voters_; }
  // The newest index that counted as durable here, and the term in which it did.
  LogPosition acknowledged() const { return acknowledged_; }
  // Rule T: the highest ballot that it has offered, or that its log held at the boot.
  Term promised_term() const { return promised_term_; }
  // Rule P: the highest term below the row's that it has known or promised, or 0 if it cannot tell or must not say.
  Term previous_term() const { return previous_term_; }

  bool IsVoter() const { return Contains(row_.voters, context.self); }
  bool IsVoterOrTarget() const { return IsVoter() || Contains(row_.targets, context.self.node); }
  // Rule B: a restarted primary never resumes its term. Only the winner of a ballot starts that ballot's term.
  bool IsAppointed() const {
    return row_.primary == context.self && IsTermSinceBoot(row_.term, context.incarnation) && GetBallot(row_.term) == 0;
  }
  // Rule T: it then takes no part in the row's term, except for pair reads.
  bool HasOpenPromise() const { return promised_term_ > row_.term; }
  // Whether the log belongs to the group's history. If not, it counts for nothing until a full catch-up.
  bool HasHistory() const { return log.lineage() == row_.lineage; }
  bool IsLogOnly() const { return log_only != nullptr; }
  // Whether it is log-only, or would be again after a power loss.
  bool IsLogOnlyOnDisk() const { return IsLogOnly() || context.store.GetDurableSequence() < backfill_sequence; }
  // Returns the index through which this copy may lack records.
  LogIndex GetLogOnlyIndex() const { return log_only ? log_only->start.index : 0; }
  // Rule O: whether its disk is known to hold every committed entry that it has acknowledged.
  bool IsTrusted() const { return context.disk_trust.IsTrusted(group); }
  // Rule O: whether it has caught up durably with any primary since the boot.
  bool HasCaughtUp() const { return has_caught_up_; }
  // Rule O: whether the row's term started after the boot, so that no earlier incarnation has taken part in it.
  bool IsTermAfterBoot() const {
    return IsTermSinceBoot(row_.term, context.incarnation) || (admitted_term_ != 0 && admitted_term_ < row_.term);
  }
  // See RequireSync.
  bool IsRequiredSyncComplete() const { return context.store.GetDurableSequence() >= required_sequence_; }
  // Whether a sync that this member or its log has requested is in progress.
  bool IsAwaitingSync() const;
  // Whether this is a new copy in place of a node that is down, and its disk needs the remaining space for puts. It
  // then pulls only the payloads that an acknowledgement waits for.
  bool HasReachedFillLimit() const;
  bool HasSerialStep(SerialStep step) const { return (context.map.settings.serial_steps & step) != 0; }
  // Whether the map shows that the node of `member` has left that store. It may be a disk that is not mounted.
  bool IsReplaced(Member member) const { return context.map.GetNode(member.node).generation > member.generation; }
  // Rule O: false only once an operator has given up the store of `voter`.
  bool MayReturn(Member voter) const {
    if (KASKADE_PLANTED_BUG("empty_disk_ends_wait")) return !IsReplaced(voter);
    return voter.generation != kLostGeneration;
  }
  Incarnation GetIncarnation(Member member) const { return context.map.GetNode(member.node).incarnation; }
  // Whether the map has the `incarnation` of `node`. A map that etcd has lost may be past its epoch and lack it.
  bool KnowsBoot(NodeId node, Incarnation incarnation) const {
    if (KASKADE_PLANTED_BUG("admit_by_lost_epoch")) return context.map.epoch >= incarnation.value();
    return context.map.GetNode(node).incarnation >= incarnation;
  }
  // Whether `member` is up, and has not restarted since `incarnation`.
  bool IsRunning(Member member, Incarnation incarnation) const {
    return context.map.IsLive(member) && GetIncarnation(member) <= incarnation;
  }

  // Returns the nodes of the live `voters` other than this member.
  TargetSet ListOtherLiveNodes(const VoterSet& voters) const;

  // Counts a repair that is not yet durable, an unchecked file or a pending backfill as missing, because past members
  // delete their copies and operators stop other holders once this is 0.
  uint64_t GetMissingCount() const;

  // Both drop the pending mark. The first requires AddsToRow(row(), row).
  void MergeRow(const GroupRow& row);
  // Rule T. Requires: this member owns the ballot of `term`, which is above its term and its promise.
  void WinBallot(Term term);
  // Rule T. Requires: this member is a voter, and `term` is a ballot above its term and its promise.
  void PromiseBallot(Term term);
  // Rule V. Requires: it holds no mark.
  void MarkPendingVoters(const VoterSet& voters);
  // Rule O: records that the primary has admitted this incarnation to the row's term.
  void MarkAdmitted();
  void MarkCaughtUp();
  // Records that `index` counts as durable in the row's term. Requires: it is, and no promise is open.
  void SetAcknowledgedIndex(LogIndex index);
  // Call when the log is replaced by one of another history.
  void ClearAcknowledgement() { acknowledged_ = {}; }
  // Keeps the member from peering and acknowledging until all that the store holds now is durable.
  void RequireSync() { required_sequence_ = context.store.RequestSync(); }

  // Rule O: takes from `entries` the payloads that were damaged here, and requires their sync.
  void RepairTail(std::span<const LogEntry> entries);
  // Takes `record` out of the missing set. See Store::RepairPayload.
  void RepairPayload(const ObjectRecord& record, const Bytes& payload);
  void CountUnsyncedRepair() { has_unsynced_repairs_ = true; }
  // Returns the sequence at which all repaired payloads are durable.
  Sequence SyncRepairs();
  // Calls SyncRepairs once the missing set is empty.
  void SyncRepairsIfComplete() {
    if (has_unsynced_repairs_ && context.store.GetMissingCount(group) == 0) SyncRepairs();
  }

  GroupHeader MakeHeader(Incarnation receiver_incarnation, bool with_row = false) const {
    GroupHeader header{group, row_.term, row_.version, context.self, context.incarnation, receiver_incarnation};
    if (with_row) header.row = row_;
    return header;
  }

  ReplyHeader MakeReplyHeader(const RequestHeader& request, ReplyCode code = ReplyCode::kOk) const {
    if (code != ReplyCode::kOk) ++context.counters.refused_requests;
    if (code == ReplyCode::kNotServing && context.map.groups.IsRetired(group))
      return {request.tag, ReplyCode::kSplit, context.map.epoch};
    return kaskade::MakeReplyHeader(request, code, row_, context.map.epoch);
  }

  void Send(Member member, Message message) const { context.host.SendToNode(member.node, std::move(message)); }

  NodeContext& context;
  const GroupId group;
  GroupLog log;
  BlobLeases blob_leases{context, group};
  // These two stand for the transfers without a lease: short ones, and those of earlier releases.
  TimePoint download_time = TimePoint::min();  // Of the latest request of a client for a blob.
  TimePoint upload_time = TimePoint::min();    // Of the latest request for a blob that no write has used yet.
  bool may_have_copied_records = true;         // Rule C: past the commit index. See FindCopiedRecord.
  uint64_t time_floor_tag = 0;                 // Rule M: the highest tag of a TimeFloorNotice that was stored.
  std::unique_ptr<LogOnlyState> log_only;      // Null unless the copy is log-only.
  Sequence backfill_sequence = 0;              // Covers the completion of its backfill.
  bool has_joined_since_boot = false;          // See JoinLog.
  bool has_been_complete = false;         // Since the start of the process, it has been a voter that lacked no payload.
  LogIndex payload_floor = 0;             // See SetPayloadFloor.
  Epoch confirmed_epoch = 0;              // Rule T: the highest that an EpochReply has named.
  Term waived_term = 0;                   // Its primary has waived all of those confirmations.
  std::optional<Epoch> diverged_lineage;  // Set by MarkDiverged.
  // Rule C: how far other whole voters have durably applied this lineage, as earlier terms have shown.
  std::map<Member, LogIndex> durable_commit_indexes;
  // Rule C: the nodes that the row omits and that still hold a copy, with the time at which that knowledge expires.
  std::map<NodeId, TimePoint> former_holders;

 private:
  void SetRow(GroupRow row);
  Term ComputePreviousTerm(Term old_term) const;

  GroupRow row_;
  VoterSet pending_voters_;
  LogPosition acknowledged_;
  bool has_caught_up_ = false;
  Term admitted_term_;  // The term to which this incarnation was admitted, or 0.
  Term promised_term_;
  Term superseded_promise_;  // The `promised_term_` before the latest offer. That ballot may have been won too.
  Term previous_term_;
  Sequence required_sequence_ = 0;
  bool has_unsynced_repairs_ = false;
  Sequence repair_sequence_ = 0;  // Covers the repairs that are not counted as unsynced.
};

}  // namespace kaskade
