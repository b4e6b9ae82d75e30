#pragma once

// Rule C: the source's side of a catch-up.

#include "replication/replica.h"

namespace kaskade {

inline constexpr size_t kMaxPageScale = 8;  // Receivers accept 1,024 records in a page.

// Rule G: the records of one entry share its log index, and a page ends only after the last of them.
inline bool IsLastOfIndex(const std::vector<ObjectRecord>& records, size_t index) {
  return index + 1 == records.size() || records[index + 1].position.index != records[index].position.index;
}

// Each answers `request` from the applied state of `replica`. Requires: Replica::IsRequiredSyncComplete.
void ServeCatchUp(Replica& replica, const CatchUpRequest& request);
void ServeCatchUpSeries(Replica& replica, const CatchUpSeriesRequest& request);
void ServeRefill(Replica& replica, const RefillRequest& request);

}  // namespace kaskade
