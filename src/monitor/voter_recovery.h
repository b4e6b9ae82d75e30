#pragma once

#include <map>

#include "monitor/state.h"
#include "wire/control_messages.h"

namespace kaskade {

// Corrects `state`, which may lack epochs, from the logs that the stores in `boots` hold, so that each committed entry
// that two of those stores hold is on a pair of its group's voters (journal/map-rebuild.md). Adds unknown nodes and
// stores. Returns the number of groups that fewer than 2 of the stores hold. Requires: no node is serving.
size_t RecoverVoters(const std::map<NodeId, BootRequest>& boots, MonitorState& state);

}  // namespace kaskade
