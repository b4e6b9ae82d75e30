#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "objects/feed/recent_changes.h"
#include "objects/records/result_table.h"
#include "replication/log/purge_deferral.h"
#include "replication/node_context.h"

namespace kaskade {

// Returns roughly the memory and the message space that `record` or `entry` takes.
size_t EstimateSize(const ObjectRecord& record);
size_t EstimateSize(const LogEntry& entry);

// One member's log of a group, mirrored to the store. Memory holds the entries after `base()`: all uncommitted ones,
// and committed ones that another member may still need. An entry is applied as soon as it is known to be committed.
class GroupLog {
 public:
  GroupLog(NodeContext& context, StoredGroup stored);
  // Rule Y4: what the descendant `group` inherits from `parent`, once the store has forked that.
  GroupLog(const GroupLog& parent, GroupId group);
  GroupLog(const GroupLog&) = delete;
  GroupLog& operator=(const GroupLog&) = delete;

  LogPosition base() const { return base_; }
  LogPosition last() const { return last_; }
  LogIndex commit_index() const { return commit_index_; }
  LogIndex durable_index() const { return durable_index_; }
  LogIndex durable_commit_index() const { return durable_commit_index_; }
  LogIndex purge_horizon() const { return purge_horizon_; }
  Epoch lineage() const { return lineage_; }
  size_t uncommitted_bytes() const { return uncommitted_bytes_; }
  ResultTable& results() { return results_; }
  const ResultTable& results() const { return results_; }

  // Requires: `base().index < index <= last().index`.
  const LogEntry& GetEntry(LogIndex index) const { return entries_[index - base_.index - 1]; }
  // Requires: `base().index <= index <= last().index`.
  LogPosition GetPosition(LogIndex index) const {
    return index == base_.index ? base_ : GetEntry(index).record.position;
  }
  // Returns the position of `durable_index()`, or an earlier one if that index precedes the base.
  LogPosition GetDurablePosition() const;
  // Whether `position` is the base or an entry in memory.
  bool Contains(LogPosition position) const;
  // Whether this log agrees, through `position`, with a log that holds `position` and every committed entry.
  bool Matches(LogPosition position) const { return position.index <= commit_index_ || Contains(position); }
  // Whether Merge of the consecutive `entries` would replace an entry at or below `index`.
  bool Contradicts(std::span<const LogEntry> entries, LogIndex index) const;
  // Returns the newest uncommitted entry that puts or deletes `key`, or null.
  const LogEntry* FindUncommitted(std::string_view key) const;
  // Like FindUncommitted, among the entries that are durable or older than `term`. An older entry may have been
  // committed with a copy on this disk that a rollback then removed.
  const LogEntry* FindDurableOrInherited(std::string_view key, Term term) const;
  // Returns the index of the oldest uncommitted put or delete of `key`. Requires: there is one.
  LogIndex FindOldestUncommitted(std::string_view key) const;

  // Rule O. Returns the first uncommitted entry after `index` that lacks its payload, or null.
  const LogEntry* FindDamagedAfter(LogIndex index) const;
  // Whether no uncommitted entry is damaged, an unknown outcome or a stall mark. Those commit only with a no-op (rule
  // O).
  bool HasOrdinaryTail() const;
  // Takes from `entries` the payloads that uncommitted entries lack. Returns whether there were any.
  bool RepairEntries(std::span<const LogEntry> entries);
  // Drops the entries after `index`, which cannot be committed. The store keeps them until the next Append.
  void TruncateAfter(LogIndex index);

  // Returns the entries after `index`, as many as fit into a message.
  std::vector<LogEntry> CopyEntriesAfter(LogIndex index) const;
  // Returns the lowest index after which all entries fit into a message.
  LogIndex FindTailStart() const;
  GroupSnapshot MakeSnapshot(bool with_results) const;
  // Returns the position of the last committed request of each term, in the form that a snapshot lists them in.
  std::vector<RequestResult> ListTermEnds() const;

  // Requires: `entry.index() == last().index + 1`.
  void Append(LogEntry entry);
  // Adds those of `entries` that the log lacks, and truncates it only where a term differs. Moves from `entries`.
  // Requires: they are consecutive, and the log matches the position before the first.
  void Merge(std::span<LogEntry> entries);
  // Applies the entries through `index`. Requires: `index <= last().index`.
  void CommitThrough(LogIndex index);
  // Replaces the whole log. The caller has made the store's records reflect `snapshot.applied`.
  void InstallSnapshot(const GroupSnapshot& snapshot);
  // Empties the log and gives it kNoLineage. The uncommitted entries stay on the disk until the next InstallSnapshot.
  void GiveUpPosition();
  // Returns those entries, or else the uncommitted ones. After rule X they may hold the last copy of a payload.
  std::vector<LogEntry> CopyUnappliedEntries() const;
  // Frees committed entries through `retention_index`, and beyond it while they exceed the memory limit.
  void Trim(LogIndex retention_index);
  // Raises that limit for a short time, and only for the entries after the present commit index. A member whose
  // catch-up ends at that index needs them one round trip later.
  void ExtendRetention();
  void RaisePurgeHorizon(LogIndex purge_horizon);
  // Rule F3: cancels `purge_deferral` once the scans on a store that is short of space may keep half a reserve.
  void LimitDeferredTombstones();
  void ExpireResults();
  // Rule Y4: drops the oldest results, so that `leaf_count` leaves inherit no more than two children, or than fit.
  void TrimResultsForFork(size_t leaf_count);

  // Has the store sync what was appended, and updates the durable indexes from the syncs that have completed.
  void Synchronize();
  // Makes the next Synchronize also make the commit index durable, which otherwise waits for the next append.
  void RequestDurableCommitIndex() { needs_sync_ = true; }
  // Starts to load what appends and commits access into the CPU's cache.
  void PrefetchEnds() const;
  bool IsAwaitingSync() const { return !pending_syncs_.empty(); }

  // Rule F1. If set, it gets each applied entry. A replacement of the log clears it.
  std::unique_ptr<RecentChanges> recent_changes;

  // Makes RaisePurgeHorizon do nothing.
  bool keeps_tombstones = false;
  // Limits the purges that the primary decides. Those of a catch-up only record what its source has dropped.
  PurgeDeferral purge_deferral;

 private:
  struct PendingSync {
    Sequence sequence = 0;
    LogIndex last_index = 0;
    LogIndex commit_index = 0;
  };
  // The default block holds two entries, which costs an allocation for every second one.
  using BlockSize = boost::container::deque_options<boost::container::block_size<16>>::type;

  void PushEntry(LogEntry entry);
  void TrackUncommitted(const LogEntry& entry);
  void ReplaceLog(const GroupSnapshot& snapshot);
  void LoadSnapshot(const GroupSnapshot& snapshot);
  size_t GetMaxRetainedBytes() const;
  size_t GetMaxResultCount() const;
  void TrimResults(uint64_t oldest_unix_us, size_t max_count);
  void CountTombstone(const ObjectRecord& record);

  NodeContext& context_;
  const GroupId group_;
  LogPosition base_;
  LogPosition last_;  // Of the last entry, or the base. A copy, because most reads would miss the cache for it.
  boost::container::deque<LogEntry, void, BlockSize> entries_;
  boost::unordered_flat_map<std::string_view, LogIndex> uncommitted_keys_;  // Each view is of that entry's key.
  ResultTable results_;
  std::vector<LogEntry> detached_tail_;  // With kNoLineage.
  boost::container::small_vector<PendingSync, 2> pending_syncs_;
  LogIndex commit_index_ = 0;
  LogIndex durable_index_ = 0;
  LogIndex durable_commit_index_ = 0;
  LogIndex purge_horizon_ = 0;
  LogIndex damage_limit_ = 0;  // No entry after this index lacks its payload.
  Epoch lineage_ = 0;
  size_t uncommitted_bytes_ = 0;
  size_t retained_bytes_ = 0;
  LogIndex extended_retention_index_ = 0;
  TimePoint extended_retention_end_ = TimePoint::min();
  bool needs_sync_ = false;
  LogPosition durable_base_;  // The latest former base that was durable when it was replaced.
};

// Whether `entries` have consecutive indexes after `previous`, and terms that never decrease.
bool AreConsecutive(LogPosition previous, std::span<const LogEntry> entries);

}  // namespace kaskade
