#pragma once

// The store's state apart from its records, as each checkpoint saves it in the index (docs/formats.md).

#include <string>
#include <vector>

#include "base/records.h"
#include "store/index/record_table.h"

namespace kaskade {

// The request results that one checkpoint added to a group.
struct ResultChunk {
  Sequence id = 0;  // The checkpoint's sequence.
  LogIndex last_index = 0;
  LogIndex trimmed_through = 0;
};

struct CheckpointedGroup {
  GroupId id = 0;
  GroupInstance instance = 0;
  GroupSnapshot snapshot;       // Without its results.
  LogIndex purged_through = 0;  // No tombstone has this index or a lower one.
  std::vector<ResultChunk> result_chunks;
};

struct SavedTailEntry {
  std::string record;
  RequestId request;
  uint64_t issued_unix_us = 0;
  StatusCode result = StatusCode::kOk;
  bool missing = false;
  Location location = 0;
  Extension<std::vector<std::string>> side_records;
};

struct SavedBlob {
  GroupInstance instance = 0;
  RequestId id;
  uint64_t size = 0;
};

// See StoreState::move_targets.
struct SavedMove {
  GroupInstance instance = 0;
  RequestId blob;
  std::string target_key;
};

// Of a group that a fork has created.
struct SavedInheritance {
  GroupInstance blob_instance = 0;
  std::vector<GroupInstance> sources;
};

struct SavedGroup {
  CheckpointedGroup header;
  RecordCounts counts;  // Of its own instance.
  std::vector<SavedTailEntry> tail;
  std::vector<SavedBlob> unused_blobs;
  Extension<SavedInheritance> inheritance;
};

// The instance of a forked group, or of a deleted descendant of one, until a checkpoint has removed it from the index.
struct RetiredInstance {
  GroupId group = 0;
  GroupInstance instance = 0;
  GroupInstance blob_instance = 0;
  RecordCounts counts;        // Of the records that it still holds.
  std::string next_key;       // The separation has passed all lower keys.
  bool is_separated = false;  // It holds no record, but its old entries may still be in some runs.
};

struct SavedForks {
  GroupTree tree;
  std::vector<RetiredInstance> retired_instances;
};

struct SavedSegment {
  SegmentId id = 0;
  uint64_t size = 0;
  uint64_t live_bytes = 0;
};

// Where the scrub continues. Instance 0 means that no pass is running.
struct ScrubCursor {
  GroupInstance instance = 0;
  std::string key;
  uint64_t blob_offset = 0;
};

struct Checkpoint {
  Sequence sequence = 0;
  Location journal_end = MakeLocation(1, 0);
  SegmentId next_survivor_segment = kFirstSurvivorSegment;
  std::vector<SavedSegment> segments;
  std::vector<SavedGroup> groups;
  std::vector<SavedBlob> released_blobs;
  std::vector<GroupInstance> deleted_instances;  // Their records and blobs still exist.
  Extension<std::vector<SavedMove>> moves;       // Needs kMovedBlobFormatVersion.
  ScrubCursor scrub_cursor;
  Extension<SavedForks> forks;
};

}  // namespace kaskade
