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
  GroupInstance instance = 0;
  std::shared_ptr<const ChangeList> changes;
  std::deque<RequestResult> new_results;
  std::vector<Sequence> dropped_result_chunks;

  // The job looks for tombstones in (`purged_through`, `purge_horizon`], and raises `purged_through` as far as it got.
  LogIndex purged_through = 0;
  LogIndex purge_horizon = 0;
  std::vector<RecordPointer> tombstones;
};

// One checkpoint. The node's thread fills it, the maintenance thread runs it, and the node's thread reads its results.
struct CheckpointJob {
  Checkpoint checkpoint;
  std::vector<GroupChanges> groups;
  std::vector<GroupInstance> removed_instances;
  uint64_t index_file_bytes = 0;
  uint64_t max_purge_bytes = 0;
  std::vector<SegmentId> unsynced_segments;
  bool has_new_survivors = false;
  std::map<SegmentId, std::shared_ptr<File>> removed_segments;  // Closing the last descriptor frees the space, slowly.

  std::map<SegmentId, uint64_t> dead_bytes;  // Payloads that the job found to be replaced or deleted.
  IndexGarbage index_garbage;                // The job adds the unknown predecessors.
};

// Commits `job` to `index` and deletes the files that are then unused, unless the store closes first. Requires: the
// journal is durable through the checkpoint's sequence. Lowers `unprocessed_change_count` as it proceeds.
void RunCheckpointJob(StoreContext& context, RecordIndex& index, CheckpointJob& job,
                      std::atomic<uint64_t>& unprocessed_change_count);

}  // namespace kaskade
