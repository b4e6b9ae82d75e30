#pragma once

// The message that carries map deltas. They stay encoded, because a node needs few of their rows at once.

#include <functional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "map/cluster_map.h"

namespace kaskade {

// Consecutive deltas, or a snapshot. Empty if the sender has nothing newer. From cluster version 3, each is
// kExtensionMark and a CompactDelta.
struct MapUpdate {
  size_t delta_count = 0;
  TrailingBytes encoded_deltas;
};

struct MapReceiver {
  NodeId node = 0;
  Incarnation incarnation = 0;

  bool operator==(const MapReceiver&) const = default;
};

// A monitor sends it to a node in the rack of `receivers`, which passes it on unchanged. Only the monitor decides who
// gets which epoch (rule E6), and a relay can only delay or lose it.
struct RelayedMapUpdate {
  uint32_t monitor_index = 0;
  std::vector<MapReceiver> receivers;
  MapUpdate update;
};

struct DecodedDelta {
  // Like ClusterMap::ApplyDelta. It moves from `groups`.
  bool ApplyTo(ClusterMap& map) {
    return groups ? map.ApplySnapshot(delta, *std::move(groups)) : map.ApplyDelta(delta);
  }

  MapDelta delta;                   // With the selected rows only.
  size_t row_count = 0;             // Of all rows.
  Bytes encoding;                   // Of the whole delta.
  std::optional<LeafTable> groups;  // All rows of a compact snapshot. Of any other snapshot, `delta` has all.
};

// Returns whether to keep a row of `delta`, whose other fields are already decoded.
using RowFilter = std::function<bool(const MapDelta& delta, GroupId group, const GroupRow& row)>;

// In the encoding that every release reads.
MapUpdate MakeMapUpdate(const MapDelta& delta);
// These two use the smallest encoding that the version of `map` allows. `delta` is the one that led to `map`.
Bytes EncodeDelta(const ClusterMap& map, const MapDelta& delta);
MapUpdate MakeSnapshotUpdate(const ClusterMap& map, uint64_t commit_unix_us = 0);
MapUpdate JoinEncodedDeltas(std::span<const Bytes> encodings);

// Decodes the first delta of `input`, and removes it from there. Returns nothing if it is malformed.
std::optional<DecodedDelta> TakeDelta(Bytes& input, const RowFilter& filter);

// Returns the whole deltas, up to the first malformed one.
std::vector<MapDelta> DecodeDeltas(const MapUpdate& update);

}  // namespace kaskade
