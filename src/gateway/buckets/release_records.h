#pragma once

#include <cstdint>
#include <vector>

#include "gateway/storage.h"

// The map does not tell the lineages of `trust-disks` from those of `declare-lost`. So `trust-disks` writes a
// group-local record (journal/bugs/trust-disks-taken-for-loss.md). Both functions throw S3Error.
namespace kaskade::gateway {

struct ReleasedGroup {
  uint64_t hash = 0;  // Selects the group.
  uint64_t lineage = 0;
  uint64_t previous_lineage = 0;
};

// Records that `groups` have started their lineage with all writes of the previous one, unless they have that record. A
// failure skips no other group.
Task<> WriteReleaseRecords(Storage& storage, std::vector<ReleasedGroup> groups);

// Returns the latest lineage of the group of `hash` that may have started without an acknowledged write, or 0.
Task<uint64_t> ReadLossLineage(Storage& storage, uint64_t hash);

}  // namespace kaskade::gateway
