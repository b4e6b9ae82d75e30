#pragma once

// The changes of one checkpoint, by the instance whose entries they write. For the maintenance thread.

#include <map>
#include <optional>
#include <vector>

#include "store/index/checkpoint_job.h"

namespace kaskade {

// The net change of one key in one instance.
struct KeyChange {
  using Predecessor = CachedRecord::Predecessor;

  bool HasRecord() const { return record->exists() && !is_removal; }

  const CachedRecord* record = nullptr;            // Its last version.
  Predecessor predecessor = Predecessor::kAbsent;  // What the instance holds.
  LogIndex predecessor_index = 0;
  bool equals_predecessor = false;
  bool is_removal = false;  // The instance is a source that loses the key.
  SuffixForm predecessor_suffix = SuffixForm::kShort;
  std::optional<SuffixForm> suffix;  // Of `record`. ChooseSuffixes sets it if the key had no entry with that index.
};

// Collects the changes of `job`, and fills in its results about the records that they replace or move.
class KeyChanges {
 public:
  KeyChanges(const RecordIndex& index, CheckpointJob& job) : index_(index), job_(job) {}

  // A changed key that is still in a source moves to the group's own instance.
  void AddGroup(const GroupChanges& group);
  // Moves the next records of the sources to their groups, within the job's budget. Call it after all AddGroup calls.
  void SeparateSources();
  // Gives the new records of `group` their suffixes, and returns whether one is long.
  bool ChooseSuffixes(const GroupChanges& group);
  // Frees the payloads of all records of `instance`. Returns an estimate of its size in the index.
  uint64_t DropInstance(const RemovedInstance& instance);

  // Each instance's changes are in key order.
  const std::map<GroupInstance, std::vector<KeyChange>>& changes() const { return changes_; }
  // The blobs that only records of deleted groups use.
  const std::vector<BlobKey>& dead_blobs() const { return dead_blobs_; }

 private:
  // Returns null if `instance` has no record of `key`.
  RecordPointer ReadRecord(GroupInstance instance, std::string_view key);
  void ResolvePredecessor(const GroupIndex& group, KeyChange& change);
  // Requires: `instance` has a record of `key` with `index`.
  SuffixForm FindSuffixForm(GroupInstance instance, std::string_view key, LogIndex index);
  // Returns the form of the record's suffix.
  SuffixForm RemoveFromSource(GroupInstance source, const RecordPointer& record);
  void SeparateSource(RetiredInstance& source, WorkBudget& budget);
  void FreePayload(const CachedRecord& record);
  void FreeBlob(const CachedRecord& record, GroupInstance blob_instance);
  void SortChanges();

  const RecordIndex& index_;
  CheckpointJob& job_;
  std::map<GroupInstance, std::vector<KeyChange>> changes_;
  std::map<GroupInstance, size_t> sorted_counts_;  // The start of `changes_` that is in order.
  std::vector<RecordPointer> source_records_;      // The changes refer to them.
  std::vector<BlobKey> dead_blobs_;
  std::string buffer_;
};

}  // namespace kaskade
