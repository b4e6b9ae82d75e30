#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/index/checkpoint_format.h"
#include "store/index/group_index.h"

namespace kaskade {

// A pass of the scrub reads the blob files group by group, and then the packs and the segments in their order on the
// disk. These values of ScrubCursor::instance stand for the last two, whose position is in `blob_offset`.
inline constexpr GroupInstance kScrubbedPacks = UINT64_MAX - 1;
inline constexpr GroupInstance kScrubbedSegments = UINT64_MAX;

// Verifies about `max_bytes` from `cursor`, and advances that. It runs on a background thread.
struct ScrubStep {
  // These are damaged if a record still uses them.
  struct SuspectBlob {
    BlobKey blob;
    std::string key;
  };
  struct SuspectPayload {
    GroupId group = 0;
    std::string key;
    Location location = 0;
    std::optional<uint32_t> crc32c;  // Of its bytes, which are intact if its record has it. Unset if it is unreadable.
  };

  struct Group {
    GroupIndex::Pointer index;
    GroupInstance blob_instance = 0;
  };

  void Run(const StoreContext& context);

  ScrubCursor cursor;
  uint64_t max_bytes = 0;
  Location segment_end = 0;   // For kScrubbedSegments.
  std::vector<Group> groups;  // That of the cursor if it exists, or all for kScrubbedPacks.

  bool is_finished = true;  // With the group, with all packs, or with the segment.
  uint64_t charged_bytes = 0;
  Duration duration{};
  std::vector<SuspectBlob> suspect_blobs;
  std::vector<SuspectPayload> suspect_payloads;
  Status batch_status;  // The error of a batch whose payloads it may not have verified.
};

}  // namespace kaskade
