#pragma once

// The message that carries map deltas. They stay encoded, because a node needs few of their rows at once.

#include <functional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "map/cluster_map.h"

namespace kaskade {

// Consecutive deltas, or a snapshot. Empty if the sender has nothing newer.
struct MapUpdate {
  size_t delta_count = 0;
  TrailingBytes encoded_deltas;
};

struct DecodedDelta {
  MapDelta delta;        // With the selected rows only.
  size_t row_count = 0;  // Of all rows.
  Bytes encoding;        // Of the whole delta.
};

// Returns whether to keep `change` of `delta`, whose other fields are already decoded.
using RowFilter = std::function<bool(const MapDelta& delta, const RowChange& change)>;

MapUpdate MakeMapUpdate(const MapDelta& delta);
MapUpdate JoinEncodedDeltas(std::span<const Bytes> encodings);

// Decodes the first delta of `input`, and removes it from there. Returns nothing if it is malformed.
std::optional<DecodedDelta> TakeDelta(Bytes& input, const RowFilter& filter);

// Returns the whole deltas, up to the first malformed one.
std::vector<MapDelta> DecodeDeltas(const MapUpdate& update);

}  // namespace kaskade
