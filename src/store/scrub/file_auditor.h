#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/index/checkpointer.h"
#include "store/index/record_cursor.h"

namespace kaskade {

// Marks as missing the payloads whose blob file, pack or segment is absent or too short, so that the node does not
// count as a complete copy until the scrub reaches them. It compares the files with totals that the store has in
// memory, and reads records only after a mismatch. For the node's thread only.
class FileAuditor {
 public:
  FileAuditor(StoreState& state, Prefetcher& prefetcher, Checkpointer& checkpointer)
      : state_(state), prefetcher_(prefetcher), checkpointer_(checkpointer) {}

  // Runs a pass to its end. A start must be fast, so it reads only the names of blob files, and leaves the groups
  // with many of them to the first pass in the background.
  void AuditAtStart();
  // Starts a pass in the background if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now);
  // False for a group with blobs until the first pass in the background has read their inodes.
  bool IsAudited(GroupId id) const;
  // The size of the files in Layout::damaged and of the packed blobs without a group, as of the last pass.
  // It omits the blobs that count as a group's since then.
  uint64_t damaged_bytes() const { return SubtractOrZero(damaged_bytes_, state_.adopted_blob_bytes); }

 private:
  struct ExpectedBlobs {
    uint64_t count = 0;  // Of those that records use.
    uint64_t bytes = 0;
    bool is_first_check = false;         // Later ones accept more bytes, since blobs are added during a pass.
    std::vector<RequestId> other_blobs;  // Unused and released ones.
  };
  // The files that must exist, or those of them that failed their check.
  struct Inventory {
    std::map<SegmentId, uint64_t> segment_sizes;
    std::map<GroupInstance, ExpectedBlobs> blobs;
    uint64_t damaged_bytes = 0;  // StoreState::moved_blob_bytes, to which FindMismatches adds what it finds.
  };

  void CompareInventory();
  Inventory TakeInventory() const;
  // These two run on any thread. The first returns the incomplete directories, and the actual size of short segments.
  Inventory FindMismatches(Inventory expected, bool reads_inodes) const;
  // Keeps only the records whose payloads are gone.
  RecordPage FindLostPayloads(RecordPage page) const;
  // Returns a cursor over the groups that `mismatches` may affect.
  RecordCursor StartSearch(const Inventory& mismatches);
  void MarkMissing(const RecordPage& page);
  void SearchNextPage();

  StoreState& state_;
  Prefetcher& prefetcher_;
  Checkpointer& checkpointer_;
  std::set<GroupInstance> unaudited_blob_instances_;
  uint64_t damaged_bytes_ = 0;  // Includes the blobs that had been moved before the last pass.
  bool running_ = false;
  TimePoint start_time_;  // Of the last pass.
  TimePoint next_pass_time_;
  std::map<SegmentId, uint64_t> short_segments_;  // Their actual sizes, as the last pass found them.
  std::optional<RecordCursor> cursor_;
};

}  // namespace kaskade
