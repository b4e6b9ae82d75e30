#pragma once

// The reads and writes of garbage collection. These functions run on a collector thread.

#include <string>
#include <vector>

#include "store/index/group_index.h"
#include "store/index/record_table.h"

namespace kaskade {

// A payload in a victim that may be live.
struct SurvivorCandidate {
  GroupId group = 0;
  LogIndex index = 0;
  std::string key;
  uint32_t size = 0;
  Location location = 0;

  GroupIndex::Pointer group_index;  // Of its owner, which `group` names once this is set.
  RecordPointer record;             // Null if it is not applied: of a tail entry, or unclaimed.
  RecordPointer tail_record;        // Set if it is of a tail entry.
  bool is_cached = false;           // Otherwise the index says whether it is live, and yields `record`.
  uint32_t crc32c = 0;              // From its record, once it is known to be live. 0 if a salvage has lost it.
  Location new_location = 0;        // 0 if it was not copied.
  bool is_unreadable = false;
  bool has_wrong_checksum = false;
};

// Appends the candidates of the batch at `position` of `victim`, and advances `position`.
Status ReadCandidates(const StoreContext& context, const File& victim, Location& position,
                      std::vector<SurvivorCandidate>& candidates);

// Writes the live `candidates` at `end`, and advances it. A damaged payload is copied too, since it may be the last
// copy, and its survivor keeps the writer's checksum. Sets `written_file` unless none is live.
Status CopySurvivors(StoreContext& context, std::vector<SurvivorCandidate>& candidates, Location& end,
                     std::shared_ptr<File>& written_file);

}  // namespace kaskade
