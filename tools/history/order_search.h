#pragma once

#include <optional>

#include "history/checker.h"
#include "history/key_history.h"

namespace kaskade::history {

// Searches for an order of the writes that meets every constraint of `history`. Returns nothing if one exists. The
// caller sets the result's key.
std::optional<Violation> SearchWriteOrder(const KeyHistory& history);

}  // namespace kaskade::history
