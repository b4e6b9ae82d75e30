#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/disk/store_state.h"
#include "store/index/checkpoint_format.h"

namespace kaskade {

// What one checkpoint writes for one group.
struct GroupChanges {
  GroupInstance GetInstance() const { return index->instance(); }

  GroupIndex::Pointer index;
  LogIndex max_stored_index = UINT64_MAX;  // No record in `index` has a higher one.
  std::shared_ptr<const ChangeList> changes;
  InheritedChunks inherited_result_chunks;
  LogIndex trimmed_index = 0;  // The inherited results through it are not copied.
  std::deque<RequestResult> new_results;
  std::vector<Sequence> dropped_result_chunks;

  // The job looks for tombstones in (`purged_through`, `purge_horizon`], and raises `purged_through` as far as it got.
  LogIndex purged_through = 0;
  LogIndex purge_horizon = 0;
  std::vector<RecordPointer> tombstones;
};

struct RemovedInstance {
  GroupInstance instance = 0;
  GroupInstance blob_instance = 0;
  bool is_separated = false;       // Otherwise it may hold records, all of deleted groups.
  bool removes_all_blobs = false;  // No group has `blob_instance` any more.
};

// Bounds the records that a job handles for one purpose, and the space that they need at first.
struct WorkBudget {
  bool IsSpent() const { return count == 0 || bytes == 0; }
  void Charge(uint64_t record_bytes) { *this = {count - 1, SubtractOrZero(bytes, record_bytes)}; }

  size_t count = 0;
  uint64_t bytes = 0;
};

// One checkpoint. The node's thread fills it, the maintenance thread runs it, and the node's thread reads its results.
struct CheckpointJob {
  Checkpoint checkpoint;
  std::vector<GroupChanges> groups;
  std::vector<RemovedInstance> removed_instances;
  uint64_t index_file_bytes = 0;
  WorkBudget purge_budget;
  WorkBudget separation_budget;
  std::vector<SegmentId> unsynced_segments;
  bool has_new_survivors = false;
  std::map<SegmentId, std::shared_ptr<File>> removed_segments;  // Closing the last descriptor frees the space, slowly.

  std::map<SegmentId, uint64_t> dead_bytes;             // Payloads that the job found to be replaced or deleted.
  IndexGarbage index_garbage;                           // The job adds the unknown predecessors and the moved records.
  std::map<GroupInstance, RecordCounts> count_changes;  // For the same two.
  std::vector<BlobKey> unneeded_kept_blobs;             // Missing records of deleted groups name them.
};

// Commits `job` to `index` and deletes the files that are then unused, unless the store closes first. Requires: the
// journal is durable through the checkpoint's sequence. Lowers `unprocessed_change_count` as it proceeds.
void RunCheckpointJob(StoreContext& context, RecordIndex& index, CheckpointJob& job,
                      std::atomic<uint64_t>& unprocessed_change_count);

}  // namespace kaskade
