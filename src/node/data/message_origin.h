#pragma once

// Rule E (docs/protocol.md): a node handles a group message only if it continues the history of the node's own map.

#include "map/cluster_map.h"
#include "wire/message.h"

namespace kaskade {

enum class MessageOrigin {
  kOwnHistory,
  kOtherHistory,  // The map has passed the epoch of the message's row without that row, so etcd lost one of the two.
  kUnknown,       // A change of the leading monitor lies between the map and the message. Only a newer map can tell.
};

// `known_row` is the row that this node uses for the group of `header`.
MessageOrigin ClassifyOrigin(const ClusterMap& map, const GroupRow& known_row, const GroupHeader& header);

// Whether `delta` takes a map past `version` of a group's row, without a row that is as new. `new_row` is the row of
// that group in `delta`, or null.
bool SkipsRow(const MapDelta& delta, const GroupRow* new_row, RowVersion version);

}  // namespace kaskade
