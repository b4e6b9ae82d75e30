#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "replication/log/durability_tracker.h"
#include "replication/log/stall_mark.h"
#include "replication/replica.h"

namespace kaskade {

// What a primary knows about one other member.
struct Progress {
  Member member;
  Incarnation incarnation = 0;
  bool live = false;
  bool has_resumed = false;  // It is a voter that the map has down, but it has answered while no monitor does.
  bool probing = false;      // `next_index` is a guess, so no entries are sent until the member confirms it.
  bool send_now = false;
  bool is_disconnected = false;  // Since its latest reply.
  bool has_replied = false;      // To this primary, in any incarnation. Until then `log_only_index` is unknown.
  LogIndex next_index = 0;
  LogIndex admission_index = 0;  // Rule O: from the Admission of this incarnation, or 0.

  // From its replies.
  LogIndex durable_index = 0;
  LogIndex received_index = 0;  // The end of its log, durable or not, if that matches.
  LogIndex commit_index = 0;
  LogIndex durable_commit_index = 0;
  RowVersion row_version = 0;
  RowVersion marked_row_version = 0;
  Term previous_term = 0;
  uint64_t confirmation = 0;
  uint64_t missing_count = 0;
  LogIndex log_only_index = 0;  // Unless 0, it may lack the records through an index that is at most this one.
  SpaceState space = SpaceState::kNormal;
  TimePoint reply_time = TimePoint::min();  // Of the latest, unless the connection has failed since.

  // Until `rewind_deadline`, a rejection from a log that ends at or before `rewind_index` is of an earlier append.
  LogIndex rewind_index = 0;
  TimePoint rewind_deadline = TimePoint::min();

  // From the latest append to it.
  LogIndex sent_commit_index = 0;
  LogIndex sent_retention_index = 0;
  uint64_t sent_confirmation = 0;
  TimePoint send_time;

  TimePoint overdue_since = kNever;  // Since when a reply is expected and none has shown progress.
  TimePoint stuck_since = kNever;    // Since when it is catching up on an exhausted disk, without advancing.
  TimePoint suspicion_time;          // When the failure detector was last told.
  DurabilityTracker durability;
};

// Rule W: sends a primary's log to the other voters and to learners, and commits what 2 voters hold durably.
class Replicator {
 public:
  // Appends the term's no-op, at `first_index()`. Requires: peering is complete, with `reports`.
  Replicator(Replica& replica, const std::vector<Report>& reports);

  // Gives `entry` the next position, which it returns. Poll sends it.
  LogPosition Append(LogEntry entry);
  // Returns the position that the next Append will give its entry, which side records must have already.
  LogPosition PrepareAppend(bool has_payload);
  // Appends a no-op, sends it at once, and tracks that every member applies it.
  LogIndex AppendBarrier();
  // Makes members count as current only once they have applied `index`, and so have reported its payload if missing.
  void RequireApplied(LogIndex index) { required_commit_index_ = index; }
  // Returns a number that GetConfirmation reaches once a commit quorum has confirmed the term after this call.
  uint64_t RequestConfirmation();

  void HandleReply(const AppendReply& reply);
  void HandleReport(const Report& report);
  // Answers the AdmissionRequest with the header `request`.
  void AdmitMember(const GroupHeader& request);
  void HandleDisconnect(NodeId node);
  // Call at the end of the term. Updates Replica::durable_commit_indexes if a log-only copy may need them.
  void SaveDurableCommitIndexes() const;
  // Keeps the current entries from committing under the new voters until a disk holds the epoch of the swap, which
  // shows the monitors if etcd loses that epoch.
  void HandleVoterSwap();
  // Call after the row, the pending voters or a member's node record changed.
  void UpdateMembers();
  // Repeats questions whose answers may have been lost, and advances the purge horizon.
  void Sweep();
  void AdvanceCommitIndex();
  // Call after AdvanceCommitIndex, and before the predicates below.
  TimePoint PollDurability();
  TimePoint Poll();

  uint64_t GetConfirmation() const;
  // Returns the index through which a commit waits only for syncs. It is an estimate, on which no safety depends.
  LogIndex GetReceivedIndex() const;
  LogIndex first_index() const { return first_index_; }
  // Rule R: whether no client can have seen an uncommitted entry of `key`. Requires: there is one.
  bool AreWritesHidden(std::string_view key) const;
  bool IsFirstEntryCommitted() const { return replica_.log.commit_index() >= first_index_; }
  std::span<const Progress> members() const { return {members_.data(), members_.size()}; }
  const Progress* FindProgress(Member member) const;
  // Whether `member` is this one, or is sent appends.
  bool IsLive(Member member) const;
  // Rule C: returns the index that `voter` is known to have durably applied as a whole copy.
  LogIndex GetWholeCommitIndex(const Progress& voter) const;
  // Whether the member may never catch up, unless the tombstones that it lacks are purged, or it skips records.
  bool IsStuck(const Progress& progress) const {
    return progress.stuck_since <= replica_.now() - replica_.options().full_voter_timeout;
  }
  bool IsLiveVoter(const Progress& progress) const {
    return progress.live && Contains(replica_.row().voters, progress.member);
  }
  // Whether the member is live and streams the log without lagging far behind.
  bool IsFollowing(const Progress& progress) const;
  // Whether it also holds all that RequireApplied and barriers have named.
  bool IsCurrent(const Progress& progress) const;
  // A complete copy keeps up durably with the commit index, and lacks no payload.
  bool HasCompleteCopy(const Progress& progress) const {
    return IsCurrent(progress) && progress.missing_count == 0 && progress.log_only_index == 0;
  }
  bool IsOwnCopyComplete() const;
  // Returns the time before which all commits are durable on every complete copy, or kNever if none lags.
  TimePoint GetCoveredTime() const;
  // Whether the connection to `member` has failed, or a reply is overdue by `suspicion_delay`. Poll returns that time.
  bool IsOverdue(Member member) const;

 private:
  // Returns the highest value that 2 voters, and 2 of the pending voters if there are any, have reached.
  uint64_t GetQuorumValue(uint64_t own_value, uint64_t Progress::* field) const;
  // Applies what a log-only member whose log matches has committed before this term.
  void AdoptCommitIndexOfMembers();
  // `index` is durable on a commit quorum, and is before the no-op.
  void CommitInheritedEntries(LogIndex index);
  Progress* FindSender(const GroupHeader& header);
  // Whether `progress` is of a voter whose down mark may be outdated, since no monitor could have removed it.
  bool MayHaveResumed(const Progress& progress) const;
  // Whether `reply` rejects an append whose entries were already sent again, or will be after the current probe.
  bool IsOutdatedRejection(const Progress& progress, const AppendReply& reply) const;
  void Restart(Progress& progress, Incarnation incarnation) const;
  void Rewind(Progress& progress, LogPosition last, LogIndex commit_index) const;
  // Whether a member may become a log-only voter, which needs the durable commit indexes of the others.
  bool ExpectsLogOnlyVoter() const;
  std::optional<SkipPermit> MakeSkipPermit(const Progress& progress) const;
  bool AwaitsReply(const Progress& progress) const;
  LogIndex GetRetentionIndex() const;
  // Rule C: returns the index through which no member needs a tombstone, apart from `ignored_member` unless it is null.
  LogIndex ComputePurgeLimit(const Progress* ignored_member) const;
  TimePoint PollStallMark();
  TimePoint PollMember(Progress& progress, LogIndex retention_index);
  void SendAppend(Progress& progress, LogIndex retention_index, bool with_entries, bool reply_now);

  Replica& replica_;
  const TimePoint start_time_;
  const bool has_ordinary_tail_;  // Of the adopted log.
  boost::container::small_vector<Progress, kReplicaCount - 1> members_;
  StallMark stall_mark_{replica_};
  DurabilityTracker own_durability_;
  LogIndex first_index_ = 0;
  LogIndex required_commit_index_ = 0;
  LogIndex swap_index_ = 0;  // The last index at the latest voter swap.
  uint64_t confirmation_ = 0;
  bool confirmation_requested_ = false;
};

}  // namespace kaskade
