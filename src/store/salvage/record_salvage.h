#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "store/index/index_loader.h"
#include "store/journal/journal_replay.h"
#include "store/salvage/commit_proofs.h"
#include "store/salvage/final_logs.h"

namespace kaskade {

// Rebuilds the records that damage has cost a store from their other copies: the second key space of the index, and the
// operations in the segments. A group that may still lack some gets kDamagedLineage. By rule S, only a version with
// proof of its commit becomes a record; see unproven_versions.h for the others.
// The changes are in no journal, so a checkpoint must commit them before the store is used. For the start only.
class RecordSalvage {
 public:
  explicit RecordSalvage(StoreState& state) : state_(state), context_(state.context) {}

  // Replaces StoreState::LoadCheckpoint for an index that `is_salvaged`.
  Status LoadCheckpoint(LoadedIndex& loaded);
  // Call it after the replay. `has_lost_index` says that neither a checkpoint nor the journal holds the older state.
  Status Finish(const ReplayedJournal& journal, bool has_lost_index);
  // Lists the unproven versions in kUnprovenGroup. Call it once the journal takes operations.
  void CommitUnprovenVersions();

  bool has_damaged_groups() const { return has_damaged_groups_; }
  bool has_unlocated_payloads() const { return has_unlocated_payloads_; }
  // Returns an upper bound for the positions in each group that LoadCheckpoint found damaged. Call it before Finish.
  std::map<GroupId, LogPosition> ListDamagedLogEnds() const;

 private:
  std::vector<RecordPointer> CollectRecords(GroupInstance instance) const;
  // Gives the `records` of a source that has lost entries to the groups that own them.
  void DistributeRecords(const RetiredInstance& source, const std::vector<RecordPointer>& records);
  void RestoreRecord(GroupStorage& group, const CachedRecord& record);
  void MarkDamaged(GroupStorage& group);
  Status CountLiveBytes();

  // Salvages the entries of the tail into the applied state, and makes the group a damaged one at `last`.
  void ReplaceLog(GroupStorage& group, LogPosition last);
  Status MoveUnknownBlobs();
  // Journal segments come first, since only they hold whole records.
  std::set<SegmentId> ListSegments() const;
  // Whether the tail has a put or a delete without proof, which a lost batch may have dropped.
  bool HasUnprovenTail(const GroupStorage& group) const;
  CommitProofs::Verdict JudgeEntry(const GroupStorage& group, LogPosition position) const;
  Status CollectProofs();
  Status ScanSegments(const ReplayedJournal& journal, bool has_lost_index);
  // Leaves the records of one entry for each index. Those of a lower term are of another history, and count as
  // unproven.
  void EraseDuplicateIndexes(GroupStorage& group);
  void AddUnprovenVersion(GroupStorage& group, const RecordView& record);
  void SalvageOperation(const JournalOperation& operation, Sequence sequence, const ReplayedJournal& journal,
                        bool has_lost_index);
  // Makes sure that some group owns `key`, whose survivor names `id`, although the index and the forks are lost.
  void CreateOwner(GroupId id, std::string_view key);
  // Returns the groups that a record of `key` belongs to, which was written by `id`.
  std::vector<GroupStorage*> ListOwners(GroupId id, std::string_view key) const;
  void SalvageSurvivor(GroupStorage& group, const JournalOperation& operation, bool may_be_newest);
  // Uses the inline payload at `location` or the blob of `record` if the group lacks it. If `may_be_newest`, also uses
  // `record` unless the group has a newer version of its key. Only a survivor needs `is_committed_survivor`.
  void SalvageRecord(GroupStorage& group, const RecordView& record, Location location, bool may_be_newest,
                     bool is_committed_survivor = false);
  // Whether both key spaces of the index may have lost the newest version of `key`.
  bool IsRecordLost(const GroupStorage& group, std::string_view key) const;
  // Whether the group has the blob, or could take it from those of unknown groups.
  bool FindBlob(const GroupStorage& group, RequestId blob);
  void SetRecord(GroupId group, std::string_view encoded, bool missing, Location location);
  // Runs `operation` without giving it a sequence, and without releasing a blob.
  void Execute(const JournalOperation& operation);

  StoreState& state_;
  StoreContext& context_;
  bool has_damaged_groups_ = false;
  LostKeys lost_keys_;
  CommitProofs proofs_;
  FinalLogs final_logs_;
  std::map<std::tuple<GroupId, std::string, LogIndex, Epoch>, RecordPointer>
      unproven_versions_;  // By key and position.
  bool has_unlocated_payloads_ = false;
};

}  // namespace kaskade
