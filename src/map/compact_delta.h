#pragma once

#include <optional>
#include <vector>

#include "kaskade/bytes.h"
#include "map/cluster_map.h"

namespace kaskade {

// A MapDelta whose rows are in the encoding of compact_rows.h. Each block of a snapshot is one page of a LeafTable.
struct CompactDelta {
  MapDelta header;  // Without rows.
  std::vector<Bytes> row_blocks;
};

// Requires: the rows of a snapshot are in ascending order.
CompactDelta MakeCompactDelta(const MapDelta& delta);
// Encodes only the pages that have changed since the previous call.
CompactDelta MakeCompactSnapshot(const ClusterMap& map);
// Returns nothing if a block is malformed.
std::optional<MapDelta> ExpandDelta(CompactDelta compact);

}  // namespace kaskade
