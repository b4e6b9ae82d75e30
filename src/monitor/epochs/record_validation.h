#pragma once

#include "monitor/state.h"

namespace kaskade {

// Returns the decoded `encoded` if it follows `state`, names only nodes that exist once it is applied, removes no node,
// and gives each of its rows 3 targets.
std::optional<EpochRecord> DecodeSuccessor(const MonitorState& state, const StateRecord& encoded);

}  // namespace kaskade
