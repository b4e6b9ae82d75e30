#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "store/blob/forgotten_blobs.h"
#include "store/blob/unknown_blobs.h"
#include "store/index/checkpoint_format.h"
#include "store/index/record_table.h"
#include "store/journal/journal_writer.h"
#include "store/journal/segment_table.h"
#include "store/salvage/commit_proofs.h"

namespace kaskade {

struct TailEntry {
  // Without its payload.
  LogEntry ToLogEntry() const;

  RecordPointer record;  // Its `missing` says that the entry lacks its inline payload.
  RequestId request;
  uint64_t issued_unix_us = 0;
  StatusCode result = StatusCode::kOk;
  std::vector<RecordPointer> side_records;
};

// See unclaimed_payloads.h.
struct UnclaimedPayload {
  std::string key;
  Epoch term = 0;  // 0 if it is unknown.
  Location location = 0;
  uint32_t size = 0;
  uint32_t crc32c = 0;
};

// The result chunks that a child has from an ancestor, each with the instance that holds it.
using InheritedChunks = std::map<Sequence, GroupInstance>;

struct GroupStorage {
  GroupStorage(GroupIndex::Pointer index, CacheTotals& totals, CheckpointedGroup group_header,
               const RecordCounts& counts)
      : header(std::move(group_header)), records(std::move(index), totals, counts, counts.max_index == 0) {}

  LogIndex last_index() const { return header.snapshot.applied.index + tail.size(); }
  // Returns the tail's record at `index`, or null.
  CachedRecord* FindTailRecord(LogIndex index) const;
  bool IsDamaged() const { return header.snapshot.lineage == kDamagedLineage; }
  UnclaimedPayload* FindUnclaimedPayload(LogIndex index, Location location);

  CheckpointedGroup header;
  // Names its blob directory and packed blobs. Children inherit it, and the groups that share one are relatives.
  GroupInstance blob_instance = header.instance;
  RecordTable records;
  bool is_salvaged_with_loss = false;  // During the start: it will get kDamagedLineage.
  std::deque<TailEntry> tail;
  // Their sizes. Each is a claim: a relative may have the same blob here, and only the last claim's end releases it.
  std::map<RequestId, uint64_t> unused_blobs;
  std::multimap<LogIndex, UnclaimedPayload> unclaimed_payloads;  // Empty unless the group is damaged.
  Sequence first_unclaimed_release = 0;                          // A blob that was released before it is not unclaimed.

  // Since the last checkpoint started.
  std::deque<RequestResult> new_results;
  std::vector<Sequence> dropped_result_chunks;
  InheritedChunks inherited_result_chunks;
  LogIndex lowest_new_tombstone = std::numeric_limits<LogIndex>::max();
};

// A blob that is to be deleted.
struct ReleasedBlob {
  uint64_t size = 0;
  Sequence sequence = 0;  // Must be durable first.
  bool was_read = false;  // Since the BlobRemover last saw it.
  bool removing = false;
  bool needs_search = false;  // It was unused, but one of many missing records may name it.
  bool is_kept = false;       // It is damaged or unreadable, and its record still needs the blob.
  std::string key;            // Of the record that used it, if this process has seen its replacement.
};

// A deleted group whose last changes no checkpoint has taken yet.
struct DeletedGroup {
  GroupIndex::Pointer index;
  std::shared_ptr<const ChangeList> changes;
};

// The store's state in memory. Apart from relocations by garbage collection it changes only by journal operations,
// which run through the same code live and in replay. For the node's thread only.
class StoreState {
 public:
  explicit StoreState(StoreContext& store_context);

  void LoadCheckpoint(const Checkpoint& checkpoint);
  // Runs the operation with the next sequence.
  void Execute(const JournalOperation& operation);
  // Adds `operation` to the journal and runs it.
  void Commit(JournalOperation operation, const Bytes& payload = {});

  GroupStorage* FindGroup(GroupId id) const;
  // Returns null if `instance` of the group was deleted, even if the group was created again.
  GroupStorage* FindGroup(GroupId id, GroupInstance instance) const;
  GroupStorage* FindInstance(GroupInstance instance) const;
  // Segments and background work name groups that may have been forked since. These return the group `id` or its
  // stored descendants: the one that owns `key`, or null; and all.
  GroupStorage* FindOwner(GroupId id, std::string_view key) const;
  std::vector<GroupStorage*> ListLeaves(GroupId id) const;
  // Returns the stored group of which `id` is a descendant, or null.
  GroupStorage* FindAncestor(GroupId id) const;
  // Returns nothing for a root or a reserved group, and while the tree is unknown.
  std::optional<GroupId> FindParent(GroupId id) const;
  // Returns the groups with `blob_instance`. The result is valid until a group is created, forked or deleted.
  std::span<GroupStorage* const> ListRelatives(GroupInstance blob_instance) const;
  // Returns the size of `blob` if some group has a claim on it.
  std::optional<uint64_t> FindClaimedSize(BlobKey blob) const;
  std::set<RequestId> ListClaimedBlobs(GroupInstance blob_instance) const;
  // Returns the exact counts of all records, by blob instance.
  std::map<GroupInstance, RecordCounts> CountRecordsByBlobInstance() const;
  uint64_t CountUsedBlobBytes() const;
  // Whether a checkpoint would bring some instance closer to its removal from the index.
  bool HasRemovableInstances() const;
  // Updates the groups after a change of `retired_instances`.
  void UpdateSources();
  // Returns the key's put or tombstone, or null. May read the index.
  const CachedRecord* FindRecord(GroupId id, std::string_view key) const;

  // Whether the payload of `operation` is that of a record or a tail entry, or is unclaimed. May read the index.
  bool IsPayloadLive(const JournalOperation& operation) const;

  // Whether a damaged group has released the blob, and its rebuild may still install a record that uses it.
  bool IsBlobUnclaimed(const GroupStorage* group, RequestId blob) const;
  // The same for any group with that blob instance.
  bool IsBlobUnclaimed(BlobKey blob) const;
  // Adds the put `target` to `move_targets` if the record of its source still names its blob.
  void TrackMovedBlob(GroupStorage& group, const RecordView& target);
  // Has `blob` removed if it was kept for a missing record.
  void ReleaseKeptBlob(BlobKey blob);
  void AddUnclaimedPayload(GroupStorage& group, LogIndex log_index, UnclaimedPayload payload);
  void DropUnclaimedPayloads(GroupStorage& group, LogIndex after_index = 0, LogIndex through_index = UINT64_MAX);
  // Commits the removal of the key's record.
  void EraseRecord(GroupId id, std::string_view key);
  // Commits the release that an applied refusal makes, if `blob` is unused and no missing record uses it.
  void ReleaseUnusedBlob(GroupId id, RequestId blob);
  // Marks the key's payload as missing if its record is still at `position` and `location`. The record keeps its
  // location or its blob file, which may be the last copy. The group may have been forked since.
  void MarkMissing(GroupId id, std::string_view key, LogPosition position, Location location);
  // See Store::EvictPayload.
  void EvictPayload(GroupId id, std::string_view key);
  // Points the key's record, or the tail entry or unclaimed payload at `index`, from the payload at `from` to its copy
  // at `to`.
  void RelocatePayload(GroupStorage& group, std::string_view key, LogIndex index, Location from, Location to);
  // Evicts some records if the cache is over its limit.
  void TrimCache();
  // The size of the collected segments whose space waits for a checkpoint.
  uint64_t CountFreeingBytes() const { return segments.collected_bytes() + removing_segment_bytes; }
  // What the uncommitted changes and the entries of the tails will add to the index.
  uint64_t CountPendingIndexBytes() const;
  // Raises the boot count on disk, unless `is_boot_counted`.
  Status CountBootOnce();

  StoreContext& context;
  RecordIndex index;
  SegmentTable segments;
  CacheTotals totals;
  boost::unordered_flat_map<GroupId, std::unique_ptr<GroupStorage>> groups;
  GroupTree tree;  // Its root count is 0 while it is unknown.
  std::map<GroupInstance, RetiredInstance> retired_instances;
  Sequence sequence = 0;
  bool is_boot_counted = false;
  // The unclaimed part of each segment's live bytes. A checkpoint omits it, since each start counts it again.
  std::map<SegmentId, uint64_t> unclaimed_bytes;

  UnknownBlobs unknown_blobs{context};
  // The sizes of all those that a group has registered, and of the part that has been moved to it.
  uint64_t adopted_blob_bytes = 0;
  uint64_t moved_blob_bytes = 0;

  // The key to which a blob has moved, while the record of the source names it too, as it does between the steps of a
  // catch-up. The record of the target has the key of the source.
  std::map<BlobKey, std::string> move_targets;
  std::map<BlobKey, ReleasedBlob> released_blobs;
  std::deque<BlobKey> newly_released_blobs;  // The BlobRemover takes them.
  std::set<BlobKey> replayed_registrations;  // RecoverBlobs takes them.
  ForgottenBlobs forgotten_blobs;
  // Called when a blob, complete or not, is no longer needed. Empty during replay.
  std::function<void(const GroupStorage&, RequestId)> on_blob_released;

  std::vector<DeletedGroup> deleted_groups;
  std::vector<GroupInstance> checkpointed_deleted_instances;  // The next checkpoint removes them from the index.
  SegmentId next_survivor_segment = kFirstSurvivorSegment;
  // Those written since the last checkpoint started, and whether more than their names needs a sync.
  std::map<SegmentId, bool> unsynced_survivor_segments;
  ScrubCursor scrub_cursor;
  bool damage_suspected = false;  // Asks for a scrub pass.
  CommitProofs commit_proofs;  // Of the positions at which `applied` of a group has changed its term, and earlier ones.
  std::set<GroupId> truncated_groups;  // They have dropped entries since their latest addition to `commit_proofs`.
  bool has_unsaved_proofs = false;     // That entries were discarded.
  bool has_kept_payloads = false;      // Asks for a pass of the PayloadRestorer.
  uint64_t accepted_index_bytes = 0;   // The sum of CachedRecord::GetIndexBytes over all new records and relocations.

  // Set by the PayloadRestorer, which has kept each blob that a missing record names and that was released through it.
  Sequence searched_sequence = 0;

  // Set by the Checkpointer.
  uint64_t removing_segment_bytes = 0;  // Of the collected segments that the running checkpoint will delete.
  Duration checkpoint_duration{};       // The longest of the recent ones.
  IndexGarbage index_garbage;           // Of the checkpoints since the IndexCompactor last started a merge of all runs.

  // Set by the SpaceMonitor.
  uint64_t index_file_bytes = 0;
  uint64_t max_change_bytes = 0;  // A checkpoint is due when it would add this much to the index or its garbage.

  // Set by the IndexCompactor.
  uint64_t max_purge_bytes = 0;       // What the tombstones that one checkpoint purges may take in the index.
  uint64_t max_separation_bytes = 0;  // The same for the records that it moves out of sources.

  Sequence checkpoint_sequence = 0;       // Of the last checkpoint that started.
  uint64_t payload_bytes_to_replay = 0;   // Journaled since then.
  bool has_unknown_predecessors = false;  // Since then: the next checkpoint will find more garbage.

  std::unique_ptr<JournalWriter> journal;  // Null during replay.

 private:
  GroupStorage& GetOrCreateGroup(GroupId id);
  GroupStorage& AddGroup(std::unique_ptr<GroupStorage> group);
  void RemoveGroup(GroupStorage& group);
  void RetireInstance(const GroupStorage& group);
  // Returns `group` without its separated sources.
  GroupIndex::Pointer PruneSources(const GroupIndex::Pointer& group) const;
  void UpdateSources(GroupStorage& group);
  void ForkGroup(GroupStorage& parent);
  GroupStorage& CreateChild(const GroupStorage& parent, uint32_t side);
  // Returns the record that `operation` stores. A missing one keeps the bytes that the same version has now.
  static RecordPointer CreateRecord(GroupStorage& group, const JournalOperation& operation);
  void ApplyFirstEntry(GroupStorage& group, const JournalOperation& operation);
  void ApplyOrdinaryRecord(GroupStorage& group, TailEntry& entry, const JournalOperation& operation);
  void SetRecord(GroupStorage& group, RecordPointer record, bool is_eviction = false);
  // Returns the record of another key that names the blob of `record`, or null. May read the index.
  const CachedRecord* FindOtherBlobUser(GroupStorage& group, const RecordView& record) const;
  void TruncateTail(GroupStorage& group, LogIndex first_dropped_index);
  void InstallSnapshot(GroupStorage& group, GroupSnapshot snapshot);
  void DeleteGroup(GroupStorage& group);
  // `used_size` is set if a record was using the blob's file.
  void ReleaseBlob(GroupStorage& group, RequestId blob, std::optional<uint64_t> used_size);
  void AddLiveBytes(const CachedRecord& record);
  void RemoveLiveBytes(const CachedRecord& record);
  void AddLiveBytes(const UnclaimedPayload& payload);
  void RemoveLiveBytes(const UnclaimedPayload& payload);

  boost::unordered_flat_map<GroupInstance, std::vector<GroupStorage*>> relatives_;  // By blob instance.
  GroupId eviction_group_ = 0;
};

}  // namespace kaskade
