#pragma once

#include "monitor/state.h"

namespace kaskade {

// Whether `record`, which another monitor sent, names only nodes and groups that exist once it is applied to `state`,
// removes no node, and gives each of its rows 3 targets.
bool IsValidRecord(const MonitorState& state, const EpochRecord& record);

}  // namespace kaskade
